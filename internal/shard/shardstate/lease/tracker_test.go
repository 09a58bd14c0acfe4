package lease_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

func TestRequirementIsMetBy(t *testing.T) {
	plain, withBarrier := lease.Requirement{Index: 10}, lease.Requirement{Index: 10, BarrierTerm: 3}
	cumulative := lease.Requirement{Index: 10, IsCumulative: true}
	cases := map[string]struct {
		requirement lease.Requirement
		progress    *metapb.Progress
		expected    bool
	}{
		"no progress":                      {plain, nil, false},
		"applied":                          {plain, &metapb.Progress{AppliedIndex: 10}, true},
		"not applied":                      {plain, &metapb.Progress{AppliedIndex: 9}, false},
		"blocked":                          {plain, &metapb.Progress{AppliedIndex: 12, BlockedIndexes: []uint64{9, 10}}, false},
		"other entries blocked":            {plain, &metapb.Progress{AppliedIndex: 12, BlockedIndexes: []uint64{9, 11}}, true},
		"fenced without the key":           {plain, &metapb.Progress{BarrierTerm: 3, BarrierIndex: 10}, false},
		"fenced":                           {withBarrier, &metapb.Progress{BarrierTerm: 3, BarrierIndex: 10}, true},
		"fenced below the index":           {withBarrier, &metapb.Progress{BarrierTerm: 3, BarrierIndex: 9}, false},
		"fenced in a later term":           {withBarrier, &metapb.Progress{BarrierTerm: 4, BarrierIndex: 11}, false},
		"fenced and blocked":               {withBarrier, &metapb.Progress{BarrierTerm: 3, BarrierIndex: 10, BlockedIndexes: []uint64{10}}, false},
		"cumulative, earlier entry blocks": {cumulative, &metapb.Progress{AppliedIndex: 12, BlockedIndexes: []uint64{9}}, false},
		"cumulative, later entry blocks":   {cumulative, &metapb.Progress{AppliedIndex: 12, BlockedIndexes: []uint64{11}}, true},
	}
	for name, testCase := range cases {
		require.Equal(t, testCase.expected, testCase.requirement.IsMetBy(testCase.progress), name)
	}
}

// The model forgets nothing. Regions confirm entries in any order, except that changes of one key are confirmed in order.
func TestTrackerMatchesModel(t *testing.T) {
	keys := []volume.Key{volume.InodeKey(1), volume.InodeKey(2), volume.InodeKey(3)}
	indirectKey := volume.ListingKey(1)
	for seed := range uint64(40) {
		random, tracker := rand.New(rand.NewPCG(seed, 0)), lease.NewTracker(0)
		unmet, model := map[lease.Requirement]volume.Key{}, map[volume.Key][]lease.Requirement{}
		isMet := func(requirement lease.Requirement) bool { _, isUnmet := unmet[requirement]; return !isUnmet }
		for index := uint64(1); index <= 200; index++ {
			key, region := keys[random.IntN(len(keys))], volume.Region(random.IntN(volume.RegionCount))
			switch choice := random.IntN(12); {
			case choice < 2:
				requirement := lease.Requirement{Region: region, Index: index}
				tracker.Record(key, volume.RegionSet(0).With(region), index, 0)
				tracker.RecordIndirect(indirectKey, volume.RegionSet(0).With(region), index, 0)
				unmet[requirement], model[key], model[indirectKey] = key, append(model[key], requirement), append(model[indirectKey], requirement)
			case choice == 2:
				var condition lease.Condition
				tracker.Collect(indirectKey, &condition)
				tracker.Inherit(key, condition)
				model[key] = append(model[key], model[indirectKey]...)
			case choice == 3:
				tracker.Prune(isMet)
			default:
				confirmedIndex := index - min(index, random.Uint64N(10))
				maps.DeleteFunc(unmet, func(requirement lease.Requirement, changed volume.Key) bool {
					return changed == key && requirement.Region == region && requirement.Index <= confirmedIndex
				})
			}
			for key, expected := range model {
				var condition lease.Condition
				tracker.Collect(key, &condition)
				isUnmet := func(requirement lease.Requirement) bool { return !isMet(requirement) }
				require.Equal(t, slices.ContainsFunc(expected, isUnmet), slices.ContainsFunc(condition, isUnmet), "seed %d, index %d, %v", seed, index, key)
			}
		}
		tracker.Prune(func(lease.Requirement) bool { return true })
		var condition lease.Condition
		for key := range model {
			tracker.Collect(key, &condition)
		}
		require.Empty(t, condition)
	}
}

func TestRestoredTrackerWaitsForAllEarlierEntries(t *testing.T) {
	var expected, condition lease.Condition
	expected.AddCumulative(40)
	lease.NewTracker(40).Collect(volume.InodeKey(1), &condition)
	require.Len(t, condition, volume.RegionCount)
	require.ElementsMatch(t, expected, condition)
}
