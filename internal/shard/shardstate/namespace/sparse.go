package namespace

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// SparseChunk is a chunk of which its file uses less than half.
type SparseChunk struct {
	Chunk    *metapb.ChunkReference
	LiveSize uint64
	// Extents are those that a Rewrite can move now, in file order.
	Extents []*metapb.Extent
}

// maxPartitionBitCount ends the splitting of chunks whose hashes collide.
const maxPartitionBitCount = 32

// Partition selects the chunks whose hash has Value in its lowest BitCount bits. The zero Partition selects all.
type Partition struct {
	Value    uint64
	BitCount int
}

// Split returns the two halves of the partition.
func (partition Partition) Split() [2]Partition {
	return [2]Partition{{partition.Value, partition.BitCount + 1}, {partition.Value | 1<<partition.BitCount, partition.BitCount + 1}}
}

func (partition Partition) contains(id chunkID) bool {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return (id.session*oddMultiplier+id.counter)&(1<<partition.BitCount-1) == partition.Value
}

// SparseScan is the result of FindSparseChunks.
type SparseScan struct {
	// Chunks are in the order of their first extents.
	Chunks []*SparseChunk
	// RowCount is the number of extents that the scan read.
	RowCount int
	// IsOverLimit means that the scan was aborted, and must be repeated on smaller partitions.
	IsOverLimit bool
}

func isPartial(extent *metapb.Extent) bool { return extent.Length < extent.Chunk.GetSize() }

// FindSparseChunks returns the sparse chunks of inode in partition. It keeps at most maxExtentCount extents in
// memory, unless they belong to one chunk. The result may be stale, since apply checks each extent of a Rewrite.
func FindSparseChunks(store kv.Reader, inode volume.InodeID, partition Partition, maxExtentCount int) (scan SparseScan) {
	file := loadInode(store, inode)
	if file == nil {
		return scan
	}
	var candidates []*SparseChunk
	candidatesByID, isUndoable, extentCount := map[chunkID]*SparseChunk{}, newUndoTest(store, file), 0
	visit := func(extent *metapb.Extent) bool {
		id := getChunkID(extent.Chunk)
		if scan.RowCount++; !isPartial(extent) || !partition.contains(id) {
			return true
		}
		candidate := candidatesByID[id]
		if candidate == nil {
			candidate = &SparseChunk{Chunk: extent.Chunk}
			candidatesByID[id], candidates = candidate, append(candidates, candidate)
		}
		if candidate.LiveSize += uint64(extent.Length); !isUndoable(extent) {
			extent.Chunk, candidate.Extents = candidate.Chunk, append(candidate.Extents, extent)
		}
		extentCount++
		scan.IsOverLimit = extentCount > maxExtentCount && len(candidates) > 1 && partition.BitCount < maxPartitionBitCount
		return !scan.IsOverLimit
	}
	for _, layerRange := range splitByLayer(file.Layers, 0, file.Attributes.Size) {
		if scanExtents(store, inode, layerRange, visit); scan.IsOverLimit {
			return scan
		}
	}
	for _, candidate := range candidates {
		if 2*candidate.LiveSize < uint64(candidate.Chunk.Size) {
			scan.Chunks = append(scan.Chunks, candidate)
		}
	}
	return scan
}

// IsRewriteRetained reports whether a snapshot keeps a partly used chunk among the first extents of inode. A rewrite then probably frees nothing.
func (catalog *Catalog) IsRewriteRetained(store kv.Reader, inode volume.InodeID) bool {
	const sampleCount = 16
	if !catalog.hasSnapshots() {
		return false
	}
	prefix := makeKey(tableExtents, uint64(inode))
	keys, values := loadRows(store, prefix, kv.GetPrefixEnd(prefix), sampleCount)
	for index, key := range keys {
		extent := &metapb.Extent{}
		if kv.Decode(key, values[index], extent); isPartial(extent) && catalog.WouldRetainChunk(store, extent.Chunk) {
			return true
		}
	}
	return false
}

// ListPartialFiles returns the inodes from first on that have an extent for only a part of a chunk. It stops
// after about rowCount extents, and returns the inode to continue with, or 0 at the end of the shard.
func ListPartialFiles(store kv.Reader, first volume.InodeID, rowCount, maxFileCount int) (files []volume.InodeID, next volume.InodeID) {
	var previous volume.InodeID
	store.Scan(makeKey(tableExtents, uint64(first)), kv.GetPrefixEnd(makeKey(tableExtents)), func(key, value []byte) bool {
		inode := volume.InodeID(getKeyNumber(key, 0))
		if inode != previous && (rowCount <= 0 || len(files) >= maxFileCount) {
			next = inode
			return false
		}
		extent := &metapb.Extent{}
		kv.Decode(key, value, extent)
		if isPartial(extent) && (len(files) == 0 || files[len(files)-1] != inode) {
			files = append(files, inode)
		}
		previous, rowCount = inode, rowCount-1
		return true
	})
	return files, next
}
