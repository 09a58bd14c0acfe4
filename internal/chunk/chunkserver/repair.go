package chunkserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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

// applyChanges makes the store reflect changes of peer's log. isRecent means that they reach the log's end.
func (replica *replica) applyChanges(peer *peer, changes []*chunkpb.Change, isRecent bool) error {
	var missing, deleted []chunk.Reference
	for _, change := range changes {
		reference, err := chunk.ParseReference(change.Reference)
		if err != nil {
			return err
		}
		// Only a deletion that removes a copy is logged again. Otherwise tombstones would circulate for ever.
		switch state, err := replica.store.GetState(reference.ID); {
		case err != nil:
			return err
		case change.IsDeletion && (state == chunkstore.StateStored || state == chunkstore.StateDamaged):
			deleted = append(deleted, reference)
		case !change.IsDeletion && state == chunkstore.StateAbsent:
			missing = append(missing, reference)
		}
	}
	if err := replica.deleteLocally(deleted); err != nil || len(missing) == 0 {
		return err
	}
	for start := time.Now(); time.Since(start) < replica.getForwardGrace(isRecent); {
		if err := wait.Sleep(peer.ctx, minForwardGrace); err != nil {
			return err
		}
	}
	fetches := newFetchGroup(peer.ctx)
	for _, reference := range missing {
		if fetches.start(reference, func(ctx context.Context) error { return replica.repairFromSource(ctx, reference, peer.id) }) != nil {
			break
		}
	}
	return fetches.wait()
}

// getForwardGrace returns how long repair waits for a chunk's forward before it fetches
// the chunk. Fetching what is only queued would add to the traffic of a link that is already behind.
func (replica *replica) getForwardGrace(isRecent bool) time.Duration {
	replica.state.Lock()
	defer replica.state.Unlock()
	var delay time.Duration
	for _, peer := range replica.state.peers {
		delay = max(delay, peer.inboundDelay)
	}
	if delay < minForwardGrace/4 && !isRecent {
		return 0
	}
	return min(max(4*delay, minForwardGrace), maxForwardGrace)
}

func (replica *replica) repairFromSource(ctx context.Context, reference chunk.Reference, source volume.NodeID) error {
	err := replica.fetchChunk(ctx, reference, source)
	// The chunk has been deleted, or the source's copy is damaged and will be listed again once it is repaired.
	if errors.Is(err, chunk.ErrNotFound) || errors.Is(err, chunk.ErrRefused) || errors.Is(err, chunk.ErrCorrupt) {
		return nil
	}
	// Two references with one ID come only from a faulty client, and must not block the log.
	if errors.Is(err, chunk.ErrInvalid) {
		replica.logFailure("repair", err)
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
func (replica *replica) fetchChunk(ctx context.Context, reference chunk.Reference, source volume.NodeID) error {
	endArrival, earlier := replica.inFlight.begin(reference.ID)
	for earlier != nil {
		if !waitForSignal(ctx, earlier, chunk.TransferTimeout) {
			return context.Cause(ctx)
		}
		endArrival, earlier = replica.inFlight.begin(reference.ID)
	}
	defer endArrival()
	switch state, err := replica.store.GetState(reference.ID); {
	case err != nil || state == chunkstore.StateStored:
		return err
	case state == chunkstore.StateDeleted:
		return fmt.Errorf("%w: %v has been deleted", chunk.ErrRefused, reference.ID)
	}
	if err := replica.repairLimiter.WaitN(ctx, reference.Size); err != nil {
		return err
	}
	return replica.copyChunk(ctx, reference, source)
}

func (replica *replica) copyChunk(ctx context.Context, reference chunk.Reference, source volume.NodeID) error {
	current, err := replica.getReadiness(reference.Group)
	if err != nil {
		return err
	}
	link, err := replica.getReadLink(source)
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
	if err := replica.store.Put(record, chunkstore.PurposeRepair); err != nil {
		return err
	}
	replica.metrics.repairedBytes.Add(float64(reference.Size))
	replica.state.Lock()
	defer replica.state.Unlock()
	replica.state.repairedBytes += int64(reference.Size)
	return nil
}

// runDamageRepair replaces damaged chunks with a copy from another node, unless their own can be read again.
func (replica *replica) runDamageRepair() {
	for replica.ctx.Err() == nil {
		damageFound := replica.store.WatchDamage()
		fetches := newFetchGroup(replica.ctx)
		err := replica.store.VisitDamaged(func(reference chunk.Reference) error {
			return fetches.start(reference, func(ctx context.Context) error {
				if replica.store.Rewrite(reference) == nil {
					return nil // The read error was transient.
				}
				current, err := replica.getReadiness(reference.Group)
				for _, node := range current.placement.Nodes {
					if err == nil && node != replica.config.Node && replica.fetchChunk(ctx, reference, node) == nil {
						break
					}
				}
				return nil // The chunk stays marked if no node has a copy now.
			})
		})
		replica.logFailure("repair damaged chunks", errors.Join(fetches.wait(), err))
		waitForSignal(replica.ctx, damageFound, damageRetryInterval)
	}
}

// runScrub verifies all chunks again and again. It resumes at savedPosition, so that restarts do not starve late segments.
func (replica *replica) runScrub(savedPosition []byte) {
	var position uint64
	if savedPosition != nil {
		position = binary.BigEndian.Uint64(savedPosition)
	}
	limiter := rate.NewLimiter(scrubRate, volume.MaxChunkSize)
	for passStart, damageFound := time.Now(), replica.store.WatchDamage(); replica.ctx.Err() == nil; {
		var err error
		position, err = replica.store.Scrub(replica.ctx, position, limiter)
		if replica.ctx.Err() != nil {
			return
		}
		replica.logFailure("scrub", err)
		replica.saveMetadata(scrubPositionKey, encodeIntegers(position))
		if position == 0 {
			if err == nil {
				replica.metrics.scrubPasses.Inc()
			}
			// Damage rarely comes alone, so any that was found since the pass began ends the pause.
			waitForSignal(replica.ctx, damageFound, min(max(scrubPauseFactor*time.Since(passStart), minScrubPause), maxScrubPause))
			passStart, damageFound = time.Now(), replica.store.WatchDamage()
		}
	}
}
