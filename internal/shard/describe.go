package shard

import (
	"syscall"

	"github.com/kivane/kivo/internal/namespace"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// maxDescriptionsSize is the size of a response, in bytes, after which further entries are left undescribed.
const maxDescriptionsSize = 2 << 20

// describeEntries serves bulk readers. One trip through the log orders the reads of
// all keys, whoever holds them, and leases that would never be used are not taken.
func (attempt *readAttempt) describeEntries(request *metapb.DescribeEntries) ([]*metapb.EntryDescription, syscall.Errno) {
	if len(request.GetNames()) > namespace.MaxDescribedEntryCount {
		return nil, syscall.E2BIG
	}
	if !attempt.read.isOrdered {
		attempt.order()
		return nil, 0
	}
	store := attempt.replica.store
	hasBlockedKeys := namespace.HasBlockedKeys(store)
	use := func(key volume.Key) bool {
		attempt.addDependencies(key)
		return !hasBlockedKeys || !namespace.IsBlocked(store, key)
	}
	descriptions, size := make([]*metapb.EntryDescription, len(request.GetNames())), 0
	for position, name := range request.GetNames() {
		description, key := &metapb.EntryDescription{}, volume.NameKey(volume.InodeID(request.Directory), string(name))
		descriptions[position] = description
		entry, errno := namespace.Lookup(store, key.Inode, key.Name)
		if errno != 0 || size > maxDescriptionsSize || !use(key) {
			continue
		}
		inode := volume.InodeID(entry.Inode)
		if description.IsAbsent = inode == 0; description.IsAbsent || inode.Shard() != attempt.replica.id || !use(volume.InodeKey(inode)) {
			continue
		}
		descriptions[position] = namespace.DescribeInode(store, inode)
		size += descriptions[position].SizeVT()
	}
	return descriptions, 0
}
