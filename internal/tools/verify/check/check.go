// Package check decides whether a history keeps the volume's promises.
//
// An operation that failed or never returned has an unknown outcome: every
// check allows it to have taken effect at any time after its start, or never.
package check

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

const (
	// minEvidenceCount is the number of results below which a check is inconclusive.
	minEvidenceCount = 5
	// minCompletedShare is the share of completed operations below which a run is inconclusive.
	minCompletedShare = 0.5

	maxViolationsPerCheck = 10
	// maxSimilarViolations keeps one frequent violation from hiding a rare one.
	maxSimilarViolations = 2
	maxExampleOperations = 12

	errnoNotFound = "ENOENT"
)

type operation = history.Operation

// definition is one check.
type definition struct {
	name string
	// promises are numbered as in docs/semantics.md.
	promises []int
	// A check with a workload runs once per Key of that workload. Otherwise runAll sees the whole history.
	workload history.Workload
	runKey   func(*Finding, []*operation)
	// runAll replaces runKey for a check that relates different keys.
	runAll func(*Finding, *history.History)
}

var definitions = []definition{
	{name: "saved-files", promises: []int{1, 2}, workload: history.Save, runKey: checkSavedFile},
	{name: "edits", promises: []int{1, 2}, workload: history.Edits, runKey: checkSavedFile},
	{name: "overwrite", promises: []int{1, 2, 4}, workload: history.Overwrite, runKey: checkOverwrite},
	{name: "relocated", promises: []int{2}, workload: history.Relocated, runKey: checkOverwrite},
	{name: "ranges", promises: []int{1, 2}, workload: history.Ranges, runKey: checkOverwrite},
	{name: "replace", promises: []int{2, 4, 6}, workload: history.Replace, runKey: checkRegister},
	{name: "attributes", promises: []int{2, 6}, workload: history.Attributes, runKey: checkRegister},
	{name: "permissions", promises: []int{2, 6}, workload: history.Permissions, runKey: checkPermissions},
	{name: "names", promises: []int{2, 6}, workload: history.Names, runKey: checkName},
	{name: "spool", promises: []int{2, 6}, workload: history.Spool, runAll: checkSpool},
	{name: "directory-moves", promises: []int{6}, workload: history.Moves, runAll: checkMoves},
	{name: "directory-removals", promises: []int{1, 6}, workload: history.Removals, runAll: checkRemovals},
	{name: "directory-times", promises: []int{2}, workload: history.DirectoryTimes, runKey: checkDirectoryTimes},
	{name: "exclusive-create", promises: []int{7}, workload: history.Exclusive, runKey: checkName},
	{name: "plain-create", promises: []int{7}, workload: history.Creates, runKey: checkName},
	{name: "append", promises: []int{2, 7}, workload: history.Append, runKey: checkAppends},
	{name: "lock-exclusion", promises: []int{3}, workload: history.Lock, runAll: checkLockExclusion},
	{name: "locked-updates", promises: []int{2, 3, 8}, workload: history.Lock, runKey: checkLockedUpdates},
	{name: "lock-handover", promises: []int{8}, workload: history.Lock, runAll: checkLockHandover},
	{name: "fencing", promises: []int{3}, workload: history.Fence, runAll: checkFencing},
	{name: "open-unlinked", promises: []int{8}, workload: history.Unlinked, runKey: checkOpenUnlinked},
	{name: "ordering", promises: []int{1, 9}, workload: history.Ordering, runKey: checkOrdering},
	{name: "publish", promises: []int{6, 10}, workload: history.Publish, runKey: checkRegister},
	{name: "agreement", promises: []int{2}, workload: history.Agreement, runAll: checkAgreement},
	{name: "snapshots", promises: []int{11}, runAll: checkSnapshots},
	{name: "watches", promises: []int{12}, runAll: checkWatches},
	{name: "minority", promises: []int{4}, runAll: checkMinority},
	{name: "full-volume", promises: []int{1}, runAll: checkFullVolume},
	{name: "availability", promises: []int{1, 5, 8}, runAll: checkAvailability},
}

// Verdict is the result of a check or of a run.
type Verdict string

// The verdicts. Only Passed and NotApplicable let a run pass.
const (
	Passed        Verdict = "passed"
	Violated      Verdict = "VIOLATED"
	Inconclusive  Verdict = "INCONCLUSIVE"
	NotApplicable Verdict = "not applicable"
)

// Violation is a broken promise, with the operations and faults that show it.
type Violation struct {
	Message    string           `json:"message"`
	Operations []*operation     `json:"operations"`
	Faults     []*history.Fault `json:"faults,omitempty"`
}

// Finding is the result of one check.
type Finding struct {
	Check    string  `json:"check"`
	Promises []int   `json:"promises"`
	Verdict  Verdict `json:"verdict"`
	// EvidenceCount is the number of results that could have contradicted the promise.
	EvidenceCount  int `json:"evidence_count"`
	ViolationCount int `json:"violation_count"`
	// Violations holds a sample.
	Violations []Violation `json:"violations,omitempty"`
	// InconclusiveReason says why the check is inconclusive.
	InconclusiveReason string `json:"doubt,omitempty"`

	// unauditedCount is the number of results that become evidence once the audit has run.
	unauditedCount int
	similarCounts  map[violationClass]int
}

// violationClass identifies similar violations, by their message and their last operation.
type violationClass struct {
	format   string
	workload history.Workload
	kind     history.Kind
}

// addViolation records a counter-example. Nil operations are skipped.
func (f *Finding) addViolation(example []*operation, format string, arguments ...any) {
	f.ViolationCount++
	example = slices.DeleteFunc(slices.Clone(example), func(o *operation) bool { return o == nil })
	history.SortOperations(example)
	example = slices.Compact(example)
	last := example[len(example)-1]
	class := violationClass{format, last.Workload, last.Kind}
	if f.similarCounts[class]++; f.similarCounts[class] > maxSimilarViolations || len(f.Violations) == maxViolationsPerCheck {
		return
	}
	message := fmt.Sprintf(format, arguments...)
	if omittedCount := len(example) - maxExampleOperations; omittedCount > 0 {
		example, message = example[omittedCount:], fmt.Sprintf("%s (%d earlier operations omitted)", message, omittedCount)
	}
	f.Violations = append(f.Violations, Violation{Message: message, Operations: example})
}

// Run applies every check to run.
func Run(run *history.History) *Report {
	report := newReport(run)
	report.Findings = make([]Finding, len(definitions))
	var group sync.WaitGroup
	for index, check := range definitions {
		group.Go(func() { report.Findings[index] = check.evaluate(run) })
	}
	group.Wait()
	report.decideVerdict()
	return report
}

func (d definition) evaluate(run *history.History) Finding {
	finding := Finding{Check: d.name, Promises: d.promises, similarCounts: make(map[violationClass]int)}
	operations := run.Operations
	if d.workload != "" {
		operations = filterOperations(operations, func(o *operation) bool { return o.Workload == d.workload })
		if len(operations) == 0 {
			finding.Verdict = NotApplicable
			return finding
		}
		if !slices.ContainsFunc(operations, isKind(history.AuditEnd)) {
			finding.InconclusiveReason = "no audit of the final state completed"
		}
	}
	if d.runAll != nil {
		filtered := *run
		filtered.Operations = operations
		d.runAll(&finding, &filtered)
	} else {
		for _, keyOperations := range groupByKey(operations) {
			d.runKey(&finding, keyOperations)
		}
	}
	for index := range finding.Violations {
		finding.Violations[index].Faults = findNearbyFaults(run.Faults, finding.Violations[index].Operations)
	}
	finding.decideVerdict()
	return finding
}

func (f *Finding) decideVerdict() {
	if f.Verdict == NotApplicable {
		return
	}
	if f.EvidenceCount < minEvidenceCount {
		f.InconclusiveReason = fmt.Sprintf("%d results to check, expected at least %d", f.EvidenceCount, minEvidenceCount)
	}
	switch {
	case f.ViolationCount > 0:
		f.Verdict, f.InconclusiveReason = Violated, ""
	case f.InconclusiveReason != "":
		f.Verdict = Inconclusive
	default:
		f.Verdict = Passed
	}
}

// findNearbyFaults returns the last few faults that began before the example ended.
func findNearbyFaults(faults []*history.Fault, example []*operation) []*history.Fault {
	const maxFaultCount = 3
	var end history.Time
	for _, o := range example {
		if !o.IsAudit {
			end = max(end, o.Start, o.End)
		}
	}
	count := 0
	for count < len(faults) && faults[count].Start <= end {
		count++
	}
	return faults[max(0, count-maxFaultCount):count]
}

func filterOperations(operations []*operation, keep func(*operation) bool) []*operation {
	var kept []*operation
	for _, o := range operations {
		if keep(o) {
			kept = append(kept, o)
		}
	}
	return kept
}

func isKind(kinds ...history.Kind) func(*operation) bool {
	return func(o *operation) bool { return slices.Contains(kinds, o.Kind) }
}

func isCompletedKind(kinds ...history.Kind) func(*operation) bool {
	return func(o *operation) bool { return o.IsCompleted() && slices.Contains(kinds, o.Kind) }
}

// groupByKey splits the operations of one workload by Key. An audit reads the
// names that it lists, so a key that a complete audit did not read was missing
// from the listing. Such a key gets an audit operation with ENOENT.
func groupByKey(operations []*operation) [][]*operation {
	groups := make(map[string][]*operation)
	auditStarts := make(map[string]history.Time)
	var auditEnds []*operation
	for _, o := range operations {
		if _, isKnown := auditStarts[o.Mount]; o.IsAudit && !isKnown {
			auditStarts[o.Mount] = o.Start
		}
		switch o.Kind {
		case history.AuditEnd:
			auditEnds = append(auditEnds, o)
		case history.Browse, history.Stage:
		default:
			groups[o.Key] = append(groups[o.Key], o)
		}
	}
	var sorted [][]*operation
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		group := groups[key]
		for _, end := range auditEnds {
			if !slices.ContainsFunc(group, func(o *operation) bool { return o.IsAudit && o.Mount == end.Mount }) {
				listing := *end
				listing.Kind, listing.Key, listing.Start, listing.Result.Errno = history.List, key, auditStarts[end.Mount], errnoNotFound
				group = append(group, &listing)
			}
		}
		history.SortOperations(group)
		sorted = append(sorted, group)
	}
	return sorted
}

// isObservation selects completed operations that report the state of their key.
var isObservation = isCompletedKind(history.Read, history.Stat, history.List)

func indexWrites(operations []*operation) map[history.Value]*operation {
	writes := make(map[history.Value]*operation)
	for _, o := range filterOperations(operations, isKind(history.Write)) {
		writes[o.Value] = o
	}
	return writes
}
