package shard

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// The page sizes bound the time for which one request occupies the replica.
const (
	maxPageSize           = 2048
	maxPageSizeWithInodes = 512
	// A Lookup or GetInode carries enough extents to read a small file without another request.
	firstExtentCount, firstInlineSize = 16, 2 * volume.MaxInlineSize
	pageExtentCount, pageInlineSize   = 1024, 1 << 20
	// maxUnsettledCount is the number of unsettled files after which a page leases no more: the directory is probably a spool.
	maxUnsettledCount = 16
)

func (attempt *readAttempt) execute() syscall.Errno {
	if attempt.replica.hasForeignOperand(attempt.call) {
		return syscall.ESTALE
	}
	switch kind := attempt.Kind.(type) {
	case *metapb.Request_Lookup:
		return attempt.lookup(kind.Lookup)
	case *metapb.Request_GetInode:
		if kind.GetInode.IsWatch {
			return attempt.watchInode(volume.InodeID(kind.GetInode.Inode))
		}
		return attempt.getInode(volume.InodeID(kind.GetInode.Inode), 0, firstExtentCount, firstInlineSize)
	case *metapb.Request_GetExtents:
		return attempt.getInode(volume.InodeID(kind.GetExtents.Inode), kind.GetExtents.Offset, pageExtentCount, pageInlineSize)
	case *metapb.Request_GetXattrs:
		return attempt.getXattrs(volume.InodeID(kind.GetXattrs.Inode))
	case *metapb.Request_ReadDirectory:
		errno := attempt.readDirectory(kind.ReadDirectory)
		attempt.startScan(kind.ReadDirectory)
		return errno
	case *metapb.Request_GetUsage:
		attempt.addUsage(kind.GetUsage)
	}
	return 0
}

func (attempt *readAttempt) lookup(request *metapb.Lookup) syscall.Errno {
	replica, key := attempt.replica, volume.NameKey(volume.InodeID(request.Directory), string(request.Name))
	entry, errno := namespace.Lookup(replica.store, key.Inode, key.Name)
	if errno != 0 {
		// The directory may be one that an intent is about to create.
		attempt.requireCurrentKey(volume.InodeKey(key.Inode), false)
		attempt.addDependencies(volume.InodeKey(key.Inode))
	}
	inode := volume.InodeID(entry.GetInode())
	isLeaseUseful := !attempt.isTransientName(key, entry)
	attempt.requireCurrentKey(key, isLeaseUseful)
	replica.followPublication(key.Inode, entry, attempt.now)
	if inode == 0 && isLeaseUseful && attempt.acquire != nil && !replica.leasePolicy.IsCoolingDown(key, attempt.now) {
		// The name may have been created elsewhere a moment ago.
		attempt.acquire.IfPresent = []*metapb.Lookup{request}
	}
	if errno != 0 {
		return errno
	}
	attempt.addName(key, entry, isLeaseUseful && (inode != 0 || !request.IsAbsenceUncached))
	attempt.addQuietEntryCount(key.Inode)
	if entry.GetType() == syscall.S_IFDIR {
		attempt.extendRetention(key.Inode, inode)
	}
	if inode != 0 && inode.Shard() == replica.id {
		if errno = attempt.getInode(inode, 0, firstExtentCount, firstInlineSize); errno == 0 {
			attempt.readAhead(key)
		}
		return errno
	}
	if entry.Type == syscall.S_IFDIR {
		attempt.prefetchSiblings(key.Inode)
	}
	return 0
}

func (attempt *readAttempt) getInode(inode volume.InodeID, offset uint64, extentCount, inlineSize int) syscall.Errno {
	attributes, errno := attempt.requireInode(inode)
	if errno != 0 {
		return errno
	}
	if isDirectory(attributes) {
		attempt.requireDirectoryTimes(inode)
	}
	fact := attempt.addInode(attributes)
	if attributes.Mode&syscall.S_IFMT == syscall.S_IFREG && extentCount > 0 && attempt.acquire == nil {
		fact.ExtentsStart = offset
		fact.Extents, fact.ExtentsEnd, errno = namespace.GetExtents(attempt.replica.store, inode, offset, extentCount, inlineSize)
	}
	return errno
}

// watchInode answers with attributes that reflect every change that will not recall the sublease. It waits for no client,
// because the caller may withhold an acknowledgement: not for a release, and not for an upload, whose confirmation follows one.
func (attempt *readAttempt) watchInode(inode volume.InodeID) syscall.Errno {
	key := volume.InodeKey(inode)
	if attempt.read.pin.ID == 0 {
		attempt.requireCurrentKey(key, false)
		attempt.read.blockedKey, attempt.isParked = volume.Key{}, attempt.read.awaitedBarrier.index != 0
	}
	attributes, isFound := namespace.GetAttributes(attempt.replica.store, inode)
	if !isFound {
		return syscall.ESTALE
	}
	fact, isPinned := &metapb.InodeState{Attributes: attributes}, attempt.GetGetInode().IsPinned
	attempt.response.Inodes = append(attempt.response.Inodes, fact)
	switch {
	case attempt.acquire != nil && isPinned && attempt.replica.state.Version.HasPinnedLeases():
		attempt.acquire.PinnedKeys = append(attempt.acquire.PinnedKeys, metapb.EncodeKey(key))
	case attempt.acquire != nil:
		attempt.addAcquiredKey(key)
	case !isPinned:
		attempt.offerLease(key, &fact.IsLeased)
	case !attempt.isParked && !attempt.isAwaitingPrefetch:
		fact.IsLeased = attempt.pinKey(key)
	}
	return 0
}

func (attempt *readAttempt) requireInode(inode volume.InodeID) (*metapb.Attributes, syscall.Errno) {
	attributes, isFound := namespace.GetAttributes(attempt.replica.store, inode)
	attempt.requireCurrentKey(volume.InodeKey(inode), !attempt.isTransientFile(attributes))
	if !isFound {
		attempt.addDependencies(volume.InodeKey(inode))
		return nil, syscall.ESTALE
	}
	return attributes, 0
}

// requireDirectoryTimes makes a directory's times and link count current, if the request needs that or the directory is quiet.
func (attempt *readAttempt) requireDirectoryTimes(directory volume.InodeID) {
	replica, key := attempt.replica, volume.ListingKey(directory)
	switch isBusy := replica.leasePolicy.IsBusy(directory, attempt.now); {
	case attempt.GetGetInode().GetNeedsTimes():
		attempt.requireCurrentKey(key, !isBusy)
		attempt.addDependencies(key)
	case isBusy || replica.leasePolicy.IsCoolingDown(key, attempt.now):
	case attempt.acquire == nil && replica.leasePolicy.IsRecalledRepeatedly(key) && !attempt.isHeld(key):
		// Paths through a directory that is written again and again must not stall whenever its cool-down ends.
		if !replica.proposals.isFull() {
			acquire := &metapb.Acquire{Keys: []*metapb.Key{metapb.EncodeKey(key)}}
			replica.propose(&metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: acquire}}, &proposal{}, attempt.now)
		}
	default:
		attempt.requireCurrentKey(key, true)
		attempt.addDependencies(key)
	}
}

func (attempt *readAttempt) getXattrs(inode volume.InodeID) (errno syscall.Errno) {
	if errno = attempt.getInode(inode, 0, 0, 0); errno == 0 {
		attempt.response.Xattrs, errno = namespace.GetXattrs(attempt.replica.store, inode)
	}
	return errno
}
