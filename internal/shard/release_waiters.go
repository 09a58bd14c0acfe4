package shard

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// waiterIndex holds the waiters of a releaseTable by the event that they await, so that an Advance visits only those that it may release.
// It affects only speed: isReleased decides each release, and each tick visits every waiter.
type waiterIndex struct {
	// due holds the waiters that the next pass visits.
	due []*waiter
	// unreported holds those that await a report of the region, in order of the awaited index.
	unreported [volume.RegionCount][]*waiter
	// recalling holds those that await the end of an entry's recalls in a region.
	recalling  map[regionEntry][]*waiter
	count      int
	lastNumber uint64
}

type regionEntry struct {
	region volume.Region
	index  uint64
}

// getAwaited returns the requirement that isReleased has found unmet.
func (pending *waiter) getAwaited() lease.Requirement {
	return pending.condition[len(pending.condition)-1]
}

// countUnreported returns the number of waiters in unreported[region] that await an entry up to index.
func (waiters *waiterIndex) countUnreported(region volume.Region, index uint64) int {
	unreported := waiters.unreported[region]
	return sort.Search(len(unreported), func(position int) bool { return unreported[position].getAwaited().Index > index })
}

// wakeReported makes the waiters due that await region's report of an entry up to index.
func (waiters *waiterIndex) wakeReported(region volume.Region, index uint64) {
	reported := waiters.unreported[region][:waiters.countUnreported(region, index)]
	waiters.due, waiters.unreported[region] = append(waiters.due, reported...), waiters.unreported[region][len(reported):]
	clear(reported)
}

// wakeRecalling makes the waiters due that await region's recalls for the entries at indexes.
func (waiters *waiterIndex) wakeRecalling(region volume.Region, indexes []uint64) {
	for _, index := range indexes {
		if recalling, isFound := waiters.recalling[regionEntry{region, index}]; isFound {
			waiters.due = append(waiters.due, recalling...)
			delete(waiters.recalling, regionEntry{region, index})
		}
	}
}

func (waiters *waiterIndex) wakeAll() {
	for region, unreported := range waiters.unreported {
		waiters.due, waiters.unreported[region] = append(waiters.due, unreported...), nil
	}
	for _, recalling := range waiters.recalling {
		waiters.due = append(waiters.due, recalling...)
	}
	clear(waiters.recalling)
}

// observeReport must follow each change of the report of region, a peer.
func (release *releaseTable) observeReport(region volume.Region, previous *metapb.Progress) {
	release.waiters.wakeRecalling(region, lease.SubtractIndexes(previous.GetBlockedIndexes(), release.peers.reports[region].GetBlockedIndexes()))
}

// getReportedIndex returns the index above which the last report of region, a peer, meets no requirement.
func (release *releaseTable) getReportedIndex(region volume.Region) uint64 {
	progress := release.peers.reports[region]
	return max(progress.GetAppliedIndex(), progress.GetBarrierIndex())
}

// isAwaitingRecall reports whether a recall for the entry that pending awaits is known to hold it back.
func (release *releaseTable) isAwaitingRecall(pending *waiter) bool {
	awaited := pending.getAwaited()
	if awaited.Region == release.self.region {
		return !awaited.IsCumulative && release.subleases.IsBlocking(awaited, pending.exemption)
	}
	_, isBlocked := slices.BinarySearch(release.peers.reports[awaited.Region].GetBlockedIndexes(), awaited.Index)
	return isBlocked
}

// insertWaiter indexes pending, for which isReleased has just returned false.
func (release *releaseTable) insertWaiter(pending *waiter) {
	waiters, awaited := &release.waiters, pending.getAwaited()
	switch region := awaited.Region; {
	case region != release.self.region && awaited.Index > release.getReportedIndex(region):
		waiters.unreported[region] = slices.Insert(waiters.unreported[region], waiters.countUnreported(region, awaited.Index), pending)
	case release.isAwaitingRecall(pending):
		if waiters.recalling == nil {
			waiters.recalling = map[regionEntry][]*waiter{}
		}
		key := regionEntry{region, awaited.Index}
		waiters.recalling[key] = append(waiters.recalling[key], pending)
	default:
		waiters.due = append(waiters.due, pending)
	}
}

// add reports whether pending is released. If not, a later takeReleased returns it, unless its client has left.
func (release *releaseTable) add(pending *waiter, view logView) (isReleased bool) {
	if pending.isAbandoned() {
		return false
	}
	if isReleased = release.isReleased(pending, view); !isReleased {
		release.waiters.count++
		release.waiters.lastNumber++
		pending.number = release.waiters.lastNumber
		release.insertWaiter(pending)
	}
	return isReleased
}

// takeReleased returns the waiters whose conditions are met, in the order in which they were added.
func (release *releaseTable) takeReleased(view logView) (released []*waiter) {
	waiters := &release.waiters
	waiters.wakeRecalling(release.self.region, release.subleases.TakeFinishedIndexes())
	for region := range volume.AllRegions.Without(release.self.region).All() {
		waiters.wakeReported(region, release.getReportedIndex(region))
	}
	if activeRegions := view.regions.GetActive(); activeRegions != release.activeRegions {
		release.activeRegions = activeRegions
		waiters.wakeAll()
	}
	due := waiters.due
	// Each visit appends at most one waiter, so it overwrites none that is still to be visited.
	waiters.due = due[:0]
	for _, pending := range due {
		switch {
		case pending.isAbandoned():
			waiters.count--
		case release.isReleased(pending, view):
			waiters.count--
			released = append(released, pending)
		default:
			release.insertWaiter(pending)
		}
	}
	clear(due[len(waiters.due):])
	slices.SortFunc(released, func(left, right *waiter) int { return cmp.Compare(left.number, right.number) })
	return released
}

func (release *releaseTable) hasWaiters() bool { return release.waiters.count > 0 }
