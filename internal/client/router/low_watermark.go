package router

import (
	"cmp"
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// maxSentCount bounds the sent operations from the low watermark on. The rest of the shard's table is for the exception in trySend.
const maxSentCount = volume.MaxResultCount - 1024

// lowWatermarkTracker computes the low watermark of one shard: the lowest sequence whose
// stored result an unfinished or future operation may still need. A future
// operation may name only an unfinished one, so a low watermark stays valid for resends.
type lowWatermarkTracker struct {
	// entries is in sequence order, and its first element is referenced.
	entries []lowWatermarkEntry
	// sentCount counts the entries for which trySend has succeeded.
	sentCount int
}

type lowWatermarkEntry struct {
	sequence    uint64
	predecessor uint64
	isFinished  bool
	// successorCount counts the unfinished operations that name this one.
	successorCount int
}

func (tracker *lowWatermarkTracker) findEntry(sequence uint64) *lowWatermarkEntry {
	index, isFound := slices.BinarySearchFunc(tracker.entries, sequence, func(entry lowWatermarkEntry, sequence uint64) int {
		return cmp.Compare(entry.sequence, sequence)
	})
	if !isFound {
		return nil
	}
	return &tracker.entries[index]
}

// addOperation registers the highest sequence so far. It fails unless predecessor is 0 or unfinished.
func (tracker *lowWatermarkTracker) addOperation(sequence, predecessor uint64) (lowWatermark uint64, isAdded bool) {
	if predecessor != 0 {
		entry := tracker.findEntry(predecessor)
		if entry == nil || entry.isFinished {
			return 0, false
		}
		entry.successorCount++
	}
	tracker.entries = append(tracker.entries, lowWatermarkEntry{sequence: sequence, predecessor: predecessor})
	return tracker.entries[0].sequence, true
}

// trySend precedes the first transmission of an operation. It fails while the shard might be unable to store the result.
// The shard keeps only results of sent operations from the highest low watermark that it has applied, so its table never fills.
//
// The successor of a finished first entry is exempt, because the low watermark waits for it. That entry then leaves the table.
func (tracker *lowWatermarkTracker) trySend(predecessor uint64) (lowWatermark uint64, isAllowed bool) {
	first := tracker.entries[0]
	if tracker.sentCount >= maxSentCount && (!first.isFinished || predecessor != first.sequence) {
		return 0, false
	}
	tracker.sentCount++
	return first.sequence, true
}

// finishOperation takes a sent operation. It reports whether a trySend that has failed may now succeed.
func (tracker *lowWatermarkTracker) finishOperation(sequence uint64) (isRetryDue bool) {
	entry := tracker.findEntry(sequence)
	entry.isFinished = true
	if entry.predecessor != 0 {
		tracker.findEntry(entry.predecessor).successorCount--
	}
	isRetryDue = tracker.sentCount >= maxSentCount && tracker.entries[0].isFinished
	for len(tracker.entries) > 0 && tracker.entries[0].isFinished && tracker.entries[0].successorCount == 0 {
		tracker.entries = tracker.entries[1:]
		tracker.sentCount--
	}
	return isRetryDue
}
