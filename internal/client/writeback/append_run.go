package writeback

import (
	"errors"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// Apply chooses the offset of an append, so a client that reads its own appends must commit them first. Under an
// exclusive lease it can predict the offsets instead. It takes that lease only for a file that no other client has
// appended to for a while, so that appenders do not recall each other.

const (
	// minRunTime is how long a run lasts before the first upgrade to an exclusive lease. By then
	// other appenders have committed what they had buffered at its start.
	minRunTime = 2 * dataDelay
	// maxRunTime bounds that time, which doubles with each upgrade.
	maxRunTime = 64 * time.Second
	// minRunCommitCount keeps a pause of all appenders from counting as a run.
	minRunCommitCount = 4
)

var errAppendsMoved = errors.New("unsaved appends that were read have been lost or have landed at another offset")

// appendRun describes the last finished commits of a file, which only appended, under one lease and at adjacent offsets.
type appendRun struct {
	// lease is nil if there is no run. The run keeps no use of it.
	lease *writelease.Lease
	// end is the size of the file after the last commit.
	end         uint64
	commitCount int
	// startTime and lastTime are when the first and the last commit finished.
	startTime, lastTime time.Time
	// isFollowed is set if a read or stat has met unfinished appends.
	isFollowed bool
}

// isAppendOnly reports whether the commit would also be valid under an append lease.
func (owner *commit) isAppendOnly() bool {
	return owner.batch.HasAppends() && !owner.isOverwriting
}

// selectLeaseMode returns the mode to acquire for a change that needs mode.
func (file *File) selectLeaseMode(mode metapb.WriteMode) metapb.WriteMode {
	if mode != writelease.ModeAppend {
		return mode
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	run, requiredTime := &file.run, max(file.requiredRunTime, minRunTime)
	if !run.isFollowed || run.commitCount < minRunCommitCount || run.lastTime.Sub(run.startTime) < requiredTime ||
		run.lease.ExcludesAppenders() || run.lease.IsRecalled() {
		return mode
	}
	file.run, file.requiredRunTime = appendRun{}, min(2*requiredTime, maxRunTime)
	return writelease.ModeExclusive
}

// recordAppendsLocked updates the run with finished, and reports a wrong prediction of its offset.
func (file *File) recordAppendsLocked(finished *commit, err error) {
	if finished.isPredicted && (err != nil || finished.appendOffset != finished.predictedOffset) {
		if finished.isRead {
			file.movedAppendCount.Add(1)
		}
		file.table.config.OnDiverged(file.id)
	}
	switch run, now := &file.run, time.Now(); {
	case finished.lease == nil:
	case err != nil || !finished.batch.HasAppends():
		*run = appendRun{}
	default:
		if run.lease != finished.lease || run.end != finished.appendOffset {
			*run = appendRun{lease: finished.lease, startTime: now}
		}
		run.end, run.lastTime = finished.appendOffset+finished.batch.GetAppendedSize(), now
		run.commitCount++
	}
}

// predictAppendsLocked adds the unfinished commits, of which at least one appends, to overlay and to read, which may be nil.
// It does nothing and reports false unless they all continue the run under an exclusive lease.
func (file *File) predictAppendsLocked(overlay *Overlay, read *writebuffer.Read) bool {
	lease, offset, commits := file.run.lease, file.run.end, file.queue.Commits()
	isUnpredictable := func(unfinished *commit) bool {
		return unfinished.lease != nil && (unfinished.lease != lease || !unfinished.isAppendOnly())
	}
	// A commit's use of the lease proves that it has not been returned since the run.
	if slices.ContainsFunc(commits, isUnpredictable) || !lease.ExcludesAppenders() || !lease.IsValid() {
		return false
	}
	for _, unfinished := range commits {
		if unfinished.isPredicted && unfinished.predictedOffset != offset {
			return false
		}
		offset += unfinished.batch.GetAppendedSize()
	}
	offset = file.run.end
	for _, unfinished := range commits {
		batch := &unfinished.batch
		overlay.AddAppends(batch, offset)
		unfinished.isPredicted, unfinished.predictedOffset = batch.HasAppends(), offset
		if read != nil && read.OverlayAppends(batch, offset) {
			unfinished.isRead = true
		}
		offset += batch.GetAppendedSize()
	}
	overlay.PredictedSize = offset
	return true
}

// CheckRead follows a read. It fails if the file has shown appends since the open that are not where they
// were shown, because a reader that has consumed them would continue inside another record.
func (descriptor *Descriptor) CheckRead() error {
	if descriptor.file.movedAppendCount.Load() != descriptor.knownMovedAppendCount {
		return errAppendsMoved
	}
	return nil
}
