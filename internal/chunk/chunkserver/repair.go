package chunkserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// The bounds of getForwardGrace.
	minForwardGrace = 300 * time.Millisecond
	maxForwardGrace = 10 * time.Second
	// The fetches from one peer hold at most fetchWindow bytes, and each counts as at least minFetchWeight.
	fetchWindow    = 64 << 20
	minFetchWeight = 64 << 10
	// damageRetryInterval separates attempts to replace a damaged chunk.
	damageRetryInterval = 5 * time.Second

	// scrubRate is in bytes per second.
	scrubRate = 32 << 20
	// After a pass the scrub pauses for scrubPauseFactor times its duration, within these bounds.
	scrubPauseFactor = 9
	minScrubPause    = time.Minute
	maxScrubPause    = 7 * 24 * time.Hour
)

// repairer fetches the chunks that the store lacks or has damaged, and scrubs it to find the latter.
type repairer struct {
	*openStore
	view *clusterView
	rate rateMeter
}

// applyChanges makes the store reflect changes of peer's log. isRecent means that they reach the log's end.
func (repairer *repairer) applyChanges(peer *peer, changes []*chunkpb.Change, isRecent bool) error {
	var missing, disputed []chunk.Reference
	for _, change := range changes {
		reference, err := chunk.ParseReference(change.Reference)
		if err != nil {
			return err
		}
		// Only a deletion that removes a copy is logged again. Otherwise tombstones would circulate for ever.
		switch state, err := repairer.store.GetState(reference.ID); {
		case err != nil:
			return err
		case state != chunkstore.StateAbsent && change.IsDeletion != (state == chunkstore.StateDeleted):
			disputed = append(disputed, reference)
		case !change.IsDeletion && state == chunkstore.StateAbsent:
			missing = append(missing, reference)
		}
	}
	revived, disputeErr := repairer.resolveDisputes(peer.ctx, disputed)
	if missing = append(missing, revived...); len(missing) == 0 {
		return disputeErr
	}
	if _, err := repairer.view.getLinkContext(peer.id); err != nil {
		return errors.Join(repairer.waitForChunks(peer, missing), disputeErr)
	}
	for start := time.Now(); time.Since(start) < repairer.getForwardGrace(isRecent); {
		if err := wait.Sleep(peer.ctx, minForwardGrace); err != nil {
			return err
		}
	}
	fetches := newFetchGroup(peer.ctx)
	for _, reference := range missing {
		if fetches.start(reference, func(ctx context.Context) error { return repairer.repairFromSource(ctx, reference, peer.id) }) != nil {
			break
		}
	}
	return errors.Join(fetches.wait(), disputeErr)
}

// resolveDisputes asks the shards about chunks that only one of this store and a peer has deleted, because a deletion may stem
// from a history that a restore has discarded. It deletes the garbage, and returns the chunks that are still referenced.
func (repairer *repairer) resolveDisputes(ctx context.Context, disputed []chunk.Reference) (referenced []chunk.Reference, _ error) {
	byShard := map[volume.ShardID][]chunk.Reference{}
	for _, reference := range disputed {
		byShard[reference.Inode.Shard()] = append(byShard[reference.Inode.Shard()], reference)
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	var mu sync.Mutex
	var decisions errgroup.Group
	for shard, references := range byShard {
		decisions.Go(func() error {
			for batch := range slices.Chunk(references, sweepBatchCount) {
				garbage, live, err := repairer.classifyChunks(ctx, repairer.config.ConfirmGarbage, shard, batch)
				if err != nil {
					return err
				}
				if err := errors.Join(repairer.deleteLocally(garbage), repairer.store.Revive(live)); err != nil {
					return err
				}
				mu.Lock()
				referenced = append(referenced, live...)
				mu.Unlock()
			}
			return nil
		})
	}
	err := decisions.Wait()
	return referenced, err
}

// getForwardGrace returns how long repair waits for a chunk's forward before it fetches
// the chunk. Fetching what is only queued would add to the traffic of a link that is already behind.
func (repairer *repairer) getForwardGrace(isRecent bool) time.Duration {
	repairer.view.mu.Lock()
	defer repairer.view.mu.Unlock()
	var delay time.Duration
	for _, peer := range repairer.view.peers.byID {
		delay = max(delay, peer.inboundDelay)
	}
	if delay < minForwardGrace/4 && !isRecent {
		return 0
	}
	return min(max(4*delay, minForwardGrace), maxForwardGrace)
}

func (repairer *repairer) repairFromSource(ctx context.Context, reference chunk.Reference, source volume.NodeID) error {
	err := repairer.fetchChunk(ctx, reference, source, chunkstore.PurposeRepair)
	// The chunk has been deleted, or the source's copy is damaged and will be listed again once it is repaired.
	if errors.Is(err, chunk.ErrNotFound) || errors.Is(err, chunk.ErrRefused) || errors.Is(err, chunk.ErrCorrupt) {
		return nil
	}
	// Two references with one ID come only from a faulty client, and must not block the log.
	if errors.Is(err, chunk.ErrInvalid) {
		repairer.logFailure("repair", err)
		return nil
	}
	return err
}

// fetchGroup runs fetches concurrently within fetchWindow, until one fails.
type fetchGroup struct {
	ctx     context.Context
	parent  context.Context
	fetches *errgroup.Group
	window  *semaphore.Weighted
}

func newFetchGroup(parent context.Context) fetchGroup {
	fetches, ctx := errgroup.WithContext(parent)
	return fetchGroup{ctx: ctx, parent: parent, fetches: fetches, window: semaphore.NewWeighted(fetchWindow)}
}

// start fails only if wait will.
func (group fetchGroup) start(reference chunk.Reference, fetch func(context.Context) error) error {
	weight := int64(max(reference.Size, minFetchWeight))
	if err := group.window.Acquire(group.ctx, weight); err != nil {
		return err
	}
	group.fetches.Go(func() error {
		defer group.window.Release(weight)
		return fetch(group.ctx)
	})
	return nil
}

func (group fetchGroup) wait() error { return errors.Join(group.fetches.Wait(), group.parent.Err()) }

// fetchChunk returns nil once the store has an intact copy, which it reads from source if need be.
func (repairer *repairer) fetchChunk(ctx context.Context, reference chunk.Reference, source volume.NodeID, purpose chunkstore.Purpose) error {
	endArrival, earlier := repairer.inFlight.begin(reference.ID)
	for earlier != nil {
		if !waitForSignal(ctx, earlier, chunk.TransferTimeout) {
			return context.Cause(ctx)
		}
		endArrival, earlier = repairer.inFlight.begin(reference.ID)
	}
	defer endArrival()
	switch state, err := repairer.store.GetState(reference.ID); {
	case err != nil || state == chunkstore.StateStored:
		return err
	case state == chunkstore.StateDeleted:
		return fmt.Errorf("%w: %v has been deleted", chunk.ErrRefused, reference.ID)
	}
	if purpose == chunkstore.PurposeRepair {
		if err := repairer.repairLimiter.WaitN(ctx, reference.Size); err != nil {
			return err
		}
	}
	return repairer.copyChunk(ctx, reference, source, purpose)
}

func (repairer *repairer) copyChunk(ctx context.Context, reference chunk.Reference, source volume.NodeID, purpose chunkstore.Purpose) error {
	current, err := repairer.view.getReadiness(reference.Group)
	if err != nil {
		return err
	}
	link, err := repairer.view.getReadLink(source)
	if err != nil {
		return err
	}
	var record *chunkstore.Record
	err = link.Call(ctx, chunklink.NewReadRequest(reference, reference.FullSpan(), current.placement.Version(), func(reply io.Reader) (err error) {
		if _, err = io.CopyN(io.Discard, reply, int64(chunk.TableSize(reference.Size))); err == nil {
			record, err = chunkstore.ReadRecord(reference, reply)
		}
		return err
	}))
	if err != nil {
		return fmt.Errorf("node %d: %w", source, err)
	}
	defer record.Free()
	if err := repairer.store.Put(record, purpose); err != nil {
		return err
	}
	repairer.metrics.repairedBytes.Add(float64(reference.Size))
	repairer.rate.addBytes(reference.Size)
	return nil
}

// runDamageRepair finishes one segment before it starts the next, and starts over when space runs out.
// Only a segment without damage can be compacted, so any other order could use up the reserve without freeing anything.
func (repairer *repairer) runDamageRepair() {
	for repairer.ctx.Err() == nil {
		damageFound, delay := repairer.store.WatchDamage(), damageRetryInterval
		err := repairer.store.VisitDamaged(func(references []chunk.Reference) error {
			fetches := newFetchGroup(repairer.ctx)
			for _, reference := range references {
				if fetches.start(reference, func(ctx context.Context) error { return repairer.replaceDamagedChunk(ctx, reference) }) != nil {
					break
				}
			}
			return fetches.wait()
		})
		if errors.Is(err, chunkstore.ErrAwaitingCompaction) {
			delay = exchangeRetryDelay
		} else {
			repairer.logFailure("repair damaged chunks", err)
		}
		waitForSignal(repairer.ctx, damageFound, delay)
	}
}

// replaceDamagedChunk fails only for lack of space. The chunk stays marked if no node has a copy now.
func (repairer *repairer) replaceDamagedChunk(ctx context.Context, reference chunk.Reference) error {
	if repairer.store.Rewrite(reference) == nil {
		return nil // The read error was transient.
	}
	current, err := repairer.view.getReadiness(reference.Group)
	if err != nil {
		return nil //nolint:nilerr // No node has a chunk of a group that does not exist.
	}
	for _, node := range current.placement.Nodes {
		if node == repairer.config.Node {
			continue
		}
		if err := repairer.fetchChunk(ctx, reference, node, chunkstore.PurposeRepair); err == nil || errors.Is(err, chunk.ErrNoSpace) || errors.Is(err, chunkstore.ErrAwaitingCompaction) {
			return err
		}
	}
	return nil
}

// runScrub verifies all chunks again and again. It resumes at savedPosition, so that restarts do not starve late segments.
func (repairer *repairer) runScrub(savedPosition []byte) {
	var position uint64
	if savedPosition != nil {
		position = binary.BigEndian.Uint64(savedPosition)
	}
	limiter := rate.NewLimiter(scrubRate, volume.MaxChunkSize)
	for passStart, damageFound := time.Now(), repairer.store.WatchDamage(); repairer.ctx.Err() == nil; {
		var err error
		position, err = repairer.store.Scrub(repairer.ctx, position, limiter)
		if repairer.ctx.Err() != nil {
			return
		}
		repairer.logFailure("scrub", err)
		repairer.saveMetadata(chunkstore.MetadataWrite{Key: scrubPositionKey, Value: encodeIntegers(position)})
		if position == 0 {
			if err == nil {
				repairer.metrics.scrubPasses.Inc()
			}
			// Damage rarely comes alone, so any that was found since the pass began ends the pause.
			waitForSignal(repairer.ctx, damageFound, min(max(scrubPauseFactor*time.Since(passStart), minScrubPause), maxScrubPause))
			passStart, damageFound = time.Now(), repairer.store.WatchDamage()
		}
	}
}
