package chunkserver

import (
	"context"
	"fmt"
	"sync"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/volume"
)

// DiskVerdict is the outcome of the disk validation of the node's Raft groups, which share the data directory.
// A partner's cursors cannot replace it, because they expose only a rollback past what that partner saw.
type DiskVerdict uint8

// The verdicts.
const (
	DiskConfirmed DiskVerdict = iota
	DiskUnconfirmed
	DiskRolledBack
)

// clusterView connects the groups and the peers to the cluster map, the mesh, the clock and the store's metadata.
type clusterView struct {
	*openStore
	lossOnce sync.Once

	mu     sync.Mutex
	groups *groupTable
	peers  *peerTable
	// progressSignal is closed and replaced after each page of changes.
	progressSignal chan struct{}
}

func newClusterView(open *openStore, garbage *garbageTracker, metadata map[uint64][]byte) *clusterView {
	config := open.config
	return &clusterView{
		openStore: open, groups: loadGroupTable(config.Node, config.Region, metadata, len(config.ClusterMap.Get().PlacementGroups)),
		peers: &peerTable{openStore: open, garbage: garbage, byID: map[volume.NodeID]*peer{}}, progressSignal: make(chan struct{}),
	}
}

func (view *clusterView) followTopology() {
	for {
		linksChanged := view.config.Links.Watch()
		_, mapChanged := view.config.ClusterMap.Watch()
		view.adoptTopology()
		select {
		case <-linksChanged:
		case <-mapChanged:
		case <-view.ctx.Done():
			return
		}
	}
}

// adoptTopology applies the current cluster map and links.
func (view *clusterView) adoptTopology() {
	view.mu.Lock()
	defer view.mu.Unlock()
	clusterMap := view.config.ClusterMap.Get()
	view.peers.adoptMap(clusterMap)
	if view.groups.adoptMap(clusterMap) {
		view.peers.wakeAll()
	}
	view.saveWritesLocked()
}

// maintain runs once per maintenanceInterval, because time alone can end the wait for a peer.
func (view *clusterView) maintain() {
	if view.config.GetDiskVerdict() == DiskRolledBack {
		view.recordLostState(view.config.Node)
	}
	view.mu.Lock()
	defer view.mu.Unlock()
	for _, peer := range view.peers.byID {
		view.peers.followLink(peer)
	}
	view.evaluateGroupsLocked()
}

// recordProgress calls record, which reports an exchange to the groups, and raises their readiness.
func (view *clusterView) recordProgress(record func()) {
	view.mu.Lock()
	defer view.mu.Unlock()
	record()
	view.evaluateGroupsLocked()
	close(view.progressSignal)
	view.progressSignal = make(chan struct{})
}

func (view *clusterView) evaluateGroupsLocked() {
	view.groups.evaluate(view.peers.listExpected(), view.config.GetDiskVerdict() == DiskConfirmed)
	view.saveWritesLocked()
}

func (view *clusterView) saveWritesLocked() {
	if writes := view.groups.takeWrites(); len(writes) > 0 {
		view.saveMetadata(writes...)
	}
}

// resolveCursor returns how far witness has seen this store's log, and notices if the store has gone back since.
// The witness then starts over, because it may have deleted chunks that a restore has brought back.
func (view *clusterView) resolveCursor(witness volume.NodeID, message *chunkpb.Cursor) uint64 {
	sequence, hasLostChanges := view.store.ResolveCursor(parseCursor(message))
	if hasLostChanges {
		view.recordLostState(witness)
		return 0
	}
	return sequence
}

// recordLostState makes every group need a refill, durably. Whatever was lost
// was lost before the store was opened, so once is enough.
func (view *clusterView) recordLostState(witness volume.NodeID) {
	view.lossOnce.Do(func() {
		view.config.Logger.Warn("chunk store is empty or older than a peer remembers; refilling it", "witness", witness)
		view.mu.Lock()
		view.groups.recordLostState()
		view.saveWritesLocked()
		view.peers.wakeAll()
		view.mu.Unlock()
		view.logFailure("record lost state", view.store.Sync())
	})
}

// getReadiness returns the node's current readiness in a group.
func (view *clusterView) getReadiness(id chunk.GroupID) (groupReadiness, error) {
	view.mu.Lock()
	defer view.mu.Unlock()
	group, err := view.groups.getGroup(id)
	if err != nil {
		return groupReadiness{}, err
	}
	return group.groupReadiness, nil
}

// checkAssignment returns ErrUnavailable unless this node is assigned under placementVersion.
func (view *clusterView) checkAssignment(id chunk.GroupID, placementVersion uint64) (groupReadiness, error) {
	current, err := view.getReadiness(id)
	if err == nil && (current.placement.Version() != placementVersion || !current.placement.IsAssigned(view.config.Node)) {
		err = fmt.Errorf("%w: node %d has version %d of the placement of group %d, and the request has %d",
			chunk.ErrUnavailable, view.config.Node, current.placement.Version(), id, placementVersion)
	}
	return current, err
}

func (view *clusterView) getReadLink(node volume.NodeID) (*chunklink.Link, error) {
	view.mu.Lock()
	defer view.mu.Unlock()
	if peer := view.peers.byID[node]; peer != nil && peer.isDirect() {
		return peer.reads, nil
	}
	return nil, makeNoLinkError(node)
}

// getLinkContext returns a context that ends when the direct link to node goes
// down, or ErrUnavailable if it is down now. The link to this node itself is always up.
func (view *clusterView) getLinkContext(node volume.NodeID) (context.Context, error) {
	if node == view.config.Node {
		return view.ctx, nil
	}
	view.mu.Lock()
	defer view.mu.Unlock()
	if peer := view.peers.byID[node]; peer != nil && peer.isDirect() {
		return peer.linkCtx, nil
	}
	return nil, makeNoLinkError(node)
}

func makeNoLinkError(node volume.NodeID) error {
	return fmt.Errorf("%w: no link to node %d", chunk.ErrUnavailable, node)
}

// callNode runs call with a context that also ends after chunk.TransferTimeout or when the link to node goes down.
func (view *clusterView) callNode(ctx context.Context, node volume.NodeID, call func(context.Context) error) error {
	linkCtx, err := view.getLinkContext(node)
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
