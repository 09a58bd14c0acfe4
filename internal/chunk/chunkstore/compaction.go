package chunkstore

import (
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	compactionInterval = time.Second
	// Deletions come in runs. Unless space is short, a segment is copied only
	// after this long without one, by when it is often dead altogether.
	compactionDelay = 5 * time.Second
	// liveCompactionDelay replaces it for a segment that is mostly live, and so costs more than it frees.
	liveCompactionDelay = 30 * time.Second
	// compactionRetryDelay follows a compaction that failed or met a damaged chunk.
	compactionRetryDelay = 5 * time.Second
	// compactionWindow bounds the bytes that are read and not yet synced.
	compactionWindow = 2 * volume.MaxChunkSize
)

func (store *Store) runCompaction() {
	limiter := rate.NewLimiter(rate.Limit(store.config.CompactionRate), volume.MaxChunkSize)
	ticker := time.NewTicker(compactionInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			store.openSegments.releaseAll()
			store.measureSpace()
		case <-store.compactionSignal:
		case <-store.ctx.Done():
			return
		}
		if err := store.compactOnce(limiter); err != nil && store.ctx.Err() == nil {
			store.config.Logger.Warn("segment compaction failed", "error", err)
		}
	}
}

// compactOnce removes the dead segments and empties at most one other.
func (store *Store) compactOnce(limiter *rate.Limiter) error {
	plan := store.planCompaction()
	if err := store.removeSegments(plan.deadSegments); err != nil || plan.victim == 0 {
		return err
	}
	defer wait.Notify(store.compactionSignal)
	if !plan.isThrottled {
		limiter = rate.NewLimiter(rate.Inf, 0)
	}
	err := store.copyLiveRecords(plan.victim, limiter)
	store.mu.Lock()
	defer store.mu.Unlock()
	store.mu.segments[plan.victim].retryTime = time.Now().Add(compactionRetryDelay)
	return err
}

type compactionPlan struct {
	deadSegments []segmentID
	victim       segmentID // The segment with the largest dead fraction, or 0.
	isThrottled  bool
}

// planCompaction seals the victim instead of returning it if it is still being appended to.
func (store *Store) planCompaction() compactionPlan {
	store.mu.Lock()
	defer store.mu.Unlock()
	var plan compactionPlan
	now, isShort := time.Now(), store.mu.space.isShort()
	// Above the tolerated total, some segment is above the tolerated fraction.
	bestFraction := 1.0 / (toleratedDeadDivisor + 2)
	if store.mu.space.getReclaimableBytes() == 0 {
		bestFraction = 0.5
	}
	for id, segment := range store.mu.segments {
		if segment.liveBytes == 0 && segment.sealSignal == nil {
			plan.deadSegments = append(plan.deadSegments, id)
			continue
		}
		deadFraction := float64(segment.size-segment.liveBytes) / float64(max(segment.size, 1))
		quietTime := now.Sub(segment.lastRelease)
		isSettled := isShort || quietTime >= liveCompactionDelay || quietTime >= compactionDelay && deadFraction >= 0.5
		// A damaged record keeps its segment, so copying the others would only consume the space that its repair needs.
		if deadFraction > bestFraction && segment.damagedCount == 0 && isSettled && now.After(segment.retryTime) {
			plan.victim, bestFraction = id, deadFraction
		}
	}
	plan.isThrottled = !isShort && bestFraction < 0.5
	if victim := store.mu.segments[plan.victim]; victim != nil && victim.sealSignal != nil {
		wait.Notify(victim.sealSignal)
		victim.retryTime = now.Add(compactionInterval / 10)
		plan.victim = 0
		wait.Notify(store.compactionSignal)
	}
	return plan
}

// copyLiveRecords appends concurrently, so that small records share a sync.
func (store *Store) copyLiveRecords(id segmentID, limiter *rate.Limiter) error {
	copies, ctx := errgroup.WithContext(store.ctx)
	window := semaphore.NewWeighted(compactionWindow)
	err := store.visitRecords(id, id+1, func(found entry) error {
		weight := int64(max(found.reference.Size, chunk.BlockSize))
		if err := limiter.WaitN(ctx, found.reference.Size); err != nil {
			return err
		}
		if err := window.Acquire(ctx, weight); err != nil {
			return err
		}
		copies.Go(func() error {
			defer window.Release(weight)
			return ignoreLostRecord(store.Rewrite(found.reference))
		})
		return nil
	})
	return errors.Join(copies.Wait(), err)
}

// Rewrite verifies the stored copy of a chunk and appends it anew, which also clears a damaged mark.
func (store *Store) Rewrite(reference chunk.Reference) error {
	record := allocateRecord(reference)
	defer record.Free()
	if err := store.readContent(reference, reference.FullSpan(), record.bytes[recordHeaderSize:], sourceDisk); err != nil {
		return err
	}
	if err := store.Put(record, purposeCompaction); err != nil {
		return err
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	store.mu.compactedBytes += int64(len(record.bytes))
	return nil
}

// removeSegments removes sealed segments with no live record. The index is
// synced first, so that after a crash it refers to no removed file. It forgets
// a segment last, so that recovery never replays a dead one.
func (store *Store) removeSegments(ids []segmentID) error {
	if len(ids) == 0 {
		return nil
	}
	if err := store.Sync(); err != nil {
		return err
	}
	store.openSegments.releaseAll()
	for _, id := range ids {
		if err := store.removeSegmentFile(id); err != nil {
			return err
		}
		err := store.updateIndex(func(update *indexUpdate) error {
			store.mu.space.segmentBytes -= store.mu.segments[id].size
			delete(store.mu.segments, id)
			update.deleteKey(makeKey(prefixSegment, uint64(id)))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
