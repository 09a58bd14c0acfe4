package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// A return keeps at most maxKeptKeyCount keys. The limit of volume.RetentionChurn is low, so that many returns recall some.
const maxKeptKeyCount, maxChurnKeptKeyCount = maxAcquireKeyCount, 8

// returnRetentions advances the current return, or starts one for those of keys that are due.
//
// Every read and write of a subtree waits until the region has confirmed its loss, so that confirmation must need no client.
// The replica therefore stops subleasing, and the entry gives each key that is still cached a lease of its own.
// Keys past the limit are recalled before the entry is proposed, while nothing waits for that. Safety rests on the loss alone.
func (replica *Replica) returnRetentions(keys []volume.Key, now time.Time) {
	state := &replica.retention
	if len(state.returning) == 0 {
		if replica.isHealthy(now) {
			keys = state.policy.PlanReturns(keys, now)
		}
		for _, key := range keys {
			state.returning[key] = true
		}
	}
	if len(state.returning) == 0 || state.isReturnProposed {
		return
	}
	limit := maxKeptKeyCount
	if replica.RetentionMode == volume.RetentionChurn {
		limit = maxChurnKeptKeyCount
	}
	subleased, recalled := replica.findReturningKeys()
	// A pinned key is subleased during the return, so its recall would only cause the next watch.
	pinned := slices.DeleteFunc(slices.Clone(subleased), func(key volume.Key) bool { return !replica.subleases.IsPinned(key) })
	subleased = slices.DeleteFunc(subleased, replica.subleases.IsPinned)
	if len(subleased)+len(recalled) <= limit {
		replica.proposeReturn(slices.Concat(pinned[:min(len(pinned), maxKeptKeyCount)], subleased, recalled), now)
	} else if len(subleased) > limit {
		replica.subleases.Recall(subleased[limit:], lease.Cause{}, now)
	}
}

// isReturning reports whether the current return ends the region's hold on key. chain is that of key.Inode.
func (replica *Replica) isReturning(key volume.Key, chain shardstate.Chain) bool {
	if len(replica.retention.returning) == 0 {
		return false
	}
	isReturned := func(leased volume.Key) bool { return replica.retention.returning[leased] }
	return slices.ContainsFunc(chain, replica.isReturningRoot) && !replica.state.IsHeldWithout(replica.Region, key, chain, isReturned)
}

func (replica *Replica) isReturningRoot(root volume.InodeID) bool {
	return replica.retention.returning[volume.ListingKey(root)] || replica.retention.returning[volume.SubtreeKey(root)]
}

// findReturningKeys returns the keys that a client may cache and on which the current return ends the region's hold.
func (replica *Replica) findReturningKeys() (subleased, recalled []volume.Key) {
	chains := replica.state.NewChainCondenser(replica.store, replica.isReturningRoot, func(root volume.InodeID) bool {
		return replica.hasOwnLease(volume.SubtreeKey(root)) && !replica.retention.returning[volume.SubtreeKey(root)]
	})
	isMatch := func(key volume.Key) bool {
		chain, _ := chains.GetChain(key.Inode)
		return replica.isReturning(key, chain)
	}
	subleased = replica.subleases.FindKeys(func(scope volume.InodeID) bool {
		chain, _ := chains.GetChain(scope)
		return slices.ContainsFunc(chain, replica.isReturningRoot)
	}, lease.KeySearch{IsMatch: isMatch, HasOwnLease: replica.hasOwnLease, MayMatchOwnLease: func(volume.InodeID) bool { return false }})
	// A root's own attributes are in the scope of its parent.
	for _, returned := range replica.listReturningLeases() {
		if key := volume.InodeKey(returned.Inode); replica.subleases.IsLeased(key) && isMatch(key) && !slices.Contains(subleased, key) {
			subleased = append(subleased, key)
		}
	}
	return subleased, replica.subleases.FindRecalledKeys(isMatch)
}

func (replica *Replica) listReturningLeases() []volume.Key {
	return slices.SortedFunc(maps.Keys(replica.retention.returning), volume.CompareKeys)
}

func (replica *Replica) proposeReturn(keptKeys []volume.Key, now time.Time) {
	state, relinquish, returned := &replica.retention, &metapb.Relinquish{}, replica.listReturningLeases()
	for _, key := range returned {
		relinquish.Keys = append(relinquish.Keys, metapb.EncodeKey(key))
	}
	for _, key := range keptKeys {
		relinquish.KeptKeys = append(relinquish.KeptKeys, metapb.EncodeKey(key))
	}
	state.isReturnProposed = true
	replica.propose(&metapb.LogEntry{Kind: &metapb.LogEntry_Relinquish{Relinquish: relinquish}}, &proposal{onApplied: func(applied *appliedEntry) {
		for _, key := range returned {
			state.policy.SetRetained(key, false, applied.now)
		}
		replica.Metrics.returnedSubtrees.Add(float64(len(applied.Losses)))
		state.isReturnProposed = false
		clear(state.returning)
	}}, now)
}
