package shard

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/ownership"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// sweepBatchSize bounds the records that one round compares with their parents.
	sweepBatchSize = 1024
	// comparisonBatchSize bounds the records that are compared at one hold of the mutex.
	comparisonBatchSize = 64
	// sweepInterval is the time between sweeps when no parent has moved.
	sweepInterval = 15 * time.Second
	// maxRoundHandoffCount bounds the handoffs of one round.
	maxRoundHandoffCount = 1024
	// exportPeriod is the time for which a subtree that left its parent's assigned region still counts toward the parent, which may be about to follow.
	exportPeriod = 10 * time.Second
)

// migrationState is the leader's input to the ownership policy. A new leader starts afresh.
type migrationState struct {
	// traffic is nil unless the replica leads.
	traffic   *ownership.Traffic
	startTime time.Time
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
}

// ownershipRound is one run of the policy.
type ownershipRound struct {
	plan *ownership.Plan
	// inodes are to be compared with their parents, and requests ask other shards about those parents.
	inodes   []volume.InodeID
	requests map[volume.ShardID]*metapb.TrafficRequest
}

// TrafficExchanger sends request to a replica of request.Shard.
type TrafficExchanger func(ctx context.Context, request *metapb.TrafficRequest) (*metapb.TrafficResponse, error)

// countWrite adds a client's operation to the traffic of each directory that it changed, or else of its inode.
// A rename waits for the owners of both its directories, so it counts toward both.
func (replica *Replica) countWrite(entry *appliedEntry) {
	if replica.migration.traffic == nil || entry.GetOperation() == nil || entry.GetOperation().GetNamespace().GetResolution() != nil {
		return
	}
	isCounted := false
	for _, change := range entry.Changes {
		if change.Key.Kind == volume.KindListing {
			replica.recordWrite(change.Chain, volume.Region(entry.Region))
			isCounted = true
		}
	}
	if !isCounted {
		replica.recordWrite(entry.Changes[0].Chain, volume.Region(entry.Region))
	}
}

// recordWrite counts an acting owner's write for the assigned region that it stands in for. That
// region's mounts work through it, and their subtrees should not have to move twice.
func (replica *Replica) recordWrite(chain shardstate.Chain, origin volume.Region) {
	if _, record := replica.state.Records.Find(chain); replica.state.Regions.GetOwner(volume.Region(record.AssignedRegion)) == origin {
		origin = volume.Region(record.AssignedRegion)
	}
	var counts ownership.Counts
	counts[origin] = 1
	replica.migration.traffic.Record(chain, counts)
}

// MigrateOwnership runs one round of the ownership policy, if the replica leads. The caller runs one round per ownership.BucketDuration.
func (replica *Replica) MigrateOwnership(ctx context.Context, hub volume.Region, exchange TrafficExchanger) {
	// A replica that has lost its state meanwhile skips the rest of the round.
	var round *ownershipRound
	if replica.withState(func() { round = replica.planOwnership(hub, time.Now()) }) != nil || round == nil {
		return
	}
	for inodes := range slices.Chunk(round.inodes, comparisonBatchSize) {
		_ = replica.withState(func() { replica.compareWithParents(round, inodes, time.Now()) })
	}
	for id, request := range round.requests {
		if response, err := exchange(ctx, request); err == nil && len(response.ParentRecords) == len(request.Children) {
			_ = replica.withState(func() { replica.followForeignParents(id, request, response, time.Now()) })
		}
	}
}

// planOwnership proposes the handoffs that the traffic calls for. It returns nil unless the replica leads.
func (replica *Replica) planOwnership(hub volume.Region, now time.Time) *ownershipRound {
	migration := &replica.migration
	if !replica.role.IsLeader {
		*migration = migrationState{}
		return nil
	}
	if migration.traffic == nil {
		*migration = migrationState{
			traffic: ownership.NewTraffic(), startTime: now, activeTimes: map[volume.InodeID]time.Time{},
			parentAssignedRegions: map[volume.InodeID]uint32{}, parentHandoffs: map[volume.ShardID]uint64{},
		}
	}
	migration.traffic.Advance(replica.state.Records)
	plan := migration.traffic.PlanMoves(replica.state.Records, hub)
	for _, move := range plan.Moves[:min(len(plan.Moves), maxRoundHandoffCount)] {
		replica.proposeHandoff(move, now)
	}
	for _, inode := range plan.Active {
		migration.activeTimes[inode] = now
	}

	requests := map[volume.ShardID]*metapb.TrafficRequest{}
	for id := range migration.parentHandoffs {
		requests[id] = &metapb.TrafficRequest{Shard: uint32(id)}
	}
	inodes := slices.Concat(replica.takeSweepBatch(now), plan.Active, slices.Collect(maps.Keys(plan.Tops)))
	slices.Sort(inodes)
	return &ownershipRound{plan: plan, inodes: slices.Compact(inodes), requests: requests}
}

// compareWithParents makes inodes follow their parents in this shard, and adds those with a parent in another to the round's requests.
func (replica *Replica) compareWithParents(round *ownershipRound, inodes []volume.InodeID, now time.Time) {
	requests := round.requests
	for _, inode := range inodes {
		parent, isFound := replica.state.GetParent(replica.store, inode)
		switch {
		case !isFound || parent == 0 || parent == inode:
		case parent.Shard() == replica.id:
			chain, _ := replica.state.GetChain(replica.store, parent)
			_, parentRecord := replica.state.Records.Find(chain)
			replica.followParent(inode, parentRecord, false, now)
		default:
			if requests[parent.Shard()] == nil {
				requests[parent.Shard()] = &metapb.TrafficRequest{Shard: uint32(parent.Shard())}
			}
			request := requests[parent.Shard()]
			request.Children = append(request.Children, replica.exportTraffic(inode, parent, round.plan, now))
		}
	}
}

func (replica *Replica) takeSweepBatch(now time.Time) []volume.InodeID {
	migration, records := &replica.migration, replica.state.Records
	if len(migration.sweep) == 0 && (migration.isSweepDue || now.Sub(migration.sweepTime) >= sweepInterval) {
		migration.sweepTime, migration.isSweepDue = now, false
		for inode := range records.All() {
			if inode != ownership.DefaultInode {
				migration.sweep = append(migration.sweep, inode)
			}
		}
		maps.DeleteFunc(migration.activeTimes, func(inode volume.InodeID, _ time.Time) bool { return records.Get(inode) == nil })
		maps.DeleteFunc(migration.parentAssignedRegions, func(inode volume.InodeID, _ uint32) bool { return records.Get(inode) == nil })
	}
	count := min(len(migration.sweep), sweepBatchSize)
	batch := migration.sweep[:count]
	migration.sweep = migration.sweep[count:]
	return batch
}

// exportTraffic describes a top of this shard to the shard of its parent. Its writes count there unless it has gone its own way.
func (replica *Replica) exportTraffic(inode, parent volume.InodeID, plan *ownership.Plan, now time.Time) *metapb.ChildTraffic {
	child := &metapb.ChildTraffic{Child: uint64(inode), Parent: uint64(parent)}
	counts, isActive := plan.Tops[inode]
	record := replica.state.Records.Get(inode)
	parentAssignedRegion, isKnown := replica.migration.parentAssignedRegions[inode]
	isSplit := record != nil && isKnown && record.AssignedRegion != parentAssignedRegion && now.Sub(time.Unix(0, record.ChangedUnixNanoseconds)) > exportPeriod
	if isActive && !isSplit {
		for _, count := range counts {
			child.WriteCounts = append(child.WriteCounts, uint32(count))
		}
	}
	return child
}

func (replica *Replica) followForeignParents(id volume.ShardID, request *metapb.TrafficRequest, response *metapb.TrafficResponse, now time.Time) {
	migration := &replica.migration
	if migration.traffic == nil {
		return
	}
	if last, isKnown := migration.parentHandoffs[id]; !isKnown || last != response.LastHandoffIndex {
		migration.parentHandoffs[id], migration.isSweepDue = response.LastHandoffIndex, true
	}
	for position, child := range request.Children {
		migration.parentAssignedRegions[volume.InodeID(child.Child)] = response.ParentRecords[position].AssignedRegion
		replica.followParent(volume.InodeID(child.Child), response.ParentRecords[position], true, now)
	}
}

func (replica *Replica) followParent(inode volume.InodeID, parent *metapb.OwnershipRecord, isTop bool, now time.Time) {
	migration, record := &replica.migration, replica.state.Records.Get(inode)
	if record == nil {
		return
	}
	idleTime := min(now.Sub(migration.startTime), now.Sub(migration.activeTimes[inode]), now.Sub(time.Unix(0, record.ChangedUnixNanoseconds)))
	child := ownership.Child{Inode: inode, Record: record, Parent: parent, IsTop: isTop, IdleTime: idleTime}
	if change := migration.traffic.PlanFollow(child); change != nil {
		replica.proposeHandoff(change, now)
	}
}

func (replica *Replica) proposeHandoff(change *metapb.SetRecord, now time.Time) {
	if replica.proposals.isFull() {
		return
	}
	command := &metapb.Command{Kind: &metapb.Command_SetRecord{SetRecord: change}}
	replica.propose(&metapb.LogEntry{Kind: &metapb.LogEntry_Command{Command: command}}, &proposal{
		isAbandoned: func() bool { return !replica.role.IsLeader },
	}, now)
}

// observeHandoff notes an applied change of a record, which subtrees below it may follow.
func (replica *Replica) observeHandoff(entry *appliedEntry) {
	if change := entry.GetCommand().GetSetRecord(); change != nil && entry.Command.Errno == 0 {
		replica.lastHandoffIndex, replica.migration.isSweepDue = entry.index, true
		if entry.Incarnation == replica.incarnation && len(entry.Losses) > 0 {
			replica.Metrics.handoffs.Inc()
		}
	}
}

// ExchangeTraffic counts the writes below children that other shards store, and returns the records of their parents.
func (replica *Replica) ExchangeTraffic(request *metapb.TrafficRequest) (response *metapb.TrafficResponse, err error) {
	err = replica.withState(func() {
		response = &metapb.TrafficResponse{LastHandoffIndex: replica.lastHandoffIndex}
		for _, child := range request.Children {
			chain, isFound := replica.state.GetChain(replica.store, volume.InodeID(child.Parent))
			_, record := replica.state.Records.Find(chain)
			response.ParentRecords = append(response.ParentRecords, record)
			if isFound && replica.migration.traffic != nil && len(child.WriteCounts) == volume.RegionCount {
				var counts ownership.Counts
				for region, count := range child.WriteCounts {
					counts[region] = int32(count)
				}
				replica.migration.traffic.Record(slices.Insert(chain, 0, volume.InodeID(child.Child)), counts)
			}
		}
	})
	return response, err
}
