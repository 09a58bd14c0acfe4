package chunkserver

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// linkGrace is longer than the retransmission of a lost ping. Dropping a busy link for that
// would leave all its queued chunks to repair, and send them twice when the link can least afford it.
const linkGrace = 750 * time.Millisecond

// peer is another node. replica.state guards the fields after the signals.
type peer struct {
	id     volume.NodeID
	region volume.Region
	// ctx ends when the node is removed.
	ctx                                     context.Context
	cancel                                  context.CancelFunc
	checkInSignal, pullSignal, reportSignal chan struct{}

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

// adoptEpochLocked voids the acknowledgements of the peer's earlier store, which may be lost, in uploads that are still running.
func (replica *replica) adoptEpochLocked(peer *peer, epoch uint64) {
	if epoch == peer.epoch {
		return
	}
	peer.epoch = epoch
	if peer.isDirect() {
		replica.replaceLinkLocked(peer)
	}
	if peer.report != nil {
		// The new store is ready for no group until it says so.
		peer.report = &chunkpb.NodeReport{Capacity: peer.report.Capacity, Free: peer.report.Free}
	}
	wait.Notify(peer.reportSignal)
}

func (replica *replica) replaceLinkLocked(peer *peer) {
	replica.state.lastGarbageTime = time.Now() // Either side may have missed deletions.
	peer.cancelLink()
	peer.linkCtx, peer.cancelLink = context.WithCancel(peer.ctx)
	peer.puts = chunklink.New(peer.linkCtx, chunklink.Config{
		Node: peer.id, Pool: replica.config.Pool, Method: chunkpb.Replication_Put_FullMethodName, QueueTimeout: chunk.TransferTimeout,
		NeedsWarmup: replica.config.NeedsWarmup,
	})
	peer.reads = chunklink.New(peer.linkCtx, chunklink.Config{
		Node: peer.id, Pool: replica.config.Pool, Method: chunkpb.Chunks_Read_FullMethodName, IdleTimeout: chunk.TransferTimeout, IsBackground: true,
	})
	replica.users.Go(peer.puts.Wait)
	replica.users.Go(peer.reads.Wait)
}

func (replica *replica) getReadLink(node volume.NodeID) (*chunklink.Link, error) {
	replica.state.Lock()
	defer replica.state.Unlock()
	if peer := replica.state.peers[node]; peer != nil && peer.isDirect() {
		return peer.reads, nil
	}
	return nil, makeNoLinkError(node)
}

func (peer *peer) wake() {
	wait.Notify(peer.checkInSignal)
	wait.Notify(peer.pullSignal)
}

func (replica *replica) adoptPeersLocked(clusterMap *clusterpb.ClusterMap) {
	for _, node := range clusterMap.Nodes {
		id := volume.NodeID(node.Id)
		peer := replica.state.peers[id]
		switch {
		case clustermap.IsRemoved(node) && peer != nil:
			peer.cancel()
			delete(replica.state.peers, id)
			continue
		case clustermap.IsRemoved(node) || id == replica.config.Node:
			continue
		case peer == nil:
			peer = replica.addPeerLocked(id, volume.Region(node.Region))
		}
		peer.isOut = node.State == clusterpb.NodeState_NODE_STATE_OUT
		replica.followLinkLocked(peer)
	}
}

// followLinkLocked adopts the state of the direct link, but rides out a gap in pings and results of less than linkGrace.
func (replica *replica) followLinkLocked(peer *peer) {
	switch _, isDirect := replica.config.Links.RoundTrip(peer.id); {
	case isDirect:
		peer.silentSince = time.Time{}
		if !peer.isDirect() {
			replica.replaceLinkLocked(peer)
			peer.failingSince = time.Time{}
			peer.wake()
		}
	case peer.silentSince.IsZero():
		peer.silentSince = time.Now()
	case time.Since(peer.silentSince) >= linkGrace && peer.isDirect() && !peer.puts.HasResultSince(time.Now().Add(-linkGrace)):
		peer.cancelLink()
	}
}

func (replica *replica) addPeerLocked(id volume.NodeID, region volume.Region) *peer {
	added := &peer{
		id: id, region: region, checkInSignal: make(chan struct{}, 1), pullSignal: make(chan struct{}, 1), reportSignal: make(chan struct{}, 1),
	}
	added.ctx, added.cancel = context.WithCancel(replica.ctx)
	added.linkCtx, added.cancelLink = context.WithCancel(added.ctx)
	added.cancelLink()
	replica.state.peers[id] = added
	replica.users.Go(func() { replica.runCheckIns(added) })
	replica.users.Go(func() { replica.runPulls(added) })
	replica.users.Go(func() { replica.runReports(added) })
	return added
}

// getLinkContext returns a context that ends when the direct link to node goes
// down, or ErrUnavailable if it is down now. The link to this node itself is always up.
func (replica *replica) getLinkContext(node volume.NodeID) (context.Context, error) {
	if node == replica.config.Node {
		return replica.ctx, nil
	}
	replica.state.Lock()
	defer replica.state.Unlock()
	if peer := replica.state.peers[node]; peer != nil && peer.isDirect() {
		return peer.linkCtx, nil
	}
	return nil, makeNoLinkError(node)
}

func makeNoLinkError(node volume.NodeID) error {
	return fmt.Errorf("%w: no link to node %d", chunk.ErrUnavailable, node)
}

// callNode runs call with a context that also ends after chunk.TransferTimeout or when the link to node goes down.
func (replica *replica) callNode(ctx context.Context, node volume.NodeID, call func(context.Context) error) error {
	linkCtx, err := replica.getLinkContext(node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, chunk.TransferTimeout)
	defer cancel()
	defer context.AfterFunc(linkCtx, cancel)()
	if err := call(ctx); err != nil {
		return fmt.Errorf("node %d: %w", node, err)
	}
	return nil
}
