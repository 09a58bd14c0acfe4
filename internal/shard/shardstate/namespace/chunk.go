package namespace

import (
	"encoding/binary"
	"math"
	"slices"
	"syscall"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A chunk's record counts the extents that refer to it, including those that a
// rollback could restore. At zero the chunk is permanently garbage, unless or once no snapshot
// retains it. The record remains as a tombstone until the session's sweep low watermark has passed the chunk.
type chunkRecord struct {
	count uint64
	// birth is the epoch of the first reference, and death the latest in which an extent of the chunk left its file.
	birth, death uint64
}

// loadChunkRecord decodes three varints, of which the last two are absent if both are 0.
func loadChunkRecord(store kv.Reader, key []byte) (record chunkRecord, isFound bool) {
	value, isFound := kv.Get(store, key)
	for _, field := range []*uint64{&record.count, &record.birth, &record.death} {
		if len(value) > 0 {
			*field = decodeNumber(key, value)
			value = value[protowire.SizeVarint(*field):]
		}
	}
	return record, isFound
}

func saveChunkRecord(store kv.Writer, key []byte, record chunkRecord) {
	value := binary.AppendUvarint(nil, record.count)
	if record.birth != 0 || record.death != 0 {
		value = binary.AppendUvarint(binary.AppendUvarint(value, record.birth), record.death)
	}
	kv.Set(store, key, value)
}

func (record chunkRecord) isNeeded(snapshots *Catalog) bool {
	return record.count > 0 || snapshots.isCovered(record.birth, record.death)
}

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

// IsChunkNeeded reports whether an extent of the shard or a snapshot refers to chunk. catalog is that of store.
func (catalog *Catalog) IsChunkNeeded(store kv.Reader, chunk *metapb.ChunkReference) bool {
	record, _ := loadChunkRecord(store, makeChunkKey(chunk))
	return record.isNeeded(catalog)
}

// WouldRetainChunk reports whether a snapshot would keep chunk if its last extent were removed now. catalog is that of store.
func (catalog *Catalog) WouldRetainChunk(store kv.Reader, chunk *metapb.ChunkReference) bool {
	record, isFound := loadChunkRecord(store, makeChunkKey(chunk))
	return isFound && catalog.isCovered(record.birth, catalog.getEpoch())
}

func (m *mutation) isChunkSessionFenced(chunk *metapb.ChunkReference) bool {
	session := volume.SessionID(chunk.GetSession())
	return session.IsClient() && m.IsFenced(session)
}

// loadAddedChunk is loadChunkRecord for a chunk that is probably new.
func (m *mutation) loadAddedChunk(key []byte) (record chunkRecord, isFound bool) {
	if !m.Presence.mayContain(m.store, key) {
		return chunkRecord{}, false
	}
	return loadChunkRecord(m.store, key)
}

// canReferenceChunk is false if a logged decision allows the chunk's deletion. From version 2 on it is
// also false if an earlier entry referenced the chunk, so each chunk has one file and one reference value.
func (m *mutation) canReferenceChunk(chunk *metapb.ChunkReference) bool {
	if record, isFound := m.loadAddedChunk(makeChunkKey(chunk)); isFound {
		return record.count > 0 && m.Version < volume.ClusterVersion2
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
	record, isFound := m.loadAddedChunk(key)
	if record.count++; !isFound {
		record.birth = m.Snapshots.getEpoch()
	}
	saveChunkRecord(m.store, key, record)
	m.Presence.add(key)
}

// releaseChunk removes a reference, whose extent left its file in removalEpoch. chunk is nil for an inline extent.
func (m *mutation) releaseChunk(chunk *metapb.ChunkReference, removalEpoch uint64) {
	if chunk == nil {
		return
	}
	key := makeChunkKey(chunk)
	record, _ := loadChunkRecord(m.store, key)
	if record.count == 0 {
		panicCorrupt("chunk %d of session %d has an uncounted reference", chunk.Counter, chunk.Session)
	}
	record.count, record.death = record.count-1, max(record.death, removalEpoch)
	saveChunkRecord(m.store, key, record)
	if !record.isNeeded(m.Snapshots) {
		m.enqueueGarbage(chunk)
	} else if record.count == 0 {
		m.addRetainedItem(record.death, key, &metapb.RetainedItem{Birth: record.birth, Size: uint64(chunk.Size), Chunk: chunk})
	}
}

func (m *mutation) enqueueGarbage(chunk *metapb.ChunkReference) {
	m.enqueue(&metapb.QueueItem{Queue: metapb.Queue_QUEUE_GARBAGE, Chunks: []*metapb.ChunkReference{chunk}})
}

// abandonChunks makes chunks garbage, unless they have been referenced. Their tombstones then refuse a Write that arrives late.
func (m *mutation) abandonChunks(chunks []*metapb.ChunkReference) syscall.Errno {
	isInvalid := func(chunk *metapb.ChunkReference) bool {
		return !isValidChunk(m.Shard, chunk) || volume.SessionID(chunk.Session) != m.Session
	}
	if len(chunks) > volume.MaxAbandonedChunkCount || slices.ContainsFunc(chunks, isInvalid) {
		return syscall.EINVAL
	}
	for _, chunk := range chunks {
		if m.canReferenceChunk(chunk) {
			m.retainChunk(chunk)
			m.releaseChunk(chunk, 0)
		}
	}
	return 0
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

// sweepChunk reports whether chunk is needed, and otherwise ensures that it never will be.
func (m *mutation) sweepChunk(chunk *metapb.ChunkReference) (isNeeded bool) {
	record, isFound := loadChunkRecord(m.store, makeChunkKey(chunk))
	if !isFound {
		m.raiseSweepLowWatermark(chunk)
	}
	return record.isNeeded(m.Snapshots)
}
