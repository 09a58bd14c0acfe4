package shard

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/ownership"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// sweepBatchSize bounds the records that one round compares with their parents.
	sweepBatchSize = 1024
	// sweepInterval is the time between sweeps when no parent has moved.
	sweepInterval = 15 * time.Second
	// maxRoundHandoffCount bounds the handoffs of one round.
	maxRoundHandoffCount = 1024
	// exportPeriod is the time for which a subtree that left its parent's assigned region still counts toward the parent, which may be about to follow.
	exportPeriod = 10 * time.Second
	// maxUncountedWriteCount bounds the writes that wait for the next round. Further ones are ignored.
	maxUncountedWriteCount = 256 << 10
)

// migrationPlanner is the leader's input to the ownership policy, and returns the handoffs that it calls for. A new leader has no history.
type migrationPlanner struct {
	shard     volume.ShardID
	startTime time.Time
	// trafficMu guards traffic, which OwnershipRound.Plan updates beside the replica.
	trafficMu sync.Mutex
	traffic   *ownership.Traffic
	// uncountedWrites have been applied since the last round started.
	uncountedWrites []subtreeWrites
	// busyInodes had the most writes in the last round.
	busyInodes []volume.InodeID
	// activeTimes holds the last write seen below each record.
	activeTimes map[volume.InodeID]time.Time
	// parentAssignedRegions holds the assigned region of the foreign parent of each active top.
	parentAssignedRegions map[volume.InodeID]uint32
	// parentHandoffs holds the last handoff seen in each shard that has a parent of a top.
	parentHandoffs map[volume.ShardID]uint64
	// sweep lists the records that are still to be compared with their parents.
	sweep      []volume.InodeID
	sweepTime  time.Time
	isSweepDue bool
	pins       pinScan
}

// subtreeWrites are writes to the first inode of chain.
type subtreeWrites struct {
	chain  shardstate.Chain
	counts ownership.Counts
}

func newMigrationPlanner(shard volume.ShardID, now time.Time) *migrationPlanner {
	return &migrationPlanner{
		shard: shard, traffic: ownership.NewTraffic(), startTime: now, activeTimes: map[volume.InodeID]time.Time{},
		parentAssignedRegions: map[volume.InodeID]uint32{}, parentHandoffs: map[volume.ShardID]uint64{}, pins: newPinScan(shard),
	}
}

// OwnershipRound is one run of the ownership policy.
type OwnershipRound struct {
	planner *migrationPlanner
	records *ownership.Records
	writes  []subtreeWrites
	// Plan sets these.
	plan       *ownership.Plan
	busyInodes []volume.InodeID
	// Inodes are to be passed to CompareWithParents, which adds to Requests the questions about parents in other shards.
	Inodes   []volume.InodeID
	Requests map[volume.ShardID]*metapb.TrafficRequest
}

// Plan counts the round's writes and evaluates the traffic. That takes milliseconds, so it may run concurrently with the replica's events.
func (round *OwnershipRound) Plan(hub volume.Region) {
	round.planner.trafficMu.Lock()
	defer round.planner.trafficMu.Unlock()
	traffic := round.planner.traffic
	for _, writes := range round.writes {
		traffic.Record(writes.chain, writes.counts)
	}
	round.records.View(func() {
		traffic.Advance(round.records)
		round.plan = traffic.PlanMoves(round.records, hub)
	})
	round.busyInodes = traffic.GetBusiest(maxReportedCount)
}

func (round *OwnershipRound) getRequest(shard volume.ShardID) *metapb.TrafficRequest {
	if round.Requests[shard] == nil {
		round.Requests[shard] = &metapb.TrafficRequest{Shard: uint32(shard)}
	}
	return round.Requests[shard]
}

// countWrite adds a client's operation to the traffic of each directory that it changed, or else of its inode.
// A rename waits for the owners of both its directories, so it counts toward both.
func (planner *migrationPlanner) countWrite(state *shardstate.State, entry *appliedEntry) {
	if entry.GetOperation() == nil || entry.GetOperation().GetNamespace().GetResolution() != nil {
		return
	}
	isCounted := false
	for _, change := range entry.Changes {
		if change.Key.Kind == volume.KindListing {
			planner.recordWrite(state, change.Chain, state.GetClientRegion(entry.LogEntry))
			isCounted = true
		}
	}
	if !isCounted {
		planner.recordWrite(state, entry.Changes[0].Chain, state.GetClientRegion(entry.LogEntry))
	}
}

// recordWrite counts a write from an acting owner's region for the assigned region.
// The subtrees of a failed region then stay assigned to it, and do not have to move twice.
func (planner *migrationPlanner) recordWrite(state *shardstate.State, chain shardstate.Chain, origin volume.Region) {
	if _, record := state.Records.Find(chain); state.Regions.GetOwner(volume.Region(record.AssignedRegion)) == origin {
		origin = volume.Region(record.AssignedRegion)
	}
	var counts ownership.Counts
	counts[origin] = 1
	planner.addWrites(chain, counts)
}

func (planner *migrationPlanner) addWrites(chain shardstate.Chain, counts ownership.Counts) {
	if len(planner.uncountedWrites) < maxUncountedWriteCount {
		planner.uncountedWrites = append(planner.uncountedWrites, subtreeWrites{chain, counts})
	}
}

func (planner *migrationPlanner) getWriteRates(inode volume.InodeID) []float64 {
	planner.trafficMu.Lock()
	defer planner.trafficMu.Unlock()
	return planner.traffic.GetRates(inode)
}

func (planner *migrationPlanner) startRound(records *ownership.Records) *OwnershipRound {
	round := &OwnershipRound{planner: planner, records: records, writes: planner.uncountedWrites, Requests: map[volume.ShardID]*metapb.TrafficRequest{}}
	planner.uncountedWrites = make([]subtreeWrites, 0, len(round.writes))
	return round
}

// adoptPlan sets the rest of round, and returns the handoffs that the traffic calls for.
func (planner *migrationPlanner) adoptPlan(records *ownership.Records, round *OwnershipRound, now time.Time) []*metapb.SetRecord {
	plan := round.plan
	planner.busyInodes = round.busyInodes
	for _, inode := range plan.Active {
		planner.activeTimes[inode] = now
	}
	for id := range planner.parentHandoffs {
		round.getRequest(id)
	}
	inodes := slices.Concat(planner.takeSweepBatch(records, now), plan.Active, slices.Collect(maps.Keys(plan.Tops)))
	slices.Sort(inodes)
	round.Inodes = slices.Compact(inodes)
	return plan.Moves[:min(len(plan.Moves), maxRoundHandoffCount)]
}

// compareWithParent returns the handoff, or nil, by which inode follows its parent. A parent in another shard is added to the round's requests.
func (planner *migrationPlanner) compareWithParent(state *shardstate.State, store kv.Reader, round *OwnershipRound, inode volume.InodeID, now time.Time) *metapb.SetRecord {
	planner.pins.observeRecord(inode, state.Records.Get(inode))
	parent, isFound := state.GetParent(store, inode)
	switch {
	case !isFound || parent == 0 || parent == inode:
	case parent.Shard() == planner.shard:
		chain, _ := state.GetChain(store, parent)
		_, parentRecord := state.Records.Find(chain)
		return planner.followParent(state.Records, inode, parentRecord, false, now)
	default:
		request := round.getRequest(parent.Shard())
		request.Children = append(request.Children, planner.exportTraffic(state.Records, inode, parent, round.plan, now))
	}
	return nil
}

func (planner *migrationPlanner) takeSweepBatch(records *ownership.Records, now time.Time) []volume.InodeID {
	if len(planner.sweep) == 0 && (planner.isSweepDue || now.Sub(planner.sweepTime) >= sweepInterval) {
		planner.sweepTime, planner.isSweepDue = now, false
		for inode := range records.All() {
			if inode != ownership.DefaultInode {
				planner.sweep = append(planner.sweep, inode)
			}
		}
		slices.Sort(planner.sweep)
		maps.DeleteFunc(planner.pins.scannedVersions, func(inode volume.InodeID, _ uint64) bool { return !records.Get(inode).GetIsPinned() })
		maps.DeleteFunc(planner.activeTimes, func(inode volume.InodeID, _ time.Time) bool { return records.Get(inode) == nil })
		maps.DeleteFunc(planner.parentAssignedRegions, func(inode volume.InodeID, _ uint32) bool { return records.Get(inode) == nil })
	}
	count := min(len(planner.sweep), sweepBatchSize)
	batch := planner.sweep[:count]
	planner.sweep = planner.sweep[count:]
	return batch
}

// exportTraffic describes a top of this shard to the shard of its parent. Its writes count there unless it has gone its own way.
func (planner *migrationPlanner) exportTraffic(records *ownership.Records, inode, parent volume.InodeID, plan *ownership.Plan, now time.Time) *metapb.ChildTraffic {
	child := &metapb.ChildTraffic{Child: uint64(inode), Parent: uint64(parent)}
	counts, isActive := plan.Tops[inode]
	record := records.Get(inode)
	parentAssignedRegion, isKnown := planner.parentAssignedRegions[inode]
	isSplit := record != nil && isKnown && record.AssignedRegion != parentAssignedRegion && now.Sub(time.Unix(0, record.ChangedUnixNanoseconds)) > exportPeriod
	if isActive && !isSplit {
		for _, count := range counts {
			child.WriteCounts = append(child.WriteCounts, uint32(count))
		}
	}
	return child
}

// followForeignParents returns the handoffs by which the children of request follow the records of response.
func (planner *migrationPlanner) followForeignParents(records *ownership.Records, request *metapb.TrafficRequest, response *metapb.TrafficResponse, now time.Time) (handoffs []*metapb.SetRecord) {
	id := volume.ShardID(request.Shard)
	planner.pins.acknowledge(request)
	if last, isKnown := planner.parentHandoffs[id]; !isKnown || last != response.LastHandoffIndex {
		planner.parentHandoffs[id], planner.isSweepDue = response.LastHandoffIndex, true
	}
	for position, child := range request.Children {
		inode, parent := volume.InodeID(child.Child), response.ParentRecords[position]
		planner.parentAssignedRegions[inode] = parent.AssignedRegion
		if handoff := planner.followParent(records, inode, parent, true, now); handoff != nil {
			handoffs = append(handoffs, handoff)
		}
	}
	return handoffs
}

func (planner *migrationPlanner) followParent(records *ownership.Records, inode volume.InodeID, parent *metapb.OwnershipRecord, isTop bool, now time.Time) *metapb.SetRecord {
	record := records.Get(inode)
	if record == nil {
		return nil
	}
	idleTime := min(now.Sub(planner.startTime), now.Sub(planner.activeTimes[inode]), now.Sub(time.Unix(0, record.ChangedUnixNanoseconds)))
	return planner.traffic.PlanFollow(ownership.Child{Inode: inode, Record: record, Parent: parent, IsTop: isTop, IdleTime: idleTime})
}

// importTraffic counts the writes below a child that another shard stores. chain is that of its parent.
func (planner *migrationPlanner) importTraffic(child *metapb.ChildTraffic, chain shardstate.Chain) {
	if len(child.WriteCounts) != volume.RegionCount {
		return
	}
	var counts ownership.Counts
	for region, count := range child.WriteCounts {
		counts[region] = int32(count)
	}
	planner.addWrites(slices.Insert(chain, 0, volume.InodeID(child.Child)), counts)
}
