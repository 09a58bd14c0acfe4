package shard

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxHistoryCount bounds the directories with a history. The others are listed in full.
	maxHistoryCount = 1024
	// A history forgets its older half once it has maxHistoryChangeCount changes, or all have maxTotalChangeCount together.
	maxHistoryChangeCount, maxTotalChangeCount = 8192, 64 << 10
	// historyIdleTime is the time without a listing after which a history is dropped.
	historyIdleTime = time.Minute
)

// listingHistories records which names change in directories that are listed while they are being written.
// It is not replicated: log indexes mean the same on every replica, and a listing without a history is a full one.
type listingHistories struct {
	byDirectory map[volume.InodeID]*listingHistory
	changeCount int
}

// listingHistory has every change of a directory's names after startIndex, in log order.
type listingHistory struct {
	startIndex uint64
	changes    []nameChange
	useTime    time.Time
}

type nameChange struct {
	index uint64
	name  string
}

func newListingHistories() listingHistories {
	return listingHistories{byDirectory: map[volume.InodeID]*listingHistory{}}
}

// use returns the history of directory, which starts at appliedIndex if it is new, or nil if there are too many.
func (histories *listingHistories) use(directory volume.InodeID, appliedIndex uint64, now time.Time) *listingHistory {
	history := histories.byDirectory[directory]
	if history == nil {
		if len(histories.byDirectory) == maxHistoryCount {
			return nil
		}
		history = &listingHistory{startIndex: appliedIndex}
		histories.byDirectory[directory] = history
	}
	history.useTime = now
	return history
}

func (histories *listingHistories) recordChanges(changes []shardstate.Change, index uint64) {
	for _, change := range changes {
		history := histories.byDirectory[change.Key.Inode]
		if history == nil || change.Key.Kind != volume.KindName {
			continue
		}
		history.changes = append(history.changes, nameChange{index, change.Key.Name})
		histories.changeCount++
		if len(history.changes) >= maxHistoryChangeCount {
			histories.forgetOlderHalf(history)
		}
	}
	if histories.changeCount >= maxTotalChangeCount {
		for _, history := range histories.byDirectory {
			histories.forgetOlderHalf(history)
		}
	}
}

func (histories *listingHistories) forgetOlderHalf(history *listingHistory) {
	if count := len(history.changes) / 2; count > 0 {
		history.startIndex, history.changes = history.changes[count-1].index, slices.Clone(history.changes[count:])
		histories.changeCount -= count
	}
}

func (histories *listingHistories) prune(now time.Time) {
	maps.DeleteFunc(histories.byDirectory, func(_ volume.InodeID, history *listingHistory) bool {
		isIdle := now.Sub(history.useTime) >= historyIdleTime
		if isIdle {
			histories.changeCount -= len(history.changes)
		}
		return isIdle
	})
}

// listChangedNames returns the names that have changed after baseIndex, in byte order. history may be nil.
func (history *listingHistory) listChangedNames(baseIndex uint64) (names []string, isKnown bool) {
	if history == nil || baseIndex < history.startIndex {
		return nil, false
	}
	start := sort.Search(len(history.changes), func(position int) bool { return history.changes[position].index > baseIndex })
	for _, change := range history.changes[start:] {
		names = append(names, change.name)
	}
	slices.Sort(names)
	return slices.Compact(names), true
}
