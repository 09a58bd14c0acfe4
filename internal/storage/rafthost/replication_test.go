package rafthost

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// measureCommit returns the virtual time of one commit, which counts round trips and nothing else.
func (cluster *testCluster) measureCommit(node volume.NodeID) time.Duration {
	start := time.Now()
	cluster.write(node, 0, 1, 100)
	return time.Since(start)
}

func TestCommitTakesOneRoundTripFromEveryRegion(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		for range 20 {
			require.Equal(t, testRoundTrips[0][1], cluster.measureCommit(east))
			require.Equal(t, testRoundTrips[0][1], cluster.measureCommit(west))
			require.Equal(t, testRoundTrips[0][2], cluster.measureCommit(europe))
		}
	})
}

func TestCommitWithoutEarlyCommitWaitsForTheLeadersQuorum(t *testing.T) {
	options := clusterOptions{configure: func(config *Config) { config.isEarlyCommitDisabled = true }}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		require.Equal(t, 2*testRoundTrips[0][1], cluster.measureCommit(west))
		require.Equal(t, testRoundTrips[0][2]+testRoundTrips[0][1], cluster.measureCommit(europe))
	})
}

// The leader never learns that the entry committed, and the third replica never receives it.
func TestEarlyCommittedEntrySurvivesLossOfLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.cutLink(east, west)
		time.AfterFunc(40*time.Millisecond, func() { cluster.cutOneWay(europe, east) })
		require.Equal(t, testRoundTrips[0][2], cluster.measureCommit(europe))
		cluster.losePower(0, east, europe)
		cluster.start(europe)
		cluster.write(west, 0, 1, 100)
		cluster.heal()
		cluster.start(east)
		cluster.verifyReplicas()
	})
}

func TestEarlyCommitWaitsForBothSyncs(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		const syncDelay = 200 * time.Millisecond
		cluster.isolate(west)
		for _, slowNode := range []volume.NodeID{east, europe} {
			cluster.syncDelays[slowNode].Store(int64(syncDelay))
			require.GreaterOrEqual(t, cluster.measureCommit(europe), testRoundTrips[0][2]+syncDelay)
			cluster.syncDelays[slowNode].Store(0)
		}
	})
}

func TestSlowDiskAtTheLeaderDoesNotDelayOtherRegions(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.syncDelays[east].Store(int64(time.Second))
		for range 20 {
			require.Equal(t, testRoundTrips[0][1]+testRoundTrips[0][2], cluster.measureCommit(west))
		}
	})
}

func TestLeaderWithAHungDiskTransfersItsLeadership(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		const hangDuration = 30 * time.Second
		cluster.syncDelays[east].Store(int64(hangDuration))
		for start := time.Now(); time.Since(start) < hangDuration/2; {
			cluster.write(west, 0, 1, 100)
		}
		require.NotEqual(t, east, cluster.getStatus(west, 0).Leader)
		require.Equal(t, testRoundTrips[1][2], cluster.measureCommit(west))
		cluster.heal()
		cluster.verifyReplicas()
	})
}

func TestProposalsCommitInOrderAndAreReportedToTheLeader(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		const proposalCount = 3000
		group := cluster.getMachine(europe, 1).group
		for sequence := range uint32(proposalCount) {
			require.NoError(t, group.Propose(binary.BigEndian.AppendUint32(nil, sequence)))
		}
		lastIndex, err := group.ReadIndex(t.Context())
		require.NoError(t, err)
		snapshot := group.NewSnapshot()
		defer snapshot.Close()
		require.Equal(t, lastIndex, snapshot.GetIndex())
		cluster.write(europe, 1, 10, 100)

		expectedSequence := uint32(0)
		snapshot.Scan(getValueKey(0), nil, func(key, value []byte) bool {
			require.Equal(t, expectedSequence, binary.BigEndian.Uint32(value))
			expectedSequence++
			index := binary.BigEndian.Uint64(key[len(key)-8:])
			term, _ := cluster.getMachine(east, 1).appended.Load(index)
			require.Equal(t, group.GetRole().Term, term)
			_, isReportedToFollower := cluster.getMachine(europe, 1).appended.Load(index)
			require.False(t, isReportedToFollower)
			return true
		})
		require.EqualValues(t, proposalCount, expectedSequence)
	})
}

func TestProposeRefusals(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		group := cluster.getMachine(west, 0).group
		require.ErrorIs(t, group.Propose(make([]byte, raftgroup.MaxProposalSize+1)), raftgroup.ErrTooLarge)
		cluster.write(west, 0, 1, raftgroup.MaxProposalSize)

		release := make(chan struct{})
		blocked := make(chan struct{})
		cluster.getHost(west).events.push(func(time.Time) { close(blocked); <-release })
		<-blocked
		cluster.isolate(west)
		var err error
		for range raftgroup.MaxQueuedProposalSize/raftgroup.MaxProposalSize + 1 {
			err = group.Propose(make([]byte, raftgroup.MaxProposalSize))
		}
		close(release)
		require.ErrorIs(t, err, raftgroup.ErrOverloaded)

		cluster.waitUntil("the leader is forgotten", func() bool { return cluster.getMachine(west, 0).role.Load().Leader == 0 })
		require.ErrorIs(t, group.Propose(nil), raftgroup.ErrNoLeader)
		cluster.stop(west)
		_, err = group.ReadIndex(t.Context())
		require.ErrorIs(t, err, raftgroup.ErrClosed)
	})
}

func TestIsolatedLeaderNeitherCommitsNorReads(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.isolate(east)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := cluster.getMachine(east, 0).group.ReadIndex(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, cluster.getMachine(east, 0).role.Load().IsLeader)
		cluster.write(west, 0, 5, 100)
		cluster.heal()
		cluster.verifyReplicas()
	})
}

func TestFailoverElectsEveryGroupInOneTermWithinTheLease(t *testing.T) {
	runCluster(t, clusterOptions{shardCount: 16}, func(t *testing.T, cluster *testCluster) {
		terms := make(map[raftgroup.GroupID]uint64)
		for _, group := range cluster.getHost(west).GetStatus().Groups {
			terms[group.ID] = group.Term
		}
		cluster.losePower(0, east)
		start := time.Now()
		cluster.waitUntil("every group has a new leader", func() bool {
			for group := range terms {
				if leader := cluster.getMachine(europe, group).group.GetRole().Leader; leader == 0 || leader == east {
					return false
				}
			}
			return true
		})
		t.Log("virtual time until all groups had a leader:", time.Since(start))
		require.Less(t, time.Since(start), volume.LeaseTerm/2)
		for group, term := range terms {
			require.Equal(t, term+1, cluster.getMachine(europe, group).group.GetRole().Term)
		}
		cluster.start(east)
		cluster.verifyReplicas()
	})
}

func TestLeadersFollowTheHub(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		stopLoad := cluster.startLoad()
		cluster.hub.Store(uint32(getTestRegion(europe)))
		cluster.waitUntilHealthy()
		stopLoad()
		cluster.verifyReplicas()
		require.Equal(t, getTestRegion(europe), cluster.getMachine(west, 0).role.Load().LeaderRegion)
	})
}

func TestFlappingHubDoesNotRegainLeadership(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.isolate(east)
		cluster.write(west, 0, 1, 100)
		term := cluster.getMachine(west, 0).group.GetRole().Term
		for range 10 {
			cluster.heal()
			time.Sleep(raftgroup.HubTransferDelay / 2)
			cluster.isolate(east)
			time.Sleep(raftgroup.HubTransferDelay / 2)
		}
		require.Equal(t, term, cluster.getMachine(west, 0).group.GetRole().Term)
	})
}

func TestLeaderMovesToTheRegionThatReachesBothOthers(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.cutLink(east, west)
		cluster.write(west, 0, 1, 100)
		time.Sleep(3 * raftgroup.HubTransferDelay)
		require.Equal(t, europe, cluster.getStatus(west, 0).Leader)
		require.Equal(t, testRoundTrips[0][2], cluster.measureCommit(east))
		cluster.heal()
		cluster.verifyReplicas()
	})
}

func TestHandOverAvoidsAnElectionTimeout(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			cluster.getHost(east).HandOver(t.Context())
			cluster.stop(east)
		}()
		for range 30 {
			require.Less(t, cluster.measureCommit(europe), raftgroup.LeaderTimeout)
		}
		<-done
	})
}

func TestPowerLossOfAllNodesLosesNothing(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		stopLoad := cluster.startLoad()
		for _, unsyncedPercent := range []int{0, 50, 100} {
			time.Sleep(stateFlushInterval/2 + 1234*time.Millisecond)
			cluster.losePower(unsyncedPercent, east, west, europe)
			cluster.startAll()
			cluster.waitUntilHealthy()
		}
		stopLoad()
		cluster.verifyReplicas()
		for _, node := range cluster.getNodes() {
			require.Zero(t, cluster.getHost(node).GetStatus().DiskGeneration)
		}
	})
}

func TestLogIsTruncatedOnlyAfterTheStateIsFlushed(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.write(east, 0, 100, 1000)
		time.Sleep(3 * truncationInterval)
		require.Greater(t, cluster.getStatus(west, 0).LogSize, uint64(100*1000))
		cluster.waitUntil("the log is truncated", func() bool { return cluster.getStatus(west, 0).LogSize < 1000 })
		cluster.losePower(0, east, west, europe)
		cluster.startAll()
		cluster.verifyReplicas()
	})
}

func TestBusyGroupIsFlushedBeforeItsReplayGetsLong(t *testing.T) {
	options := clusterOptions{configure: func(config *Config) { config.Limits.FlushInterval, config.Limits.MemTableSize = time.Hour, 16<<20 }}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		const burstCount = 1000
		group := cluster.getMachine(east, 0).group
		for range maxUnflushedGroupEntryCount/burstCount + 1 {
			for range burstCount {
				require.NoError(t, group.Propose([]byte{1}))
			}
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(3 * truncationInterval)
		require.Greater(t, cluster.getHost(west).store.readAppliedState(0, true).Index, uint64(maxUnflushedGroupEntryCount))
	})
}

func TestReturningReplicaCatchesUpFromTheLog(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.losePower(0, europe)
		cluster.write(east, 0, 40, 1000)
		time.Sleep(2 * stateFlushInterval)
		cluster.stop(east)
		cluster.start(east)
		cluster.start(europe)
		cluster.verifyReplicas()
		require.Zero(t, cluster.getMachine(europe, 0).suspendCount.Load())
	})
}

// fallBehind makes europe need a snapshot of shard 0 that has several parts.
func (cluster *testCluster) fallBehind() {
	cluster.write(europe, 0, 10, 1000)
	cluster.isolate(europe)
	cluster.write(east, 0, 30, 100<<10)
	cluster.waitUntil("the log is truncated", func() bool {
		return cluster.getStatus(east, 0).AppliedIndex > 40 && cluster.getStatus(east, 0).LogSize < 1000 && cluster.getStatus(west, 0).LogSize < 1000
	})
}

func TestReplicaBehindTheLogInstallsASnapshot(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.fallBehind()
		machine := cluster.getMachine(europe, 0)
		oldView := machine.group.NewSnapshot()
		defer oldView.Close()
		cluster.heal()
		cluster.verifyReplicas()
		require.EqualValues(t, 1, machine.suspendCount.Load())
		require.EqualValues(t, 1, testutil.ToFloat64(cluster.getHost(east).metrics.sentSnapshots))

		valueCount := 0
		oldView.Scan(getValueKey(0), nil, func(_, _ []byte) bool { valueCount++; return true })
		require.Equal(t, 10, valueCount, "a view must not change when a snapshot replaces the state")
	})
}

func TestPowerLossBetweenSnapshotIngestionAndLogReset(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.fallBehind()
		boot, crashed := cluster.boots[europe].Load(), make(chan struct{})
		cluster.getMachine(europe, 0).onRestore.Store(new(func() {
			boot.isDead.Store(true)
			cluster.disks[europe] = cluster.copyDisk(europe, 0)
			close(crashed)
		}))
		cluster.heal()
		<-crashed
		cluster.stop(europe)
		cluster.start(europe)
		cluster.verifyReplicas()
		require.Zero(t, cluster.getMachine(europe, 0).suspendCount.Load(), "the ingested snapshot must be durable")
	})
}

func TestLeaderKeepsItsLeadershipWhileItWorksOffABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		entryCount    int
		batchDuration time.Duration
		isTransferred bool
	}{
		"5 s of backlog":  {20 * raftgroup.MaxApplyBatchCount, 250 * time.Millisecond, false},
		"30 s of backlog": {20 * raftgroup.MaxApplyBatchCount, 1500 * time.Millisecond, true},
		"no progress":     {1, 5 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
				leader, follower := cluster.getMachine(east, 0), cluster.getMachine(west, 0)
				term := follower.group.GetRole().Term
				leader.onApply.Store(new(func() { time.Sleep(test.batchDuration) }))
				for sequence := range uint32(test.entryCount) {
					require.NoError(t, follower.group.Propose(binary.BigEndian.AppendUint32(nil, sequence)))
				}
				time.Sleep(20 * time.Second)
				leader.onApply.Store(nil)
				require.Equal(t, test.isTransferred, follower.group.GetRole().Term != term)
				cluster.verifyReplicas()
			})
		})
	}
}
