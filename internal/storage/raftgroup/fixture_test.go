package raftgroup

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	east volume.NodeID = iota + 1
	west
	europe
)

// nodeFixture is the node east, whose replica of shard 0 is at index 1. The test plays its peers and its disk.
// It is that node's Store, LogBatch and Environment, and stores nothing.
type nodeFixture struct {
	Store
	t       *testing.T
	node    *Node
	replica *replica
	writer  *LogWriter
	now     time.Time
	// These accumulate the node's output.
	messages  []*raftgrouppb.RaftMessage
	writes    []LogWrite
	transfers []*SnapshotTransfer
}

func (*nodeFixture) ReadValue([]byte, func([]byte) error) bool { return false }
func (*nodeFixture) WriteLog(func(LogBatch))                   {}
func (*nodeFixture) Set(_, _ []byte)                           {}
func (*nodeFixture) Delete([]byte)                             {}
func (*nodeFixture) SetEntries(GroupID, []*raftpb.Entry)       {}
func (*nodeFixture) DeleteEntries(GroupID, uint64, uint64)     {}
func (*nodeFixture) IsDirect(volume.NodeID) bool               { return true }
func (*nodeFixture) GetHub() volume.Region                     { return 0 }
func (*nodeFixture) IsDiskHung() bool                          { return false }
func (*nodeFixture) HasMachine(group GroupID) bool             { return group == 0 }

func (*nodeFixture) ReadAppliedState(GroupID) *raftgrouppb.AppliedState {
	voters := []uint64{getInitialReplicaID(east), getInitialReplicaID(west), getInitialReplicaID(europe)}
	return &raftgrouppb.AppliedState{Replica: voters[0], Index: 1, Term: 1, Configuration: &raftgrouppb.Configuration{Voters: voters}}
}

func newFollowerFixture(t *testing.T) *nodeFixture {
	nodes := []*clusterpb.Node{{Id: 1, Name: "a"}, {Id: 2, Name: "b", Region: 1}, {Id: 3, Name: "c", Region: 2}}
	initialMap, err := clustermap.NewInitial([]string{"east", "west", "europe"}, nodes, 1, 1)
	require.NoError(t, err)
	fixture := &nodeFixture{t: t, now: time.Unix(1000, 0)}
	fixture.node, err = NewNode(NodeConfig{
		ID: east, InitialMap: initialMap, Store: fixture, Environment: fixture, Random: rand.New(rand.NewPCG(1, 1)),
		Logger: slog.New(slog.DiscardHandler), ChecksumInterval: time.Hour,
	})
	require.NoError(t, err)
	node := fixture.node
	fixture.writer = node.NewLogWriter()
	node.Start(fixture.now)
	node.shared.disk.isValidated = true
	for _, peer := range node.peers.getOtherNodes() {
		peer.isVerified, peer.position = true, &raftgrouppb.DiskPosition{}
		peer.durablePosition = peer.position
	}
	log, applied := &raftLog{store: fixture}, fixture.ReadAppliedState(0)
	log.reset(1, 1)
	node.slots[0].startReplica(log, &raftgrouppb.ReplicaRecord{Replica: applied.Replica, Term: 1}, applied)
	fixture.replica = node.slots[0].replica
	fixture.replica.handle.appliedIndex.Store(applied.Index)
	return fixture
}

// newLeaderFixture returns the leader of term 2, whose entry at index 2 no follower has acknowledged.
func newLeaderFixture(t *testing.T) *nodeFixture {
	fixture := newFollowerFixture(t)
	fixture.receiveMessages(newMessage(raftpb.MsgTimeoutNow, west, 1))
	fixture.finishWrites()
	fixture.receiveMessages(newMessage(raftpb.MsgVoteResp, west, 2))
	fixture.finishWrites()
	require.True(t, fixture.replica.handle.GetRole().IsLeader)
	return fixture
}

func newMessage(messageType raftpb.MessageType, sender volume.NodeID, term uint64) *raftgrouppb.RaftMessage {
	return &raftgrouppb.RaftMessage{Type: int32(messageType), From: getInitialReplicaID(sender), To: getInitialReplicaID(east), Term: term}
}

// receiveMessages delivers each message in its own envelope, before one Advance.
func (fixture *nodeFixture) receiveMessages(messages ...*raftgrouppb.RaftMessage) {
	for _, message := range messages {
		envelope := &raftgrouppb.Envelope{Position: &raftgrouppb.DiskPosition{}, Messages: []*raftgrouppb.RaftMessage{message}}
		fixture.node.Receive(fixture.now, getReplicaNode(message.From), envelope)
	}
	fixture.advanceNode()
}

func (fixture *nodeFixture) receiveSyncNotice(sender volume.NodeID, term, index uint64) {
	notices := []*raftgrouppb.SyncNotice{{Term: term, Index: index}}
	fixture.node.Receive(fixture.now, sender, &raftgrouppb.Envelope{Position: &raftgrouppb.DiskPosition{}, SyncNotices: notices})
	fixture.advanceNode()
}

func (fixture *nodeFixture) finishWrites() {
	commit := fixture.writer.Encode(fixture, fixture.writes)
	fixture.writes = nil
	fixture.node.FinishWrites(fixture.now, commit)
	fixture.advanceNode()
}

// advanceNode collects the output, and fails if a peer would refuse one of its packets.
func (fixture *nodeFixture) advanceNode() {
	output := fixture.node.Advance(fixture.now)
	for _, packet := range output.Packets {
		envelope, err := DecodeEnvelope(east, packet.Payload)
		require.NoError(fixture.t, err)
		fixture.messages = append(fixture.messages, envelope.Messages...)
	}
	fixture.writes = append(fixture.writes, output.Writes...)
	fixture.transfers = append(fixture.transfers, output.StartedTransfers...)
}

func (fixture *nodeFixture) countMessages(messageType raftpb.MessageType) (count int) {
	for _, message := range fixture.messages {
		if message.Type == int32(messageType) {
			count++
		}
	}
	return count
}
