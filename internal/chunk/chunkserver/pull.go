package chunkserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// Repair follows change logs. For each of its groups a node keeps a cursor in
// every peer's log, fetches the listed chunks that it lacks and applies the
// listed deletions. The cursors are stored with the chunks, so one mechanism
// serves a node that was away, one that was wiped or restored, and a new member.
const (
	pullInterval = time.Second
	// exchangeRetryDelay follows a failed exchange, or one that met another placement version.
	exchangeRetryDelay = 200 * time.Millisecond
	exchangeTimeout    = 10 * time.Second
)

var errPlacementDifferent = errors.New("peer has another placement version")

// exchange is one ListChanges call. groups, terms, request.Groups and reply.Groups correspond by index.
type exchange struct {
	peer      *peer
	startTime time.Time
	groups    []*groupState
	terms     []uint64
	request   *chunkpb.ChangesRequest
	reply     *chunkpb.ChangesReply
}

// runCheckIns is apart from runPulls so that the right to acknowledge never waits for repair traffic.
func (replica *replica) runCheckIns(peer *peer) {
	replica.repeatExchange(peer, peer.checkInSignal, func() (hasMore bool, err error) { return false, replica.checkIn(peer) })
}

func (replica *replica) runPulls(peer *peer) {
	replica.repeatExchange(peer, peer.pullSignal, func() (hasMore bool, err error) { return replica.pullPage(peer) })
}

func (replica *replica) repeatExchange(peer *peer, signal <-chan struct{}, run func() (hasMore bool, err error)) {
	for delay := pullInterval; delay == 0 || waitForSignal(peer.ctx, signal, delay); {
		if _, err := replica.getLinkContext(peer.id); err != nil {
			delay = pullInterval
			continue
		}
		switch hasMore, err := run(); {
		case errors.Is(err, chunk.ErrNoSpace):
			// Deletions that would make room may lie behind the chunk that does not fit.
			replica.isFullSweepRequested.Store(true)
			delay = pullInterval
		case err != nil:
			replica.config.Logger.Debug("chunk exchange failed", "peer", peer.id, "error", err)
			delay = exchangeRetryDelay
		case hasMore:
			delay = 0
		default:
			delay = pullInterval
		}
	}
}

func (replica *replica) prepareExchange(peer *peer, isCheckIn bool) *exchange {
	replica.state.Lock()
	defer replica.state.Unlock()
	exchange := &exchange{
		peer:      peer,
		startTime: time.Now(),
		request:   &chunkpb.ChangesRequest{Node: uint32(replica.config.Node), Epoch: replica.store.Epoch(), IsCheckIn: isCheckIn},
	}
	partners := map[volume.NodeID]bool{}
	for _, group := range replica.state.groups {
		if !group.placement.IsAssigned(replica.config.Node) || group.isDropping && !isCheckIn {
			continue
		}
		for _, node := range group.placement.Nodes {
			partners[node] = true
		}
		source := group.getSource(peer.id)
		if source.isCheckedIn() && isCheckIn {
			continue
		}
		exchange.groups, exchange.terms = append(exchange.groups, group), append(exchange.terms, group.term)
		exchange.request.Groups = append(exchange.request.Groups, &chunkpb.GroupCursor{
			Group: uint32(group.id), PlacementVersion: group.placement.Version(), Cursor: encodeCursor(source.cursor),
		})
	}
	if partners[peer.id] && peer.isDirect() {
		peer.puts.Prepare(len(partners) - 1) // One of them is this node.
	}
	return exchange
}

func (replica *replica) sendExchange(exchange *exchange) error {
	peer := exchange.peer
	err := replica.callNode(peer.ctx, peer.id, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		exchange.reply, err = chunkpb.NewReplicationClient(replica.config.Pool.Get(peer.id, transport.ClassMetadata)).ListChanges(ctx, exchange.request)
		if err == nil && len(exchange.reply.Groups) != len(exchange.groups) {
			err = fmt.Errorf("reply has %d groups, expected %d", len(exchange.reply.Groups), len(exchange.groups))
		}
		return err
	})
	for _, page := range exchange.reply.GetGroups() {
		replica.resolveCursor(peer.id, page.RequesterCursor)
	}
	replica.state.Lock()
	defer replica.state.Unlock()
	if exchange.reply.GetHasPendingGarbage() {
		replica.state.lastGarbageTime = time.Now()
	}
	if err == nil {
		peer.report, peer.failingSince = exchange.reply.Report, time.Time{}
		peer.firstMapVersion = cmp.Or(peer.firstMapVersion, peer.report.GetMapVersion())
	} else if peer.failingSince.IsZero() {
		peer.failingSince = time.Now()
	}
	return err
}

// recordExchange calls record for each group that the peer answered and whose term has not ended since.
func (replica *replica) recordExchange(exchange *exchange, record func(*groupState, *sourceProgress, *chunkpb.GroupChanges)) (err error) {
	replica.state.Lock()
	defer replica.state.Unlock()
	for index, group := range exchange.groups {
		if page := exchange.reply.Groups[index]; page.IsPlacementDifferent {
			err = errPlacementDifferent
		} else if group.term == exchange.terms[index] {
			record(group, group.getSource(exchange.peer.id), page)
		}
	}
	replica.evaluateGroupsLocked()
	close(replica.state.progressSignal)
	replica.state.progressSignal = make(chan struct{})
	return err
}

// checkIn imports the peer's refusals and lets it expose a rollback of this store.
func (replica *replica) checkIn(peer *peer) error {
	exchange := replica.prepareExchange(peer, true)
	if len(exchange.groups) == 0 {
		return nil
	}
	if err := replica.sendExchange(exchange); err != nil {
		return err
	}
	var refusals []chunk.ID
	for _, refusal := range exchange.reply.Refusals {
		id := chunk.ID{Group: chunk.GroupID(refusal.Group), Session: volume.SessionID(refusal.Session), Counter: refusal.Counter}
		if slices.ContainsFunc(exchange.groups, func(group *groupState) bool { return group.id == id.Group }) {
			refusals = append(refusals, id)
		}
	}
	if err := replica.store.ImportRefusals(refusals); err != nil {
		return err
	}
	err := replica.recordExchange(exchange, func(_ *groupState, source *sourceProgress, page *chunkpb.GroupChanges) {
		source.checkInTime, source.isNew, source.isPredecessor = time.Now(), page.IsNew, page.IsPredecessor
		source.firstMapVersion = peer.firstMapVersion
	})
	replica.state.Lock()
	defer replica.state.Unlock()
	for _, peer := range replica.state.peers {
		wait.Notify(peer.pullSignal) // Only later listings finish a refill.
	}
	return err
}

// pullPage applies one page of the peer's logs.
func (replica *replica) pullPage(peer *peer) (hasMore bool, err error) {
	exchange := replica.prepareExchange(peer, false)
	if err := replica.sendExchange(exchange); err != nil {
		return false, err
	}
	var changes []*chunkpb.Change
	_ = replica.recordExchange(exchange, func(_ *groupState, source *sourceProgress, page *chunkpb.GroupChanges) {
		source.storedBytes = int64(page.StoredBytes)
		changes, hasMore = append(changes, page.Changes...), hasMore || page.HasMore
	})
	if err := replica.applyChanges(peer, changes, !hasMore); err != nil {
		return false, err
	}
	return hasMore, replica.recordExchange(exchange, func(group *groupState, source *sourceProgress, page *chunkpb.GroupChanges) {
		if cursor := parseCursor(page.NextCursor); cursor != source.cursor {
			source.cursor = cursor
			replica.saveMetadata(makeMetadataKey(group.id, peer.id), encodeIntegers(cursor.Epoch, cursor.Sequence))
		}
		if !page.HasMore {
			source.drainTime = exchange.startTime
		}
	})
}
