package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func TestNoRollbackWithinRollbackFreeTime(t *testing.T) {
	// The node's clock may run faster than the client's by LeaseMargin per LeaseTerm.
	const nodeTime = volume.RollbackFreeTime + volume.RollbackFreeTime/(volume.LeaseTerm/volume.LeaseMargin)
	// The offsets cover the phases of the polling interval.
	for offset := time.Duration(0); offset < volume.RecoveryAge; offset += 33 * time.Millisecond {
		runFixture(t, func(t *testing.T, f *fixture) {
			time.Sleep(offset)
			require.NoError(t, f.DeleteChunks(t.Context(), f.appendData(f.createFile("lost"), chunkData).UnconfirmedChunks))
			time.Sleep(nodeTime)
			require.EqualValues(t, 1, f.GetQueueLength(metapb.Queue_QUEUE_UPLOADS))
			f.WaitUntilEmpty(volume.RecoveryAge, metapb.Queue_QUEUE_UPLOADS)
		})
	}
}
