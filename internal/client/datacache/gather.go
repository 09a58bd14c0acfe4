package datacache

import (
	"context"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// Gather copies ranges of chunks into buffers, and fetches the missing spans in parallel.
type Gather struct {
	cache  *Cache
	copies []pendingCopy
}

type pendingCopy struct {
	source      *span
	offset      uint32
	destination []byte
}

func (pending pendingCopy) run() {
	copy(pending.destination, pending.source.data[pending.offset-pending.source.start:])
}

// NewGather returns an empty Gather.
func (cache *Cache) NewGather() Gather { return Gather{cache: cache} }

// Add fills destination with the bytes of a chunk at offset, at the latest in Wait. The range must be within the chunk.
func (gather *Gather) Add(destination []byte, reference *metapb.ChunkReference, offset uint32) {
	for len(destination) > 0 {
		source, isStored := gather.cache.getSpan(reference, offset, offset+uint32(len(destination)), false)
		length := min(uint32(len(destination)), source.end-offset)
		if pending := (pendingCopy{source, offset, destination[:length]}); isStored {
			pending.run()
		} else {
			gather.copies = append(gather.copies, pending)
		}
		destination, offset = destination[length:], offset+length
	}
}

// IsComplete reports whether all bytes have been copied.
func (gather *Gather) IsComplete() bool { return len(gather.copies) == 0 }

// Wait completes the copies. The fetches continue if ctx ends first.
func (gather *Gather) Wait(ctx context.Context) error {
	for _, pending := range gather.copies {
		select {
		case <-pending.source.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if pending.source.err != nil {
			return pending.source.err
		}
		pending.run()
	}
	return nil
}
