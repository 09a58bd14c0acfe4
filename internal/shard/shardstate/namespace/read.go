package namespace

import (
	"bytes"
	"cmp"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// GetAttributes returns the attributes of inode, which the caller must not modify.
func GetAttributes(store kv.Reader, inode volume.InodeID) (attributes *metapb.Attributes, isFound bool) {
	record := readInode(store, inode)
	if record == nil {
		return nil, false
	}
	return record.Attributes, true
}

// GetParent returns a directory that has an entry for inode, or 0.
func GetParent(store kv.Reader, inode volume.InodeID) (parent volume.InodeID, isFound bool) {
	attributes, isFound := GetAttributes(store, inode)
	return volume.InodeID(attributes.GetParent()), isFound
}

// GetLockScope returns the directory whose delegation governs the locks of a regular file. No rename or unlink changes it.
func GetLockScope(store kv.Reader, inode volume.InodeID) (scope volume.InodeID, isFound bool) {
	record := readInode(store, inode)
	if record == nil || record.fileType() != syscall.S_IFREG {
		return 0, false
	}
	scope = volume.InodeID(cmp.Or(record.FirstParent, record.Attributes.Parent))
	return scope, scope != 0
}

// GetEntryCount returns the number of names in directory, or 0 if it does not exist.
func GetEntryCount(store kv.Reader, directory volume.InodeID) uint64 {
	if record := readInode(store, directory); record != nil {
		return record.EntryCount
	}
	return 0
}

// Lookup returns the entry of name, whose inode is 0 if the name is absent.
func Lookup(store kv.Reader, directory volume.InodeID, name string) (*metapb.DirectoryEntry, syscall.Errno) {
	if len(name) > volume.MaxNameSize {
		return nil, syscall.ENAMETOOLONG
	}
	entry := loadEntry(store, directory, name)
	if entry.Inode != 0 {
		return entry, 0
	}
	if errno := checkReadableDirectory(store, directory); errno != 0 {
		return nil, errno
	}
	return entry, 0
}

func checkReadableDirectory(store kv.Reader, directory volume.InodeID) syscall.Errno {
	switch record := readInode(store, directory); {
	case record == nil:
		return syscall.ESTALE
	case !posix.IsDirectory(record.fileType()):
		return syscall.ENOTDIR
	}
	return 0
}

// ReadDirectory returns up to limit entries whose names follow afterName, in byte order.
func ReadDirectory(store kv.Reader, directory volume.InodeID, afterName string, limit int) (entries []*metapb.DirectoryEntry, isEnd bool, errno syscall.Errno) {
	if errno := checkReadableDirectory(store, directory); errno != 0 {
		return nil, false, errno
	}
	prefix := makeEntryKey(directory, "")
	isEnd = true
	store.Scan(append(makeEntryKey(directory, afterName), 0), kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if len(entries) >= limit {
			isEnd = false
			return false
		}
		entry := &metapb.DirectoryEntry{}
		kv.Decode(key, value, entry)
		entry.Name = bytes.Clone(key[len(prefix):])
		entries = append(entries, entry)
		return true
	})
	return entries, isEnd, 0
}

// GetExtents returns all extents that overlap [offset, end), in order. It stops
// before it exceeds maxCount extents or maxInlineSize bytes of inline data, but
// end is always above offset. end is volume.MaxFileSize if no extent follows.
func GetExtents(store kv.Reader, inode volume.InodeID, offset uint64, maxCount, maxInlineSize int) (extents []*metapb.Extent, end uint64, errno syscall.Errno) {
	record := readInode(store, inode)
	if record == nil {
		return nil, 0, syscall.ESTALE
	}
	extents, end = readExtents(store, record, offset, maxCount, maxInlineSize)
	return extents, end, 0
}

func readExtents(store kv.Reader, record *inodeRecord, offset uint64, maxCount, maxInlineSize int) (extents []*metapb.Extent, end uint64) {
	end = volume.MaxFileSize
	inlineSize := 0
	for _, layerRange := range splitByLayer(record.Layers, offset, record.Attributes.Size) {
		scanFileExtents(store, record, layerRange, func(extent *metapb.Extent) bool {
			inlineSize += len(extent.InlineData)
			if len(extents) > 0 && (len(extents) >= maxCount || inlineSize > maxInlineSize) {
				end = extent.Offset
				return false
			}
			extents = append(extents, extent)
			return true
		})
		if end != volume.MaxFileSize {
			break
		}
	}
	return extents, end
}

// GetXattrs returns all extended attributes of inode, in byte order of their names.
func GetXattrs(store kv.Reader, inode volume.InodeID) ([]*metapb.Xattr, syscall.Errno) {
	record := readInode(store, inode)
	if record == nil {
		return nil, syscall.ESTALE
	}
	return readXattrs(store, record), 0
}

func readXattrs(store kv.Reader, record *inodeRecord) []*metapb.Xattr {
	if record.Attributes.XattrCount == 0 {
		return nil
	}
	var xattrs []*metapb.Xattr
	prefix := makeXattrKey(record.id(), nil)
	store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		xattrs = append(xattrs, &metapb.Xattr{Name: bytes.Clone(key[len(prefix):]), Value: bytes.Clone(value)})
		return true
	})
	return xattrs
}

// GetUsage returns the counters of the shard, which the caller must not modify.
func GetUsage(store kv.Reader) *metapb.Usage {
	usage := kv.Load[metapb.Usage](store, makeKey(tableUsage))
	if missingCount := len(metapb.Queue_name) - len(usage.GetQueueLengths()); missingCount > 0 {
		usage = cmp.Or(usage.CloneVT(), &metapb.Usage{})
		usage.QueueLengths = append(usage.QueueLengths, make([]uint64, missingCount)...)
	}
	return usage
}

// DescribeEntry returns the inode of a name with its extended attributes and, if they are few, its
// extents. The description is empty if the shard cannot give all of that now.
func DescribeEntry(store kv.Reader, directory volume.InodeID, name string, hasBlockedKeys bool) *metapb.EntryDescription {
	const maxExtentCount, maxInlineSize = 16, 2 * volume.MaxInlineSize
	entry, errno := Lookup(store, directory, name)
	if errno != 0 || (hasBlockedKeys && IsBlocked(store, volume.NameKey(directory, name))) {
		return &metapb.EntryDescription{}
	}
	if entry.Inode == 0 {
		return &metapb.EntryDescription{IsAbsent: true}
	}
	record := readInode(store, volume.InodeID(entry.Inode))
	if record == nil || (hasBlockedKeys && (IsBlocked(store, volume.InodeKey(record.id())) || IsBlocked(store, volume.ListingKey(record.id())))) {
		return &metapb.EntryDescription{}
	}
	description := &metapb.EntryDescription{Attributes: record.Attributes, Xattrs: readXattrs(store, record)}
	if extents, end := readExtents(store, record, 0, maxExtentCount, maxInlineSize); end == volume.MaxFileSize {
		description.Extents, description.HasAllExtents = extents, true
	}
	return description
}
