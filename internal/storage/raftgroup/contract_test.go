package raftgroup

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// runOnLeader passes the replica of shard 0 in east to function, on its event loop, and waits for it.
func (cluster *testCluster) runOnLeader(function func(*replica)) {
	host, done := cluster.getHost(east), make(chan struct{})
	host.events.push(func() {
		defer close(done)
		function(host.getRunningReplica(0))
	})
	<-done
}

// A leader that restarts without its term could win that term again, and log other entries under the same index and term.
func TestCandidateDoesNotLeadBeforeItsTermIsDurable(t *testing.T) {
	// West's log stalls once. A delay of each write would add up with an earlier write's, past the election timeout.
	const stallDuration = 500 * time.Millisecond
	var stallEnd atomic.Pointer[time.Time]
	stallWest := func(config *Config) {
		config.beforeLogWrite = func() {
			if end := stallEnd.Load(); end != nil && config.Node == west {
				time.Sleep(time.Until(*end))
			}
		}
	}
	runCluster(t, clusterOptions{configure: stallWest}, func(t *testing.T, cluster *testCluster) {
		stallEnd.Store(new(time.Now().Add(stallDuration)))
		cluster.runOnLeader(func(leader *replica) {
			leader.node.TransferLeader(getInitialReplicaID(west))
			leader.isDirty = true
		})
		cluster.waitUntil("west leads", func() bool { return cluster.getMachine(west, 0).group.GetRole().IsLeader })
		assert.False(t, time.Now().Before(*stallEnd.Load()), "west leads while its log is stalled")
		ledTerm := cluster.getMachine(west, 0).group.GetRole().Term
		cluster.losePower(0, east, west, europe)
		cluster.heal()
		cluster.startAll()
		cluster.waitUntil("west runs", func() bool { return cluster.getMachine(west, 0) != nil })
		require.GreaterOrEqual(t, cluster.getMachine(west, 0).group.GetRole().Term, ledTerm)
	})
}

// Before it campaigns, Raft scans the log from the applied index that it was told, and panics if that part is truncated.
func TestReplicaCampaignsWhileItAppliesABacklog(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		release, batchCount := make(chan struct{}), 0
		cluster.getMachine(west, 0).onApply.Store(new(func() {
			if batchCount++; batchCount == 2 {
				<-release
			}
		}))
		cluster.runOnLeader(func(leader *replica) {
			for range 2 * maxApplyBatchCount {
				assert.NoError(t, leader.handle.Propose([]byte("x")))
			}
		})
		time.Sleep(2 * stateFlushInterval)
		cluster.losePower(0, east)
		cluster.write(europe, 0, 1, 100)
		close(release)
		cluster.start(east)
		cluster.verifyReplicas()
	})
}

// Raft forwards a proposal that a follower steps, under the original sender, which makes the receiver drop the whole envelope.
func TestFormerLeaderDoesNotForwardProposals(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.runOnLeader(func(leader *replica) {
			leader.receiveMessage(&raftgrouppb.RaftMessage{
				Type: int32(raftpb.MsgHeartbeat), From: getInitialReplicaID(west), To: leader.id, Term: leader.record.Term + 1,
			})
			leader.receiveMessage(&raftgrouppb.RaftMessage{
				Type: int32(raftpb.MsgProp), From: getInitialReplicaID(europe), To: leader.id, Entries: []*raftgrouppb.RaftEntry{{}},
			})
		})
		time.Sleep(time.Second)
		require.Zero(t, testutil.ToFloat64(cluster.getHost(west).metrics.droppedEnvelopes))
	})
}

// Raft would start a third transfer, whose start would cancel the second, and so on.
func TestSupersededSnapshotTransferIsNotReportedAsFailed(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.fallBehind()
		host := cluster.getHost(east)
		for range maxSnapshotSenderCount {
			host.snapshotSenders <- struct{}{}
		}
		cluster.heal()
		time.Sleep(time.Second)
		var first, second, last *snapshotTransfer
		follower := getInitialReplicaID(europe)
		cluster.runOnLeader(func(leader *replica) {
			first = leader.leadership.snapshotTransfers[follower]
			host.startSnapshotSender(leader, &raftpb.Message{To: &follower, Term: new(leader.record.Term)})
			second = leader.leadership.snapshotTransfers[follower]
		})
		time.Sleep(5 * time.Second)
		cluster.runOnLeader(func(leader *replica) { last = leader.leadership.snapshotTransfers[follower] })
		require.NotNil(t, first)
		require.Same(t, second, last)
		<-host.snapshotSenders
		cluster.verifyReplicas()
	})
}

// A restarted follower applies its log again from its last flush, which may be below the start of the leader's log.
func TestFollowerThatReplaysItsLogGetsNoSnapshot(t *testing.T) {
	keepStateUnflushed := func(config *Config) {
		if config.Node == europe {
			config.Limits.FlushInterval = time.Hour
		}
	}
	var isReplaySlow atomic.Bool
	newMachine := func(boot *testBoot, group Group) StateMachine {
		machine := newTestMachine(boot, group)
		if boot.node == europe && isReplaySlow.Load() {
			machine.onApply.Store(new(sync.OnceFunc(func() { time.Sleep(5 * time.Second) })))
		}
		return machine
	}
	runCluster(t, clusterOptions{configure: keepStateUnflushed, newMachine: newMachine}, func(t *testing.T, cluster *testCluster) {
		cluster.write(east, 0, 100, 100)
		time.Sleep(2 * stateFlushInterval)
		cluster.losePower(0, east, west, europe)
		isReplaySlow.Store(true)
		// The heartbeat's response then overtakes that of the first append.
		cluster.links[[2]volume.NodeID{east, europe}].congestion.Store(int64(time.Second))
		cluster.startAll()
		time.Sleep(10 * time.Second)
		require.Zero(t, testutil.ToFloat64(cluster.getHost(east).metrics.startedSnapshots))
		cluster.heal()
		cluster.verifyReplicas()
	})
}

// A follower answers a message of an earlier term with an acknowledgement of index 0, to depose its sender.
func TestAcknowledgementOfIndexZeroStartsNoSnapshot(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.isolate(europe)
		cluster.losePower(0, east)
		cluster.start(east)
		cluster.waitUntil("east leads again", func() bool { return cluster.getStatus(east, 0).Leader == east })
		cluster.runOnLeader(func(leader *replica) {
			leader.receiveMessage(&raftgrouppb.RaftMessage{
				Type: int32(raftpb.MsgAppResp), From: getInitialReplicaID(europe), To: leader.id, Term: leader.record.Term,
			})
		})
		time.Sleep(time.Second)
		require.Zero(t, testutil.ToFloat64(cluster.getHost(east).metrics.startedSnapshots))
	})
}
