package shard

// This file leases a new tree in all its shards at once. Each replica walks its part in its own state, and passes the entries
// that lead to other shards to the replicas of its region. No step waits for the log, so the whole tree costs one round trip.
// The state may lag and a request may be lost. That affects speed only: a lease is taken by an ordinary Acquire entry.

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxWalkedEntryCount is the number of entries after which a walk continues in a new request, and the most that it reads of one directory.
	maxWalkedEntryCount = 2048
	// maxPrefetchHopCount bounds a chain of requests. The lagging states of several shards can form a cycle.
	maxPrefetchHopCount = 128
)

// pendingPrefetch is an Acquire entry in flight, with the reads that wait for it instead of proposing their own.
type pendingPrefetch struct{ reads []*read }

// treePrefetch is the work of one request in one shard.
type treePrefetch struct {
	replica  *Replica
	now      time.Time
	hopCount uint32
	keys     []volume.Key
	pending  *pendingPrefetch
	requests map[volume.ShardID]*metapb.TreePrefetch
}

// prefetchTree serves request, whose inodes are in this shard, and passes on what continues elsewhere.
func (replica *Replica) prefetchTree(request *metapb.TreePrefetch, now time.Time) {
	if replica.state == nil || !replica.hasLease(now) || replica.proposals.isFull() || request.HopCount >= maxPrefetchHopCount {
		return
	}
	prefetch := &treePrefetch{
		replica: replica, now: now, hopCount: request.HopCount + 1,
		pending: &pendingPrefetch{}, requests: map[volume.ShardID]*metapb.TreePrefetch{},
	}
	roots, published := slices.Clone(request.Directories), slices.Clone(request.PublishedDirectories)
	for _, publication := range request.Publications {
		if directory := prefetch.resolvePublication(publication); directory != 0 {
			published = append(published, uint64(directory))
		}
	}
	published = slices.DeleteFunc(published, func(root uint64) bool { return !replica.leasePolicy.MarkPublished(volume.InodeID(root), now) })
	prefetch.walkTrees(published, true)
	prefetch.walkTrees(roots, false)
	for _, file := range request.Files {
		prefetch.addSingleKey(volume.InodeKey(volume.InodeID(file)))
	}
	prefetch.proposeKeys()
	for _, id := range slices.Sorted(maps.Keys(prefetch.requests)) {
		replica.SendPrefetch(&metapb.PrefetchRequest{Shard: uint32(id), Tree: prefetch.requests[id]})
	}
}

// getRequest returns the request that will be sent to the shard of inode.
func (prefetch *treePrefetch) getRequest(inode volume.InodeID) *metapb.TreePrefetch {
	if prefetch.requests[inode.Shard()] == nil {
		prefetch.requests[inode.Shard()] = &metapb.TreePrefetch{HopCount: prefetch.hopCount}
	}
	return prefetch.requests[inode.Shard()]
}

// walkTrees leases the widest complete subtrees of the new directories below roots. The others' subdirectories get leases of their own.
func (prefetch *treePrefetch) walkTrees(roots []uint64, isPublished bool) {
	replica, entryCount := prefetch.replica, 0
	for queue := roots; len(queue) > 0; queue = queue[1:] {
		directory := volume.InodeID(queue[0])
		if directory.Shard() != replica.id || entryCount >= maxWalkedEntryCount {
			if request := prefetch.getRequest(directory); isPublished {
				request.PublishedDirectories = append(request.PublishedDirectories, queue[0])
			} else {
				request.Directories = append(request.Directories, queue[0])
			}
			continue
		}
		if !replica.leasePolicy.IsNew(directory, prefetch.now) {
			continue
		}
		isCovered := prefetch.coverSubtree(directory)
		if isCovered && (isPublished || replica.leasePolicy.IsComplete(directory, prefetch.now)) {
			replica.leasePolicy.MarkQuiet(directory)
		} else if !isCovered && !replica.leasePolicy.HasEntryChanges(directory, prefetch.now) {
			// The writes are further down. This lease covers the names of the subdirectories.
			prefetch.addSingleKey(volume.ListingKey(directory))
		}
		entries, _, _ := namespace.ReadDirectory(replica.store, directory, "", maxWalkedEntryCount)
		entryCount += 1 + len(entries)
		for _, entry := range entries {
			if inode := volume.InodeID(entry.Inode); entry.Type == syscall.S_IFDIR {
				queue = append(queue, entry.Inode)
			} else if isCovered && inode.Shard() != replica.id {
				// A hard link, or a file that was renamed here.
				request := prefetch.getRequest(inode)
				request.Files = append(request.Files, entry.Inode)
			}
		}
	}
}

// coverSubtree adds the subtree of directory if it is complete, and reports whether that or a wider lease will cover it.
func (prefetch *treePrefetch) coverSubtree(directory volume.InodeID) (isCovered bool) {
	replica := prefetch.replica
	chain, isFound := replica.state.GetChain(replica.store, directory)
	if slices.ContainsFunc(chain, func(root volume.InodeID) bool {
		key := volume.SubtreeKey(root)
		return replica.state.Leases.Get(key).Has(replica.Region) || replica.parked.prefetches[key] != nil
	}) {
		return true
	}
	return isFound && replica.leasePolicy.IsComplete(directory, prefetch.now) && prefetch.addKey(volume.SubtreeKey(directory))
}

// addSingleKey adds a name, an inode or a listing, unless the region holds it or writes keep recalling it.
func (prefetch *treePrefetch) addSingleKey(key volume.Key) {
	replica := prefetch.replica
	chain, isFound := replica.state.GetChain(replica.store, key.Inode)
	if isFound && !replica.state.GetHolders(key, chain).Has(replica.Region) && replica.findPrefetch(key, chain) == nil &&
		!replica.leasePolicy.IsCoolingDown(key, prefetch.now) {
		prefetch.addKey(key)
	}
}

// addKey reports false if the lease could displace one that is in use.
func (prefetch *treePrefetch) addKey(key volume.Key) (isAdded bool) {
	replica := prefetch.replica
	if len(prefetch.keys) == maxAcquireKeyCount ||
		replica.state.Leases.Count(replica.Region)+len(replica.parked.prefetches) >= lease.TargetRegionLeaseCount {
		return false
	}
	if replica.parked.prefetches == nil {
		replica.parked.prefetches = map[volume.Key]*pendingPrefetch{}
	}
	prefetch.keys, replica.parked.prefetches[key] = append(prefetch.keys, key), prefetch.pending
	return true
}

func (prefetch *treePrefetch) proposeKeys() {
	if len(prefetch.keys) == 0 {
		return
	}
	replica, acquire := prefetch.replica, &metapb.Acquire{}
	for _, key := range prefetch.keys {
		acquire.Keys = append(acquire.Keys, metapb.EncodeKey(key))
	}
	replica.Metrics.prefetchedLeases.Add(float64(len(prefetch.keys)))
	replica.propose(&metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: acquire}}, &proposal{onApplied: func(entry *appliedEntry) {
		for _, key := range prefetch.keys {
			delete(replica.parked.prefetches, key)
		}
		// The entry may precede these reads, so it does not order them. They are answered only if the region now holds their keys.
		for _, current := range prefetch.pending.reads {
			if !current.attachment.isAbandoned() {
				replica.attemptRead(current, entry.now)
			}
		}
	}}, prefetch.now)
}

// findPrefetch returns the entry in flight whose lease will cover key, or nil. chain is that of key.Inode.
func (replica *Replica) findPrefetch(key volume.Key, chain []volume.InodeID) *pendingPrefetch {
	if len(replica.parked.prefetches) == 0 {
		return nil
	}
	for _, root := range chain {
		if pending := replica.parked.prefetches[volume.SubtreeKey(root)]; pending != nil {
			return pending
		}
	}
	return replica.parked.prefetches[key]
}

// awaitPrefetch handles the first key of a read that the region does not hold, and reports whether
// the read now waits for a prefetch. A read waits for one at most, so it takes at most two round trips.
func (attempt *readAttempt) awaitPrefetch(key volume.Key) (isWaiting bool) {
	replica, current := attempt.replica, attempt.read
	chain, isFound := attempt.getChain(key.Inode)
	if current.hasAwaitedPrefetch || !isFound {
		return false
	}
	pending := replica.findPrefetch(key, chain)
	if pending == nil {
		root := replica.leasePolicy.TakeRetry(chain, attempt.now)
		if root == 0 && replica.leasePolicy.IsNew(key.Inode, attempt.now) && replica.isFileOfTree(key) &&
			replica.leasePolicy.RecordFileMiss(key.Inode, attempt.now) {
			root = key.Inode
		}
		if root != 0 {
			replica.prefetchTree(&metapb.TreePrefetch{Directories: []uint64{uint64(root)}}, attempt.now)
			pending = replica.findPrefetch(key, chain)
		}
	}
	if pending == nil {
		return false
	}
	current.hasAwaitedPrefetch, pending.reads = true, append(pending.reads, current)
	return true
}

// isFileOfTree reports whether key is the name of no directory, in a directory that has subdirectories.
// A directory without any is likely to receive uploads, and one retained lease serves all its reads.
func (replica *Replica) isFileOfTree(key volume.Key) bool {
	if key.Kind != volume.KindName {
		return false
	}
	const leafLinkCount = 2
	directory, _ := namespace.GetAttributes(replica.store, key.Inode)
	entry, _ := namespace.Lookup(replica.store, key.Inode, key.Name)
	return directory.GetLinkCount() > leafLinkCount && entry.GetType() != syscall.S_IFDIR
}
