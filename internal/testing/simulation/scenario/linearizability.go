package main

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// The search keeps every way in which the history so far can be linearized, and orders a change only when a result forces
// it (Lowe's just-in-time linearization). A read that fits the current state is ordered at once, so only changes branch.

// pendingSet is a bit set of the indexes in search.pending.
type pendingSet uint64

// configuration is a state, with the pending operations that it already reflects.
type configuration struct {
	state   nameState
	applied pendingSet
}

type search struct {
	// pending holds the operations that have started and not ended. used lists its elements, and unknown those that need not take effect.
	pending        [64]*operation
	used, unknown  pendingSet
	configurations []configuration
}

// findImpossibleOperation returns the first operation of history whose result no linearization explains, or nil.
func findImpossibleOperation(history []*operation) *operation {
	type event struct {
		time      time.Duration
		operation *operation
		isEnd     bool
	}
	var starts, ends []event
	for _, current := range history {
		if current.end != never {
			ends = append(ends, event{current.end, current, true})
		} else if current.failureTime != 0 && !current.isRead() {
			ends = append(ends, event{current.failureTime, current, true})
		}
		if current.end != never || !current.isRead() {
			starts = append(starts, event{current.start, current, false})
		}
	}
	// Operations that touch in time overlap, because starts precede ends.
	events := slices.Concat(starts, ends)
	slices.SortStableFunc(events, func(left, right event) int { return cmp.Compare(left.time, right.time) })
	progress := &search{configurations: []configuration{{}}}
	for _, next := range events {
		if !next.isEnd {
			progress.startOperation(next.operation)
		} else if next.operation.end == never {
			progress.failOperation(next.operation)
		} else if progress.endOperation(next.operation); len(progress.configurations) == 0 {
			return next.operation
		}
	}
	return nil
}

func (progress *search) startOperation(started *operation) {
	index := bits.TrailingZeros64(^uint64(progress.used))
	progress.pending[index] = started
	if progress.used |= 1 << index; started.end == never {
		progress.unknown |= 1 << index
	}
}

// failOperation keeps the configurations that never apply failed, and those that have applied it by now.
func (progress *search) failOperation(failed *operation) {
	bit := pendingSet(1) << slices.Index(progress.pending[:], failed)
	unapplied := slices.DeleteFunc(slices.Clone(progress.configurations), func(current configuration) bool { return current.applied&bit != 0 })
	progress.unknown &^= bit
	progress.endOperation(failed)
	progress.configurations = append(progress.configurations, unapplied...)
}

// endOperation extends each configuration, in every minimal way, until it reflects ended.
func (progress *search) endOperation(ended *operation) {
	endedIndex := slices.Index(progress.pending[:], ended)
	queue, visited := progress.configurations, map[configuration][]pendingSet{}
	progress.configurations = nil
	for ; len(queue) > 0; queue = queue[1:] {
		current := progress.applyObservations(queue[0])
		// An operation of unknown outcome never has to be applied, so a configuration that has applied fewer of them can do all that this one can.
		key, appliedUnknown := configuration{current.state, current.applied &^ progress.unknown}, current.applied&progress.unknown
		if slices.ContainsFunc(visited[key], func(other pendingSet) bool { return other&^appliedUnknown == 0 }) {
			continue
		}
		visited[key] = append(visited[key], appliedUnknown)
		if current.applied&(1<<endedIndex) != 0 {
			progress.configurations = append(progress.configurations, configuration{current.state, current.applied &^ (1 << endedIndex)})
			continue
		}
		for index := range (progress.used &^ current.applied).all {
			if next, isPossible := current.state.apply(progress.pending[index]); isPossible {
				queue = append(queue, configuration{next, current.applied | 1<<index})
			}
		}
	}
	progress.pending[endedIndex] = nil
	progress.used &^= 1 << endedIndex
}

// applyObservations adds the pending reads and refusals that are possible in the state of current.
func (progress *search) applyObservations(current configuration) configuration {
	for index := range (progress.used &^ current.applied).all {
		if observation := progress.pending[index]; observation.isRead() || observation.isRefused {
			if _, isPossible := current.state.apply(observation); isPossible {
				current.applied |= 1 << index
			}
		}
	}
	return current
}

func (set pendingSet) all(yield func(index int) bool) {
	for set != 0 && yield(bits.TrailingZeros64(uint64(set))) {
		set &= set - 1
	}
}
