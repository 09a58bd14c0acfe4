package shard

import (
	"maps"
	"slices"
	"sort"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

const (
	maxQueueListingCount = 32
	// maxQueueNameCount bounds the names of one queueListing, and its changes between two reads.
	maxQueueNameCount = 32 << 10
)

// queueListings holds the decoded names of directories that many clients list and consume at once.
// Reading them from the store costs time in proportion to the backlog, which then makes the backlog grow.
type queueListings map[volume.InodeID]*queueListing

type queueListing struct {
	// names is sorted. Responses share it, so it is replaced and never modified.
	names []*metapb.NameState
	// changedNames may differ between names and the store.
	changedNames []string
}

func (queues queueListings) recordChanges(changes []shardstate.Change) {
	for _, change := range changes {
		if listing := queues[change.Key.Inode]; listing != nil && change.Key.Kind == volume.KindName {
			if listing.changedNames = append(listing.changedNames, change.Key.Name); len(listing.changedNames) > maxQueueNameCount {
				delete(queues, change.Key.Inode)
			}
		}
	}
}

func (queues queueListings) prune(leasePolicy *lease.Policy) {
	maps.DeleteFunc(queues, func(directory volume.InodeID, _ *queueListing) bool { return !leasePolicy.IsQueue(directory) })
}

// countBefore returns the number of names below name, or with isInclusive up to it.
func countBefore(names []*metapb.NameState, name string, isInclusive bool) int {
	return sort.Search(len(names), func(position int) bool {
		other := names[position].Entry.Name
		return string(other) > name || (!isInclusive && string(other) == name)
	})
}

// readQueuePage is readPage for a directory that is a queue. The caller must not modify the names.
func (replica *Replica) readQueuePage(directory volume.InodeID, afterName string, limit int) (names []*metapb.NameState, isEnd bool, errno syscall.Errno) {
	// The store would step over a tombstone for every job that has passed through.
	replica.store.Retain(namespace.GetEntriesPrefix(directory))
	listing := replica.queues[directory]
	if count := namespace.GetEntryCount(replica.store, directory); count > maxQueueNameCount || (listing == nil && len(replica.queues) == maxQueueListingCount) {
		delete(replica.queues, directory)
		return replica.readPage(directory, afterName, limit)
	}
	if listing == nil {
		listing = &queueListing{}
		if listing.names, _, errno = replica.readPage(directory, "", maxQueueNameCount); errno != 0 {
			return nil, false, errno
		}
		replica.queues[directory] = listing
	}
	if len(listing.changedNames) > 0 {
		replica.updateQueueListing(directory, listing)
	}
	names = listing.names[countBefore(listing.names, afterName, true):]
	return slices.Clip(names[:min(len(names), limit)]), len(names) <= limit, 0
}

func (replica *Replica) updateQueueListing(directory volume.InodeID, listing *queueListing) {
	slices.Sort(listing.changedNames)
	remaining, updated := listing.names, make([]*metapb.NameState, 0, len(listing.names)+len(listing.changedNames))
	for _, name := range slices.Compact(listing.changedNames) {
		updated = append(updated, remaining[:countBefore(remaining, name, false)]...)
		remaining = remaining[countBefore(remaining, name, true):]
		if entry, _ := namespace.Lookup(replica.store, directory, name); entry.GetInode() != 0 {
			updated = append(updated, &metapb.NameState{Directory: uint64(directory), Entry: entry})
		}
	}
	updated = append(updated, remaining...)
	listing.names, listing.changedNames = updated, nil
}
