package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

func TestEntriesVisitNoLockRequestOfABlockedScope(t *testing.T) {
	const requestCount, frozenScope, yieldedScope = 1000, 2, 3
	var parked parkedLockRequests
	checkCount := 0
	isBlocked := func(scope volume.InodeID) bool {
		checkCount++
		return scope == frozenScope
	}
	require.Empty(t, parked.takeDue(0, isBlocked))
	for range requestCount {
		parked.add(frozenScope, &call{})
	}
	parked.add(yieldedScope, &call{})
	require.Len(t, parked.takeDue(1, isBlocked), 1)
	require.Empty(t, parked.takeDue(ticksPerLockRetry-1, isBlocked))
	require.Equal(t, 3, checkCount)
	require.Len(t, parked.takeDue(ticksPerLockRetry, isBlocked), requestCount)
}
