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

func parseCursor(message *chunkpb.Cursor) chunkstore.Cursor {
	return chunkstore.Cursor{Epoch: message.GetEpoch(), Sequence: message.GetSequence()}
}

// encodeCursor returns nil for the start of a log, which keeps idle exchanges small.
func encodeCursor(cursor chunkstore.Cursor) *chunkpb.Cursor {
	if cursor.Sequence == 0 {
		return nil
	}
	return &chunkpb.Cursor{Epoch: cursor.Epoch, Sequence: cursor.Sequence}
}

// resolveCursor returns how far witness has seen this store's log, and notices if the store has gone back since.
func (replica *replica) resolveCursor(witness volume.NodeID, message *chunkpb.Cursor) uint64 {
	sequence, hasLostChanges := replica.store.ResolveCursor(parseCursor(message))
	if hasLostChanges {
		replica.recordLostState(witness)
	}
	return sequence
}

// serveChanges lists this store's changes for a peer.
func (replica *replica) serveChanges(request *chunkpb.ChangesRequest) (*chunkpb.ChangesReply, error) {
	if len(request.Groups) > clustermap.MaxPlacementGroupCount {
		return nil, fmt.Errorf("%w: %d groups exceed the limit of %d", chunk.ErrInvalid, len(request.Groups), clustermap.MaxPlacementGroupCount)
	}
	follower := volume.NodeID(request.Node)
	sequences := make([]uint64, len(request.Groups))
	for index, requested := range request.Groups {
		sequences[index] = replica.resolveCursor(follower, requested.Cursor)
	}
	// The placements are compared before the store is read. So the listing has
	// every chunk, and every refusal, that this node gave under an older placement.
	reply, err := replica.describeGroups(request, sequences)
	if err != nil {
		return nil, err
	}
	if request.IsCheckIn {
		for _, id := range replica.store.ListRefusals() {
			reply.Refusals = append(reply.Refusals, &chunkpb.Refusal{Group: uint32(id.Group), Session: uint64(id.Session), Counter: id.Counter})
		}
		return reply, nil
	}
	reply.HasPendingGarbage = replica.shouldAnnounceGarbage()
	head, err := replica.syncRequestedChanges(request)
	limit := max(pageChangeCount/max(len(request.Groups), 1), minGroupChangeCount)
	for index := 0; index < len(request.Groups) && err == nil; index++ {
		if page := reply.Groups[index]; !page.IsPlacementDifferent {
			err = replica.listGroup(page, chunk.GroupID(request.Groups[index].Group), sequences[index], head, limit)
		}
	}
	return reply, err
}

// syncRequestedChanges returns a durable position after all changes of the requested groups.
// Most peers share no group with this node, and cost it no sync.
func (replica *replica) syncRequestedChanges(request *chunkpb.ChangesRequest) (chunkstore.Cursor, error) {
	var lastSequence uint64
	for _, requested := range request.Groups {
		lastSequence = max(lastSequence, replica.store.GetGroupSummary(chunk.GroupID(requested.Group)).LastSequence)
	}
	return replica.store.SyncChangesThrough(lastSequence)
}

func (replica *replica) describeGroups(request *chunkpb.ChangesRequest, sequences []uint64) (*chunkpb.ChangesReply, error) {
	replica.state.Lock()
	defer replica.state.Unlock()
	follower := volume.NodeID(request.Node)
	if peer := replica.state.peers[follower]; peer != nil {
		replica.adoptEpochLocked(peer, request.Epoch)
	}
	reply := &chunkpb.ChangesReply{Report: replica.getReportLocked()}
	for index, requested := range request.Groups {
		group, err := replica.getGroupLocked(chunk.GroupID(requested.Group))
		if err != nil {
			return nil, err
		}
		page := &chunkpb.GroupChanges{IsPlacementDifferent: group.placement.Version() != requested.PlacementVersion}
		if source := group.sources[follower]; source != nil {
			page.RequesterCursor = encodeCursor(source.cursor)
		}
		if !page.IsPlacementDifferent {
			page.IsNew = group.refilledVersion == 0
			page.IsPredecessor = group.isPredecessor && group.placement.Nodes[replica.config.Region] == follower
			group.followerSequences[follower] = sequences[index]
		}
		reply.Groups = append(reply.Groups, page)
	}
	return reply, nil
}

func (replica *replica) listGroup(page *chunkpb.GroupChanges, group chunk.GroupID, after uint64, head chunkstore.Cursor, limit int) error {
	changes, err := replica.store.ListChanges(group, after, head.Sequence, limit)
	if err != nil {
		return err
	}
	for _, change := range changes {
		page.Changes = append(page.Changes, &chunkpb.Change{Reference: change.Reference.ToMessage(), IsDeletion: change.IsDeletion})
	}
	summary := replica.store.GetGroupSummary(group)
	// The cursor of an idle group stays where it is, so that the follower writes nothing.
	next := chunkstore.Cursor{Epoch: head.Epoch, Sequence: min(summary.LastSequence, head.Sequence)}
	if page.HasMore = len(changes) == limit; page.HasMore {
		next.Sequence = changes[limit-1].Sequence
	}
	page.NextCursor, page.StoredBytes = encodeCursor(next), uint64(summary.DataBytes)
	return nil
}
