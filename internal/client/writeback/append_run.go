package writeback

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/client/writelease"
)

// Apply chooses the offset of an append, so a read of buffered appends normally waits for their commit. The offsets are predictable
// while nothing else can change the size: the client has an exclusive lease, and is stored as the file's sole writer until that lease's last
// commit has finished. That fence blocks the other clients' changes, also those under earlier leases and after this one has expired.
//
// A client takes that lease only for a file that it follows and that no other client has appended to for a while,
// so that appenders do not recall each other. The data still commits as appends, and survives the expiry of the lease.

const (
	// minRunTime is how long a run lasts before the first upgrade to an exclusive lease.
	// By then other appenders have committed what they had buffered at its start.
	minRunTime = 2 * dataDelay
	// maxRunTime bounds that time, which doubles with each upgrade.
	maxRunTime = 64 * time.Second
	// minRunCommitCount keeps a pause of all appenders from counting as a run.
	minRunCommitCount = 4
)

// appendRun describes the last finished commits of a file, which only appended, under one lease and at adjacent offsets.
type appendRun struct {
	// lease is nil if there is no run. The run keeps no use of it.
	lease *writelease.Lease
	// end is the size of the file after the last commit.
	end         uint64
	commitCount int
	// startTime and lastTime are when the first and the last commit finished.
	startTime, lastTime time.Time
	// isFenced is set if the last commit applied after the fence of lease, so that no other client's change has followed it.
	isFenced bool
}

// appendTracker is the part of a File that predicts offsets. File.mu guards it.
type appendTracker struct {
	run appendRun
	// fencedLease is the last exclusive lease with a stored fence. unfencedCount counts the unfinished commits that may precede that fence.
	fencedLease   *writelease.Lease
	unfencedCount int
	isUpgrading   bool
	// requiredRunTime, if not 0, replaces minRunTime.
	requiredRunTime time.Duration
}

// appendPlacement is the part of a commit that says where its appends begin. File.mu guards it.
type appendPlacement struct {
	// appliedOffset is from the result of the last submission.
	appliedOffset uint64
	reads         []predictedRead
}

// predictedRead says that reader has read appends of a commit as if the first began at offset.
type predictedRead struct {
	reader *Descriptor
	offset uint64
}

// recordAppendsLocked updates the run with finished, and fails the descriptors that have read its appends at a wrong offset.
func (file *File) recordAppendsLocked(finished *commit, err error) {
	tracker, placement := &file.appends, &finished.placement
	for _, predicted := range placement.reads {
		if err != nil || predicted.offset != placement.appliedOffset {
			predicted.reader.hasReadLostWrites.Store(true)
		}
	}
	run, followsFence := &tracker.run, tracker.unfencedCount == 0
	tracker.unfencedCount = max(0, tracker.unfencedCount-1)
	if err != nil || !finished.isAppendOnly() {
		*run = appendRun{}
		return
	}
	now := time.Now()
	if run.lease != finished.lease || run.end != placement.appliedOffset {
		*run = appendRun{lease: finished.lease, startTime: now}
	}
	run.end, run.lastTime = placement.appliedOffset+finished.batch.GetAppendedSize(), now
	run.isFenced = finished.lease == tracker.fencedLease && followsFence
	run.commitCount++
}

// NoteAppendWait precedes a read that waits for the commit of appends.
// If no other client has appended for a while, it starts to make later appends predictable.
func (descriptor *Descriptor) NoteAppendWait() {
	file := descriptor.file
	file.mu.Lock()
	defer file.mu.Unlock()
	tracker, run := &file.appends, &file.appends.run
	requiredTime := max(tracker.requiredRunTime, minRunTime)
	if tracker.isUpgrading || run.commitCount < minRunCommitCount || run.lastTime.Sub(run.startTime) < requiredTime ||
		run.lease == tracker.fencedLease || run.lease.IsRecalled() {
		return
	}
	*run, tracker.isUpgrading, tracker.requiredRunTime = appendRun{}, true, min(2*requiredTime, maxRunTime)
	file.table.acquireFile(file.id)
	file.table.goroutines.Go(file.upgradeLease)
}

// upgradeLease makes a fenced exclusive lease the file's current one. After a failure, reads keep waiting for commits.
func (file *File) upgradeLease() {
	table := file.table
	defer table.releaseFile(file)
	var lease *writelease.Lease
	session, err := table.config.GetSession()
	if err == nil {
		lease, err = table.config.Leases.Acquire(session.Context(), file.id, writelease.ModeExclusive)
	}
	if err == nil {
		defer lease.Release()
		err = table.waitForFence(session.Context(), fenceKey{lease: lease, isSoleWriter: true})
	}
	file.mu.Lock()
	defer file.mu.Unlock()
	if file.appends.isUpgrading = false; err == nil && !lease.IsTransient() {
		file.appends.fencedLease, file.appends.unfencedCount = lease, len(file.queue.Commits())
	}
	if file.writerCount == 0 {
		table.config.Leases.Return(file.id)
	}
}

// PredictAppends is Table.GetOverlay for a file whose unfinished commits only append, at offsets that no other client can change.
// committedSize is where they begin. For any other file it changes nothing, and reports false. It never waits.
func (descriptor *Descriptor) PredictAppends(read *writebuffer.Read) (overlay Overlay, committedSize uint64, isPredicted bool) {
	file := descriptor.file
	file.mu.Lock()
	defer file.mu.Unlock()
	run, commits := &file.appends.run, file.queue.Commits()
	isUnpredictable := func(unfinished *commit) bool {
		return unfinished.lease != run.lease || unfinished.isAtomic || !unfinished.isAppendOnly()
	}
	// A commit's use of the lease proves that it has not been returned since the run.
	if !run.isFenced || len(commits) == 0 || slices.ContainsFunc(commits, isUnpredictable) || !run.lease.IsValid() {
		return Overlay{}, 0, false
	}
	overlay, offset := file.getBaseOverlayLocked(), run.end
	for _, unfinished := range commits {
		overlay.AddAppends(&unfinished.batch, offset)
		placement, predicted := &unfinished.placement, predictedRead{descriptor, offset}
		if read.OverlayAppends(&unfinished.batch, offset) && !slices.Contains(placement.reads, predicted) {
			placement.reads = append(placement.reads, predicted)
		}
		offset += unfinished.batch.GetAppendedSize()
	}
	return overlay, run.end, true
}
