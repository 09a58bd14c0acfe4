package chunkserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/volume"
)

// tableFixture is the groupTable of node 1, whose one group it shares with nodes 2 and 3.
type tableFixture struct {
	*groupTable
	t        *testing.T
	metadata map[uint64][]byte
	now      time.Time
}

func newTableFixture(t *testing.T, metadata map[uint64][]byte) *tableFixture {
	fixture := &tableFixture{groupTable: loadGroupTable(1, 0, metadata, 1), t: t, metadata: metadata, now: time.Unix(1000, 0)}
	require.True(t, fixture.assignNode(1, 1))
	return fixture
}

// newRefilledFixture returns a table that has completed the handshake with both partners and applied their logs.
func newRefilledFixture(t *testing.T) *tableFixture {
	fixture := newTableFixture(t, map[uint64][]byte{})
	fixture.runHandshake(2, 3)
	fixture.pullLogs(2, 3)
	fixture.requireReadiness(true, true, true)
	return fixture
}

// assignNode adopts a map of version, which gives the group to node in region 0.
func (fixture *tableFixture) assignNode(node uint32, version uint64) (isExchangeDue bool) {
	placement := &clusterpb.Placement{Nodes: []uint32{node, 2, 3}, SinceVersions: []uint64{version, 1, 1}}
	return fixture.adoptMap(&clusterpb.ClusterMap{Version: version, PlacementGroups: []*clusterpb.Placement{placement}})
}

func (fixture *tableFixture) restart() *tableFixture {
	for _, write := range fixture.takeWrites() {
		if fixture.metadata[write.Key] = write.Value; write.Value == nil {
			delete(fixture.metadata, write.Key)
		}
	}
	return newTableFixture(fixture.t, fixture.metadata)
}

// newExchange returns an exchange whose source has answered that its log ends at sequence 7.
func (fixture *tableFixture) newExchange(source volume.NodeID, isHandshake bool) *exchange {
	fixture.now = fixture.now.Add(time.Second)
	exchange := fixture.startExchange(fixture.now, source, 1, isHandshake)
	exchange.reply = &chunkpb.ChangesReply{Groups: []*chunkpb.GroupChanges{{NextCursor: &chunkpb.Cursor{Epoch: 1, Sequence: 7}}}}
	return exchange
}

func (fixture *tableFixture) runHandshake(sources ...volume.NodeID) {
	for _, source := range sources {
		exchange := fixture.newExchange(source, true)
		require.NoError(fixture.t, exchange.recordHandshake(fixture.now, 1))
	}
}

func (fixture *tableFixture) pullLogs(sources ...volume.NodeID) {
	for _, source := range sources {
		require.NoError(fixture.t, fixture.recordApplied(fixture.newExchange(source, false)))
	}
}

// requireReadiness evaluates the group while only node 2 is expected to answer.
func (fixture *tableFixture) requireReadiness(isDiskConfirmed, canAcknowledge, canDeny bool) {
	fixture.t.Helper()
	fixture.evaluate([]volume.NodeID{2}, isDiskConfirmed)
	require.Equal(fixture.t, canAcknowledge, fixture.byID[0].canAcknowledge, "canAcknowledge")
	require.Equal(fixture.t, canDeny, fixture.byID[0].canDeny, "canDeny")
}

func TestEmptyStoreNeedsBothPartners(t *testing.T) {
	fixture := newTableFixture(t, nil)
	fixture.runHandshake(2)
	fixture.pullLogs(2)
	fixture.requireReadiness(true, false, false)
	require.Equal(t, []uint32{0}, fixture.listUnreadyGroups())
	fixture.runHandshake(3)
	fixture.pullLogs(3)
	// The listing of node 2 began before the handshake of node 3.
	fixture.requireReadiness(true, true, false)
	require.Equal(t, []uint32{0}, fixture.listIncompleteGroups())
	fixture.pullLogs(2)
	fixture.requireReadiness(true, true, true)
	require.Empty(t, fixture.listIncompleteGroups())
}

func TestOnePartnerSufficesAfterARestartOnAConfirmedDisk(t *testing.T) {
	fixture := newRefilledFixture(t).restart()
	require.EqualValues(t, 7, fixture.newExchange(2, false).request.Groups[0].Cursor.Sequence)
	fixture.requireReadiness(true, false, false)
	fixture.runHandshake(2)
	fixture.pullLogs(2)
	fixture.requireReadiness(false, false, false)
	fixture.requireReadiness(true, true, true)
}

func TestLostStateIsRememberedAcrossARestart(t *testing.T) {
	fixture := newRefilledFixture(t)
	fixture.recordLostState()
	fixture.requireReadiness(true, false, false)
	fixture = fixture.restart()
	fixture.runHandshake(2)
	fixture.pullLogs(2)
	fixture.requireReadiness(true, false, false)
}

func TestAnswerFromAnEarlierTermDoesNotCount(t *testing.T) {
	fixture := newTableFixture(t, nil)
	exchange := fixture.newExchange(2, true)
	fixture.recordLostState()
	require.NoError(t, exchange.recordHandshake(fixture.now, 1))
	fixture.runHandshake(3)
	fixture.requireReadiness(true, false, false)
}

func TestAnswerUnderAnotherPlacementMovesNoCursor(t *testing.T) {
	fixture := newTableFixture(t, nil)
	exchange := fixture.newExchange(2, false)
	exchange.reply.Groups[0].IsPlacementDifferent = true
	require.ErrorIs(t, fixture.recordApplied(exchange), errPlacementDifferent)
	require.Empty(t, fixture.takeWrites())
}

func TestMovedGroupForgetsItsCursorsAndPrecedesOnlyTheNextVersion(t *testing.T) {
	for version, isPredecessor := range map[uint64]bool{2: true, 3: false} {
		fixture := newRefilledFixture(t)
		require.False(t, fixture.assignNode(4, version))
		require.Empty(t, fixture.listPartners())
		pages, err := fixture.describeGroups(&chunkpb.ChangesRequest{Node: 4, Groups: []*chunkpb.GroupCursor{{PlacementVersion: version}}}, []uint64{0})
		require.NoError(t, err)
		require.Equal(t, isPredecessor, pages[0].IsPredecessor, "map version %d", version)
		require.Nil(t, fixture.restart().newExchange(2, false).request.Groups[0].Cursor)
	}
}
