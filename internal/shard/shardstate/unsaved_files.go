package shardstate

import (
	"encoding/binary"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// unsavedFileTimeout is the age at which a file that has not changed since its create stops being unsaved.
	unsavedFileTimeout = time.Second
	// MaxUnsavedFileCount bounds the unsaved files of one shard. The retainers hold further new files from their create on.
	MaxUnsavedFileCount = 8 << 10

	unsavedFilePrefix = kv.ShardBase + 0x0c
)

// unsavedFile is a new empty file in a directory that another region retains.
//
// That region confirms the create, because it holds the name. It does not hold the inode: only the creator's leases on listings and
// subtrees cover an unsaved file. So the first save needs no second confirmation of that region, whose reads of the inode go through the log.
//
// The state ends with the first change, or after unsavedFileTimeout. That only adds holders, and so needs no confirmation.
type unsavedFile struct {
	creator    volume.Region
	createTime time.Time
}

func encodeUnsavedFileKey(inode volume.InodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{unsavedFilePrefix}, uint64(inode))
}

func loadUnsavedFiles(store kv.Reader) map[volume.InodeID]unsavedFile {
	files := map[volume.InodeID]unsavedFile{}
	store.Scan([]byte{unsavedFilePrefix}, []byte{unsavedFilePrefix + 1}, func(key, value []byte) bool {
		createTime := time.Unix(0, int64(binary.BigEndian.Uint64(value[1:])))
		files[volume.InodeID(binary.BigEndian.Uint64(key[1:]))] = unsavedFile{volume.Region(value[0]), createTime}
		return true
	})
	return files
}

// getCoverableRegions returns the regions whose leases on listings and subtrees can cover key.
func (state *State) getCoverableRegions(key volume.Key) volume.RegionSet {
	if key.Kind == volume.KindInode {
		if file, isUnsaved := state.unsavedFiles[key.Inode]; isUnsaved {
			return volume.RegionSet(0).With(file.creator)
		}
	}
	return volume.AllRegions
}

// IsEmptyCreate reports whether write, which may be nil, creates a file without data.
func IsEmptyCreate(write *metapb.Write) bool {
	return write.GetCreate() != nil && len(write.Extents)+len(write.Appends) == 0
}

// updateUnsavedFiles runs once the holders of the entry's changes are known.
func (apply *application) updateUnsavedFiles() {
	if len(apply.Created) > 0 && IsEmptyCreate(apply.entry.GetOperation().GetNamespace().GetWrite()) {
		apply.addUnsavedFile(volume.InodeID(apply.Created[0].Inode))
		return
	}
	for _, change := range apply.Changes {
		if _, isUnsaved := apply.unsavedFiles[change.Key.Inode]; isUnsaved && change.Key.Kind == volume.KindInode {
			apply.HasSavedFile = true
			apply.removeUnsavedFile(change.Key.Inode)
		}
	}
	if apply.entry.GetRenew() != nil {
		apply.expireUnsavedFiles()
	}
}

// addUnsavedFile follows the create of inode. It stores nothing unless a third region would hold the file.
func (apply *application) addUnsavedFile(inode volume.InodeID) {
	if !apply.Version.HasUnsavedFiles() || len(apply.unsavedFiles) >= MaxUnsavedFileCount {
		return
	}
	chain, _ := apply.GetChain(apply.store, inode)
	if apply.GetHolders(volume.InodeKey(inode), chain).Without(apply.origin).Without(apply.GetOwner(chain)) == 0 {
		return
	}
	apply.unsavedFiles[inode] = unsavedFile{apply.origin, apply.getTime()}
	kv.Set(apply.store, encodeUnsavedFileKey(inode), binary.BigEndian.AppendUint64([]byte{byte(apply.origin)}, uint64(apply.entry.UnixNanoseconds)))
}

func (apply *application) removeUnsavedFile(inode volume.InodeID) {
	if _, isUnsaved := apply.unsavedFiles[inode]; isUnsaved {
		delete(apply.unsavedFiles, inode)
		kv.Delete(apply.store, encodeUnsavedFileKey(inode))
	}
}

// expireUnsavedFiles runs for each renewal of a region lease. It compares only times of one region's clock.
func (apply *application) expireUnsavedFiles() {
	for inode, file := range apply.unsavedFiles {
		isOld := file.creator == apply.origin && apply.getTime().Sub(file.createTime).Abs() >= unsavedFileTimeout
		if isOld || !apply.Regions.Get(file.creator).IsActive {
			apply.removeUnsavedFile(inode)
		}
	}
}
