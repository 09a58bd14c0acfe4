package fault

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testTopology = Topology{
	Regions: []string{"east", "west", "europe"},
	Nodes:   []string{"east-node-0", "west-node-0", "europe-node-0", "east-node-1", "west-node-1", "europe-node-1"},
	Mounts:  []string{"east-0", "west-0", "europe-0"},
	Hub:     "east",
	Paths:   []string{"a", "b"},
}

func drawPlans(t require.TestingT, seed uint64) (plans []Plan) {
	schedule, err := NewSchedule(testTopology, ListKinds(), seed, 20*time.Second)
	require.NoError(t, err)
	for range ListKinds() {
		plans = append(plans, schedule.DrawPlan())
	}
	return plans
}

func TestScheduleIsSeededCoversAllKindsAndUndoesEveryFault(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		plans := drawPlans(t, seed)
		require.Equal(t, plans, drawPlans(t, seed))
		var kinds []string
		for _, plan := range plans {
			kinds = append(kinds, plan.Kind)
			needed := make(map[Action]bool)
			for _, action := range slices.Concat(plan.Inject, plan.Hold, plan.Undo) {
				require.LessOrEqual(t, action.Duration, 20*time.Second)
				delete(needed, action)
				if undo, isFault := undoVerbs[action.Verb]; isFault {
					needed[Action{Verb: undo, Target: action.Target}] = true
				}
			}
			require.Empty(t, needed, plan.Kind)
		}
		require.ElementsMatch(t, ListKinds(), kinds)
	})
}

func TestUnknownKindIsRefused(t *testing.T) {
	_, err := NewSchedule(testTopology, []string{"flood"}, 1, time.Second)
	require.ErrorContains(t, err, `unknown fault "flood"`)
}
