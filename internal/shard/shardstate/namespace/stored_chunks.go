package namespace

import (
	"bytes"
	"math"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// getUnconfirmedChunks returns the chunks whose upload is undecided. Every other referenced chunk must have a copy.
func getUnconfirmedChunks(store kv.Reader) map[chunkID]bool {
	isUnconfirmed := map[chunkID]bool{}
	if usage := GetUsage(store); usage.QueueLengths[metapb.Queue_QUEUE_UPLOADS] > 0 {
		for _, item := range ListQueue(store, metapb.Queue_QUEUE_UPLOADS, 0, usage.Index+1, math.MaxInt) {
			for _, chunk := range item.Chunks {
				isUnconfirmed[getChunkID(chunk)] = true
			}
		}
	}
	return isUnconfirmed
}

// ListStoredChunks returns the confirmed chunks of up to extentCount extents and retained items of snapshots, from
// cursor on. A nil cursor starts at the first extent of the shard, and nextCursor is nil after the last item.
func ListStoredChunks(store kv.Reader, cursor []byte, extentCount int) (chunks []*metapb.ChunkReference, nextCursor []byte) {
	prefix, isSkipped := makeKey(tableExtents), getUnconfirmedChunks(store)
	if cursor == nil {
		cursor = prefix
	}
	addChunk := func(key []byte, chunk *metapb.ChunkReference) bool {
		if extentCount--; extentCount < 0 {
			nextCursor = bytes.Clone(key)
		} else if chunk != nil && !isSkipped[getChunkID(chunk)] {
			chunks, isSkipped[getChunkID(chunk)] = append(chunks, chunk), true
		}
		return nextCursor == nil
	}
	if cursor[0] == tableExtents {
		store.Scan(cursor, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
			extent := &metapb.Extent{}
			kv.Decode(key, value, extent)
			return addChunk(key, extent.Chunk)
		})
		cursor = makeKey(tableRetained)
	}
	if nextCursor == nil {
		visitRetainedChunks(store, cursor, addChunk)
	}
	return chunks, nextCursor
}

// VisitReferencedChunks calls visit, until it returns false, for the chunk of each extent
// and of each extent that a rollback could restore, and for each chunk that a snapshot retains.
func VisitReferencedChunks(store kv.Reader, visit func(*metapb.ChunkReference) bool) {
	shouldContinue := true
	visitExtent := func(extent *metapb.Extent) {
		shouldContinue = shouldContinue && (extent.GetChunk() == nil || visit(extent.Chunk))
	}
	store.Scan(makeKey(tableExtents), kv.GetPrefixEnd(makeKey(tableExtents)), func(key, value []byte) bool {
		extent := &metapb.Extent{}
		kv.Decode(key, value, extent)
		visitExtent(extent)
		return shouldContinue
	})
	store.Scan(makeKey(tableUndo), kv.GetPrefixEnd(makeKey(tableUndo)), func(key, value []byte) bool {
		undo := &metapb.UndoRecord{}
		kv.Decode(key, value, undo)
		for _, change := range undo.Changes {
			if !change.IsAdded {
				visitExtent(change.Extent)
			}
		}
		return shouldContinue
	})
	visitRetainedChunks(store, makeKey(tableRetained), func(_ []byte, chunk *metapb.ChunkReference) bool {
		visitExtent(&metapb.Extent{Chunk: chunk})
		return shouldContinue
	})
}
