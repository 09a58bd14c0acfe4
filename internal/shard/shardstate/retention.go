package shardstate

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// retain gives the proposer's region a retained lease. Its key gets a row of its own
// even below a wider lease of that region, because the next write may revoke the wider one.
func (apply *application) retain(request *metapb.Retention) {
	root := volume.InodeID(request.GetRoot())
	if apply.Version < volume.ClusterVersion2 || root.Shard() != apply.shard || !apply.Regions.IsHeldBy(apply.origin, apply.entry.Incarnation) {
		return
	}
	if _, isFound := apply.GetParent(apply.store, root); isFound {
		apply.Leases.Retain(apply.store, &metapb.Retention{
			Root: request.Root, IsRecursive: request.IsRecursive, Reason: request.Reason,
			Region: uint32(apply.origin), UnixNanoseconds: apply.entry.UnixNanoseconds,
		})
	}
}

// applyExpire ends a generation with its retained leases. Otherwise a region that
// keeps joining and expiring would stall the writers of those subtrees each time.
func (apply *application) applyExpire(expire *metapb.Expire) (isAccepted bool) {
	region := volume.Region(expire.Region)
	if !apply.Regions.Expire(apply.store, region, expire.LastRenewalIndex, volume.Region(expire.Successor)) {
		return false
	}
	for _, key := range apply.Leases.ListRetainedKeys(region) {
		apply.Leases.Revoke(apply.store, key, volume.RegionSet(0).With(region))
	}
	apply.Delegations.PruneFiles(apply.store)
	return true
}

// IsHeldWithout reports whether region would hold key without its leases that satisfy isExcluded. chain is that of key.Inode.
func (state *State) IsHeldWithout(region volume.Region, key volume.Key, chain Chain, isExcluded func(leased volume.Key) bool) bool {
	isLeased := func(leased volume.Key) bool { return state.Leases.Get(leased).Has(region) && !isExcluded(leased) }
	if listing, holders := state.getEntryHolders(key, chain); holders.Has(region) && !isExcluded(listing) {
		return true
	}
	return isLeased(key) || state.GetOwner(chain) == region ||
		slices.ContainsFunc(chain, func(root volume.InodeID) bool { return isLeased(volume.SubtreeKey(root)) })
}
