package chunkserver

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/disk"
)

// recoveryTimeout is the time that maintenance gives one attempt of ResolveUpload.
const recoveryTimeout = 4 * time.Second

// diskFault blocks the reads of segments, or all syncs, of a disk. A delay slows them instead.
type diskFault struct {
	access atomic.Uint32
	delay  atomic.Int64
}

func (fault *diskFault) isBlocked(operation errorfs.Op) bool {
	access := disk.Access(fault.access.Load())
	if operation.Kind == errorfs.OpFileReadAt {
		return access&disk.Reads != 0 && strings.HasSuffix(operation.Path, ".segment")
	}
	return access&disk.Writes != 0 && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData)
}

func (fault *diskFault) wrapFS(fileSystem vfs.FS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if delay := time.Duration(fault.delay.Load()); delay > 0 && fault.isBlocked(operation) {
			time.Sleep(delay)
			return nil
		}
		for fault.isBlocked(operation) {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}))
}

func (fault *diskFault) block(access disk.Access) { fault.access.Store(uint32(access)) }

// runClusterWithDiskFaults is runCluster with a diskFault for the disk of each region.
func runClusterWithDiskFaults(t *testing.T, test func(t *testing.T, cluster *testCluster, faults *[3]diskFault)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, faults := newTestCluster(t, 3), &[3]diskFault{}
		for region, node := range cluster.nodes {
			node.wrapFS = faults[region].wrapFS
			defer faults[region].block(0)
		}
		cluster.startAll()
		test(t, cluster, faults)
	})
}

func TestReadsAvoidAHungDiskAndReturnToIt(t *testing.T) {
	runClusterWithDiskFaults(t, func(t *testing.T, cluster *testCluster, faults *[3]diskFault) {
		client := cluster.newClient(west)
		references := client.uploadChunks(12, chunk.MaxSmallSize+1)
		cluster.waitUntilHealthy()
		faults[west].block(disk.Reads)
		require.Zero(t, countRoundTrips(2*disk.HangTimeout, func() { client.requireContent(references...) }))
		_, err := cluster.nodes[west].GetStatus(t.Context())
		require.ErrorIs(t, err, disk.ErrHung)
		time.Sleep(disk.FailureTimeout)
		require.True(t, cluster.nodes[west].HasDiskFailed())

		faults[west].block(0)
		time.Sleep(15 * time.Second)
		readSize := testutil.ToFloat64(cluster.nodes[west].metrics.readBytes)
		client.requireContent(references[0])
		require.Greater(t, testutil.ToFloat64(cluster.nodes[west].metrics.readBytes), readSize)
	})
}

func TestRecoveryAndCollectionDoNotWaitForAHungDisk(t *testing.T) {
	runClusterWithDiskFaults(t, func(t *testing.T, cluster *testCluster, faults *[3]diskFault) {
		client := cluster.newClient(east)
		references := client.uploadChunks(2, 5000)
		cluster.waitUntilHealthy()
		faults[west].block(disk.Writes)
		for counter, leader := range []*testNode{cluster.nodes[east], cluster.nodes[west]} {
			ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
			isDurable, err := leader.ResolveUpload(ctx, client.makeReference(uint64(100+counter)))
			require.NoError(t, err)
			require.False(t, isDurable)
			require.NoError(t, leader.DeleteChunks(ctx, references[counter:counter+1]))
			cancel()
		}
	})
}

// The disk keeps finishing syncs, so it is not hung, but it answers later than an attempt may take.
func TestRecoveryDoesNotWaitForASlowDisk(t *testing.T) {
	runClusterWithDiskFaults(t, func(t *testing.T, cluster *testCluster, faults *[3]diskFault) {
		client := cluster.newClient(east)
		faults[west].delay.Store(int64(recoveryTimeout + time.Second))
		faults[west].block(disk.Writes)
		client.uploadChunks(1, 5000)
		time.Sleep(3 * recoveryTimeout)
		ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
		defer cancel()
		isDurable, err := cluster.nodes[east].ResolveUpload(ctx, client.makeReference(100))
		require.NoError(t, err)
		require.False(t, isDurable)
		require.False(t, cluster.nodes[west].isHung(anyAccess))
	})
}

func TestUploadsAreNotPacedByAHungDisk(t *testing.T) {
	runClusterWithDiskFaults(t, func(t *testing.T, cluster *testCluster, faults *[3]diskFault) {
		client := cluster.newClient(east)
		cluster.partition("europe")
		references := client.uploadChunks(1, 5000)
		faults[europe].block(disk.Writes)
		cluster.heal()
		time.Sleep(5 * disk.HangTimeout)
		references = append(references, client.uploadChunks(budgetSizes[chunk.Medium]/chunk.MaxMediumSize, chunk.MaxMediumSize)...)
		require.Zero(t, countRoundTrips(maxPacingDelay/4, func() { client.uploadChunks(1, chunk.MaxMediumSize) }))
		faults[europe].block(0)
		time.Sleep(time.Second)
		cluster.waitUntilHealthy()
		cluster.requireThreeCopies(references...)
	})
}

func TestRepairDoesNotWaitForAHungSource(t *testing.T) {
	runClusterWithDiskFaults(t, func(t *testing.T, cluster *testCluster, faults *[3]diskFault) {
		cluster.nodes[west].kill()
		references := cluster.newClient(east).uploadChunks(8, 5000)
		faults[east].block(disk.Reads)
		cluster.nodes[west].start()
		chunktest.WaitUntil(t, chunk.TransferTimeout/3, "a refilled store in west", func() bool {
			status, err := cluster.nodes[west].GetRecentStatus()
			return err == nil && status.RefillingGroupCount == 0 && int(status.ChunkCount) == len(references)
		})
	})
}

func TestStallOfAllDisksFailsAndRepeatsNothing(t *testing.T) {
	runClusterWithDiskFaults(t, func(t *testing.T, cluster *testCluster, faults *[3]diskFault) {
		client := cluster.newClient(east)
		stored := client.uploadChunks(1, 5000)
		cluster.waitUntilHealthy()
		for region := range faults {
			faults[region].block(disk.Writes)
		}
		first := client.startUpload(1, 5000)
		time.Sleep(4 * disk.HangTimeout)
		second := client.startUpload(2, 5000)
		client.requireContent(stored...)
		_, err := cluster.nodes[east].ResolveUpload(t.Context(), second.Reference())
		require.ErrorIs(t, err, chunk.ErrUnavailable)
		for region := range faults {
			faults[region].block(0)
		}
		require.NoError(t, first.Wait(t.Context()))
		require.NoError(t, second.Wait(t.Context()))
		time.Sleep(time.Second)
		for _, node := range cluster.nodes {
			require.EqualValues(t, 3*5000, testutil.ToFloat64(node.metrics.writtenBytes))
		}
	})
}

func TestSlowDisksStillServeReads(t *testing.T) {
	runClusterWithDiskFaults(t, func(t *testing.T, cluster *testCluster, faults *[3]diskFault) {
		client := cluster.newClient(east)
		references := client.uploadChunks(4, 5000)
		cluster.waitUntilHealthy()
		for region := range faults {
			faults[region].delay.Store(int64(2 * disk.HangTimeout))
			faults[region].block(disk.Reads)
		}
		client.requireContent(references...)
	})
}

func TestChunkOfAnUnknownGroupBlocksNeitherRecoveryNorCollection(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, leader := cluster.newClient(east), cluster.nodes[east]
		stored, unknown := client.uploadChunks(1, 5000)[0], client.makeReference(100)
		unknown.PlacementGroup = 1 << 20
		isDurable, err := leader.ResolveUpload(t.Context(), unknown)
		require.NoError(t, err)
		require.False(t, isDurable)
		require.NoError(t, leader.DeleteChunks(t.Context(), []*metapb.ChunkReference{unknown, stored}))
		require.Equal(t, chunkstore.StateDeleted, leader.getState(stored))
	})
}
