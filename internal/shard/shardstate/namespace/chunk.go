package namespace

import (
	"math"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A chunk's record counts the extents that refer to it, including those that a
// rollback could restore. At zero the chunk is permanently garbage. The record
// remains as a tombstone until the session's sweep low watermark has passed the chunk.

type chunkID struct{ session, counter uint64 }

func getChunkID(chunk *metapb.ChunkReference) chunkID {
	return chunkID{chunk.GetSession(), chunk.GetCounter()}
}

func countReferences(store kv.Reader, id chunkID) uint64 {
	count, _ := loadNumber(store, makeKey(tableChunks, id.session, id.counter))
	return count
}

func makeChunkKey(chunk *metapb.ChunkReference) []byte {
	return makeKey(tableChunks, chunk.GetSession(), chunk.GetCounter())
}

// IsChunkReferenced reports whether an extent of the shard refers to chunk.
func IsChunkReferenced(store kv.Reader, chunk *metapb.ChunkReference) bool {
	return countReferences(store, getChunkID(chunk)) > 0
}

func (m *mutation) isChunkSessionFenced(chunk *metapb.ChunkReference) bool {
	session := volume.SessionID(chunk.GetSession())
	return session.IsClient() && m.IsFenced(session)
}

// loadAddedChunk returns the reference count under the key of a chunk that is probably new.
func (m *mutation) loadAddedChunk(key []byte) (count uint64, isFound bool) {
	if !m.Presence.mayContain(m.store, key) {
		return 0, false
	}
	return loadNumber(m.store, key)
}

// canReferenceChunk is false if a logged decision allows the chunk's deletion. From version 2 on it is
// also false if an earlier entry referenced the chunk, so each chunk has one file and one reference value.
func (m *mutation) canReferenceChunk(chunk *metapb.ChunkReference) bool {
	if count, isFound := m.loadAddedChunk(makeChunkKey(chunk)); isFound {
		return count > 0 && m.Version < volume.ClusterVersion2
	}
	lowWatermark, _ := loadNumber(m.store, makeKey(tableSweepLowWatermarks, chunk.Session))
	return chunk.Counter >= lowWatermark && chunk.Counter != math.MaxUint64 && !m.isChunkSessionFenced(chunk)
}

// retainChunk adds a reference. chunk is nil for an inline extent.
func (m *mutation) retainChunk(chunk *metapb.ChunkReference) {
	if chunk == nil {
		return
	}
	key := makeChunkKey(chunk)
	count, _ := m.loadAddedChunk(key)
	saveNumber(m.store, key, count+1)
	m.Presence.add(key)
}

// releaseChunk removes a reference. chunk is nil for an inline extent.
func (m *mutation) releaseChunk(chunk *metapb.ChunkReference) {
	if chunk == nil {
		return
	}
	key := makeChunkKey(chunk)
	count, _ := loadNumber(m.store, key)
	if count == 0 {
		panicCorrupt("chunk %d of session %d has an uncounted reference", chunk.Counter, chunk.Session)
	}
	saveNumber(m.store, key, count-1)
	if count == 1 {
		m.enqueue(&metapb.QueueItem{Queue: metapb.Queue_QUEUE_GARBAGE, Chunks: []*metapb.ChunkReference{chunk}})
	}
}

// raiseSweepLowWatermark bars first references to chunk and to its session's earlier chunks.
func (m *mutation) raiseSweepLowWatermark(chunk *metapb.ChunkReference) {
	if m.isChunkSessionFenced(chunk) {
		return
	}
	key := makeKey(tableSweepLowWatermarks, chunk.GetSession())
	if lowWatermark, _ := loadNumber(m.store, key); lowWatermark < chunk.GetCounter()+1 {
		saveNumber(m.store, key, chunk.GetCounter()+1)
	}
}

// sweepChunk reports whether chunk is referenced, and otherwise ensures that it never will be.
func (m *mutation) sweepChunk(chunk *metapb.ChunkReference) (isReferenced bool) {
	count, isFound := loadNumber(m.store, makeChunkKey(chunk))
	if !isFound {
		m.raiseSweepLowWatermark(chunk)
	}
	return count > 0
}
