package writeback

import (
	"errors"
	"slices"
)

// A descriptor that may have read a change that is then lost fails all later reads. It would otherwise continue inside another
// record, or mix two versions. A gateway's cache serves every descriptor without a request, so a change that has entered it counts
// as read by all that were open at the loss. Appends enter no cache before their commit, and PredictAppends records their readers.

var errReadLostWrites = errors.New("unsaved writes that the descriptor may have read were lost")

// commitReaders is the part of a commit that says who may have read its changes. File.mu guards it.
type commitReaders struct {
	descriptors []*Descriptor
	isCached    bool
	isFinished  bool
	isLost      bool
}

// NoteRead precedes the return of a read whose result depends on overlay. isCached is set if a gateway caches that result.
// Only the overlay's last commit records it, because the loss of an earlier one discards that too.
func (descriptor *Descriptor) NoteRead(overlay *Overlay, isCached bool) {
	if overlay.lastCommit == nil {
		return
	}
	descriptor.file.mu.Lock()
	defer descriptor.file.mu.Unlock()
	readers := &overlay.lastCommit.readers
	if readers.isLost {
		descriptor.hasReadLostWrites.Store(true)
	} else if !readers.isFinished && !slices.Contains(readers.descriptors, descriptor) {
		readers.descriptors = append(readers.descriptors, descriptor)
	}
	readers.isCached = readers.isCached || isCached
}

// NoteCachedChanges reports that a gateway's cache shows the file's unfinished changes, although no read has put them there.
func (descriptor *Descriptor) NoteCachedChanges() {
	descriptor.file.mu.Lock()
	defer descriptor.file.mu.Unlock()
	for _, unfinished := range slices.Backward(descriptor.file.queue.Commits()) {
		// The refusal of a call that waits for its commit loses nothing.
		if unfinished.IsBuffered {
			unfinished.readers.isCached = true
			return
		}
	}
}

// finishReadsLocked follows the end of each commit.
func (file *File) finishReadsLocked(finished *commit, err error) {
	readers := finished.readers
	if finished.readers = (commitReaders{isFinished: true, isLost: err != nil}); err == nil {
		return
	}
	for _, reader := range readers.descriptors {
		reader.hasReadLostWrites.Store(true)
	}
	if readers.isCached {
		file.cachedLossCount.Add(1)
	}
}

// CheckRead follows a read. It fails if the descriptor may have read changes that were lost. It takes no lock.
func (descriptor *Descriptor) CheckRead() error {
	if descriptor.hasReadLostWrites.Load() || descriptor.file.cachedLossCount.Load() != descriptor.knownCachedLossCount {
		return errReadLostWrites
	}
	return nil
}

// HasReadLostWrites reports whether CheckRead fails. It includes every loss that Err has returned.
func (descriptor *Descriptor) HasReadLostWrites() bool {
	descriptor.file.mu.Lock()
	defer descriptor.file.mu.Unlock()
	return descriptor.CheckRead() != nil
}
