package content

import (
	"bytes"
	"fmt"
	"syscall"
)

// ErrErasedPage refuses a write-back whose zeros may be those of an [Erasure].
var ErrErasedPage = fmt.Errorf("the zeros in the dirty page may be from an unfinished change of the size, and would replace saved data: %w", syscall.EIO)

// Erasure is a reply to a SETATTR or LINK. If it changes the kernel's size, its caller runs truncate_pagecache, which zeroes the cached
// page beyond that size whenever it gets the page's lock, and then drops all pages. It holds the inode's lock throughout.
//
// The invariant, which [Inode.CheckErasedBytes] enforces: until an erasure is proved to have finished, no write-back replaces
// a byte beyond its size by a zero. Elapsed time is no proof.
type Erasure struct {
	// ThreadID is the caller, or 0 if that is unknown.
	ThreadID uint32
	finished chan struct{}

	// start is the size in the reply, or unknownSize before that is known.
	start uint64
	// isWatched is set while a caller seeks a proof.
	isWatched, isAnswered bool
}

// Finished returns a channel that is closed by the proof.
func (erasure *Erasure) Finished() <-chan struct{} { return erasure.finished }

// BeginErasure precedes the read of the attributes for a SETATTR or LINK, whose [Reply] gives the size.
func (inode *Inode) BeginErasure(threadID uint32) *Erasure {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	inode.endErasureLocked()
	inode.erasure = &Erasure{ThreadID: threadID, finished: make(chan struct{}), start: unknownSize}
	return inode.erasure
}

// AnswerErasure follows the write of the reply. With startsWatch, the caller seeks a proof until EndErasureWatch.
func (inode *Inode) AnswerErasure(erasure *Erasure, startsWatch bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	erasure.isAnswered, erasure.isWatched = true, startsWatch
}

// WatchErasureBelow returns an answered erasure that can reach the bytes of a file of size, or nil.
// If startsWatch is set, the caller must seek a proof until EndErasureWatch.
func (inode *Inode) WatchErasureBelow(size uint64) (_ *Erasure, startsWatch bool) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	erasure := inode.erasure
	if erasure == nil || !erasure.isAnswered || erasure.start >= size {
		return nil, false
	}
	startsWatch, erasure.isWatched = !erasure.isWatched, true
	return erasure, startsWatch
}

// EndErasureWatch notes that no proof is sought any more.
func (inode *Inode) EndErasureWatch(erasure *Erasure) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	erasure.isWatched = false
}

// EndErasure takes a proof that erasure has finished. It may be called repeatedly.
func (inode *Inode) EndErasure(erasure *Erasure) {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.erasure == erasure {
		inode.endErasureLocked()
	}
}

func (inode *Inode) endErasureLocked() {
	if inode.erasure != nil {
		close(inode.erasure.finished)
		inode.erasure = nil
	}
}

// CheckErasedBytes fails with [ErrErasedPage] if parts of a write-back of data at offset may have been erased.
// It calls readFile, which reads the file at offset, only if that is possible, and without the mutex.
func (inode *Inode) CheckErasedBytes(offset uint64, data []byte, parts []Range, readFile func([]byte) (int, error)) error {
	start := max(inode.getErasureStart(), offset)
	if start-offset >= uint64(len(data)) || bytes.IndexByte(data[start-offset:], 0) < 0 {
		return nil
	}
	saved := make([]byte, len(data))
	size, err := readFile(saved)
	if err != nil {
		return err
	}
	for _, part := range parts {
		for index := max(part.Start, start) - offset; index < min(part.End-offset, uint64(size)); index++ {
			if data[index] == 0 && saved[index] != 0 {
				return ErrErasedPage
			}
		}
	}
	return nil
}

func (inode *Inode) getErasureStart() uint64 {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	if inode.erasure == nil {
		return unknownSize
	}
	return inode.erasure.start
}
