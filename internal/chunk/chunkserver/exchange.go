package chunkserver

import (
	"errors"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/volume"
)

var errPlacementDifferent = errors.New("peer has another placement version")

// exchange is one ListChanges call to source. groups, terms, request.Groups and reply.Groups correspond by index.
type exchange struct {
	source    volume.NodeID
	startTime time.Time
	groups    []*groupState
	terms     []uint64
	request   *chunkpb.ChangesRequest
	reply     *chunkpb.ChangesReply
}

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

// startExchange takes the epoch of this node's store. A handshake covers only the groups that need one.
func (table *groupTable) startExchange(now time.Time, source volume.NodeID, epoch uint64, isHandshake bool) *exchange {
	exchange := &exchange{source: source, startTime: now, request: &chunkpb.ChangesRequest{Node: uint32(table.self), Epoch: epoch, IsHandshake: isHandshake}}
	for _, group := range table.byID {
		if !group.placement.IsAssigned(table.self) || group.isDropping && !isHandshake {
			continue
		}
		progress := group.getSource(source)
		if progress.isHandshakeDone() && isHandshake {
			continue
		}
		exchange.groups, exchange.terms = append(exchange.groups, group), append(exchange.terms, group.term)
		exchange.request.Groups = append(exchange.request.Groups, &chunkpb.GroupCursor{
			Group: uint32(group.id), PlacementVersion: group.placement.Version(), Cursor: encodeCursor(progress.cursor),
		})
	}
	return exchange
}

// describeGroups starts the reply to a peer's request. sequences holds how far the peer has applied this store's log of each group.
func (table *groupTable) describeGroups(request *chunkpb.ChangesRequest, sequences []uint64) (pages []*chunkpb.GroupChanges, _ error) {
	follower := volume.NodeID(request.Node)
	for index, requested := range request.Groups {
		group, err := table.getGroup(chunk.GroupID(requested.Group))
		if err != nil {
			return nil, err
		}
		page := &chunkpb.GroupChanges{IsPlacementDifferent: group.placement.Version() != requested.PlacementVersion}
		if source := group.sources[follower]; source != nil {
			page.RequesterCursor = encodeCursor(source.cursor)
		}
		if !page.IsPlacementDifferent {
			page.IsNew = group.refilledVersion == 0
			page.IsPredecessor = group.isPredecessor && group.placement.Nodes[table.region] == follower
			group.followerSequences[follower] = sequences[index]
		}
		pages = append(pages, page)
	}
	return pages, nil
}

// listRefusals returns the refusals of the reply that belong to the requested groups.
func (exchange *exchange) listRefusals() (refusals []chunk.ID) {
	for _, refusal := range exchange.reply.Refusals {
		id := chunk.ID{Group: chunk.GroupID(refusal.Group), Session: volume.SessionID(refusal.Session), Counter: refusal.Counter}
		if slices.ContainsFunc(exchange.groups, func(group *groupState) bool { return group.id == id.Group }) {
			refusals = append(refusals, id)
		}
	}
	return refusals
}

// recordHandshake must follow the import of the refusals. firstMapVersion is as in peer.
func (exchange *exchange) recordHandshake(now time.Time, firstMapVersion uint64) error {
	return exchange.visitPages(func(_ *groupState, source *sourceProgress, page *chunkpb.GroupChanges) {
		source.handshakeTime, source.isNew, source.isPredecessor, source.firstMapVersion = now, page.IsNew, page.IsPredecessor, firstMapVersion
	})
}

// recordListing returns the changes to apply, and whether the source has more. recordApplied reports another placement.
func (exchange *exchange) recordListing() (changes []*chunkpb.Change, hasMore bool) {
	_ = exchange.visitPages(func(_ *groupState, source *sourceProgress, page *chunkpb.GroupChanges) {
		source.storedBytes = int64(page.StoredBytes)
		changes, hasMore = append(changes, page.Changes...), hasMore || page.HasMore
	})
	return changes, hasMore
}

// recordApplied advances the cursors, once the store reflects the changes of recordListing.
func (table *groupTable) recordApplied(exchange *exchange) error {
	return exchange.visitPages(func(group *groupState, source *sourceProgress, page *chunkpb.GroupChanges) {
		if cursor := parseCursor(page.NextCursor); cursor != source.cursor {
			source.cursor = cursor
			table.addWrite(group, exchange.source, cursor.Epoch, cursor.Sequence)
		}
		if !page.HasMore {
			source.drainTime = exchange.startTime
		}
	})
}

// visitPages calls visit for each group that the source answered and whose term has not ended since.
func (exchange *exchange) visitPages(visit func(*groupState, *sourceProgress, *chunkpb.GroupChanges)) (err error) {
	for index, group := range exchange.groups {
		if page := exchange.reply.Groups[index]; page.IsPlacementDifferent {
			err = errPlacementDifferent
		} else if group.term == exchange.terms[index] {
			visit(group, group.getSource(exchange.source), page)
		}
	}
	return err
}
