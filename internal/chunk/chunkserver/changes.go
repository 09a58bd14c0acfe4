package chunkserver

import (
	"fmt"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// pageChangeCount is divided among the requested groups, each of which gets at least minGroupChangeCount.
	pageChangeCount     = 8192
	minGroupChangeCount = 16
)

// changeServer lists this store's change log for its peers.
type changeServer struct {
	*openStore
	view     *clusterView
	garbage  *garbageTracker
	reporter *reporter
}

func (server *changeServer) serveChanges(request *chunkpb.ChangesRequest) (*chunkpb.ChangesReply, error) {
	if len(request.Groups) > clustermap.MaxPlacementGroupCount {
		return nil, fmt.Errorf("%w: %d groups exceed the limit of %d", chunk.ErrInvalid, len(request.Groups), clustermap.MaxPlacementGroupCount)
	}
	follower := volume.NodeID(request.Node)
	sequences := make([]uint64, len(request.Groups))
	for index, requested := range request.Groups {
		sequences[index] = server.view.resolveCursor(follower, requested.Cursor)
	}
	// The placements are compared before the store is read. So the listing has
	// every chunk, and every refusal, that this node gave under an older placement.
	reply, err := server.describeGroups(request, sequences)
	if err != nil {
		return nil, err
	}
	if request.IsHandshake {
		for _, id := range server.store.ListRefusals() {
			reply.Refusals = append(reply.Refusals, &chunkpb.Refusal{Group: uint32(id.Group), Session: uint64(id.Session), Counter: id.Counter})
		}
		return reply, nil
	}
	// Peers learn what their uploads may wait for. The scan of the shards is avoided while nothing can be waiting.
	if server.reporter.isAnyNodeShort() {
		found := server.garbage.findLocalGarbage(pullInterval)
		reply.HasPendingGarbage, reply.IsGarbageOpen = found != GarbageNone, found == GarbageOpen
	}
	head, err := server.syncRequestedChanges(request)
	limit := max(pageChangeCount/max(len(request.Groups), 1), minGroupChangeCount)
	for index := 0; index < len(request.Groups) && err == nil; index++ {
		if page := reply.Groups[index]; !page.IsPlacementDifferent {
			err = server.listGroup(page, chunk.GroupID(request.Groups[index].Group), sequences[index], head, limit)
		}
	}
	return reply, err
}

// syncRequestedChanges returns a durable position after all changes of the requested groups.
// Most peers share no group with this node, and cost it no sync.
func (server *changeServer) syncRequestedChanges(request *chunkpb.ChangesRequest) (chunkstore.Cursor, error) {
	var lastSequence uint64
	for _, requested := range request.Groups {
		lastSequence = max(lastSequence, server.store.GetGroupSummary(chunk.GroupID(requested.Group)).LastSequence)
	}
	return server.store.SyncChangesThrough(lastSequence)
}

func (server *changeServer) describeGroups(request *chunkpb.ChangesRequest, sequences []uint64) (*chunkpb.ChangesReply, error) {
	server.view.mu.Lock()
	defer server.view.mu.Unlock()
	if peer := server.view.peers.byID[volume.NodeID(request.Node)]; peer != nil {
		server.view.peers.adoptEpoch(peer, request.Epoch)
	}
	pages, err := server.view.groups.describeGroups(request, sequences)
	return &chunkpb.ChangesReply{Report: server.reporter.getReportLocked(), Groups: pages}, err
}

func (server *changeServer) listGroup(page *chunkpb.GroupChanges, group chunk.GroupID, after uint64, head chunkstore.Cursor, limit int) error {
	changes, err := server.store.ListChanges(group, after, head.Sequence, limit)
	if err != nil {
		return err
	}
	for _, change := range changes {
		page.Changes = append(page.Changes, &chunkpb.Change{Reference: change.Reference.ToMessage(), IsDeletion: change.IsDeletion})
	}
	summary := server.store.GetGroupSummary(group)
	// The cursor of an idle group stays where it is, so that the follower writes nothing.
	next := chunkstore.Cursor{Epoch: head.Epoch, Sequence: min(summary.LastSequence, head.Sequence)}
	if page.HasMore = len(changes) == limit; page.HasMore {
		next.Sequence = changes[limit-1].Sequence
	}
	page.NextCursor, page.StoredBytes = encodeCursor(next), uint64(summary.DataBytes)
	return nil
}
