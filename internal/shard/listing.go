package shard

import (
	"syscall"

	"github.com/kivane/kivo/internal/namespace"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// pageQuery determines the entries of one page of a listing.
type pageQuery struct {
	directory      volume.InodeID
	contentVersion uint64
	afterName      string
	limit          int
}

type listingPage struct {
	query pageQuery
	names []*metapb.NameFact
	isEnd bool
	errno syscall.Errno
}

func (replica *Replica) readPage(query pageQuery) listingPage {
	entries, isEnd, errno := namespace.ReadDirectory(replica.store, query.directory, query.afterName, query.limit)
	facts, names := make([]metapb.NameFact, len(entries)), make([]*metapb.NameFact, len(entries))
	for position, entry := range entries {
		names[position] = &facts[position]
		names[position].Directory, names[position].Entry = uint64(query.directory), entry
	}
	return listingPage{query, names, isEnd, errno}
}

// readQueuePage is readPage for a directory that many clients list at once. They share its result, so it must not be modified.
func (replica *Replica) readQueuePage(query pageQuery) listingPage {
	if replica.lastQueuePage.query != query {
		// The store would step over a tombstone for every job that has passed through.
		replica.store.Retain(namespace.GetEntriesPrefix(query.directory))
		replica.lastQueuePage = replica.readPage(query)
	}
	return replica.lastQueuePage
}

func (attempt *readAttempt) readDirectory(request *metapb.ReadDirectory) syscall.Errno {
	replica, directory := attempt.replica, volume.InodeID(request.Directory)
	isBusy := replica.advisor.IsBusy(directory, attempt.now)
	if request.StartIndex == 0 || request.StartIndex > replica.appliedIndex {
		attempt.require(volume.ListingKey(directory), !isBusy)
		attempt.require(volume.InodeKey(directory), true)
	}
	isQueue := replica.advisor.IsQueue(directory)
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
	limit := maxPageSize
	if isLeasingEntries {
		limit = maxPageSizeWithInodes
	}
	if request.Limit != 0 {
		limit = min(limit, int(request.Limit))
	}
	query, readPage := pageQuery{directory, attributes.ContentVersion, string(request.AfterName), limit}, replica.readPage
	if isQueue {
		readPage = replica.readQueuePage
	}
	page := readPage(query)
	if page.errno != 0 {
		return page.errno
	}
	attempt.response.Names, attempt.response.IsEndOfDirectory = page.names, page.isEnd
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

// leaseListedEntries leases the names and inodes of a page, so that the stat calls of `ls -l` need no request.
// The new files of a busy directory are left out. Each lease would make a claim wait for every mount that listed them.
func (attempt *readAttempt) leaseListedEntries(isBusy bool) {
	store := attempt.replica.store
	hasBlockedKeys, unsettledCount := namespace.HasBlockedKeys(store), 0
	for _, fact := range attempt.response.Names {
		inode := volume.InodeID(fact.Entry.Inode)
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
	if _, isFenced := attempt.replica.getFence(key); isFenced || !attempt.isHeld(key) {
		return
	}
	// Without its listing a directory's times could lag although it is quiet.
	if !isDirectory(attributes) || attempt.isHeld(volume.ListingKey(inode)) {
		attempt.addInode(attributes)
	}
}
