package rafthost

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

func TestWipedNodeRejoinsAndThenSurvivesLossOfAnotherRegion(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		stopLoad := cluster.startLoad()
		for round, node := range []volume.NodeID{east, west, europe, east} {
			time.Sleep(time.Second)
			cluster.replaceDisk(node, vfs.NewCrashableMem())
			cluster.start(node)
			cluster.waitUntilHealthy()
			require.EqualValues(t, 1+round/3, cluster.getHost(node).GetStatus().DiskGeneration)
		}
		stopLoad()
		cluster.losePower(0, west)
		cluster.write(east, 0, 1, 100)
		cluster.start(west)
		cluster.verifyReplicas()
	})
}

// Only east and west have the entry. If west voted with its lost disk, europe would be elected without it.
func TestNodeThatLostStateDoesNotVote(t *testing.T) {
	for name, getDisk := range map[string]func(*testCluster) *vfs.MemFS{
		"empty":              func(*testCluster) *vfs.MemFS { return vfs.NewCrashableMem() },
		"copy from this run": func(cluster *testCluster) *vfs.MemFS { return cluster.copyDisk(west, 100) },
		"copy from an earlier run": func(cluster *testCluster) *vfs.MemFS {
			cluster.stop(west)
			disk := cluster.copyDisk(west, 100)
			cluster.start(west)
			cluster.waitUntilHealthy()
			return disk
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
				disk := getDisk(cluster)
				cluster.cutLink(east, europe)
				cluster.write(east, 0, 1, 100)
				time.Sleep(raftgroup.MaintenanceInterval + testRoundTrips[1][2])
				cluster.losePower(0, east)
				cluster.replaceDisk(west, disk)
				cluster.start(west)
				require.ErrorIs(t, cluster.executeWithin(20*time.Second, europe, 0, []byte("x")), context.DeadlineExceeded)
				require.Nil(t, cluster.getMachine(west, 0))
				cluster.heal()
				cluster.start(east)
				cluster.verifyReplicas()
			})
		})
	}
}

func TestRollbackIsDetectedByAPeerThatAnswersLate(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.isolate(europe)
		disk := cluster.copyDisk(west, 100)
		cluster.write(east, 0, 5, 100)
		cluster.replaceDisk(west, disk)
		cluster.heal()
		cluster.cutLink(east, west)
		cluster.start(west)
		cluster.waitUntil("west has validated its disk with europe", func() bool { return cluster.getHost(west).GetStatus().IsDiskValidated })
		require.Zero(t, cluster.getHost(west).GetStatus().DiskGeneration)
		cluster.heal()
		cluster.waitUntil("east has proved the rollback", func() bool { return cluster.getHost(west).GetStatus().DiskGeneration == 1 })
		cluster.verifyReplicas()
	})
}

func TestSurvivorRestartsWhileARegionIsDown(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, cluster *testCluster) {
		cluster.losePower(0, east)
		for _, nodes := range [][]volume.NodeID{{west}, {europe}, {west, europe}} {
			cluster.losePower(0, nodes...)
			cluster.start(west)
			cluster.start(europe)
			cluster.write(nodes[0], 0, 3, 100)
		}
		cluster.start(east)
		cluster.verifyReplicas()
	})
}

func TestEmptyNodesDoNotFoundAClusterWithoutTheThird(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.stop(east)
		cluster.replaceDisk(west, vfs.NewCrashableMem())
		cluster.replaceDisk(europe, vfs.NewCrashableMem())
		cluster.start(west)
		cluster.start(europe)
		time.Sleep(time.Minute)
		require.False(t, cluster.getHost(west).GetStatus().IsDiskValidated)
		require.False(t, cluster.getHost(europe).GetStatus().IsDiskValidated)
	})
}

// The first three nodes hold every replica of shard 0, and still need the others' answers.
func TestEmptyNodesDoNotFoundAGroupWithoutTheOtherListedNodes(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 6}, func(t *testing.T, cluster *testCluster) {
		for _, node := range cluster.getNodes() {
			cluster.replaceDisk(node, vfs.NewCrashableMem())
		}
		for _, node := range []volume.NodeID{east, west, europe} {
			cluster.start(node)
		}
		time.Sleep(time.Minute)
		require.False(t, cluster.getHost(east).GetStatus().IsDiskValidated)
	})
}

func (cluster *testCluster) moveGroup(group raftgroup.GroupID, target volume.NodeID) {
	cluster.changePlacement(target, group, func(placement *clusterpb.Placement) { placement.IncomingNode = uint32(target) })
	cluster.waitUntil("the incoming replica has caught up", func() bool { return cluster.getStatus(target, group).IsCaughtUp })
	require.False(cluster.t, cluster.getStatus(target, group).IsVoter)
	require.False(cluster.t, cluster.getMachine(target, group).role.Load().IsAssigned)
	cluster.changePlacement(target, group, func(placement *clusterpb.Placement) {
		placement.Nodes[getTestRegion(target)], placement.IncomingNode = uint32(target), 0
	})
}

func TestGroupMovesBetweenNodesUnderLoad(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 6}, func(t *testing.T, cluster *testCluster) {
		stopLoad := cluster.startLoad()
		for _, move := range [][2]volume.NodeID{{west, secondWest}, {east, secondEast}, {secondEast, east}} {
			source, target := move[0], move[1]
			cluster.moveGroup(0, target)
			cluster.waitUntilHealthy()
			require.True(t, cluster.getMachine(target, 0).role.Load().IsAssigned)
			cluster.waitUntil("the old replica's state is deleted", func() bool {
				return cluster.getMachine(source, 0) == nil && cluster.getHost(source).store.readAppliedState(0, false).Index == 0
			})
		}
		cluster.losePower(0, cluster.getNodes()...)
		cluster.startAll()
		stopLoad()
		cluster.verifyReplicas()
		require.EqualValues(t, 7, cluster.getMap().Version)
	})
}

func TestDeadNodeIsReplacedAndDropsItsReplicaWhenItReturns(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 6}, func(_ *testing.T, cluster *testCluster) {
		cluster.write(east, 0, 10, 100)
		cluster.losePower(0, east)
		cluster.moveGroup(0, secondEast)
		cluster.waitUntil("the new replica leads", func() bool { return cluster.getStatus(west, 0).Leader == secondEast })
		cluster.start(east)
		cluster.waitUntil("the old replica is deleted", func() bool { return cluster.getHost(east).store.readAppliedState(0, false).Index == 0 })
		cluster.verifyReplicas()
	})
}

func TestCancelledMoveRemovesTheLearner(t *testing.T) {
	runCluster(t, clusterOptions{nodeCount: 6}, func(_ *testing.T, cluster *testCluster) {
		cluster.changePlacement(east, 0, func(placement *clusterpb.Placement) { placement.IncomingNode = uint32(secondWest) })
		cluster.waitUntil("the learner has caught up", func() bool { return cluster.getStatus(secondWest, 0).IsCaughtUp })
		cluster.changePlacement(east, 0, func(placement *clusterpb.Placement) { placement.IncomingNode = 0 })
		cluster.waitUntil("the learner is gone", func() bool {
			return len(cluster.getStatus(east, 0).Learners) == 0 && cluster.getMachine(secondWest, 0) == nil
		})
	})
}

func setShortChecksumInterval(config *Config) { config.Limits.ChecksumInterval = 4 * time.Second }

func TestDivergentReplicaIsRebuilt(t *testing.T) {
	runCluster(t, clusterOptions{configure: setShortChecksumInterval}, func(t *testing.T, cluster *testCluster) {
		cluster.write(east, 0, 10, 100)
		comparison, err := cluster.getHost(west).CompareReplicas(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, 1, comparison.DistinctCount)
		require.Greater(t, comparison.Index, uint64(10))
		healthy := cluster.getMachine(west, 0)
		for _, node := range []volume.NodeID{europe, east} {
			damaged, store := cluster.getMachine(node, 0), cluster.getHost(node).store
			key := slices.Concat(store.getMachineKeyspace(0).Prefix, getValueKey(8))
			require.NoError(t, store.state.Set(key, []byte("wrong"), pebble.NoSync))
			cluster.waitUntil("the replica is replaced", func() bool {
				machine := cluster.getMachine(node, 0)
				return machine != nil && machine != damaged && machine.role.Load() != nil
			})
			cluster.verifyReplicas()
		}
		require.Same(t, healthy, cluster.getMachine(west, 0))
	})
}

func TestComparisonEndsWhenAVoterIsRebuilt(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.replaceDisk(europe, vfs.NewCrashableMem())
		cluster.start(europe)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := cluster.getHost(east).CompareReplicas(ctx, 0)
		require.ErrorContains(t, err, "was replaced")
	})
}

// flipBytes damages the middle of the largest file in directory whose name contains pattern.
func flipBytes(t *testing.T, disk vfs.FS, directory, pattern string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	var path string
	var content []byte
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) }) {
		file, err := disk.Open(disk.PathJoin(directory, name))
		require.NoError(t, err)
		candidate, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		if len(candidate) > len(content) {
			path, content = disk.PathJoin(directory, name), candidate
		}
	}
	require.NotEmpty(t, content)
	for offset := range 4 {
		content[len(content)/2+offset] ^= 0xff
	}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestCorruptFileIsNeverServedAndIsRebuilt(t *testing.T) {
	for _, file := range [][2]string{{"state", ".sst"}, {"state", "MANIFEST-"}, {"log", ".log"}, {"log", "MANIFEST-"}} {
		t.Run(file[0]+file[1], func(t *testing.T) {
			runCluster(t, clusterOptions{configure: setShortChecksumInterval}, func(t *testing.T, cluster *testCluster) {
				cluster.write(east, 0, 200, 1000)
				time.Sleep(2 * stateFlushInterval)
				cluster.write(east, 0, 20, 1000)
				cluster.stop(west)
				flipBytes(t, cluster.disks[west], "/data/metadata/"+file[0], file[1])
				cluster.start(west)
				cluster.waitUntil("west has rebuilt and verified shard 0", func() bool {
					if cluster.boots[west].Load().hasFailed.Load() {
						cluster.stop(west)
						cluster.start(west)
					}
					return cluster.getStatus(west, 0).Comparison.DistinctCount == 1
				})
				cluster.verifyReplicas()
				cluster.waitUntil("the quarantine is removed", func() bool {
					_, err := cluster.disks[west].Stat("/data/metadata/" + quarantineDirectoryName)
					return err != nil
				})
			})
		})
	}
}

func TestLogWriteErrorStopsTheHostAndLosesNothing(t *testing.T) {
	var isFailing atomic.Bool
	injectErrors := func(config *Config) {
		if config.Node == east {
			config.FileSystem = errorfs.Wrap(config.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log") {
					return syscall.EIO
				}
				return nil
			}))
		}
	}
	runCluster(t, clusterOptions{configure: injectErrors}, func(t *testing.T, cluster *testCluster) {
		stopLoad := cluster.startLoad()
		time.Sleep(time.Second)
		isFailing.Store(true)
		cluster.waitUntil("the failure is reported", cluster.boots[east].Load().hasFailed.Load)
		cluster.write(west, 0, 5, 100)
		require.Nil(t, cluster.getMachine(east, 0))
		cluster.losePower(0, east)
		isFailing.Store(false)
		cluster.start(east)
		stopLoad()
		cluster.verifyReplicas()
		require.Zero(t, cluster.getHost(east).GetStatus().DiskGeneration)
	})
}

func TestOpenRefusesAForeignStore(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		host := cluster.getHost(east)
		cluster.stop(east)
		cluster.stop(west)
		newConfig := func(node volume.NodeID, initialMap *clusterpb.ClusterMap) Config {
			config := cluster.newConfig(&testBoot{cluster: cluster, node: node, holder: clustermap.NewHolder(initialMap)})
			config.FileSystem = cluster.disks[east]
			return config
		}
		_, err := Open(newConfig(west, cluster.initialMap))
		require.ErrorContains(t, err, "belongs to node 1, not to node 2")

		otherMap := cluster.initialMap.CloneVT()
		otherMap.Shards = otherMap.Shards[:1]
		_, err = Open(newConfig(east, otherMap))
		require.ErrorContains(t, err, "another shard count")

		store, err := openStorage(host.config)
		require.NoError(t, err)
		diskRecord, err := (&raftgrouppb.DiskRecord{Version: 2}).MarshalVT()
		require.NoError(t, err)
		store.WriteLog(func(batch raftgroup.LogBatch) { batch.Set([]byte("d"), diskRecord) })
		require.NoError(t, store.close())
		_, err = Open(newConfig(east, cluster.initialMap))
		require.ErrorContains(t, err, "format version 2")
	})
}

// injectFault applies one random fault. It loses a disk only while the cluster is healthy, which is all that three replicas tolerate.
func (cluster *testCluster) injectFault(random *rand.Rand) {
	nodes := cluster.getNodes()
	node, other := nodes[random.IntN(len(nodes))], nodes[random.IntN(len(nodes))]
	switch random.IntN(16) {
	case 0, 1:
		cluster.losePower(random.IntN(101), node)
	case 2:
		cluster.isolate(node)
	case 3:
		cluster.cutLink(node, other)
	case 4:
		cluster.cutOneWay(node, other)
	case 5:
		cluster.hub.Store(uint32(getTestRegion(node)))
	case 6:
		cluster.heal()
		cluster.startAll()
		cluster.waitUntilHealthy()
		disk := vfs.NewCrashableMem()
		if random.IntN(2) == 0 {
			disk = cluster.copyDisk(node, 100)
			time.Sleep(time.Second)
		}
		cluster.replaceDisk(node, disk)
		cluster.start(node)
		cluster.waitUntil("the loss is detected", func() bool { return cluster.getHost(node).GetStatus().IsDiskValidated })
	case 7:
		cluster.startAll()
		cluster.changePlacement(node, raftgroup.GroupID(random.IntN(2)), func(placement *clusterpb.Placement) {
			placement.Nodes[getTestRegion(other)] = uint32(other)
		})
		cluster.heal()
		cluster.waitUntil("the map is stored everywhere", func() bool {
			return !slices.ContainsFunc(nodes, func(node volume.NodeID) bool {
				return cluster.getHost(node).GetStatus().MapVersion < cluster.getMap().Version
			})
		})
	case 8, 9:
		cluster.heal()
	case 10, 11:
		cluster.syncDelays[node].Store(random.Int64N(int64(400 * time.Millisecond)))
		time.Sleep(time.Second)
		cluster.losePower(0, other)
	case 12:
		cluster.links[[2]volume.NodeID{node, other}].congestion.Store(random.Int64N(int64(2 * time.Second)))
	case 13:
		for _, target := range nodes {
			cluster.links[[2]volume.NodeID{node, target}].lossPercent.Store(random.Int64N(60))
		}
	default:
		cluster.startAll()
	}
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				cluster := newTestCluster(t, clusterOptions{nodeCount: 3 + 3*int(seed%2), configure: setShortChecksumInterval})
				cluster.startAll()
				stopLoad := cluster.startLoad()
				for range 40 {
					time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
					cluster.injectFault(random)
				}
				cluster.heal()
				cluster.startAll()
				stopLoad()
				cluster.verifyReplicas()
				require.Greater(t, cluster.history.getAcknowledgedCount(), 500)
			})
		})
	}
}
