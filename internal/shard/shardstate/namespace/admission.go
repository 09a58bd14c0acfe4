package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// Clients choose the numbers of their inodes and chunks. From cluster version 2 on,
// apply refuses a number whose reuse would mix up the records of two files.

// checkWriteChunks returns EIO unless each chunk of write belongs to the session and can get
// its first reference, and EINVAL if two references to one chunk differ.
func (m *mutation) checkWriteChunks(write *metapb.Write) syscall.Errno {
	chunks := map[chunkID]*metapb.ChunkReference{}
	checkOwner := func(chunk *metapb.ChunkReference) syscall.Errno {
		first := chunks[getChunkID(chunk)]
		switch {
		case m.Version < volume.ClusterVersion2:
		case chunk.Session != uint64(m.Session):
			return syscall.EIO
		case first == nil:
			chunks[getChunkID(chunk)] = chunk
		case first.PlacementGroup != chunk.PlacementGroup || first.Size != chunk.Size || first.Checksum != chunk.Checksum || first.Inode != chunk.Inode:
			return syscall.EINVAL
		}
		return 0
	}
	for _, extent := range slices.Concat(write.Extents, write.Appends) {
		if extent.Chunk == nil {
			continue
		}
		if !m.canReferenceChunk(extent.Chunk) {
			return syscall.EIO
		}
		if errno := checkOwner(extent.Chunk); errno != 0 {
			return errno
		}
	}
	// Recovery makes the stores refuse an unconfirmed chunk, so a foreign one would fail its owner's upload.
	for _, chunk := range write.UnconfirmedChunks {
		if errno := checkOwner(chunk); errno != 0 {
			return errno
		}
	}
	return 0
}

// isInodeInUse reports whether the number of inode, which is probably new, still names records.
func (m *mutation) isInodeInUse(inode volume.InodeID) bool {
	return m.Presence.mayContain(m.store, makeInodeKey(inode)) && readInode(m.store, inode) != nil || m.isBeingErased(inode)
}

// isBeingErased reports whether an item of QUEUE_ERASED_RANGES names inode. The item would delete the extents of a new file with that number.
func (m *mutation) isBeingErased(inode volume.InodeID) bool {
	if m.usage.QueueLengths[metapb.Queue_QUEUE_ERASED_RANGES] == 0 {
		return false
	}
	_, isFound := kv.Get(m.store, makeKey(tableErasures, uint64(inode)))
	return isFound
}

// countErasure keeps tableErasures in step with a queue that gains item if delta is 1, or loses it if delta is -1.
func (m *mutation) countErasure(item *metapb.QueueItem, delta int64) {
	if item.Queue != metapb.Queue_QUEUE_ERASED_RANGES || m.Version < volume.ClusterVersion2 {
		return
	}
	key := makeKey(tableErasures, item.Inode)
	count, _ := loadNumber(m.store, key)
	if count += uint64(delta); count == 0 {
		kv.Delete(m.store, key)
	} else {
		saveNumber(m.store, key, count)
	}
}
