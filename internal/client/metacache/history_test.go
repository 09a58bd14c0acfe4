package metacache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectoryIsHotOnlyAfterEnoughUsesBetweenTwoChanges(t *testing.T) {
	cache, lease := New(1<<20), &fakeLease{remaining: time.Hour}
	request := func(contentVersion uint64) (isHot bool) {
		isHot = cache.RecordUnleasedRequest(testInode)
		cache.Install(newDirectoryResponse(contentVersion, isHot), cache.NewStamp(), lease)
		return isHot
	}
	const requestCount, lastVersion = hotCost / requestCost, 10
	for contentVersion := range uint64(lastVersion) {
		for range requestCount / 2 {
			require.False(t, request(1+contentVersion))
		}
	}
	for range hotCost {
		cache.RecordOutdatedUse(testInode)
	}
	require.True(t, request(lastVersion))
	require.False(t, request(lastVersion), "after a lease")
}

func TestRefreshesOfAChangingDirectoryBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, lease := New(1<<20), &fakeLease{remaining: time.Hour}
		var useCounts []int
		for _, contentVersion := range []uint64{1, 2, 3, 4, 5, 6, 6, 6, 6} {
			time.Sleep(busyDuration)
			useCount := 1
			for ; !cache.RecordOutdatedUse(testInode); useCount++ {
			}
			require.False(t, cache.RecordUnleasedRequest(testInode), "skipped uses make no directory hot")
			cache.Install(newDirectoryResponse(contentVersion, false), cache.NewStamp(), lease)
			useCounts = append(useCounts, useCount)
		}
		require.Equal(t, []int{8, 8, 16, 32, 64, 128, 128, 128, 8}, useCounts)
	})
}
