package shard

import "time"

// A failback makes the acting owner recall what its clients cache of the returning subtrees, and every request of the shard waits
// for that. Afterwards each write of those subtrees waits for the returned replica. Nothing else waits for a failback, so it is
// deferred while either would be slow. This affects only speed: a failback is safe at any time.

// updateFailbackDeferral runs once per tick, in the acting owner.
func (replica *Replica) updateFailbackDeferral(now time.Time) {
	regions, isActingOwner := replica.state.Regions, false
	for region := range regions.GetActive().Without(replica.Region).All() {
		isActingOwner = isActingOwner || regions.GetOwner(region) == replica.Region
	}
	defers := isActingOwner && replica.state.Version.HasFailbackDeferral() && replica.subleases.HasUnresponsiveHolder(now)
	if defers != replica.progress.defersFailback {
		replica.progress.defersFailback = defers
		replica.progress.await(0)
	}
}

// isFailbackSlow reports whether a failback to this region would now delay requests by more than its round trips.
func (replica *Replica) isFailbackSlow() bool {
	actingOwner := replica.state.Regions.GetOwner(replica.Region)
	return replica.progress.peers.reports[actingOwner].GetDefersFailback() || replica.retention.lag.IsExcessive()
}
