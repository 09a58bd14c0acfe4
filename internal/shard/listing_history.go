package shard

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxHistoryCount bounds the directories with a history. The others are listed in full.
	maxHistoryCount = 1024
	// A history forgets its older half once it has maxHistoryChangeCount changes, or all have maxTotalChangeCount together.
	maxHistoryChangeCount, maxTotalChangeCount = 2 * maxDifferenceSize, 128 << 10
	// maxDifferenceSize bounds the names of a difference.
	maxDifferenceSize = 8192
	// minHistorySize names are kept however small the directory is.
	minHistorySize = 256
	// historyIdleTime is the time without a listing after which a history is dropped.
	historyIdleTime = time.Minute
)

// listingHistories records which names change in directories that are listed while they are being written.
// It is not replicated: log indexes mean the same on every replica, and a listing without a history is a full one.
type listingHistories struct {
	byDirectory map[volume.InodeID]*listingHistory
	changeCount int
}

// listingHistory has every name of a directory that has changed after startIndex.
//
// All consumers of a spool ask for nearly the same names. So each change is sorted and read from the store
// once, and not once per listing: that would make a backlog slow down the replica that has to drain it.
type listingHistory struct {
	startIndex uint64
	// sorted has each name once, in byte order. recent has the changes since the last listing, in log order.
	sorted, recent []nameChange
	useTime        time.Time
}

type nameChange struct {
	index uint64
	name  string
	// fact is nil until a listing has needed it. Responses share it.
	fact *metapb.NameState
}

func (history *listingHistory) getChangeCount() int { return len(history.sorted) + len(history.recent) }

func newListingHistories() listingHistories {
	return listingHistories{byDirectory: map[volume.InodeID]*listingHistory{}}
}

// isListed reports whether a client of this replica has recently listed directory while it was being written.
func (histories *listingHistories) isListed(directory volume.InodeID) bool {
	return histories.byDirectory[directory] != nil
}

// use returns the history of directory, which starts at appliedIndex if it is new, or nil if there are too many.
// It is ready for listChanges until the next entry applies.
func (histories *listingHistories) use(directory volume.InodeID, entryCount, appliedIndex uint64, now time.Time) *listingHistory {
	history := histories.byDirectory[directory]
	if history == nil {
		if len(histories.byDirectory) == maxHistoryCount {
			return nil
		}
		history = &listingHistory{startIndex: appliedIndex}
		histories.byDirectory[directory] = history
	}
	history.useTime = now
	histories.changeCount -= history.getChangeCount()
	history.mergeRecent()
	histories.changeCount += history.getChangeCount()
	// No difference is longer than the directory, and each listing scans the history.
	if uint64(len(history.sorted)) >= 2*max(entryCount, minHistorySize) {
		histories.forgetOlderHalf(history)
	}
	return history
}

func (histories *listingHistories) recordChanges(changes []shardstate.Change, index uint64) {
	for _, change := range changes {
		history := histories.byDirectory[change.Key.Inode]
		if history == nil || change.Key.Kind != volume.KindName {
			continue
		}
		history.recent = append(history.recent, nameChange{index: index, name: change.Key.Name})
		histories.changeCount++
		if history.getChangeCount() >= maxHistoryChangeCount {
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
	indexes := make([]uint64, 0, history.getChangeCount())
	for _, change := range slices.Concat(history.sorted, history.recent) {
		indexes = append(indexes, change.index)
	}
	if len(indexes) < 2 {
		return
	}
	slices.Sort(indexes)
	history.startIndex = indexes[len(indexes)/2-1]
	isForgotten := func(change nameChange) bool { return change.index <= history.startIndex }
	history.sorted = slices.Clone(slices.DeleteFunc(history.sorted, isForgotten))
	history.recent = slices.Clone(slices.DeleteFunc(history.recent, isForgotten))
	histories.changeCount -= len(indexes) - history.getChangeCount()
}

func (histories *listingHistories) prune(now time.Time) {
	maps.DeleteFunc(histories.byDirectory, func(_ volume.InodeID, history *listingHistory) bool {
		isIdle := now.Sub(history.useTime) >= historyIdleTime
		if isIdle {
			histories.changeCount -= history.getChangeCount()
		}
		return isIdle
	})
}

// mergeRecent moves recent into sorted, in place. A name's last change replaces its earlier ones.
func (history *listingHistory) mergeRecent() {
	compareNames := func(left, right nameChange) int { return strings.Compare(left.name, right.name) }
	slices.SortFunc(history.recent, func(left, right nameChange) int {
		return cmp.Or(compareNames(left, right), cmp.Compare(right.index, left.index))
	})
	added := slices.CompactFunc(history.recent, func(left, right nameChange) bool { return left.name == right.name })
	added = slices.DeleteFunc(added, func(change nameChange) bool {
		position, isKnown := slices.BinarySearchFunc(history.sorted, change, compareNames)
		if isKnown {
			history.sorted[position] = change
		}
		return isKnown
	})
	unmovedCount := len(history.sorted)
	history.sorted, history.recent = append(history.sorted, added...), nil
	for precedingCount, change := range slices.Backward(added) {
		position, _ := slices.BinarySearchFunc(history.sorted[:unmovedCount], change, compareNames)
		copy(history.sorted[position+precedingCount+1:], history.sorted[position:unmovedCount])
		history.sorted[position+precedingCount], unmovedCount = change, position
	}
}

// listChanges returns the state of the names that have changed after baseIndex, in byte order, if the history has them and they are
// fewer than limit. history may be nil. readName returns the current state of a name. The caller must not modify the states.
func (history *listingHistory) listChanges(
	baseIndex uint64, limit int, readName func(string) *metapb.NameState,
) (facts []*metapb.NameState, isKnown bool) {
	if history == nil || baseIndex < history.startIndex {
		return nil, false
	}
	count := 0
	for position := range history.sorted {
		if history.sorted[position].index > baseIndex {
			count++
		}
	}
	if count >= limit {
		return nil, false
	}
	facts = make([]*metapb.NameState, 0, count)
	for position := 0; len(facts) < count; position++ {
		if change := &history.sorted[position]; change.index > baseIndex {
			if change.fact == nil {
				change.fact = readName(change.name)
			}
			facts = append(facts, change.fact)
		}
	}
	return facts, true
}
