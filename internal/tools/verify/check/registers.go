package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// newInitialWrite returns a write of value that precedes all operations.
func newInitialWrite(value history.Value) *operation {
	return &operation{Kind: history.Write, Value: value, Outcome: history.Completed, Mount: "(initial)"}
}

// valueGroup is one write and the reads of its value. In a linearization they are consecutive.
type valueGroup struct {
	write, firstEnded, lastStarted *operation
}

func (g *valueGroup) addRead(read *operation) {
	if read.End < g.firstEnded.GetEffectDeadline() {
		g.firstEnded = read
	}
	if read.Start > g.lastStarted.Start {
		g.lastStarted = read
	}
}

// mustPrecede reports whether an operation of g precedes one of other.
func (g *valueGroup) mustPrecede(other *valueGroup) bool {
	return g.firstEnded.Precedes(other.lastStarted)
}

// checkRegister checks a name that always exists and whose value changes atomically.
//
// Written values are unique, so linearizability needs no search. It holds exactly
// if no read precedes its write, and no two groups must each precede the other.
func checkRegister(finding *Finding, operations []*operation) {
	initial := newInitialWrite(history.InitialValue)
	var groups []*valueGroup
	groupsByValue := make(map[history.Value]*valueGroup)
	for _, write := range append([]*operation{initial}, filterOperations(operations, isKind(history.Write))...) {
		groupsByValue[write.Value] = &valueGroup{write, write, write}
		groups = append(groups, groupsByValue[write.Value])
	}
	for _, read := range filterOperations(operations, isObservation) {
		group := groupsByValue[read.Result.GetValue()]
		switch {
		case group == nil:
			finding.addViolation([]*operation{read}, "the name is missing, or has a value that no write stored")
			continue
		case read.Precedes(group.write):
			finding.addViolation([]*operation{read, group.write}, "a read returned a value before its write started")
			continue
		case group.write != initial:
			finding.EvidenceCount++
		}
		if read.Result.Damage != "" || group.write != initial && group.write.Size != read.Result.Size {
			finding.addViolation([]*operation{group.write, read}, "the file is not the complete content of one write")
		}
		group.addRead(read)
	}
	checkGroupOrder(finding, groups)
}

func checkGroupOrder(finding *Finding, groups []*valueGroup) {
	slices.SortStableFunc(groups, func(a, b *valueGroup) int {
		return cmp.Compare(a.firstEnded.GetEffectDeadline(), b.firstEnded.GetEffectDeadline())
	})
	// latestInPrefix[i] is the group with the latest start among groups[:i+1].
	latestInPrefix := slices.Clone(groups)
	for index := 1; index < len(groups); index++ {
		group := groups[index]
		if previous := latestInPrefix[index-1]; previous.lastStarted.Start > group.lastStarted.Start {
			latestInPrefix[index] = previous
		}
		predecessorCount := sort.Search(index, func(other int) bool { return !groups[other].mustPrecede(group) })
		if predecessorCount == 0 {
			continue
		}
		if other := latestInPrefix[predecessorCount-1]; group.mustPrecede(other) {
			finding.addViolation([]*operation{other.firstEnded, group.lastStarted, group.firstEnded, other.lastStarted},
				"values %v and %v were each current before the other", other.write.Value, group.write.Value)
		}
	}
}

// checkPermissions checks a mode or an owner. Their values repeat, and an access
// reveals only the bits in its Mask, so this is a regular register: each result
// agrees with a change that no completed change had replaced when the call started.
func checkPermissions(finding *Finding, operations []*operation) {
	writes := append([]*operation{newInitialWrite(history.InitialPermissions)}, filterOperations(operations, isKind(history.Write))...)
	for _, read := range filterOperations(operations, isObservation) {
		latest := findLatestWrite(writes, read)
		if latest != writes[0] {
			finding.EvidenceCount++
		}
		if !read.IsSuccessful() || !slices.ContainsFunc(writes, func(write *operation) bool {
			return write.Value&read.Mask == read.Result.GetValue() && !read.Precedes(write) && getBoundedDeadline(write) >= latest.Start
		}) {
			finding.addViolation([]*operation{latest, read}, "a call was allowed, denied or answered by permissions that had been replaced")
		}
	}
}

// getBoundedDeadline is GetEffectDeadline, except that a failed write takes effect
// within RecoveryLimit or never. Otherwise one failure would exempt results for the rest of the run.
func getBoundedDeadline(write *operation) history.Time {
	if write.Outcome == history.Failed {
		return write.End.Add(RecoveryLimit)
	}
	return write.GetEffectDeadline()
}
