package chunkserver

import (
	"cmp"
	"errors"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/process/wait"
)

// Repair follows change logs. For each of its groups a node keeps a cursor in
// every peer's log, fetches the listed chunks that it lacks and applies the listed
// deletions that the shard confirms. The cursors are stored with the chunks, so one mechanism
// serves a node that was away, one that was wiped or restored, and a new member.
const (
	pullInterval = time.Second
	// exchangeRetryDelay follows a failed exchange, or one that met another placement version.
	exchangeRetryDelay = 200 * time.Millisecond
	exchangeTimeout    = 10 * time.Second
)

// changeFollower applies the change logs of the peers to this store.
type changeFollower struct {
	*openStore
	view     *clusterView
	garbage  *garbageTracker
	repairer *repairer
	sweeper  *sweeper
}

// runHandshakes is separate from runPulls so that the right to acknowledge never waits for repair traffic.
func (follower *changeFollower) runHandshakes(peer *peer) {
	follower.repeatExchange(peer, peer.handshakeSignal, func() (hasMore bool, err error) { return false, follower.runHandshake(peer) })
}

func (follower *changeFollower) runPulls(peer *peer) {
	follower.repeatExchange(peer, peer.pullSignal, func() (hasMore bool, err error) { return follower.pullPage(peer) })
}

func (follower *changeFollower) repeatExchange(peer *peer, signal <-chan struct{}, run func() (hasMore bool, err error)) {
	for delay := pullInterval; delay == 0 || waitForSignal(peer.ctx, signal, delay); {
		if follower.view.getExchangeHop(peer) == 0 {
			delay = pullInterval
			continue
		}
		switch hasMore, err := run(); {
		case errors.Is(err, chunk.ErrNoSpace):
			// Deletions that would free space may lie behind the chunk that does not fit.
			follower.sweeper.isFullSweepRequested.Store(true)
			delay = pullInterval
		case err != nil:
			follower.config.Logger.Debug("chunk exchange failed", "peer", peer.id, "error", err)
			delay = exchangeRetryDelay
		case hasMore:
			delay = 0
		default:
			delay = pullInterval
		}
	}
}

func (follower *changeFollower) prepareExchange(peer *peer, isHandshake bool) *exchange {
	follower.view.mu.Lock()
	defer follower.view.mu.Unlock()
	if partners := follower.view.groups.listPartners(); partners[peer.id] && peer.isDirect() {
		peer.puts.Prepare(len(partners))
	}
	return follower.view.groups.startExchange(time.Now(), peer.id, follower.store.Epoch(), isHandshake)
}

func (follower *changeFollower) sendExchange(peer *peer, exchange *exchange) error {
	reply, err := follower.view.listChanges(peer.ctx, follower.view.getExchangeHop(peer), peer.id, exchange.request)
	exchange.reply = reply
	for _, page := range exchange.reply.GetGroups() {
		follower.view.resolveCursor(peer.id, page.RequesterCursor)
	}
	follower.view.mu.Lock()
	defer follower.view.mu.Unlock()
	if exchange.reply.GetIsGarbageOpen() {
		follower.garbage.recordGarbage(GarbageOpen)
	} else if exchange.reply.GetHasPendingGarbage() {
		follower.garbage.recordGarbage(GarbagePending)
	}
	if err == nil {
		peer.report, peer.failingSince = exchange.reply.Report, time.Time{}
		peer.firstMapVersion = cmp.Or(peer.firstMapVersion, peer.report.GetMapVersion())
	} else if peer.failingSince.IsZero() {
		peer.failingSince = time.Now()
	}
	return err
}

// runHandshake imports the peer's refusals and lets it expose a rollback of this store.
func (follower *changeFollower) runHandshake(peer *peer) (err error) {
	exchange := follower.prepareExchange(peer, true)
	if len(exchange.groups) == 0 {
		return nil
	}
	if err := follower.sendExchange(peer, exchange); err != nil {
		return err
	}
	if err := follower.store.ImportRefusals(exchange.listRefusals()); err != nil {
		return err
	}
	follower.view.recordProgress(func() { err = exchange.recordHandshake(time.Now(), peer.firstMapVersion) })
	follower.view.mu.Lock()
	defer follower.view.mu.Unlock()
	for _, peer := range follower.view.peers.byID {
		wait.Notify(peer.pullSignal) // Only later listings finish a refill.
	}
	return err
}

// pullPage applies one page of the peer's logs.
func (follower *changeFollower) pullPage(peer *peer) (hasMore bool, err error) {
	exchange := follower.prepareExchange(peer, false)
	if err := follower.sendExchange(peer, exchange); err != nil {
		return false, err
	}
	var changes []*chunkpb.Change
	follower.view.recordProgress(func() { changes, hasMore = exchange.recordListing() })
	if err := follower.repairer.applyChanges(peer, changes, !hasMore); err != nil {
		return false, err
	}
	follower.view.recordProgress(func() { err = follower.view.groups.recordApplied(exchange) })
	return hasMore, err
}
