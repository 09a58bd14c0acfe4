package gcpacer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsTheAllocationRateWithinItsLimit(t *testing.T) {
	const maxHeadroom = 2 << 30
	state := pacer{maxHeadroom: maxHeadroom, percent: defaultPercent}
	for _, phase := range []struct{ allocationRate, liveSize, expectedHeadroom uint64 }{
		{1 << 20, 100 << 20, 100 << 20},
		{50 << 20, 100 << 20, 500 << 20},
		{1 << 30, 100 << 20, maxHeadroom},
		{1 << 30, 1 << 30, maxHeadroom},
		{1 << 30, 4 << 30, 4 << 30},
		{0, 100 << 20, 100 << 20},
	} {
		for sampleIndex := range 100 {
			isChanged := state.observe(uint64(float64(phase.allocationRate)*sampleInterval.Seconds()), phase.liveSize)
			require.False(t, isChanged && sampleIndex > 30, "the percentage still changes in %+v", phase)
			require.LessOrEqual(t, uint64(state.percent)*phase.liveSize/100, max(maxHeadroom, phase.liveSize))
		}
		require.InEpsilon(t, phase.expectedHeadroom, uint64(state.percent)*phase.liveSize/100, 0.5, "%+v", phase)
	}
}
