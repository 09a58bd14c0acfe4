package shard

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// readPage returns up to limit names that follow afterName.
func (replica *Replica) readPage(directory volume.InodeID, afterName string, limit int) (names []*metapb.NameState, isEnd bool, errno syscall.Errno) {
	entries, isEnd, errno := namespace.ReadDirectory(replica.store, directory, afterName, limit)
	for _, entry := range entries {
		names = append(names, &metapb.NameState{Directory: uint64(directory), Entry: entry})
	}
	return names, isEnd, errno
}

func (attempt *readAttempt) readDirectory(request *metapb.ReadDirectory) syscall.Errno {
	replica, directory := attempt.replica, volume.InodeID(request.Directory)
	isBusy := replica.leasePolicy.IsBusy(directory, attempt.now)
	if request.StartIndex == 0 || request.StartIndex > replica.appliedIndex {
		attempt.requireCurrentKey(volume.ListingKey(directory), !isBusy)
		attempt.requireCurrentKey(volume.InodeKey(directory), true)
	}
	isQueue := replica.leasePolicy.IsQueue(directory)
	// A queue with a backlog has old entries too, and each is about to be claimed.
	isLeasingEntries := request.WithInodes && !isQueue
	if attempt.isParked || (attempt.acquire != nil && !isLeasingEntries) {
		return 0 // The page would be discarded.
	}
	attributes, isFound := namespace.GetAttributes(replica.store, directory)
	attempt.addListingDependencies(directory)
	if !isFound {
		return syscall.ESTALE
	}
	var history *listingHistory
	if isBusy || isQueue || replica.leasePolicy.IsVolatile(directory, attempt.now) {
		history = replica.listingHistories.use(directory, namespace.GetEntryCount(replica.store, directory), replica.appliedIndex, attempt.now)
	}
	// A difference leases only the changed entries. Full pages of a busy directory would add few others.
	if isLeasingEntries && !isBusy && !request.IsBaseLeased || !attempt.addDifference(request, history, isLeasingEntries) {
		if errno := attempt.addPage(request, history, isLeasingEntries); errno != 0 {
			return errno
		}
	}
	if fact := attempt.addInode(attributes); namespace.IsBlocked(replica.store, volume.InodeKey(directory)) {
		// Only a later page gets here without waiting for the intent.
		fact.IsLeased = false
	}
	if isLeasingEntries {
		attempt.leaseListedEntries(isBusy)
	}
	if request.WithExtents && attempt.acquire == nil {
		attempt.addListedExtents()
	}
	return 0
}

func (attempt *readAttempt) addPage(request *metapb.ReadDirectory, history *listingHistory, isLeasingEntries bool) (errno syscall.Errno) {
	replica, response := attempt.replica, attempt.response
	directory, afterName, limit := volume.InodeID(request.Directory), string(request.AfterName), maxPageSize
	isQueue := replica.leasePolicy.IsQueue(directory)
	if isLeasingEntries {
		limit = maxPageSizeWithInodes
	} else if isQueue && request.Limit != 0 {
		limit = maxQueuePageSize
	}
	if request.Limit != 0 {
		limit = min(limit, int(request.Limit))
	}
	if isQueue {
		response.Names, response.IsEndOfDirectory, errno = replica.readQueuePage(directory, history, afterName, limit)
	} else {
		response.Names, response.IsEndOfDirectory, errno = replica.readPage(directory, afterName, limit)
	}
	return errno
}

// addDifference answers with the names that have changed since the client's last listing, and reports whether it could.
// The answer depends on the same keys as a first page, and is the whole listing of one state.
func (attempt *readAttempt) addDifference(request *metapb.ReadDirectory, history *listingHistory, isLeasingEntries bool) bool {
	replica, directory := attempt.replica, volume.InodeID(request.Directory)
	// A base from another replica may be ahead of this one.
	if request.BaseIndex == 0 || request.BaseIndex > replica.appliedIndex || len(request.AfterName) > 0 {
		return false
	}
	limit := uint64(maxDifferenceSize)
	if isLeasingEntries {
		limit = maxPageSize
	}
	limit = min(limit, namespace.GetEntryCount(replica.store, directory))
	facts, isKnown := replica.listChanges(directory, history, request.BaseIndex, int(limit))
	if !isKnown {
		return false
	}
	if isLeasingEntries {
		for position, shared := range facts {
			facts[position] = &metapb.NameState{Directory: shared.Directory, Entry: shared.Entry}
		}
	}
	attempt.response.Names, attempt.response.IsDifference, attempt.response.IsEndOfDirectory = facts, true, true
	return true
}

// listChanges is listingHistory.listChanges for the history of directory, which must exist.
func (replica *Replica) listChanges(
	directory volume.InodeID, history *listingHistory, baseIndex uint64, limit int,
) (facts []*metapb.NameState, isKnown bool) {
	return history.listChanges(baseIndex, limit, func(name string) *metapb.NameState {
		entry, errno := namespace.Lookup(replica.store, directory, name)
		if errno != 0 {
			entry = &metapb.DirectoryEntry{Name: []byte(name)} // A name that cannot be looked up is in no listing.
		}
		return &metapb.NameState{Directory: uint64(directory), Entry: entry}
	})
}

// leaseListedEntries leases the names and inodes of a page, so that the stat calls of `ls -l` need no request.
// The new files of a busy directory are left out. Each lease would make a claim wait for every mount that listed them.
func (attempt *readAttempt) leaseListedEntries(isBusy bool) {
	store := attempt.replica.store
	hasBlockedKeys, unsettledCount := namespace.HasBlockedKeys(store), 0
	for _, fact := range attempt.response.Names {
		inode := volume.InodeID(fact.Entry.Inode)
		if inode == 0 {
			continue
		}
		nameKey := volume.NameKey(volume.InodeID(fact.Directory), string(fact.Entry.Name))
		attributes, isLocal := namespace.GetAttributes(store, inode)
		if isBusy && (!isLocal || !attempt.isSettled(attributes)) {
			if unsettledCount++; unsettledCount == maxUnsettledCount {
				return
			}
			continue
		}
		if hasBlockedKeys && (namespace.IsBlocked(store, nameKey) || namespace.IsBlocked(store, volume.InodeKey(inode))) {
			continue
		}
		// In a quiet directory the listing's lease covers the names.
		if isBusy {
			attempt.acquireLease(nameKey)
		}
		if attempt.offerLease(nameKey, &fact.IsLeased) {
			attempt.addDependencies(nameKey)
			// The client will not look this name up.
			attempt.replica.followPublication(nameKey.Inode, fact.Entry, attempt.now)
		}
		if isLocal {
			attempt.leaseListedInode(attributes)
		}
	}
}

func (attempt *readAttempt) leaseListedInode(attributes *metapb.Attributes) {
	inode := volume.InodeID(attributes.Inode)
	key := volume.InodeKey(inode)
	attempt.acquireLease(key)
	if _, hasBarrier := attempt.replica.getReadBarrier(key); hasBarrier || !attempt.isHeld(key) {
		return
	}
	// Without its listing a directory's times could lag although it is quiet.
	if !isDirectory(attributes) || attempt.isHeld(volume.ListingKey(inode)) {
		attempt.addInode(attributes)
	}
}
