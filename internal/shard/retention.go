package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/retention"
	"github.com/kivane/kivo/internal/volume"
)

// retentionDelay is the time for which a replica holds its region lease, without lagging, before it retains a subtree.
const retentionDelay = 5 * time.Second

// retentionState connects the retention policy to the replica's reads and log.
type retentionState struct {
	policy *retention.Policy
	lag    retention.LagMeter
	// lagTime is when the lag last was excessive.
	lagTime time.Time
	// isAcquiring holds the roots of the retentions in flight that no read waits for.
	isAcquiring map[volume.InodeID]bool
	// returning holds the roots of the current return. No key is subleased that only these leases cover.
	returning        map[volume.InodeID]bool
	isReturnProposed bool
}

func newRetentionState(region volume.Region, mode volume.RetentionMode) retentionState {
	return retentionState{policy: retention.NewPolicy(region, mode), isAcquiring: map[volume.InodeID]bool{}, returning: map[volume.InodeID]bool{}}
}

// isHealthy reports whether this region can be expected to confirm writes promptly.
func (replica *Replica) isHealthy(now time.Time) bool {
	return replica.hasLease(now) && replica.isServing() && now.Sub(replica.retention.lagTime) >= retentionDelay &&
		(replica.RetentionMode == volume.RetentionChurn || now.Sub(replica.regionLease.healthyTime) >= retentionDelay)
}

func (replica *Replica) mayRetain(now time.Time) bool {
	return replica.isHealthy(now) && replica.state.Leases.CanRetain(replica.Region)
}

// countRead reports the read to the policy, once, if key sends it through the log or would do so without a retained lease.
// It adds a retention that has become due to the read's entry, or else proposes one.
func (attempt *readAttempt) countRead(key volume.Key, isHeld bool) {
	replica, leases := attempt.replica, attempt.replica.state.Leases
	chain, isFound := attempt.getChain(key.Inode)
	if attempt.read.isCounted || !isFound {
		return
	}
	isRetained := func(root volume.InodeID) bool { return leases.GetRetention(root, replica.Region) != nil }
	// A key that another client caches would have a logged lease of its own.
	if isHeld && (leases.FindRetention(chain, replica.Region) == nil || replica.subleases.IsLeased(key) ||
		replica.state.IsHeldWithout(replica.Region, key, chain, isRetained)) {
		return
	}
	if key.Kind == volume.KindInode {
		chain = chain[1:]
	}
	// A quiet subtree takes one read to lease, and that lease delays only the first write.
	_, isQuiet := replica.leasePolicy.FindQuietSubtree(chain, attempt.now)
	if !isHeld && (isQuiet || !replica.hasLease(attempt.now)) {
		return
	}
	attempt.read.isCounted = true
	switch due := replica.retention.policy.RecordRead(chain, attempt.now); {
	case due == nil || isQuiet || !replica.mayRetain(attempt.now):
	case isHeld:
		replica.proposeRetention(due, attempt.now)
	default:
		attempt.acquire.Retentions = append(attempt.acquire.Retentions, due)
	}
}

func (replica *Replica) proposeRetention(due *metapb.Retention, now time.Time) {
	root, isAcquiring := volume.InodeID(due.Root), replica.retention.isAcquiring
	if isAcquiring[root] || replica.proposals.isFull() {
		return
	}
	isAcquiring[root] = true
	entry := &metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: &metapb.Acquire{Retentions: []*metapb.Retention{due}}}}
	replica.propose(entry, &proposal{onApplied: func(*appliedEntry) { delete(isAcquiring, root) }}, now)
}

// extendRetention runs when a lookup in directory leads to a subdirectory in another shard, where this shard's leases end.
// If directory is retained, that shard can retain the subdirectory while the client's first read of it is in the log.
func (attempt *readAttempt) extendRetention(directory, subdirectory volume.InodeID) {
	replica := attempt.replica
	if chain, _ := attempt.getChain(directory); attempt.acquire == nil && replica.state.Leases.FindRetention(chain, replica.Region) != nil {
		replica.SendPrefetch(&metapb.PrefetchRequest{Shard: uint32(subdirectory.Shard()), Directories: []uint64{uint64(subdirectory)}, IsParentRetained: true})
		// Otherwise a directory of packages would be returned, because its own lookups are few.
		const expectedReadCount = 4
		replica.retention.policy.RecordSavedReads(chain, expectedReadCount, attempt.now)
	}
}

// retainSubdirectory serves the request of extendRetention.
func (replica *Replica) retainSubdirectory(root volume.InodeID, now time.Time) {
	if replica.state == nil {
		return
	}
	chain, isFound := replica.state.GetChain(replica.store, root)
	if !isFound || !replica.mayRetain(now) || replica.state.GetHolders(volume.SubtreeKey(root), chain).Has(replica.Region) {
		return
	}
	if _, isQuiet := replica.leasePolicy.FindQuietSubtree(chain, now); isQuiet {
		return
	}
	if due := replica.retention.policy.RecordEntry(root, now); due != nil {
		replica.proposeRetention(due, now)
	}
}

// observeRetention reports an applied entry's writes, and this region's new retentions, to the policy.
func (replica *Replica) observeRetention(entry *appliedEntry) {
	state, origin := &replica.retention, volume.Region(entry.Region)
	for _, requested := range entry.GetAcquire().GetRetentions() {
		root := volume.InodeID(requested.Root)
		if origin == replica.Region && replica.state.Leases.GetRetention(root, origin) != nil && state.policy.SetRetained(root, true, entry.now) {
			replica.Metrics.retainedSubtrees.Inc()
		}
	}
	if entry.GetOperation() == nil || state.policy.IsIdle() {
		return
	}
	for _, change := range entry.Changes {
		// The owner confirms a write with or without a lease.
		if replica.state.GetOwner(change.Chain) != replica.Region {
			state.policy.RecordWrite(retention.Write{
				Chain: change.Chain, Region: origin, Session: volume.SessionID(entry.GetOperation().Session), OtherHolders: change.Holders.Without(replica.Region),
			}, state.lag.GetLag(), entry.now)
		}
	}
}

// observeUncoveredKeys reports to the policy how many names of the written directories were cached under the leases that entry revoked.
func (replica *Replica) observeUncoveredKeys(entry *appliedEntry, keys []volume.Key) {
	if entry.GetOperation() == nil {
		return
	}
	nameCounts := map[volume.InodeID]int{}
	for _, key := range keys {
		if key.Kind == volume.KindName {
			nameCounts[key.Inode]++
		}
	}
	for _, change := range entry.Changes {
		directory := change.Key.Inode
		if change.Key.Kind == volume.KindInode {
			directory = change.Chain.GetParent()
		}
		if count := nameCounts[directory]; count > 0 {
			replica.retention.policy.ExpectReads(directory, count, entry.now)
			delete(nameCounts, directory)
		}
	}
}

// maintainRetentions runs once per tick.
func (replica *Replica) maintainRetentions(now time.Time) {
	const ticksPerPlan, ticksPerPrune = 2, 20
	state, tickCount := &replica.retention, replica.schedule.tickCount
	state.policy.Topology = retention.Topology{RoundTrips: replica.GetRoundTrips(), Leader: replica.role.LeaderRegion}
	var peerIndex uint64
	for region := range volume.AllRegions.Without(replica.Region).All() {
		peerIndex = max(peerIndex, replica.progress.peers.reports[region].GetAppliedIndex())
	}
	if state.lag.Observe(replica.appliedIndex, peerIndex, now); state.lag.IsExcessive() {
		state.lagTime = now
	}
	if tickCount%ticksPerPlan != 0 {
		return
	}
	roots := replica.state.Leases.ListRetainedRoots(replica.Region)
	if tickCount%ticksPerPrune == 0 {
		state.policy.Prune(roots, now)
	}
	if replica.hasLease(now) {
		replica.returnRetentions(roots, now)
	}
}
