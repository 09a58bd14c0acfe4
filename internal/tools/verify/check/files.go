package check

import (
	"math"
	"slices"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// checkSavedFile checks a name that is saved at most once. Unless the save
// has succeeded, the file may be missing or partial. Afterwards it is complete.
func checkSavedFile(finding *Finding, operations []*operation) {
	var save *operation
	if index := slices.IndexFunc(operations, isKind(history.Write)); index >= 0 {
		if save = operations[index]; save.Result.Damage != "" {
			finding.addViolation([]*operation{save}, "a writer did not read back its own writes")
		}
	}
	for _, read := range filterOperations(operations, isObservation) {
		example := []*operation{save, read}
		switch {
		case save == nil || read.Precedes(save):
			if read.IsSuccessful() {
				finding.addViolation(example, "a file exists before its save started")
			}
		case slices.ContainsFunc(read.Result.Values, func(value history.Value) bool { return value != save.Value }):
			finding.addViolation(example, "a file holds the data of another file")
		case save.IsSuccessful() && save.Precedes(read):
			finding.EvidenceCount++
			if !read.IsSuccessful() || read.Result.Damage != "" || read.Result.Size != save.Size {
				finding.addViolation(example, "a saved file is missing or incomplete")
			}
		}
	}
}

// checkOverwrite checks a file that is rewritten in place. Such writes are not
// atomic, and their own mount sees them before they are saved, so the file is a
// regular register rather than a linearizable one: a read returns no data that
// a completed write had replaced before the read started.
func checkOverwrite(finding *Finding, operations []*operation) {
	initial := newInitialWrite(history.InitialValue)
	writes := append([]*operation{initial}, filterOperations(operations, isKind(history.Write))...)
	writesByValue := indexWrites(writes)
	for _, read := range filterOperations(operations, isObservation) {
		latest := findLatestWrite(writes, read)
		if latest != initial {
			finding.EvidenceCount++
		}
		for _, value := range read.Result.Values {
			if write := writesByValue[value]; write == nil || read.Precedes(write) {
				finding.addViolation([]*operation{write, read}, "a read returned value %v before any write stored it", value)
			} else if write.Precedes(latest) {
				finding.addViolation([]*operation{write, latest, read}, "a read returned value %v after a later write had been saved", value)
			}
		}
		isComplete := read.Result.Damage == "" && (latest == initial || read.Result.Size == latest.Size)
		if !read.IsSuccessful() || !isComplete && !hasCompetingWrite(writes, latest, read) {
			finding.addViolation([]*operation{latest, read}, "the file is missing, or differs from its last write although no other was in progress")
		}
	}
	checkAuditsAgree(finding, operations)
}

// findLatestWrite returns the write that started last among those that precede read.
func findLatestWrite(writes []*operation, read *operation) *operation {
	for _, write := range slices.Backward(writes) {
		if write.Precedes(read) {
			return write
		}
	}
	return writes[0]
}

// hasCompetingWrite reports whether a write other than latest can have changed the file between latest and read.
func hasCompetingWrite(writes []*operation, latest, read *operation) bool {
	return slices.ContainsFunc(writes, func(write *operation) bool {
		end := write.GetEffectDeadline()
		if !slices.Contains(read.Result.Values, write.Value) {
			end = getBoundedDeadline(write)
		}
		return write != latest && write.Start <= read.End && end >= latest.Start
	})
}

// checkAuditsAgree checks that all mounts end with the same file, and returns one of the audits or nil.
func checkAuditsAgree(finding *Finding, operations []*operation) *operation {
	audits := filterOperations(operations, func(o *operation) bool { return o.IsAudit && isObservation(o) })
	if len(audits) == 0 {
		return nil
	}
	first := audits[0]
	for _, audit := range audits[1:] {
		if !slices.Equal(audit.Result.Values, first.Result.Values) || audit.Result.Size != first.Result.Size {
			finding.addViolation([]*operation{first, audit}, "two mounts disagree about the final state")
		}
	}
	return first
}

// checkAppends checks one appended file against its final content.
func checkAppends(finding *Finding, operations []*operation) {
	saved := filterOperations(operations, isCompletedKind(history.Write))
	final := checkAuditsAgree(finding, operations)
	if final == nil {
		finding.unauditedCount += len(saved)
		return
	}
	finding.EvidenceCount += len(saved)
	writes := indexWrites(operations)
	positions := make(map[history.Value]int)
	var latestStarted *operation
	for position, value := range final.Result.Values {
		write := writes[value]
		if _, isDuplicate := positions[value]; isDuplicate || write == nil {
			finding.addViolation([]*operation{write, final}, "record %d (%v) is a duplicate, or was never appended", position, value)
			continue
		}
		positions[value] = position
		if latestStarted != nil && write.Precedes(latestStarted) {
			finding.addViolation([]*operation{write, latestStarted}, "two records are not in the order of their appends")
		}
		if latestStarted == nil || write.Start > latestStarted.Start {
			latestStarted = write
		}
	}
	for _, read := range filterOperations(operations, isObservation) {
		if read.Result.Damage != "" {
			finding.addViolation([]*operation{read}, "a reader saw a torn or invalid record")
			continue
		}
		end := read.Index + len(read.Result.Values)
		if end > len(final.Result.Values) || !slices.Equal(read.Result.Values, final.Result.Values[read.Index:end]) {
			finding.addViolation([]*operation{read, final}, "a reader saw records that the final file does not have at those positions")
			continue
		}
		for _, write := range saved {
			position, isPresent := positions[write.Value]
			if !isPresent {
				position = math.MaxInt
			}
			if write.Precedes(read) && (position >= end || !read.IsSuccessful()) {
				finding.addViolation([]*operation{write, read}, "a reader reached the end of the file without seeing a saved record")
				break
			}
		}
	}
}

// checkOpenUnlinked checks the data behind descriptors. checkAvailability checks that using them succeeds.
func checkOpenUnlinked(finding *Finding, operations []*operation) {
	for _, hold := range filterOperations(operations, isCompletedKind(history.Hold)) {
		if hold.Result.IsUnlinked {
			finding.EvidenceCount++
		}
		if hold.Result.Damage != "" {
			finding.addViolation([]*operation{hold}, "an open file lost its data")
		}
	}
}
