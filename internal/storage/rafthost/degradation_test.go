package rafthost

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// changeLinks applies change to both directions of the links between node and others.
func (cluster *testCluster) changeLinks(node volume.NodeID, others []volume.NodeID, change func(*testLink)) {
	for _, other := range others {
		change(cluster.links[[2]volume.NodeID{node, other}])
		change(cluster.links[[2]volume.NodeID{other, node}])
	}
}

// listDegradations returns faults of one node, from harmless to dead.
func listDegradations() map[string]func(*testCluster, volume.NodeID) {
	faults := make(map[string]func(*testCluster, volume.NodeID))
	addLinkFault := func(name string, change func(*testLink)) {
		faults[name] = func(cluster *testCluster, node volume.NodeID) { cluster.changeLinks(node, cluster.getNodes(), change) }
	}
	for _, milliseconds := range []int{100, 200, 300, 450, 600, 800, 1500, 4000} {
		delay := time.Duration(milliseconds) * time.Millisecond
		addLinkFault(fmt.Sprint("delay ", delay), func(link *testLink) { link.delay.Store(int64(delay)) })
		addLinkFault(fmt.Sprint("congestion ", delay), func(link *testLink) { link.congestion.Store(int64(delay)) })
		faults[fmt.Sprint("sync ", delay)] = func(cluster *testCluster, node volume.NodeID) { cluster.syncDelays[node].Store(int64(delay)) }
	}
	for _, percent := range []int64{5, 30, 60, 90, 100} {
		addLinkFault(fmt.Sprint("loss ", percent), func(link *testLink) { link.lossPercent.Store(percent) })
	}
	addLinkFault("only urgent packets", func(link *testLink) { link.dropsNormalPackets.Store(true) })
	faults["rising delay"] = func(cluster *testCluster, node volume.NodeID) {
		for range 8 {
			cluster.changeLinks(node, cluster.getNodes(), func(link *testLink) { link.delay.Add(int64(200 * time.Millisecond)) })
			time.Sleep(300 * time.Millisecond)
		}
	}
	return faults
}

func TestDegradedNodeDoesNotDelayTheOtherRegions(t *testing.T) {
	t.Parallel()
	for name, degrade := range listDegradations() {
		for degraded, healthy := range map[volume.NodeID][]volume.NodeID{east: {west, europe}, west: {east, europe}} {
			t.Run(fmt.Sprintf("%s at node %d", name, degraded), func(t *testing.T) {
				runCluster(t, clusterOptions{shardCount: 1}, func(t *testing.T, cluster *testCluster) {
					const commitCount = 20
					stopLoad := cluster.startLoad()
					degrade(cluster, degraded)
					time.Sleep(10 * time.Second)
					for _, node := range healthy {
						var total time.Duration
						for range commitCount {
							total += cluster.measureCommit(node)
						}
						require.Less(t, total/commitCount, 2*raftgroup.MaintenanceInterval, "mean commit time at node %d", node)
					}
					cluster.heal()
					stopLoad()
					cluster.verifyReplicas()
				})
			})
		}
	}
}

func TestLeadershipStaysAwayFromASlowDisk(t *testing.T) {
	runCluster(t, clusterOptions{shardCount: 1}, func(t *testing.T, cluster *testCluster) {
		cluster.startLoad()
		term := cluster.getStatus(west, 0).Term
		cluster.syncDelays[east].Store(int64(600 * time.Millisecond))
		time.Sleep(40 * time.Second)
		require.Equal(t, west, cluster.getStatus(west, 0).Leader)
		require.Equal(t, term+1, cluster.getStatus(west, 0).Term)
	})
}

func TestLeadershipStaysWhenAllNodesSlowDownTogether(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sync 200ms", "sync 600ms", "congestion 100ms", "congestion 600ms"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{shardCount: 1}, func(t *testing.T, cluster *testCluster) {
				cluster.startLoad()
				term := cluster.getStatus(east, 0).Term
				for _, node := range cluster.getNodes() {
					listDegradations()[name](cluster, node)
				}
				time.Sleep(20 * time.Second)
				cluster.heal()
				time.Sleep(20 * time.Second)
				require.Equal(t, term, cluster.getStatus(east, 0).Term)
			})
		})
	}
}

func TestElectionConvergesBetweenSlowSurvivors(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sync 300ms", "sync 600ms", "sync 1.5s", "delay 300ms", "delay 450ms", "delay 800ms"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
				cluster.stop(east)
				listDegradations()[name](cluster, west)
				listDegradations()[name](cluster, europe)
				start := time.Now()
				require.NoError(t, cluster.executeWithin(30*time.Second, west, 0, cluster.history.newValue(100)))
				t.Log("first commit after", time.Since(start))
			})
		})
	}
}

func TestFinishedSwapSurvivesPowerLossAndLossOfAnotherRegion(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, cluster *testCluster) {
		cluster.replaceDisk(europe, vfs.NewCrashableMem())
		cluster.start(europe)
		cluster.waitUntilHealthy()
		cluster.losePower(0, east, west, europe)
		cluster.start(east)
		cluster.start(europe)
		for _, group := range raftgroup.GetGroupIDs(cluster.initialMap) {
			cluster.write(east, group, 1, 100)
		}
	})
}

func TestSwapIsPendingUntilEveryVoterHasStoredItsEnd(t *testing.T) {
	runCluster(t, clusterOptions{shardCount: 1}, func(t *testing.T, cluster *testCluster) {
		cluster.syncDelays[west].Store(int64(2 * time.Second))
		cluster.replaceDisk(europe, vfs.NewCrashableMem())
		cluster.start(europe)
		cluster.waitUntil("the swap starts", func() bool { return cluster.getStatus(east, 0).IsSwapPending })
		jointIndex := cluster.getStatus(east, 0).CommitIndex
		cluster.waitUntil("its end commits", func() bool { return cluster.getStatus(east, 0).CommitIndex > jointIndex })
		time.Sleep(time.Second)
		require.True(t, cluster.getStatus(east, 0).IsSwapPending)
		require.True(t, cluster.getStatus(europe, 0).IsSwapPending)
		cluster.waitUntilHealthy()
	})
}

func TestFlappingLinksOfAFollowerMoveTheLeadershipSeldom(t *testing.T) {
	runCluster(t, clusterOptions{shardCount: 1}, func(t *testing.T, cluster *testCluster) {
		cluster.startLoad()
		term := cluster.getStatus(east, 0).Term
		for range 10 {
			for _, other := range []volume.NodeID{east, europe} {
				cluster.changeLinks(west, []volume.NodeID{other}, func(link *testLink) { link.isCut.Store(true) })
				time.Sleep(1500 * time.Millisecond)
				cluster.heal()
			}
		}
		require.LessOrEqual(t, cluster.getStatus(east, 0).Term-term, uint64(3))
	})
}
