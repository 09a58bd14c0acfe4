package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// Each View makes a replica store its recent writes, and a busy shard always has unconfirmed uploads.
func TestPollsAndScansOfUploadsNeedNoStoredState(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.appendData(f.createFile("file"), chunkData)
		f.WaitUntilEmpty(time.Minute, metapb.Queue_QUEUE_UPLOADS)
		require.Zero(t, f.ViewCount.Load())
	})
}
