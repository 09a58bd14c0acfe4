package ownership

import (
	"maps"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// concentrationPercent is the part of a subtree's writes at which one child is classified instead.
	concentrationPercent = 90
	// mixedBucketCount is the time for which a mix must last before it is acted on. The work
	// passing from one region to another looks mixed for a moment, at a few writes a second.
	mixedBucketCount = 4
	// moveDecayBucketCount is the time without contention that takes one move off a subtree's count.
	moveDecayBucketCount = 30
	// maxMoveCount is the number of recent moves after which a contended subtree waits at the hub.
	maxMoveCount = 3
)

// Plan is one evaluation of a shard's traffic.
type Plan struct {
	// Moves are the handoffs to propose.
	Moves []*metapb.SetRecord
	// Tops holds the writes of the last bucket below each inode at the top of the shard, other than those under further records.
	Tops map[volume.InodeID]Counts
	// Active lists the inodes with a record and with writes in the last bucket.
	Active []volume.InodeID

	traffic *Traffic
	records *Records
	hub     volume.Region
	// children lists the nodes without a record that have enough writes to be classified.
	children map[volume.InodeID][]*node
	// split lists, for each node, its nearest descendants with a record. Their writes do not count toward it.
	split map[volume.InodeID][]*node
}

// PlanMoves returns the handoffs that the traffic calls for. A subtree moves to a
// region that does most of its work, or else to hub. The record goes on the
// deepest inode that contains that work, so that siblings stay where they are.
func (traffic *Traffic) PlanMoves(records *Records, hub volume.Region) *Plan {
	plan := &Plan{
		Tops: map[volume.InodeID]Counts{}, traffic: traffic, records: records, hub: hub,
		children: map[volume.InodeID][]*node{}, split: map[volume.InodeID][]*node{},
	}
	var roots []*node
	for _, inode := range slices.Sorted(maps.Keys(traffic.candidates)) {
		current, hasRecord := traffic.candidates[inode], records.Get(inode) != nil
		if hasRecord {
			plan.addSplit(current)
		}
		if total := traffic.getRecent(current, historyLength); hasRecord || current.parent == 0 {
			roots = append(roots, current)
		} else if total.GetTotal() >= minWriteCount {
			plan.children[current.parent] = append(plan.children[current.parent], current)
		}
	}
	for _, root := range roots {
		if last := traffic.getRecent(root, 1); last.GetTotal() > 0 {
			if records.Get(root.inode) != nil {
				plan.Active = append(plan.Active, root.inode)
			}
			if root.parent == 0 {
				plan.Tops[root.inode] = plan.getHistory(root)[0]
			}
		}
		total := traffic.getRecent(root, historyLength)
		if _, record := records.Find([]volume.InodeID{root.inode}); !record.IsPinned && total.GetTotal() >= minWriteCount {
			plan.evaluate(root, record, root.moveBucket, 0)
		}
	}
	if record := records.Get(DefaultInode); volume.Region(record.AssignedRegion) != hub {
		plan.Moves = append(plan.Moves, &metapb.SetRecord{ExpectedVersion: record.Version, Record: &metapb.OwnershipRecord{AssignedRegion: uint32(hub)}})
	}
	return plan
}

// maxDepth bounds a walk of the nodes. Parents are as of each node's last write, so renames can leave a cycle among them.
const maxDepth = 256

func (plan *Plan) addSplit(descendant *node) {
	ancestor := plan.traffic.nodes[descendant.parent]
	for depth := 0; ancestor != nil && depth < maxDepth; depth++ {
		plan.split[ancestor.inode] = append(plan.split[ancestor.inode], descendant)
		if plan.records.Get(ancestor.inode) != nil {
			return
		}
		ancestor = plan.traffic.nodes[ancestor.parent]
	}
}

func (plan *Plan) getHistory(current *node) *trafficHistory {
	series := &trafficHistory{}
	plan.traffic.addHistory(series, current, 1)
	for _, descendant := range plan.split[current.inode] {
		plan.traffic.addHistory(series, descendant, -1)
	}
	// A descendant that was renamed into the subtree brings writes that were never counted here.
	for age := range series {
		for region := range series[age] {
			series[age][region] = max(series[age][region], 0)
		}
	}
	return series
}

// classifySubtree returns the traffic class of current, from as much evidence as its recent moves call for.
// isOscillating means that it has moved too often to follow yet another region.
func (plan *Plan) classifySubtree(current *node, series *trafficHistory, record *metapb.OwnershipRecord) (result trafficClass, isOscillating bool) {
	minCount := int32(minWriteCount)
	if record.Reason == metapb.Reason_REASON_SHARED {
		minCount = minSharedWriteCount
	}
	recent := classifyTraffic(series, baseWindow, minCount)
	isContended := recent.isDominated && uint32(recent.region) != record.AssignedRegion
	if isContended {
		current.lastContentionBucket = plan.traffic.bucket
	} else if current.moveCount > 0 && plan.traffic.bucket-current.lastContentionBucket >= moveDecayBucketCount {
		current.moveCount, current.lastContentionBucket = current.moveCount-1, plan.traffic.bucket
	}
	if isContended && current.moveCount >= maxMoveCount && volume.Region(record.AssignedRegion) != plan.hub {
		return recent, true
	}
	if window := getWindow(current.moveCount); window > baseWindow {
		return classifyTraffic(series, window, minCount), false
	}
	return recent, false
}

// evaluate plans the moves in the subtree of current, which record governs, and reports whether there are any.
// moveBucket is when the policy last set record.
func (plan *Plan) evaluate(current *node, record *metapb.OwnershipRecord, moveBucket int64, depth int) (isMoved bool) {
	if current.isForeign || depth == maxDepth {
		return false
	}
	series := plan.getHistory(current)
	result, isOscillating := plan.classifySubtree(current, series, record)
	if depth > 0 && int64(result.window) > plan.traffic.bucket-moveBucket {
		// A slow child's window still shows the writers that its parent has just moved away from.
		result = trafficClass{}
	}
	isMovable := current.inode != volume.RootInode
	if isMovable && isOscillating && result.isDominated && plan.isWholeSubtree(current, series, result, record) {
		plan.move(current, record, plan.hub, metapb.Reason_REASON_SHARED)
		return true
	}
	if isMovable && (plan.moveToDominant(current, series, result, record) || plan.followChildren(current, series, result, record)) {
		return true
	}
	if isMovable && plan.isAboutToMove(current, series, record) {
		return false
	}
	// A mix may be the sum of children that each have one region, so they go first.
	for _, child := range plan.children[current.inode] {
		// Otherwise the children would make the moves that their parent is too damped to make.
		if current.moveCount > child.moveCount {
			child.moveCount, child.lastContentionBucket = current.moveCount, current.lastContentionBucket
		}
		isMoved = plan.evaluate(child, record, moveBucket, depth+1) || isMoved
	}
	if !result.isMixed || isMoved || !plan.isWholeSubtree(current, series, result, record) {
		current.mixedCount = 0
		return isMoved
	}
	current.mixedCount++
	isShared := volume.Region(record.AssignedRegion) == plan.hub && record.Reason == metapb.Reason_REASON_SHARED
	if isMovable && !isShared && current.mixedCount >= mixedBucketCount {
		plan.move(current, record, plan.hub, metapb.Reason_REASON_SHARED)
		return true
	}
	return false
}

func (plan *Plan) moveToDominant(current *node, series *trafficHistory, result trafficClass, record *metapb.OwnershipRecord) bool {
	if !result.isDominated || uint32(result.region) == record.AssignedRegion || !plan.isWholeSubtree(current, series, result, record) {
		return false
	}
	plan.move(current, record, result.region, metapb.Reason_REASON_TRAFFIC)
	return true
}

// isAboutToMove reports whether the newer half of the window already shows that all of current has
// another region. Children that crossed the threshold a bucket sooner would each get a needless record.
func (plan *Plan) isAboutToMove(current *node, series *trafficHistory, record *metapb.OwnershipRecord) bool {
	newer := series.sum(0, baseWindow/2)
	trend := trafficClass{isDominated: true, region: newer.getTop(), window: baseWindow / 2}
	return newer.GetTotal() >= minWriteCount && newer.hasShare(trend.region, dominantPercent) &&
		uint32(trend.region) != record.AssignedRegion && plan.isWholeSubtree(current, series, trend, record)
}

// followChildren moves a directory whose own writes say nothing, because several children
// moved first. At a few writes a second it is chance whether they or the directory have enough evidence sooner.
func (plan *Plan) followChildren(current *node, series *trafficHistory, result trafficClass, record *metapb.OwnershipRecord) bool {
	moved := slices.DeleteFunc(slices.Clone(plan.split[current.inode]), func(descendant *node) bool {
		return descendant.parent != current.inode || descendant.moveBucket == 0 || plan.traffic.bucket-descendant.moveBucket > moveDecayBucketCount
	})
	if len(moved) == 0 || result.isMixed || (result.isDominated && uint32(result.region) == record.AssignedRegion) {
		return false
	}
	combined, moveCount := *series, current.moveCount
	for _, child := range moved {
		plan.traffic.addHistory(&combined, child, 1)
		moveCount = max(moveCount, child.moveCount-1)
	}
	result = classifyTraffic(&combined, getWindow(moveCount), minWriteCount)
	isConcentrated := func(child *node) bool {
		var childSeries trafficHistory
		plan.traffic.addHistory(&childSeries, child, 1)
		return getWeight(&childSeries, result)*100 >= getWeight(&combined, result)*concentrationPercent
	}
	return !slices.ContainsFunc(moved, isConcentrated) && plan.moveToDominant(current, &combined, result, record)
}

// getWeight returns the writes of series that support result.
func getWeight(series *trafficHistory, result trafficClass) int64 {
	counts := series.sum(0, result.window)
	if result.isDominated {
		return int64(counts[result.region])
	}
	return int64(counts.GetTotal())
}

// isWholeSubtree reports whether result is about current itself: no single child accounts for
// it, no child that would move along contradicts it, and a mix is not just children with one region each.
func (plan *Plan) isWholeSubtree(current *node, series *trafficHistory, result trafficClass, record *metapb.OwnershipRecord) bool {
	weight, remainder := getWeight(series, result), series.sum(0, result.window)
	var localCount int32
	for _, child := range plan.children[current.inode] {
		childSeries := plan.getHistory(child)
		if getWeight(childSeries, result)*100 >= weight*concentrationPercent {
			return false
		}
		counts := childSeries.sum(0, result.window)
		if counts.GetTotal() < minWriteCount {
			continue
		}
		if result.isDominated && counts.hasShare(volume.Region(record.AssignedRegion), mixedPercent) {
			return false
		}
		remainder.add(counts, -1)
		localCount += counts[counts.getTop()]
	}
	return result.isDominated || int64(localCount+remainder[remainder.getTop()])*100 < weight*mixedPercent
}

func (plan *Plan) move(current *node, record *metapb.OwnershipRecord, assignedRegion volume.Region, reason metapb.Reason) {
	if uint32(assignedRegion) != record.AssignedRegion {
		current.moveCount++
		current.lastContentionBucket = plan.traffic.bucket
	}
	current.moveBucket = plan.traffic.bucket
	plan.Moves = append(plan.Moves, &metapb.SetRecord{
		Inode: uint64(current.inode), ExpectedVersion: record.Version, Record: &metapb.OwnershipRecord{AssignedRegion: uint32(assignedRegion), Reason: reason},
	})
}
