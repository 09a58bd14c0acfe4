package client

import (
	"sync"

	"github.com/kivane/kivo/internal/client/metacache"
)

// readahead detects sequential reads. The kernel's own readahead sends them slightly out of order.
type readahead struct {
	mu sync.Mutex
	// next is the end of the sequence so far, and size is 0 until a read continues it.
	next, size    uint64
	prefetchedEnd uint64
}

// advance records a read of [start, end), and returns the range to prefetch, at most maxSize bytes ahead.
func (state *readahead) advance(start, end, maxSize uint64) (prefetchStart, prefetchEnd uint64) {
	state.mu.Lock()
	defer state.mu.Unlock()
	if distance := max(start, state.next) - min(start, state.next); distance > state.size {
		state.next, state.size, state.prefetchedEnd = end, 0, 0
		return 0, 0
	}
	state.next = max(state.next, end)
	state.size = min(state.size+2*(end-start), maxSize)
	prefetchStart = max(state.prefetchedEnd, state.next)
	state.prefetchedEnd = max(prefetchStart, state.next+state.size)
	return prefetchStart, state.prefetchedEnd
}

// prefetch starts to fetch the chunks that follow a read of [start, end), as far as inode knows its extents.
func (handle *Handle) prefetch(inode *metacache.Inode, start, end uint64) {
	start, end = handle.readahead.advance(start, end, handle.inodes.data.MaxReadaheadSize())
	for start < end {
		window, isKnown := inode.FindWindow(start)
		if !isKnown {
			return
		}
		for _, extent := range findExtents(window, start, end) {
			if chunk := extent.GetChunk(); chunk != nil {
				first, last := max(start, extent.GetOffset()), min(end, extent.GetEnd())
				handle.inodes.data.Prefetch(chunk, extent.GetChunkOffset()+uint32(first-extent.GetOffset()), uint32(last-first))
			}
		}
		start = window.End
	}
}
