package check

import (
	"slices"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// isBufferedBefore reports whether the change of write had returned when other started, whether or not it was ever saved.
func isBufferedBefore(write, other *operation) bool {
	return write != nil && len(write.Result.StepEnds) > 0 && write.Result.StepEnds[0] < other.Start
}

// checkOrdering checks a register whose writers keep their changes unsaved. Changes take effect in the order of
// their calls, not of their closes. One that has lost its turn must fail its close, and never land.
func checkOrdering(finding *Finding, operations []*operation) {
	evidenceCount := finding.EvidenceCount
	checkOverwrite(finding, operations)
	finding.EvidenceCount = evidenceCount

	writes := append([]*operation{newInitialWrite(history.InitialValue)}, filterOperations(operations, isKind(history.Write))...)
	writesByValue := indexWrites(writes)
	isContended := make(map[*operation]bool)
	for index, write := range writes {
		isContended[write] = slices.ContainsFunc(writes[:index], func(earlier *operation) bool {
			return earlier.Mount != write.Mount && isBufferedBefore(earlier, write) && earlier.End > write.Start
		})
	}
	for _, read := range filterOperations(operations, isObservation) {
		latest := findLatestWrite(writes, read)
		if isContended[latest] {
			finding.EvidenceCount++
		}
		for _, value := range read.Result.Values {
			if write := writesByValue[value]; isBufferedBefore(write, latest) && !write.Precedes(latest) {
				finding.addViolation([]*operation{write, latest, read}, "a change that returned at %v undid a later one that was saved", write.Result.StepEnds[0])
			}
		}
	}
}
