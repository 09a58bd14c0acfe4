package chunkserver

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// linkDetectionTime exceeds the time in which nodes notice a partition, and peerGrace.
const linkDetectionTime = 5 * time.Second

func (node *testNode) storeDirectly(message *metapb.ChunkReference) {
	t := node.cluster.t
	reference, err := chunk.ParseReference(message)
	require.NoError(t, err)
	record, err := chunkstore.ReadRecord(reference, bytes.NewReader(getContent(message)))
	require.NoError(t, err)
	defer record.Free()
	require.NoError(t, node.mu.replica.store.Put(record, chunkstore.PurposeUpload))
}

func (node *testNode) requireDecision(reference *metapb.ChunkReference, expectedDurable bool) {
	t := node.cluster.t
	t.Helper()
	isDurable, err := node.ResolveUpload(t.Context(), reference)
	require.NoError(t, err)
	require.Equal(t, expectedDurable, isDurable)
}

func (node *testNode) requireNoDecision(reference *metapb.ChunkReference) {
	node.cluster.t.Helper()
	_, err := node.ResolveUpload(node.cluster.t.Context(), reference)
	require.ErrorIs(node.cluster.t, err, chunk.ErrUnavailable)
}

func TestResolveReplicatesASingleCopy(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(_ *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		reference := client.makeReference(1)
		cluster.nodes[europe].storeDirectly(reference)
		cluster.nodes[east].requireDecision(reference, true)
		cluster.nodes[europe].kill()
		client.requireContent(reference)
	})
}

// In each case east and west refuse while europe is cut off. Then east loses
// its refusal, and the upload is attempted through east and europe alone.
func TestRefusalOutlivesItsStore(t *testing.T) {
	t.Parallel()
	for name, replaceEast := range map[string]func(cluster *testCluster, oldDisk *vfs.MemFS) *testNode{
		"power loss": func(cluster *testCluster, _ *vfs.MemFS) *testNode {
			cluster.nodes[east].kill()
			cluster.nodes[east].start()
			return cluster.nodes[east]
		},
		"wipe": func(cluster *testCluster, _ *vfs.MemFS) *testNode {
			cluster.nodes[east].restartOn(vfs.NewCrashableMem())
			return cluster.nodes[east]
		},
		"old disk": func(cluster *testCluster, oldDisk *vfs.MemFS) *testNode {
			cluster.nodes[east].restartOn(oldDisk)
			return cluster.nodes[east]
		},
		"move": func(cluster *testCluster, _ *vfs.MemFS) *testNode {
			cluster.nodes[east].kill()
			cluster.moveGroups(east, cluster.nodes[3])
			return cluster.nodes[3]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
				client := cluster.newClient(east)
				reference := client.makeReference(100)
				oldDisk := chunktest.CloneDisk(cluster.nodes[east].disk, 100, 0)
				client.uploadChunks(1, 5000)
				cluster.waitUntilHealthy()
				cluster.partition("europe")
				time.Sleep(linkDetectionTime)
				cluster.nodes[west].requireDecision(reference, false)

				cluster.heal()
				cluster.partition("west")
				successor := replaceEast(cluster, oldDisk)
				time.Sleep(linkDetectionTime)
				require.Error(t, client.sendOnce(successor, reference))

				cluster.heal()
				cluster.waitUntilHealthy()
				cluster.partition("west")
				time.Sleep(linkDetectionTime)
				require.ErrorIs(t, client.sendOnce(successor, reference), chunk.ErrRefused)
				require.NoError(t, client.sendOnce(successor, client.makeReference(101)))
			})
		})
	}
}

// In each case east and west acknowledge while europe is cut off. Then east loses the chunk and west is cut off.
func TestStoreThatLostStateNeverAnswersAbsent(t *testing.T) {
	t.Parallel()
	for name, replaceEast := range map[string]func(cluster *testCluster, oldDisk *vfs.MemFS){
		"wipe":     func(cluster *testCluster, _ *vfs.MemFS) { cluster.nodes[east].restartOn(vfs.NewCrashableMem()) },
		"old disk": func(cluster *testCluster, oldDisk *vfs.MemFS) { cluster.nodes[east].restartOn(oldDisk) },
		"move": func(cluster *testCluster, _ *vfs.MemFS) {
			cluster.nodes[east].kill()
			cluster.moveGroups(east, cluster.nodes[3])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
				client := cluster.newClient(east)
				oldDisk := chunktest.CloneDisk(cluster.nodes[east].disk, 100, 0)
				client.uploadChunks(1, 5000)
				cluster.waitUntilHealthy()
				cluster.nodes[europe].kill()
				reference := client.uploadChunks(1, 5000)[0]

				cluster.partition("west")
				replaceEast(cluster, oldDisk)
				cluster.nodes[europe].start()
				time.Sleep(linkDetectionTime)
				cluster.nodes[europe].requireNoDecision(reference)
				_, err := client.Read(t.Context(), reference, 0, 1)
				require.ErrorIs(t, err, chunk.ErrUnavailable)

				cluster.heal()
				cluster.waitUntilHealthy()
				cluster.nodes[europe].requireDecision(reference, true)
				cluster.requireThreeCopies(reference)
			})
		})
	}
}

func TestNodeWithAnOldMapGetsNoAcknowledgement(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		cluster.moveGroups(east, cluster.nodes[3], cluster.nodes[east])
		synctest.Wait()
		require.ErrorIs(t, client.sendOnce(cluster.nodes[east], client.makeReference(100)), chunk.ErrUnavailable)
		client.requireContent(client.uploadChunks(4, 5000)...)
	})
}

func TestAcknowledgementOfAWipedStoreDoesNotCount(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		diskResumed := make(chan struct{})
		cluster.nodes[east].wrapFS = delaySegmentSyncs(func() { <-diskResumed })
		cluster.startAll()
		client := cluster.newClient(east)
		reference := client.makeReference(1)
		cluster.nodes[europe].kill()
		result := make(chan error)
		go func() { result <- client.sendOnce(cluster.nodes[east], reference) }()
		chunktest.WaitUntil(t, time.Second, "a copy in west", func() bool { return cluster.nodes[west].getState(reference) == chunkstore.StateStored })
		cluster.nodes[west].restartOn(vfs.NewCrashableMem())
		time.Sleep(linkDetectionTime)
		close(diskResumed)
		require.ErrorIs(t, <-result, chunk.ErrUnavailable)
	})
}

func TestUploadRacingWithResolveIsNeverBothAcknowledgedAndRefused(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(europe)
		var races sync.WaitGroup
		var isAcknowledged, isRefused [120]bool
		for index := range isAcknowledged {
			reference := client.makeReference(uint64(index))
			races.Go(func() {
				time.Sleep(time.Duration(index) * 3 * time.Millisecond)
				isAcknowledged[index] = client.sendOnce(cluster.nodes[index%3], reference) == nil
			})
			races.Go(func() {
				isDurable, err := cluster.nodes[index/3%3].ResolveUpload(t.Context(), reference)
				isRefused[index] = err == nil && !isDurable
			})
		}
		races.Wait()
		require.Contains(t, isAcknowledged, true)
		require.Contains(t, isRefused, true)
		for index := range isAcknowledged {
			assert.False(t, isAcknowledged[index] && isRefused[index], "chunk %d", index)
		}
	})
}

// East and west refuse. East's successor must not take europe's for an initial member, although both are new.
func TestNewStoresOfAMovedGroupAreNotInitialMembers(t *testing.T) {
	t.Parallel()
	runCluster(t, 6, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		reference := client.makeReference(100)
		cluster.nodes[europe].kill()
		time.Sleep(linkDetectionTime)
		cluster.nodes[west].requireDecision(reference, false)

		cluster.partition("west")
		cluster.nodes[east].kill()
		cluster.moveGroups(east, cluster.nodes[3])
		cluster.moveGroups(europe, cluster.nodes[5])
		time.Sleep(linkDetectionTime)
		require.ErrorIs(t, client.sendOnce(cluster.nodes[3], reference), chunk.ErrUnavailable)
	})
}

// A denial by a replaced node and one by a lagging node would otherwise make a reader take a live chunk for collected.
func TestDenialsUnderDifferentPlacementsDoNotProveAbsence(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		oldMap := cluster.clusterMap.Get()
		cluster.moveGroups(east, cluster.nodes[3], cluster.nodes[east])
		cluster.nodes[east].kill()
		cluster.waitUntilHealthy()
		client := cluster.newClient(east)
		reference, err := chunk.ParseReference(client.makeReference(1))
		require.NoError(t, err)
		read := func(placementVersion uint64) error {
			request := chunklink.NewReadRequest(reference, reference.FullSpan(), placementVersion, nil)
			return client.callOnce(cluster.nodes[europe], chunkpb.Chunks_Read_FullMethodName, request)
		}
		require.ErrorIs(t, read(oldMap.Version), chunk.ErrUnavailable)
		require.ErrorIs(t, read(cluster.clusterMap.Get().Version), chunk.ErrNotFound)
	})
}

// East and west refuse. The group then moves within east while west is down, and both east nodes restart.
func TestSuccessorAcknowledgesWithoutTheLostRegionAndKeepsTheRefusals(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		client, successor := cluster.newClient(east), cluster.nodes[3]
		refused := client.makeReference(100)
		cluster.partition("europe")
		time.Sleep(linkDetectionTime)
		cluster.nodes[west].requireDecision(refused, false)
		cluster.nodes[west].kill()
		cluster.heal()
		time.Sleep(linkDetectionTime)

		cluster.moveGroups(east, successor)
		for counter := range uint64(2) {
			time.Sleep(linkDetectionTime)
			require.NoError(t, client.sendOnce(successor, client.makeReference(counter)))
			require.ErrorIs(t, client.sendOnce(successor, refused), chunk.ErrRefused)
			cluster.nodes[east].kill()
			successor.kill()
			successor.start()
		}
	})
}

// The first east node misses the assignment in which the second refuses, and so cannot answer for its region.
func TestNodeThatSkippedAnAssignmentIsNoPredecessor(t *testing.T) {
	t.Parallel()
	runCluster(t, 7, func(t *testing.T, cluster *testCluster) {
		client, first, second, third := cluster.newClient(east), cluster.nodes[east], cluster.nodes[3], cluster.nodes[6]
		reference := client.makeReference(100)
		cluster.partition(first.member.Name)
		cluster.moveGroups(east, second, first)
		time.Sleep(2 * linkDetectionTime)
		cluster.partition("europe")
		time.Sleep(linkDetectionTime)
		cluster.nodes[west].requireDecision(reference, false)

		cluster.nodes[west].kill()
		second.kill()
		cluster.heal()
		cluster.moveGroups(east, third)
		time.Sleep(2 * linkDetectionTime)
		require.ErrorIs(t, client.sendOnce(third, reference), chunk.ErrUnavailable)
	})
}

// The successor and west refuse. The predecessor does not know that, and so cannot restore what the successor loses.
func TestSuccessorThatLostItsDiskIgnoresItsPredecessor(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{true, false} {
		runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
			client, successor := cluster.newClient(east), cluster.nodes[3]
			reference, disk := client.makeReference(100), chunktest.CloneDisk(successor.disk, 100, 0)
			if isWiped {
				disk = vfs.NewCrashableMem()
			}
			cluster.moveGroups(east, successor)
			cluster.waitUntilHealthy()
			cluster.partition("europe")
			time.Sleep(linkDetectionTime)
			cluster.nodes[west].requireDecision(reference, false)

			cluster.nodes[west].kill()
			cluster.heal()
			successor.restartOn(disk)
			time.Sleep(2 * linkDetectionTime)
			require.ErrorIs(t, client.sendOnce(successor, reference), chunk.ErrUnavailable)
		})
	}
}
