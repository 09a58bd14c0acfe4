package txn

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

type usageBackend struct {
	Backend
	inodeCount, requestCount atomic.Uint64
	isFirstShardDown         atomic.Bool
}

func (backend *usageBackend) GetUsage(ctx context.Context, shard volume.ShardID) (*metapb.Usage, error) {
	backend.requestCount.Add(1)
	if shard == 0 && backend.isFirstShardDown.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &metapb.Usage{InodeCount: backend.inodeCount.Load()}, nil
}

func TestInodeCountIsCachedAndWaitsOnceForASilentShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &usageBackend{}
		coordinator := New(backend, 3)
		defer coordinator.Close()
		requireCount := func(expectedCount uint64, expectedDelay time.Duration, expectedRequestCount uint64) {
			t.Helper()
			startTime := time.Now()
			require.Equal(t, expectedCount, coordinator.CountInodes(t.Context()))
			require.Equal(t, expectedDelay, time.Since(startTime))
			require.Equal(t, expectedRequestCount, backend.requestCount.Swap(0))
		}
		backend.inodeCount.Store(1)
		requireCount(3, 0, 3)
		backend.inodeCount.Store(10)
		requireCount(3, 0, 0)

		backend.isFirstShardDown.Store(true)
		time.Sleep(2 * inodeCountLifetime)
		requireCount(21, inodeCountWaitTimeout, 3)
		time.Sleep(2 * inodeCountLifetime)
		requireCount(21, 0, 2)
	})
}
