package metacache

import (
	"testing"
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
