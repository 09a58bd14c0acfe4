package rafthost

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
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// runOnLoop calls function on the event loop of node, and waits for it.
func (cluster *testCluster) runOnLoop(node volume.NodeID, function func()) {
	done := make(chan struct{})
	cluster.getHost(node).events.push(func(time.Time) {
		defer close(done)
		function()
	})
	<-done
}

// sendTimeoutNow makes the initial replica of shard 0 on follower campaign, as a transfer of the leadership does.
func (cluster *testCluster) sendTimeoutNow(leader, follower volume.NodeID) {
	previous, err := raftgroup.DecodeEnvelope(leader, *cluster.links[[2]volume.NodeID{leader, follower}].lastPayload.Load())
	require.NoError(cluster.t, err)
	payload, err := (&raftgrouppb.Envelope{Version: previous.Version, Position: previous.Position, Messages: []*raftgrouppb.RaftMessage{{
		Type: int32(raftpb.MsgTimeoutNow), From: uint64(leader)<<32 | 1, To: uint64(follower)<<32 | 1, Term: cluster.getStatus(leader, 0).Term,
	}}}).MarshalVT()
	require.NoError(cluster.t, err)
	cluster.boots[leader].Load().Send(follower, payload, true)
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
		cluster.sendTimeoutNow(east, west)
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

// Before it campaigns, Raft scans the log from the applied index that it was given, and panics if that part is truncated.
func TestReplicaCampaignsWhileItAppliesABacklog(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		release, batchCount := make(chan struct{}), 0
		cluster.getMachine(west, 0).onApply.Store(new(func() {
			if batchCount++; batchCount == 2 {
				<-release
			}
		}))
		cluster.runOnLoop(east, func() {
			for range 2 * raftgroup.MaxApplyBatchCount {
				assert.NoError(t, cluster.getMachine(east, 0).group.Propose([]byte("x")))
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

// A transfer that waits for a sender slot must end when a later one supersedes it, and the later one must catch the follower up.
func TestFollowerCatchesUpAfterASupersededSnapshotTransfer(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		cluster.fallBehind()
		host := cluster.getHost(east)
		for range maxSnapshotSenderCount {
			host.snapshotSenders <- struct{}{}
			cluster.getHost(west).snapshotSenders <- struct{}{}
		}
		getStartedCount := func() float64 { return testutil.ToFloat64(host.metrics.startedSnapshots) }
		cluster.heal()
		cluster.waitUntil("the first transfer starts", func() bool { return getStartedCount() == 1 })
		// East is in the hub, so it leads again.
		cluster.sendTimeoutNow(east, west)
		cluster.waitUntil("the second transfer starts", func() bool { return getStartedCount() >= 2 })
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 2, getStartedCount())
		cluster.runOnLoop(east, func() { assert.Len(t, host.transfers, 1) })
		<-host.snapshotSenders
		cluster.verifyReplicas()
		require.EqualValues(t, 1, testutil.ToFloat64(host.metrics.sentSnapshots))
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
	newMachine := func(boot *testBoot, group raftgroup.Group) raftgroup.StateMachine {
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
