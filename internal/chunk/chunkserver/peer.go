package chunkserver

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// peerGrace is how long a peer still counts as possibly up: after this node's start, and after a failed exchange.
const peerGrace = 2 * time.Second

// linkGrace is longer than the retransmission of a lost ping. Dropping a busy link for that
// would leave all its queued chunks to repair, and send them twice while the link is congested.
const linkGrace = 750 * time.Millisecond

// peer is another node. clusterView.mu guards the fields after the signals.
type peer struct {
	id     volume.NodeID
	region volume.Region
	// ctx ends when the node is removed.
	ctx                                       context.Context
	cancel                                    context.CancelFunc
	handshakeSignal, pullSignal, reportSignal chan struct{}

	epoch uint64 // Of the peer's store, as last announced.
	// linkCtx ends when the direct link goes down or epoch changes. It, puts and reads are replaced while the direct link is up.
	linkCtx     context.Context
	cancelLink  context.CancelFunc
	puts, reads *chunklink.Link
	isOut       bool
	// silentSince is when the mesh began to report the direct link as down, or zero.
	silentSince time.Time
	// firstMapVersion is the version of the cluster map in the first reply that this store got from the peer, or 0.
	firstMapVersion uint64
	// failingSince is when the exchanges with the peer began to fail, or zero.
	failingSince time.Time
	report       *chunkpb.NodeReport // nil until the peer has answered. It is never modified.
	// The moving averages of the queueing delay of this node's forwards to the peer, and of the peer's to this node.
	outboundDelay, inboundDelay time.Duration
}

// getFreeBytes assumes that a peer has space until it reports otherwise.
func (peer *peer) getFreeBytes() uint64 {
	if peer.report == nil {
		return math.MaxUint64
	}
	return peer.report.Free
}

func (peer *peer) isDirect() bool { return peer.linkCtx.Err() == nil }

// isServing reports whether the peer's link is up and its store has not been failing for peerGrace.
func (peer *peer) isServing() bool {
	return peer.isDirect() && (peer.failingSince.IsZero() || time.Since(peer.failingSince) < peerGrace)
}

// peerTable holds the links to the other nodes. clusterView.mu guards it.
type peerTable struct {
	*openStore
	garbage *garbageTracker
	// jobs each get a goroutine per peer, and must return when the peer's ctx ends.
	jobs []func(*peer)
	byID map[volume.NodeID]*peer
}

// listExpected returns the peers that are up or may be.
func (peers *peerTable) listExpected() (nodes []volume.NodeID) {
	for node, peer := range peers.byID {
		if isStarting := !peer.isOut && time.Since(peers.startTime) < peerGrace; isStarting || peer.isServing() {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (peers *peerTable) listUnlinked() (nodes []uint32) {
	for node, peer := range peers.byID {
		if !peer.isDirect() {
			nodes = append(nodes, uint32(node))
		}
	}
	slices.Sort(nodes)
	return nodes
}

func (peers *peerTable) wakeAll() {
	for _, peer := range peers.byID {
		peer.wake()
	}
}

// adoptEpoch voids the acknowledgements of the peer's earlier store, which may be lost, in uploads that are still running.
func (peers *peerTable) adoptEpoch(peer *peer, epoch uint64) {
	if epoch == peer.epoch {
		return
	}
	peer.epoch = epoch
	if peer.isDirect() {
		peers.replaceLink(peer)
	}
	if peer.report != nil {
		// The new store is ready for no group until it says so.
		peer.report = &chunkpb.NodeReport{Capacity: peer.report.Capacity, Free: peer.report.Free}
	}
	wait.Notify(peer.reportSignal)
}

func (peers *peerTable) replaceLink(peer *peer) {
	peers.garbage.recordGarbage(GarbagePending) // Either side may have missed deletions.
	peer.cancelLink()
	peer.linkCtx, peer.cancelLink = context.WithCancel(peer.ctx)
	peer.puts = chunklink.New(peer.linkCtx, chunklink.Config{
		Node: peer.id, Pool: peers.config.Pool, Method: chunkpb.Replication_Put_FullMethodName, QueueTimeout: chunk.TransferTimeout,
		NeedsWarmup: peers.config.NeedsWarmup,
	})
	peer.reads = chunklink.New(peer.linkCtx, chunklink.Config{
		Node: peer.id, Pool: peers.config.Pool, Method: chunkpb.Chunks_Read_FullMethodName, IdleTimeout: chunk.TransferTimeout, IsBackground: true,
	})
	peers.users.Go(peer.puts.Wait)
	peers.users.Go(peer.reads.Wait)
}

func (peer *peer) wake() {
	wait.Notify(peer.handshakeSignal)
	wait.Notify(peer.pullSignal)
}

func (peers *peerTable) adoptMap(clusterMap *clusterpb.ClusterMap) {
	for _, node := range clusterMap.Nodes {
		id := volume.NodeID(node.Id)
		peer := peers.byID[id]
		switch {
		case clustermap.IsRemoved(node) && peer != nil:
			peer.cancel()
			delete(peers.byID, id)
			continue
		case clustermap.IsRemoved(node) || id == peers.config.Node:
			continue
		case peer == nil:
			peer = peers.addPeer(id, volume.Region(node.Region))
		}
		peer.isOut = node.State == clusterpb.NodeState_NODE_STATE_OUT
		peers.followLink(peer)
	}
}

// followLink adopts the state of the direct link, but tolerates a gap in pings and results of less than linkGrace.
func (peers *peerTable) followLink(peer *peer) {
	switch _, isDirect := peers.config.Links.RoundTrip(peer.id); {
	case isDirect:
		peer.silentSince = time.Time{}
		if !peer.isDirect() {
			peers.replaceLink(peer)
			peer.failingSince = time.Time{}
			peer.wake()
		}
	case peer.silentSince.IsZero():
		peer.silentSince = time.Now()
	case time.Since(peer.silentSince) >= linkGrace && peer.isDirect() && !peer.puts.HasResultSince(time.Now().Add(-linkGrace)):
		peer.cancelLink()
	}
}

func (peers *peerTable) addPeer(id volume.NodeID, region volume.Region) *peer {
	added := &peer{
		id: id, region: region, handshakeSignal: make(chan struct{}, 1), pullSignal: make(chan struct{}, 1), reportSignal: make(chan struct{}, 1),
	}
	added.ctx, added.cancel = context.WithCancel(peers.ctx)
	added.linkCtx, added.cancelLink = context.WithCancel(added.ctx)
	added.cancelLink()
	peers.byID[id] = added
	for _, run := range peers.jobs {
		peers.users.Go(func() { run(added) })
	}
	return added
}
