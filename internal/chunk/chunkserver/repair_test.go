package chunkserver

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// requireSoleCopies stops every other node, and reads references from node.
func (node *testNode) requireSoleCopies(references ...*metapb.ChunkReference) {
	node.cluster.t.Helper()
	for _, other := range node.cluster.nodes {
		if other != node {
			other.kill()
		}
	}
	node.cluster.newClient(node.config.Region).requireContent(references...)
}

func TestReturningRegionCopiesOnlyWhatItMissed(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, returning := cluster.newClient(east), cluster.nodes[europe]
		earlier := client.uploadChunks(100, 1000)
		cluster.waitUntilHealthy()
		returning.kill()
		missed := client.uploadChunks(20, 1000)
		require.NoError(t, cluster.nodes[east].DeleteChunks(t.Context(), slices.Concat(earlier[:50], missed[:5])))
		require.Positive(t, cluster.nodes[east].getStatus().LaggingGroupCount)

		returning.start()
		cluster.waitUntilHealthy()
		require.Equal(t, 15*1000, returning.getRepairedBytes())
		require.EqualValues(t, 65, returning.getStatus().ChunkCount)
		returning.requireSoleCopies(slices.Concat(earlier[50:], missed[5:])...)
	})
}

func TestDeletionsOfADiscardedHistoryAreUndone(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 3 * minTombstoneAge} {
		runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			references := cluster.newClient(east).uploadChunks(20, 1000)
			cluster.waitUntilHealthy()
			eastDisk, europeDisk := chunktest.CloneDisk(cluster.nodes[east].disk, 100, 0), chunktest.CloneDisk(cluster.nodes[europe].disk, 100, 0)
			require.NoError(t, cluster.nodes[east].DeleteChunks(t.Context(), references))
			cluster.waitUntilHealthy()
			time.Sleep(delay)

			for _, node := range cluster.nodes {
				node.kill()
			}
			cluster.isAllReferenced.Store(true)
			cluster.nodes[east].restartOn(eastDisk)
			cluster.nodes[europe].restartOn(europeDisk)
			cluster.nodes[west].start()
			cluster.waitUntilHealthy()
			cluster.requireThreeCopies(references...)
		})
	}
}

func TestHealthyStatusIsNeverStale(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		for counter := range uint64(10) {
			reference := client.makeReference(counter)
			cluster.nodes[east].storeDirectly(reference)
			require.Zero(t, cluster.nodes[europe].getStatus().LaggingGroupCount)
			require.Equal(t, chunkstore.StateStored, cluster.nodes[europe].getState(reference))
		}
	})
}

func TestEmptyOrOldDiskIsRefilled(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{true, false} {
		runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			client, node := cluster.newClient(east), cluster.nodes[west]
			references := client.uploadChunks(10, 1000)
			cluster.waitUntilHealthy()
			disk, expectedBytes := chunktest.CloneDisk(node.disk, 100, 0), 20*1000
			if isWiped {
				disk, expectedBytes = vfs.NewCrashableMem(), 30*1000
			}
			references = append(references, client.uploadChunks(20, 1000)...)
			cluster.waitUntilHealthy()

			node.restartOn(disk)
			cluster.waitUntilHealthy()
			require.Equal(t, expectedBytes, node.getRepairedBytes())
			node.requireSoleCopies(references...)
		})
	}
}

func TestRefillIsThrottledAndReportsItsBacklog(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		const count, size, rate = 32, 256 << 10, 256 << 10
		node := cluster.nodes[west]
		cluster.newClient(east).uploadChunks(count, size)
		node.restartOn(vfs.NewCrashableMem())
		start := time.Now()
		node.repairLimiter.SetLimit(rate)
		time.Sleep(6 * time.Second)
		status := node.getStatus()
		require.Equal(t, status.AssignedGroupCount, status.RefillingGroupCount)
		require.Equal(t, (count-status.ChunkCount)*size, status.BacklogBytes)
		require.LessOrEqual(t, float64(status.ChunkCount*size), volume.MaxChunkSize+time.Since(start).Seconds()*rate)
		require.InEpsilon(t, float64(status.BacklogBytes)/rate, status.RepairEstimate.Seconds(), 0.5)
		require.GreaterOrEqual(t, status.RepairEstimate.Seconds(), float64(status.BacklogBytes)/rate, "the estimate assumes more than the limit")
	})
}

func TestRepairPagesThroughALongLog(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		cluster.nodes[europe].kill()
		references := client.uploadChunks(8, 1000)
		tombstones := make([]*metapb.ChunkReference, pageChangeCount/4+1)
		for index := range tombstones {
			tombstones[index] = &metapb.ChunkReference{Session: 99, Counter: uint64(index), Size: 1}
		}
		require.NoError(t, cluster.nodes[east].DeleteChunks(t.Context(), tombstones))
		last := client.makeReference(100)
		require.NoError(t, client.sendOnce(cluster.nodes[east], last))
		cluster.nodes[europe].start()
		cluster.waitUntilHealthy()
		cluster.nodes[europe].requireSoleCopies(append(references, last)...)
	})
}

func TestMovedGroupIsDroppedOnlyWhenThreeOthersHaveIt(t *testing.T) {
	t.Parallel()
	runCluster(t, 4, func(t *testing.T, cluster *testCluster) {
		client, previous, next := cluster.newClient(east), cluster.nodes[east], cluster.nodes[3]
		references := client.uploadChunks(30, 1000)
		cluster.nodes[europe].kill()
		cluster.moveGroups(east, next)
		time.Sleep(3 * sampleInterval)
		require.EqualValues(t, 30, previous.getStatus().ChunkCount)

		cluster.nodes[europe].start()
		references = append(references, client.uploadChunks(30, 1000)...)
		chunktest.WaitUntil(t, time.Minute, "no leftover group", func() bool { return previous.getStatus().LeftoverGroupCount == 0 })
		cluster.requireThreeCopies(references...)

		cluster.moveGroups(east, previous)
		status, err := previous.GetRecentStatus()
		require.NoError(t, err)
		require.Equal(t, 4, status.RefillingGroupCount)
		cluster.waitUntilHealthy()
		previous.requireSoleCopies(references...)
	})
}

func TestGroupSurvivesMovingInAllRegionsAtOnce(t *testing.T) {
	t.Parallel()
	runCluster(t, 6, func(_ *testing.T, cluster *testCluster) {
		references := cluster.newClient(east).uploadChunks(30, 1000)
		for region := range volume.Region(volume.RegionCount) {
			cluster.moveGroups(region, cluster.nodes[3+region])
		}
		cluster.newClient(west).requireContent(references...)
		cluster.waitUntilHealthy()
		cluster.requireThreeCopies(references...)
	})
}

func TestFlippedBytesAreNeverServedAndAreRepaired(t *testing.T) {
	t.Parallel()
	for _, isRead := range []bool{true, false} {
		runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
			client, node := cluster.newClient(east), cluster.nodes[east]
			references := client.uploadChunks(20, 40_000)
			cluster.waitUntilHealthy()
			chunktest.FlipBytes(t, node.disk, "/chunks/segments", ".segment", 100, 10_000)
			if isRead {
				client.requireContent(references...)
			}
			chunktest.WaitUntil(t, 2*minScrubPause, "all chunks repaired", func() bool { return node.getRepairedBytes() == 20*40_000 })
			node.requireSoleCopies(references...)
		})
	}
}

func TestChunkDamagedEverywhereIsReportedAsCorrupt(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient(east)
		reference := client.uploadChunks(1, 5000)[0]
		cluster.waitUntilHealthy()
		for _, node := range cluster.nodes {
			chunktest.FlipBytes(t, node.disk, "/chunks/segments", ".segment", 100, 10_000)
		}
		_, err := client.Read(t.Context(), reference, 0, 1)
		require.ErrorIs(t, err, chunk.ErrCorrupt)
		require.EqualValues(t, 1, cluster.nodes[west].getStatus().DamagedCount)
	})
}

func TestIndexCorruptionHealsWithoutARestart(t *testing.T) {
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, node := cluster.newClient(east), cluster.nodes[east]
		references := client.uploadChunks(500, 100)
		cluster.waitUntilHealthy()
		// Opening the index turns its log into a table. Most of its chunk entries are not read until a client asks.
		node.kill()
		node.start()
		epoch := node.mu.replica.store.Epoch()
		chunktest.FlipBytes(t, node.disk, "/chunks/index", ".sst", 20, 200)
		client.requireContent(references[:50]...)
		cluster.waitUntilHealthy()
		_, err := useReplica(node.Server, func(replica *replica) (any, error) {
			require.NotEqual(t, epoch, replica.store.Epoch())
			return nil, nil
		})
		require.NoError(t, err)
		node.requireSoleCopies(references...)
	})
}

// referenceSet simulates the shards in a sweep.
type referenceSet struct{ counters sync.Map }

func (set *referenceSet) findGarbage(_ context.Context, _ volume.ShardID, references []*metapb.ChunkReference) (isGarbage []bool, err error) {
	for _, reference := range references {
		_, isReferenced := set.counters.Load(reference.Counter)
		isGarbage = append(isGarbage, !isReferenced)
	}
	return isGarbage, nil
}

func TestSweepCollectsOldUncommittedChunksAndMissedDeletions(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for 12 virtual minutes")
	}
	t.Parallel()
	runCluster(t, 3, func(t *testing.T, cluster *testCluster) {
		client, shards := cluster.newClient(east), &referenceSet{}
		references := client.uploadChunks(30, 1000)
		committed, uncommitted, deleted := references[:10], references[10:20], references[20:]
		for _, reference := range committed {
			shards.counters.Store(reference.Counter, true)
		}
		cluster.waitUntilHealthy()
		oldDisk := chunktest.CloneDisk(cluster.nodes[europe].disk, 100, 0)
		require.NoError(t, cluster.nodes[west].DeleteChunks(t.Context(), deleted))
		_, err := client.Read(t.Context(), deleted[0], 0, 1)
		require.ErrorIs(t, err, chunk.ErrNotFound)
		chunktest.WaitUntil(t, 2*minTombstoneAge, "no tombstones", func() bool {
			return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool { return node.getState(deleted[0]) != chunkstore.StateAbsent })
		})

		cluster.nodes[europe].restartOn(oldDisk)
		for _, node := range cluster.nodes {
			node.StartSweep(shards.findGarbage)
		}
		time.Sleep(sweepAge / 2)
		client.requireContent(uncommitted...)
		chunktest.WaitUntil(t, sweepAge, "only committed chunks", func() bool {
			time.Sleep(sweepInterval)
			return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool { return node.getStatus().ChunkCount != 10 })
		})
		cluster.requireThreeCopies(committed...)
	})
}

// One region at a time has a random fault while all regions upload and delete.
func TestRandomFaultsLoseNoAcknowledgedChunk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		runCluster(t, 6, func(t *testing.T, cluster *testCluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			clients := []*testClient{cluster.newClient(east), cluster.newClient(west), cluster.newClient(europe)}
			var live []*metapb.ChunkReference
			for range 12 {
				index := random.IntN(len(cluster.nodes))
				node, oldDisk := cluster.nodes[index], chunktest.CloneDisk(cluster.nodes[index].disk, 100, 0)
				var uploads []*chunkclient.Upload
				startUploads := func() {
					for range 10 {
						uploads = append(uploads, clients[random.IntN(3)].startUpload(random.Uint64N(1000), 1+random.IntN(1<<random.IntN(20))))
						time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
					}
				}
				startUploads()
				switch random.IntN(6) {
				case 0:
					cluster.partition(node.member.Region)
				case 1:
					cluster.partition(node.member.Name)
				case 2:
					node.kill()
				case 3:
					node.restartOn(vfs.NewCrashableMem())
				case 4:
					node.restartOn(oldDisk)
				case 5:
					cluster.moveGroups(volume.Region(index%volume.RegionCount), node)
				}
				startUploads()
				time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				garbage := live[:len(live)/4]
				require.NoError(t, cluster.nodes[(index+1)%volume.RegionCount].DeleteChunks(t.Context(), garbage))
				live = live[len(garbage):]
				cluster.heal()
				if node.stop == nil {
					node.start()
				}
				for _, upload := range uploads {
					require.NoError(t, upload.Wait(t.Context()))
					live = append(live, upload.Reference())
				}
				cluster.waitUntilHealthy()
				cluster.requireThreeCopies(live...)
			}
			clients[0].requireContent(live...)
		})
	}
}

func TestTransientReadErrorDoesNotDiscardTheOnlyCopy(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		node := cluster.nodes[east]
		var isFailing atomic.Bool
		node.wrapFS = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
					return syscall.EIO
				}
				return nil
			}))
		}
		cluster.startAll()
		reference := cluster.newClient(east).makeReference(1)
		isFailing.Store(true)
		node.storeDirectly(reference)
		chunktest.WaitUntil(t, time.Minute, "a damaged chunk", func() bool { return node.getState(reference) == chunkstore.StateDamaged })
		isFailing.Store(false)
		cluster.waitUntilHealthy()
		cluster.waitUntilHealthy() // The peers may have reported before the chunk was listed again.
		cluster.requireThreeCopies(reference)
	})
}
