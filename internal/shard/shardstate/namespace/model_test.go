package namespace_test

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/volume"
)

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(16) {
		shardCount := []int{1, 2, 4, 4}[seed%4]
		t.Run(fmt.Sprintf("seed=%d,shards=%d", seed, shardCount), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				v := namespacetest.NewVolume(t, shardCount)
				v.ChecksObserver = seed < 4
				v.StartMaintenance()
				runner := fsmodel.NewRunner(t, seed, uint64(volume.RootInode),
					namespacetest.FileSystem{Client: v.NewClient(seed, 30*time.Millisecond)},
					namespacetest.FileSystem{Client: v.NewClient(seed, 70*time.Millisecond)})
				for step := range 600 {
					if runner.Step(); step%50 == 0 {
						v.RequireConsistent()
					}
				}
				v.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_INTENTS, metapb.Queue_QUEUE_UPLOADS, metapb.Queue_QUEUE_OUTCOMES,
					metapb.Queue_QUEUE_ORPHANS, metapb.Queue_QUEUE_ERASED_RANGES)
				v.WaitUntilEmpty(15*time.Minute, metapb.Queue_QUEUE_GARBAGE)
				runner.CompareAll()
				report := v.RequireConsistent()
				require.Zero(t, report.SkippedInodeCount)
				require.EqualValues(t, report.ChunkCount, v.CountChunks(), "every stored chunk is referenced")
				for _, errno := range []syscall.Errno{0, syscall.EEXIST, syscall.ENOENT, syscall.EINVAL, syscall.ENOTDIR, syscall.EISDIR, syscall.ENOTEMPTY} {
					require.NotZero(t, runner.ErrnoCounts[errno], "operations with errno %d", errno)
				}
			})
		})
	}
}
