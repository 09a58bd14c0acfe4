package maintenance_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/volume"
)

func TestOrphanIsOpenOnlyByARecentRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var orphans maintenance.OpenOrphans
		var isClosed, isBlocked atomic.Bool
		go orphans.Run(t.Context(), func(ctx context.Context, candidates []volume.InodeID) (map[volume.InodeID]bool, error) {
			if isBlocked.Load() {
				<-ctx.Done()
			}
			return map[volume.InodeID]bool{candidates[0]: !isClosed.Load()}, ctx.Err()
		})
		isOpenAfter := func(delay time.Duration) bool {
			orphans.IsOpen(10)
			time.Sleep(delay)
			synctest.Wait()
			return orphans.IsOpen(10)
		}
		require.False(t, isOpenAfter(0))
		require.True(t, isOpenAfter(2*time.Second))
		isClosed.Store(true)
		require.False(t, isOpenAfter(2*time.Second))
		isClosed.Store(false)
		require.True(t, isOpenAfter(2*time.Second))
		isBlocked.Store(true)
		require.False(t, isOpenAfter(volume.SessionTerm))
	})
}
