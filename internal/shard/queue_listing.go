package shard

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

const (
	maxQueueListingCount = 32
	// maxQueueNameCount bounds the names of one queueListing.
	maxQueueNameCount = 32 << 10
	// maxQueuePageSize is above maxPageSize, because a page of a queueListing reads nothing from the store.
	maxQueuePageSize = 16 << 10
)

// queueListings holds the decoded names of directories that many clients list and consume at once.
// Reading them from the store costs time in proportion to the backlog, which then makes the backlog grow.
type queueListings map[volume.InodeID]queueListing

type queueListing struct {
	// names is sorted. Responses share it, so it is replaced and never modified.
	names []*metapb.NameState
	// index is the log index that names reflects.
	index uint64
}

func (queues queueListings) prune(leasePolicy *lease.Policy) {
	maps.DeleteFunc(queues, func(directory volume.InodeID, _ queueListing) bool { return !leasePolicy.IsQueue(directory) })
}

// readQueuePage is readPage for a directory that is a queue. history may be nil. The caller must not modify the names.
func (replica *Replica) readQueuePage(
	directory volume.InodeID, history *listingHistory, afterName string, limit int,
) (names []*metapb.NameState, isEnd bool, errno syscall.Errno) {
	// The store would step over a tombstone for every job that has passed through.
	replica.store.Retain(namespace.GetEntriesPrefix(directory))
	listing, isCached := replica.queues[directory]
	if history == nil || namespace.GetEntryCount(replica.store, directory) > maxQueueNameCount || (!isCached && len(replica.queues) == maxQueueListingCount) {
		delete(replica.queues, directory)
		return replica.readPage(directory, afterName, min(limit, maxPageSize))
	}
	var changes []*metapb.NameState
	if isCached {
		changes, isCached = replica.listChanges(directory, history, listing.index, maxHistoryChangeCount)
	}
	switch {
	case !isCached:
		if listing.names, _, errno = replica.readPage(directory, "", maxQueueNameCount); errno != 0 {
			return nil, false, errno
		}
	case len(changes) > 0:
		compareNames := func(left, right *metapb.NameState) int { return bytes.Compare(left.Entry.Name, right.Entry.Name) }
		isPresent := func(fact *metapb.NameState) bool { return fact.Entry.Inode != 0 }
		listing.names = metapb.ApplyDifference(listing.names, changes, compareNames, isPresent)
	}
	listing.index = replica.appliedIndex
	replica.queues[directory] = listing
	names = listing.names[sort.Search(len(listing.names), func(position int) bool { return string(listing.names[position].Entry.Name) > afterName }):]
	return slices.Clip(names[:min(len(names), limit)]), len(names) <= limit, 0
}
