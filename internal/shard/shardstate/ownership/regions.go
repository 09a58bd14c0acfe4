package ownership

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	regionPrefix = kv.OwnershipBase + iota
	recordPrefix
)

// Regions is the replicated state of a shard's three region leases.
//
// Invariant: while any region is active, the subtrees of every region have an active acting owner.
type Regions struct {
	leases [volume.RegionCount]*metapb.RegionLease
}

// LoadRegions reads the region leases from store. In a new shard no region is active.
func LoadRegions(store kv.Reader) *Regions {
	regions := &Regions{}
	for region := range volume.Region(volume.RegionCount) {
		regions.leases[region] = &metapb.RegionLease{}
		kv.GetMessage(store, []byte{regionPrefix, byte(region)}, regions.leases[region])
	}
	return regions
}

// Get returns the lease of region, which the caller must not modify.
func (regions *Regions) Get(region volume.Region) *metapb.RegionLease { return regions.leases[region] }

// GetActive returns the regions whose generation has not expired.
func (regions *Regions) GetActive() volume.RegionSet {
	var active volume.RegionSet
	for region, lease := range regions.leases {
		if lease.IsActive {
			active = active.With(volume.Region(region))
		}
	}
	return active
}

// GetOwner returns the region that owns the subtrees that are assigned to assignedRegion.
func (regions *Regions) GetOwner(assignedRegion volume.Region) volume.Region {
	return volume.Region(regions.leases[assignedRegion].ActingOwner)
}

// IsHeldBy reports whether the process incarnation holds the current generation of region.
func (regions *Regions) IsHeldBy(region volume.Region, incarnation uint64) bool {
	return regions.leases[region].IsActive && regions.leases[region].Incarnation == incarnation
}

// Join starts the generation after the expired one, and reports whether it did.
// The region takes over the subtrees that have no active owner, which no region caches.
func (regions *Regions) Join(store kv.Writer, region volume.Region, expiredGeneration, incarnation, index uint64) bool {
	lease := regions.leases[region]
	if lease.IsActive || lease.Generation != expiredGeneration {
		return false
	}
	lease.Generation++
	lease.IsActive, lease.Incarnation, lease.LastRenewalIndex, lease.LastRenewalSequence = true, incarnation, index, 0
	regions.assignMissingActingOwners(region)
	regions.save(store, volume.AllRegions)
	return true
}

// Renew records a renewal at index, and reports whether it counts. A resent copy does not:
// a replica that can propose but not apply confirms nothing, so it must expire.
func (regions *Regions) Renew(store kv.Writer, region volume.Region, progress *metapb.Progress, index uint64) bool {
	lease := regions.leases[region]
	if !lease.IsActive || lease.Generation != progress.Generation || progress.Sequence <= lease.LastRenewalSequence {
		return false
	}
	lease.LastRenewalIndex, lease.LastRenewalSequence = index, progress.Sequence
	regions.save(store, volume.RegionSet(0).With(region))
	return true
}

// Expire ends the generation of region if its last renewal is at lastRenewalIndex,
// and reports whether it did. Its subtrees go to successor, or to any active region.
func (regions *Regions) Expire(store kv.Writer, region volume.Region, lastRenewalIndex uint64, successor volume.Region) bool {
	lease := regions.leases[region]
	if !lease.IsActive || lease.LastRenewalIndex != lastRenewalIndex {
		return false
	}
	lease.IsActive = false
	for offset := range volume.Region(volume.RegionCount) {
		if candidate := (successor + offset) % volume.RegionCount; regions.leases[candidate].IsActive {
			regions.assignMissingActingOwners(candidate)
			break
		}
	}
	regions.save(store, volume.AllRegions)
	return true
}

// Failback makes region the owner of the subtrees assigned to it again, and returns the previous acting owner.
func (regions *Regions) Failback(store kv.Writer, region volume.Region, generation uint64) (previousOwner volume.Region, isChanged bool) {
	lease, previousOwner := regions.leases[region], regions.GetOwner(region)
	if !lease.IsActive || lease.Generation != generation || previousOwner == region {
		return previousOwner, false
	}
	lease.ActingOwner = uint32(region)
	regions.save(store, volume.RegionSet(0).With(region))
	return previousOwner, true
}

func (regions *Regions) assignMissingActingOwners(owner volume.Region) {
	for _, lease := range regions.leases {
		if !regions.leases[lease.ActingOwner].IsActive {
			lease.ActingOwner = uint32(owner)
		}
	}
}

func (regions *Regions) save(store kv.Writer, changed volume.RegionSet) {
	for region := range changed.All() {
		kv.SetMessage(store, []byte{regionPrefix, byte(region)}, regions.leases[region])
	}
}
