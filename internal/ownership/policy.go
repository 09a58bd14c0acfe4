package ownership

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// concentrationPercent is the part of a subtree's writes at which one child is judged in its stead.
	concentrationPercent = 90
	// calmBucketCount is the time without a contest that takes one move off a subtree's count.
	calmBucketCount = 30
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
	// children lists the nodes without a record that have enough writes to be judged.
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
	for inode, current := range traffic.nodes {
		hasRecord := records.Get(inode) != nil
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
			plan.evaluate(root, record, 0)
		}
	}
	if record := records.Get(DefaultInode); volume.Region(record.Home) != hub {
		plan.Moves = append(plan.Moves, &metapb.SetRecord{ExpectedVersion: record.Version, Record: &metapb.Record{Home: uint32(hub)}})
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

func (plan *Plan) getHistory(current *node) *history {
	series := &history{}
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

func (plan *Plan) judge(current *node, series *history, record *metapb.Record) verdict {
	minCount := int32(minWriteCount)
	if record.Reason == metapb.Reason_REASON_SHARED {
		minCount = minSharedWriteCount
	}
	recent := judgeTraffic(series, baseWindow, minCount)
	if recent.isDominated && uint32(recent.region) != record.Home {
		current.lastContestBucket = plan.traffic.bucket
	} else if current.moveCount > 0 && plan.traffic.bucket-current.lastContestBucket >= calmBucketCount {
		current.moveCount, current.lastContestBucket = current.moveCount-1, plan.traffic.bucket
	}
	if window := getWindow(current.moveCount); window > baseWindow {
		return judgeTraffic(series, window, minCount)
	}
	return recent
}

// evaluate plans the moves in the subtree of current, which record governs, and reports whether there are any.
func (plan *Plan) evaluate(current *node, record *metapb.Record, depth int) (isMoved bool) {
	if current.isForeign || depth == maxDepth {
		return false
	}
	series := plan.getHistory(current)
	result := plan.judge(current, series, record)
	isMovable := current.inode != volume.RootInode
	if isMovable && result.isDominated && uint32(result.region) != record.Home && plan.isWholeSubtree(current, series, result, record) {
		plan.move(current, record, result.region, metapb.Reason_REASON_TRAFFIC)
		return true
	}
	// A mix may be the sum of children that each have one region, so they go first.
	for _, child := range plan.children[current.inode] {
		isMoved = plan.evaluate(child, record, depth+1) || isMoved
	}
	isShared := volume.Region(record.Home) == plan.hub && record.Reason == metapb.Reason_REASON_SHARED
	if isMovable && !isMoved && result.isMixed && !isShared && plan.isWholeSubtree(current, series, result, record) {
		plan.move(current, record, plan.hub, metapb.Reason_REASON_SHARED)
		return true
	}
	return isMoved
}

// isWholeSubtree reports whether result is about current itself: no single child
// accounts for it, and no child that would move along contradicts it.
func (plan *Plan) isWholeSubtree(current *node, series *history, result verdict, record *metapb.Record) bool {
	getWeight := func(series *history) int64 {
		counts := series.sum(0, result.window)
		if result.isDominated {
			return int64(counts[result.region])
		}
		return int64(counts.GetTotal())
	}
	weight := getWeight(series)
	return !slices.ContainsFunc(plan.children[current.inode], func(child *node) bool {
		childSeries := plan.getHistory(child)
		if getWeight(childSeries)*100 >= weight*concentrationPercent {
			return true
		}
		// A child whose writers left long ago has no say, so only the parent's own window counts.
		own := judgeTraffic(childSeries, result.window, minWriteCount)
		home := plan.hub
		if result.isDominated {
			home = result.region
		}
		return own.isDominated && own.window == result.window && uint32(own.region) == record.Home && own.region != home
	})
}

func (plan *Plan) move(current *node, record *metapb.Record, home volume.Region, reason metapb.Reason) {
	if uint32(home) != record.Home {
		current.moveCount++
		current.lastContestBucket = plan.traffic.bucket
	}
	plan.Moves = append(plan.Moves, &metapb.SetRecord{
		Inode: uint64(current.inode), ExpectedVersion: record.Version, Record: &metapb.Record{Home: uint32(home), Reason: reason},
	})
}
