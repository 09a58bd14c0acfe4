package chunkserver

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// sendOnce makes one attempt to upload reference through node.
func (client *testClient) sendOnce(node *testNode, reference *metapb.ChunkReference) error {
	header := &chunkpb.TransferHeader{Reference: reference, Token: client.token}
	return client.callOnce(node, chunkpb.Chunks_Upload_FullMethodName, &chunklink.Request{Header: header, Data: mem.SliceBuffer(getContent(reference))})
}

func (client *testClient) callOnce(node *testNode, method string, request *chunklink.Request) error {
	ctx, cancel := context.WithCancel(client.t.Context())
	link := chunklink.New(ctx, chunklink.Config{Node: node.member.ID, Pool: client.pool, Method: method})
	defer link.Wait()
	defer cancel()
	return link.Call(ctx, request)
}

// countRoundTrips returns how many times roundTrip fits in the virtual time that run takes.
func countRoundTrips(roundTrip time.Duration, run func()) int {
	start := time.Now()
	run()
	return int(time.Since(start) / roundTrip)
}

// delaySegmentSyncs makes each sync of a segment wait for delay.
func delaySegmentSyncs(delay func()) func(vfs.FS) vfs.FS {
	return func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".segment") {
				delay()
			}
			return nil
		}))
	}
}

func TestUploadTakesOneTripAndReachesThreeRegionsWithoutRepair(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		for region, nearestRoundTrip := range []time.Duration{30 * time.Millisecond, 30 * time.Millisecond, 70 * time.Millisecond} {
			client := cluster.newClient(volume.Region(region))
			var references []*metapb.ChunkReference
			require.Equal(t, 1, countRoundTrips(nearestRoundTrip, func() { references = client.uploadChunks(8, 16<<10) }))
			references = append(references, client.uploadChunks(1, 1<<20+1)...)
			cluster.waitUntilHealthy()
			cluster.requireThreeCopies(references...)
			require.Zero(t, countRoundTrips(nearestRoundTrip, func() { client.requireContent(references...) }))
		}
		for _, node := range cluster.nodes {
			require.Zero(t, node.getRepairedBytes())
		}
	})
}

func TestRangeReadsAndSizeLimits(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		reference := client.uploadChunks(1, volume.MaxChunkSize)[0]
		content := getContent(reference)
		for _, bounds := range [][2]uint32{{0, 1}, {chunk.BlockSize - 1, 2}, {12345, 1 << 20}, {volume.MaxChunkSize - 1, 1}} {
			data, err := cluster.newClient(europe).Read(t.Context(), reference, bounds[0], bounds[1])
			require.NoError(t, err)
			require.Equal(t, content[bounds[0]:][:bounds[1]], data)
		}
		_, err := client.Read(t.Context(), reference, volume.MaxChunkSize, 1)
		require.ErrorIs(t, err, chunk.ErrInvalid)
		_, err = client.Read(t.Context(), client.makeReference(99), 0, 1)
		require.ErrorIs(t, err, chunk.ErrNotFound)
		require.ErrorIs(t, client.startUpload(1, 0).Wait(t.Context()), chunk.ErrInvalid)
		require.ErrorIs(t, client.startUpload(1, volume.MaxChunkSize+1).Wait(t.Context()), chunk.ErrInvalid)
	})
}

func TestUploadNeedsTheSessionsTokenAndMatchingData(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, other, node := cluster.newClient(east), cluster.newClient(east), cluster.nodes[east]
		require.ErrorIs(t, client.sendOnce(node, other.makeReference(1)), chunk.ErrUnauthorized)
		other.token.Secret = []byte("guess")
		require.ErrorIs(t, other.startUpload(1, 5000).Wait(t.Context()), chunk.ErrUnauthorized)

		wrongChecksum, wrongGroup := client.makeReference(1), client.makeReference(2)
		wrongChecksum.Checksum++
		wrongGroup.PlacementGroup = 4
		require.ErrorIs(t, client.sendOnce(node, wrongChecksum), chunk.ErrCorrupt)
		require.ErrorIs(t, client.sendOnce(node, wrongGroup), chunk.ErrInvalid)

		replication := chunkpb.NewReplicationClient(client.pool.Get(node.member.ID, transport.ClassMetadata))
		_, err := replication.Delete(t.Context(), &chunkpb.ReferenceList{})
		require.ErrorIs(t, chunk.FromStatus(err), chunk.ErrUnauthorized)
		require.Zero(t, node.getStatus().ChunkCount)

		reference, err := node.UploadChunk(t.Context(), 1<<63, 1, 5, chunktest.GenerateData(5, 5000))
		require.NoError(t, err)
		client.requireContent(reference)
	})
}

func TestSilentFailureDelaysOnlyTheFirstUpload(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"west", "europe", "east-west", "east>west", "west>east", "east-node-0"} {
		t.Run(target, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
				client := cluster.newClient(east)
				references := client.uploadChunks(4, 5000)
				cluster.partition(target)
				require.Zero(t, countRoundTrips(4*time.Second, func() { references = append(references, client.uploadChunks(4, 5000)...) }))
				for range 20 {
					require.Zero(t, countRoundTrips(250*time.Millisecond, func() { references = append(references, client.uploadChunks(1, 5000)...) }))
				}
				client.requireContent(references...)
				cluster.heal()
				cluster.waitUntilHealthy()
				cluster.requireThreeCopies(references...)
			})
		})
	}
}

func TestIsolatedRegionAcknowledgesNothingUntilItHeals(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(europe)
		cluster.partition("europe")
		upload := client.startUpload(1, 5000)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, upload.Wait(ctx), context.DeadlineExceeded)
		cluster.heal()
		require.NoError(t, upload.Wait(t.Context()))
		cluster.nodes[europe].kill()
		client.requireContent(upload.Reference())
	})
}

func TestSurvivorRestartsWithoutTheLostRegion(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		cluster.nodes[europe].kill()
		references := client.uploadChunks(8, 5000)
		for _, node := range cluster.nodes[:europe] {
			node.kill()
			node.start()
			references = append(references, client.uploadChunks(8, 5000)...)
		}
		client.requireContent(references...)
		chunktest.WaitUntil(t, 10*time.Second, "a decision", func() bool {
			isDurable, err := cluster.nodes[east].ResolveUpload(t.Context(), client.makeReference(99))
			require.False(t, isDurable)
			return err == nil
		})
	})
}

func TestNewClusterAcceptsUploadsBeforeItsThirdRegionStarts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		cluster.nodes[east].start()
		cluster.nodes[west].start()
		references := cluster.newClient(east).uploadChunks(4, 5000)
		cluster.nodes[europe].start()
		cluster.waitUntilHealthy()
		cluster.requireThreeCopies(references...)
	})
}

func TestStuckDiskIsLeftToRepairOnceItsBacklogIsFull(t *testing.T) {
	t.Parallel()
	for stuckRegion, roundTrip := range map[volume.Region]time.Duration{europe: 30 * time.Millisecond, east: 70 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newTestCluster(t, 3)
			stuck, diskResumed := cluster.nodes[stuckRegion], make(chan struct{})
			stuck.wrapFS = delaySegmentSyncs(func() { <-diskResumed })
			cluster.startAll()
			const size, batchCount, skippedCount = 100, 256, 10
			client := cluster.newClient(east)
			var references []*metapb.ChunkReference
			upload := func(count int) {
				require.Equal(t, 1, countRoundTrips(roundTrip, func() { references = append(references, client.uploadChunks(count, size)...) }))
			}
			for range lagFactor * budgetSizes[chunk.Small] / chunk.GetMemoryWeight(size) / batchCount {
				upload(batchCount)
			}
			require.Zero(t, testutil.ToFloat64(cluster.nodes[east].metrics.skippedForwards))
			upload(skippedCount)
			require.EqualValues(t, skippedCount, testutil.ToFloat64(cluster.nodes[east].metrics.skippedForwards))
			close(diskResumed)
			cluster.waitUntilHealthy()
			cluster.requireThreeCopies(references...)
			require.Equal(t, skippedCount*size, stuck.getRepairedBytes())
		})
	}
}

func TestWritersShiftAwayFromASlowNodeAndReturn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, 6)
		slow, fast := cluster.nodes[europe], cluster.nodes[3+europe]
		var syncTime atomic.Int64
		slow.wrapFS = delaySegmentSyncs(func() { time.Sleep(time.Duration(syncTime.Load())) })
		cluster.startAll()
		cluster.moveFirstGroups(2, europe, fast)
		cluster.waitUntilHealthy()
		// East's writers never wait for europe, so only the nodes' reports can tell them.
		client := cluster.newClient(east)
		measureSlowShare := func(duration time.Duration) float64 {
			var references []*metapb.ChunkReference
			for start := time.Now(); time.Since(start) < duration; {
				references = append(references, client.uploadChunks(2, 100)...)
			}
			totalCount := len(references)
			return float64(len(slices.DeleteFunc(references, func(reference *metapb.ChunkReference) bool { return reference.PlacementGroup < 2 }))) / float64(totalCount)
		}
		syncTime.Store(int64(300 * time.Millisecond))
		measureSlowShare(10 * time.Second)
		require.Less(t, measureSlowShare(5*time.Second), 0.25)
		syncTime.Store(0)
		time.Sleep(time.Minute)
		require.Greater(t, measureSlowShare(5*time.Second), 0.35)
	})
}

func TestFullClusterReturnsNoSpaceAndRecoversAfterDeletion(t *testing.T) {
	if testing.Short() {
		t.Skip("writes hundreds of MiB")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		// Only europe is small, and an upload from east must not succeed once it is full.
		cluster.nodes[east].start()
		cluster.nodes[west].start()
		cluster.capacity = chunkstore.MinCapacity
		cluster.nodes[europe].start()
		cluster.waitUntilHealthy()
		client := cluster.newClient(east)
		var references []*metapb.ChunkReference
		for {
			upload := client.startUpload(1, volume.MaxChunkSize)
			if err := upload.Wait(t.Context()); err != nil {
				require.ErrorIs(t, err, chunk.ErrNoSpace)
				break
			}
			references = append(references, upload.Reference())
			cluster.waitUntilHealthy()
		}
		require.InDelta(t, 0.85, float64(len(references)*volume.MaxChunkSize)/chunkstore.MinCapacity, 0.1)
		cluster.requireThreeCopies(references...)
		client.requireContent(references[0])
		capacity, err := client.Capacity(t.Context())
		require.NoError(t, err)
		require.Less(t, capacity.FreeBytes, uint64(volume.MaxChunkSize))
		require.Less(t, capacity.TotalBytes, uint64(chunkstore.MinCapacity))

		// Garbage that is never collected delays only the first upload.
		cluster.nodes[west].garbage.Store(uint32(GarbagePending))
		time.Sleep(garbageMemory)
		for _, expectedMinutes := range []int{1, 0} {
			require.Equal(t, expectedMinutes, countRoundTrips(time.Minute, func() { err = client.startUpload(1, 4<<20).Wait(t.Context()) }))
			require.ErrorIs(t, err, chunk.ErrNoSpace)
		}

		// Deleted files that stay open delay only the first upload too, and for less time.
		cluster.nodes[west].garbage.Store(uint32(GarbageOpen))
		time.Sleep(2 * garbageMemory)
		client = cluster.newClient(east)
		for _, expectedCount := range []int{1, 0} {
			require.Equal(t, expectedCount, countRoundTrips(15*time.Second, func() { err = client.startUpload(1, 4<<20).Wait(t.Context()) }))
			require.ErrorIs(t, err, chunk.ErrNoSpace)
		}

		cluster.nodes[west].garbage.Store(uint32(GarbagePending))
		upload := cluster.newClient(east).startUpload(1, volume.MaxChunkSize)
		time.Sleep(10 * time.Second)
		require.NoError(t, cluster.nodes[west].DeleteChunks(t.Context(), references))
		cluster.nodes[west].garbage.Store(uint32(GarbageNone))
		require.NoError(t, upload.Wait(t.Context()))
	})
}

func TestUploadWaitsForMemoryWithoutDelayingOtherClasses(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, share := cluster.newClient(east), cluster.nodes[east].mu.replica.transfers.uploadBudget[chunk.Bulk]
		require.True(t, share.TryAcquire(share.size))
		upload := client.startUpload(1, chunk.MaxMediumSize+1)
		for _, smallerSize := range []int{chunk.MaxSmallSize, chunk.MaxMediumSize} {
			require.Zero(t, countRoundTrips(time.Second, func() { client.uploadChunks(1, smallerSize) }))
		}
		time.Sleep(admissionTimeout / 2)
		require.EqualValues(t, 2, cluster.nodes[west].getStatus().ChunkCount)
		share.Release(share.size)
		require.Zero(t, countRoundTrips(time.Second, func() { require.NoError(t, upload.Wait(t.Context())) }))
	})
}

func TestWritersAvoidGroupsThatCannotAcknowledge(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
			clients := []*testClient{cluster.newClient(east), cluster.newClient(europe)}
			if isWiped {
				cluster.moveFirstGroups(2, east, cluster.nodes[3])
				cluster.waitUntilHealthy()
			}
			cluster.nodes[west].kill()
			time.Sleep(15 * time.Second)
			if isWiped {
				cluster.nodes[3].restartOn(vfs.NewCrashableMem())
				time.Sleep(15 * time.Second)
			} else {
				// A move that skips a map version has no predecessor.
				cluster.moveFirstGroups(0, east, cluster.nodes[3], cluster.nodes[east])
				cluster.moveFirstGroups(2, east, cluster.nodes[3])
			}
			for _, client := range clients {
				require.Equal(t, 1, countRoundTrips(70*time.Millisecond, func() { client.uploadChunks(30, 5000) }))
			}
		})
	}
}

func TestUploadsReportThatTheyAreDelayedOnlyWhileOthersAreSlow(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, share := cluster.newClient(east), cluster.nodes[east].mu.replica.transfers.uploadBudget[chunk.Small]
		require.True(t, share.TryAcquire(share.size))
		require.False(t, client.startUpload(1, 100).IsDelayed())
		time.Sleep(time.Second)
		waiting := client.startUpload(1, 100)
		require.True(t, waiting.IsDelayed())
		require.False(t, client.startUpload(1, chunk.MaxSmallSize+1).IsDelayed())
		share.Release(share.size)
		require.NoError(t, waiting.Wait(t.Context()))
		time.Sleep(2 * time.Second)
		require.False(t, client.startUpload(1, 100).IsDelayed())
	})
}

func TestMediumUploadsWaitForTheThirdCopyUntilItsNodeIsDegraded(t *testing.T) {
	if testing.Short() {
		t.Skip("sends hundreds of MiB")
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		diskResumed := make(chan struct{})
		defer close(diskResumed)
		cluster.nodes[europe].wrapFS = delaySegmentSyncs(func() { <-diskResumed })
		cluster.startAll()
		client, start := cluster.newClient(east), time.Now()
		client.uploadChunks(budgetSizes[chunk.Medium]/chunk.MaxMediumSize, chunk.MaxMediumSize)
		require.Zero(t, countRoundTrips(time.Second, func() { client.uploadChunks(1, chunk.MaxSmallSize) }))
		require.Less(t, time.Since(start), maxPacingDelay/2)
		client.uploadChunks(1, chunk.MaxMediumSize)
		require.GreaterOrEqual(t, time.Since(start), maxPacingDelay)
		require.Zero(t, countRoundTrips(time.Second, func() { client.uploadChunks(1, chunk.MaxMediumSize) }))
	})
}
