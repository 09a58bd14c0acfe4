// Package content decides what the kernel may cache of one regular file: its pages and its size.
//
// An [Inode] is a state machine. It does no I/O, starts no goroutine, never waits, and reads only the clock that it is given.
// Each method is one atomic event or query. The caller makes the kernel calls that an event returns, and reports their end
// with another event. An event that is not admitted yet returns a [Retry].
//
// Each invariant is stated above the type that holds its state:
//
//   - [pageState]: no page outlives its content version or its lease.
//   - [sizeState]: the kernel serves none of the zeros that pad a short fill.
//   - [Lease] and [pageValidity]: a dirty page never undoes a write.
//   - [Erasure]: a write-back never saves the zeros of an unfinished truncation.
//   - [rollbackDetector]: a size that the kernel may have put in a request is recognized.
package content

import (
	"slices"
	"sync"
	"time"
)

// Inode is what the kernel may have of one file. Init must precede its other methods.
type Inode struct {
	now func() time.Time

	// mu guards the other fields, and those of the inode's [Lease] and [Erasure].
	mu       sync.Mutex
	files    FileCounts
	pages    pageState
	fills    fillState
	size     sizeState
	rollback rollbackDetector
	// lease is nil unless a mapping's write lease is held.
	lease *Lease
	// erasure is the last one, until it is known to have finished.
	erasure *Erasure
	// changed follows each event that can admit a waiting one.
	changed signal
}

// Actions is what the caller of an event must do.
type Actions struct {
	// Drop is nil, or all pages must be dropped; see [Inode.EndDrop].
	Drop *Drop
	// PublishesDeadline is set if the supervisor must get the result of [Inode.GetPageDeadline].
	PublishesDeadline bool
	// HasExpiredPages is set if the supervisor is dropping the pages, which can make the kernel discard a reply.
	HasExpiredPages bool
	// EndsLease is set if the eviction of the lease must start.
	EndsLease bool
}

// Retry is nil if an event was admitted. Otherwise the event had no effect, and must be repeated when the channel is closed.
type Retry <-chan struct{}

// signal wakes the callers that wait for an event. It allocates a channel only if there is one.
type signal struct {
	channel chan struct{}
}

func (signal *signal) subscribe() Retry {
	if signal.channel == nil {
		signal.channel = make(chan struct{})
	}
	return signal.channel
}

func (signal *signal) broadcast() {
	if signal.channel != nil {
		close(signal.channel)
		signal.channel = nil
	}
}

// retryUnless returns nil if isAdmitted is set.
func (signal *signal) retryUnless(isAdmitted bool) Retry {
	if isAdmitted {
		return nil
	}
	return signal.subscribe()
}

// Summary is what the kernel keeps of an inode that is not in use. The zero value is that of an unknown inode.
type Summary struct {
	pageVersion, knownSize, upperBound uint64
	padding                            padding
	hasPages, hasKnownSize             bool
	// erasure is nil unless one is unfinished. Its caller can stall for any time.
	erasure *Erasure
}

// Init sets the clock, and restores summary.
func (inode *Inode) Init(now func() time.Time, summary Summary) {
	inode.now, inode.erasure = now, summary.erasure
	if summary.hasPages {
		inode.pages = pageState{isTracked: true, hasPages: true, oldestVersion: summary.pageVersion, latestVersion: summary.pageVersion}
	}
	inode.size = sizeState{knownSize: summary.knownSize, hasKnownSize: summary.hasKnownSize, upperBound: summary.upperBound, padding: summary.padding}
}

// IsInUse reports whether a [Summary] would lose an open file or an operation in progress.
func (inode *Inode) IsInUse() bool {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	return inode.files.Total > 0 || inode.pages.drop != nil || inode.size.loweringCount > 0 || inode.erasure != nil && inode.erasure.isWatched
}

// Summarize returns the argument of Init for an inode that is not in use.
func (inode *Inode) Summarize() Summary {
	inode.mu.Lock()
	defer inode.mu.Unlock()
	pages, size := &inode.pages, &inode.size
	return Summary{
		hasPages: pages.hasPages && pages.isReusable(), pageVersion: pages.oldestVersion, erasure: inode.erasure,
		knownSize: size.knownSize, hasKnownSize: size.hasKnownSize, upperBound: size.upperBound, padding: size.padding,
	}
}

// removeOne removes the first of values that equals removed.
func removeOne[Value comparable](values []Value, removed Value) []Value {
	index := slices.Index(values, removed)
	return slices.Delete(values, index, index+1)
}
