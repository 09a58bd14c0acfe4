package shard

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// prefetchSiblings runs when a lookup in a quiet directory leads to a subdirectory in another shard.
// A subtree lease ends at the shard's border, so a cold walk of a wide tree would pay one round trip per
// subdirectory. Leasing the siblings now, concurrently with the first one, makes it one round trip per parent.
func (attempt *readAttempt) prefetchSiblings(directory volume.InodeID) {
	replica := attempt.replica
	chain, _ := attempt.getChain(directory)
	if replica.state.GetOwner(chain) == replica.Region || replica.leasePolicy.IsBusy(directory, attempt.now) ||
		!replica.leasePolicy.RecordPrefetch(directory, attempt.now) {
		return
	}
	entries, _, _ := namespace.ReadDirectory(replica.store, directory, "", maxPageSize)
	requests := map[volume.ShardID]*metapb.PrefetchRequest{}
	for _, entry := range entries {
		if id := volume.InodeID(entry.Inode).Shard(); id != replica.id && entry.Type == syscall.S_IFDIR {
			if requests[id] == nil {
				requests[id] = &metapb.PrefetchRequest{Shard: uint32(id)}
			}
			requests[id].Directories = append(requests[id].Directories, entry.Inode)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		replica.SendPrefetch(requests[id])
	}
}

// Prefetch leases the subtrees of sibling directories, if all of them are quiet.
// One that is being written suggests that the others will be, and each lease would delay a write.
func (replica *Replica) Prefetch(request *metapb.PrefetchRequest, now time.Time) {
	if request.Tree != nil {
		replica.prefetchTree(request.Tree, now)
		return
	}
	if request.IsParentRetained {
		for _, directory := range request.Directories {
			replica.retainSubdirectory(volume.InodeID(directory), now)
		}
		return
	}
	acquire := &metapb.Acquire{}
	isWritten := func(directory uint64) bool {
		_, isQuiet := replica.leasePolicy.FindQuietSubtree([]volume.InodeID{volume.InodeID(directory)}, now)
		return !isQuiet
	}
	if replica.state == nil || replica.proposals.isFull() || slices.ContainsFunc(request.Directories, isWritten) {
		return
	}
	for _, directory := range request.Directories {
		key := volume.SubtreeKey(volume.InodeID(directory))
		if chain, isFound := replica.state.GetChain(replica.store, key.Inode); isFound && !replica.state.GetHolders(key, chain).Has(replica.Region) {
			acquire.Keys = append(acquire.Keys, metapb.EncodeKey(key))
		}
	}
	if len(acquire.Keys) > 0 {
		replica.propose(&metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: acquire}}, &proposal{}, now)
	}
}
