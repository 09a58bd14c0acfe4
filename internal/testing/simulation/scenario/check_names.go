package main

import (
	"fmt"
	"slices"
	"strings"
)

// nameCount is the number of names of one workload. A register is a workload that uses only the first.
const nameCount = 4

// nameState holds the value of each name.
type nameState [nameCount]uint32

// apply returns the state after current, and whether the result of current is possible in state.
func (state nameState) apply(current *operation) (next nameState, isPossible bool) {
	var isRefused bool
	value, next := state[current.name], state
	switch current.kind {
	case kindRead:
		return state, current.value == value
	case kindList:
		return state, (current.value != 0) == (value != 0)
	case kindWrite, kindCreate:
		next[current.name], isRefused = current.value, current.kind == kindCreate && value != 0
	case kindRemove:
		next[current.name], isRefused = 0, value == 0
	case kindRename:
		next[current.name], next[current.targetName], isRefused = 0, value, value == 0
	default:
		next[current.name], next[current.targetName], isRefused = state[current.targetName], value, value == 0 || state[current.targetName] == 0
	}
	if isRefused {
		next = state
	}
	return next, current.end == never || current.isRefused == isRefused
}

// checkNames fails unless history is linearizable.
func checkNames(history []*operation) error {
	impossible := findImpossibleOperation(history)
	if impossible == nil {
		return nil
	}
	const listedChangeCount = 8
	changes := slices.DeleteFunc(slices.Clone(history), func(other *operation) bool { return other.isRead() || other.start > impossible.end })
	var listing strings.Builder
	for _, change := range changes[max(0, len(changes)-listedChangeCount):] {
		fmt.Fprint(&listing, "\n\t", change)
	}
	return fmt.Errorf("not linearizable: %v, after%s", impossible, &listing)
}

// checkBufferedWrites is checkNames for a file, plus that no write undoes one that was buffered after it.
func checkBufferedWrites(history []*operation) error {
	writes := map[uint32]*operation{}
	for _, current := range history {
		if current.kind == kindWrite {
			writes[current.value] = current
		}
	}
	for _, read := range history {
		seen := writes[read.value]
		if !read.isRead() || read.end == never || seen == nil || seen.bufferEnd == 0 {
			continue
		}
		for _, later := range history {
			if later.kind == kindWrite && later.end < read.start && seen.bufferEnd < later.bufferStart {
				return fmt.Errorf("%v has undone %v, which was buffered later: %v", seen, later, read)
			}
		}
	}
	return checkNames(history)
}
