package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// FaultSummary describes all faults of one kind.
type FaultSummary struct {
	Count int `json:"count"`
	// LongestStallSeconds is the longest wait of a call that overlapped such a fault, on a mount that it did
	// not impair. It leaves out waits for locks, and includes the up to 1.5 s that some operations sleep.
	LongestStallSeconds float64 `json:"longest_stall_seconds"`
}

// RetentionCounts is the number of subtree leases that the regions began to retain, and that they returned, during a run.
type RetentionCounts struct {
	RetainedCount int `json:"retained_count"`
	ReturnedCount int `json:"returned_count"`
}

// Report is the result of all checks on one history.
type Report struct {
	Verdict         Verdict                 `json:"verdict"`
	DurationSeconds float64                 `json:"duration_seconds"`
	OperationCount  int                     `json:"operation_count"`
	UnknownCount    int                     `json:"unknown_outcome_count"`
	FaultCount      int                     `json:"fault_count"`
	Faults          map[string]FaultSummary `json:"faults"`
	Findings        []Finding               `json:"checks"`
	// Retentions is nil unless the run was on a dev cluster.
	Retentions *RetentionCounts `json:"retained_leases,omitempty"`
	// AcceptedCreateCount is the number of creates that the nodes answered before their confirmation. It is nil if Retentions is.
	AcceptedCreateCount *int `json:"accepted_create_count,omitempty"`
	// InconclusiveReasons say why the run as a whole is inconclusive.
	InconclusiveReasons []string `json:"doubts,omitempty"`
}

func newReport(run *history.History) *Report {
	report := &Report{OperationCount: len(run.Operations), FaultCount: len(run.Faults), Faults: make(map[string]FaultSummary)}
	for _, o := range run.Operations {
		report.DurationSeconds = max(report.DurationSeconds, o.End.Sub(run.Operations[0].Start).Seconds())
		if !o.IsCompleted() {
			report.UnknownCount++
		}
	}
	for _, fault := range run.Faults {
		summary := report.Faults[fault.Kind]
		summary.Count++
		for _, o := range run.Operations {
			if o.Start <= fault.End && o.End >= fault.Start && !isLockRequest(o) && !isImpaired(run.Faults, o, o.Start, o.End) {
				summary.LongestStallSeconds = max(summary.LongestStallSeconds, measureStall(run.Faults, o).Seconds())
			}
		}
		report.Faults[fault.Kind] = summary
	}
	// The reads of every path would hide that the workloads made little progress.
	totalCount := len(filterOperations(run.Operations, func(o *operation) bool { return o.Workload != history.Agreement }))
	if completedCount := max(0, totalCount-report.UnknownCount); float64(completedCount) <= minCompletedShare*float64(totalCount) {
		report.InconclusiveReasons = append(report.InconclusiveReasons, fmt.Sprintf("only %d of %d operations completed", completedCount, totalCount))
	}
	if first := slices.IndexFunc(run.Operations, func(o *operation) bool { return o.IsAudit }); first >= 0 &&
		slices.ContainsFunc(run.Operations[first:], func(o *operation) bool { return !o.IsAudit }) {
		report.InconclusiveReasons = append(report.InconclusiveReasons, "an audit started while workers were still running, so violations of the final state may be false")
	}
	return report
}

// NeedsEvidence reports whether only a longer run could decide a check.
func (r *Report) NeedsEvidence() bool {
	return slices.ContainsFunc(r.Findings, func(finding Finding) bool {
		return finding.Verdict != NotApplicable && finding.EvidenceCount+finding.unauditedCount < minEvidenceCount
	})
}

// AddInconclusiveReason makes a run that has no violation inconclusive.
func (r *Report) AddInconclusiveReason(reason string) {
	r.InconclusiveReasons = append(r.InconclusiveReasons, reason)
	r.decideVerdict()
}

// SetRetentions adds counts, which may be nil. A run that has no violation is inconclusive with fewer than minReturnedCount returns.
func (r *Report) SetRetentions(counts *RetentionCounts, minReturnedCount int) {
	if r.Retentions = counts; counts != nil && counts.ReturnedCount < minReturnedCount {
		r.AddInconclusiveReason(fmt.Sprintf("only %d retained leases were returned: expected at least %d", counts.ReturnedCount, minReturnedCount))
	}
}

// SetAcceptedCreateCount adds count. A run that has no violation is inconclusive if that is below minCount.
func (r *Report) SetAcceptedCreateCount(count, minCount int) {
	if r.AcceptedCreateCount = &count; count < minCount {
		r.AddInconclusiveReason(fmt.Sprintf("only %d creates were accepted before their confirmation: expected at least %d", count, minCount))
	}
}

func (r *Report) decideVerdict() {
	hasVerdict := func(verdict Verdict) bool {
		return slices.ContainsFunc(r.Findings, func(finding Finding) bool { return finding.Verdict == verdict })
	}
	switch {
	case hasVerdict(Violated):
		r.Verdict = Violated
	case hasVerdict(Inconclusive) || len(r.InconclusiveReasons) > 0:
		r.Verdict = Inconclusive
	default:
		r.Verdict = Passed
	}
}

// Summarize returns one line for each check that has not passed, violated ones first, and one for each of InconclusiveReasons.
func (r *Report) Summarize() string {
	var violated, inconclusive []string
	for _, finding := range r.Findings {
		if len(finding.Violations) > 0 {
			first := finding.Violations[0]
			violated = append(violated, fmt.Sprintf("%s %s, %d times: %s: %v", finding.Check, Violated, finding.ViolationCount, first.Message, first.Operations[len(first.Operations)-1]))
		} else if finding.Verdict == Inconclusive {
			inconclusive = append(inconclusive, fmt.Sprintf("%s %s: %s", finding.Check, Inconclusive, finding.InconclusiveReason))
		}
	}
	return strings.Join(slices.Concat(violated, r.InconclusiveReasons, inconclusive), "\n")
}

// String formats the counter-examples, a table of checks, a table of faults and the verdict.
func (r *Report) String() string {
	var text strings.Builder
	for _, finding := range r.Findings {
		for _, violation := range finding.Violations {
			fmt.Fprintf(&text, "%s: %s\n", finding.Check, violation.Message)
			for _, fault := range violation.Faults {
				fmt.Fprintf(&text, "  %v\n", fault)
			}
			for _, o := range violation.Operations {
				fmt.Fprintf(&text, "  %v\n", o)
			}
			text.WriteString("\n")
		}
	}
	rows := []string{"CHECK\tPROMISES\tEVIDENCE\tVIOLATIONS\tVERDICT"}
	for _, finding := range r.Findings {
		rows = append(rows, fmt.Sprintf("%s\t%v\t%d\t%d\t%s", finding.Check, finding.Promises, finding.EvidenceCount,
			finding.ViolationCount, strings.TrimSuffix(string(finding.Verdict)+": "+finding.InconclusiveReason, ": ")))
	}
	if r.FaultCount > 0 {
		rows = append(rows, "", "FAULT\tCOUNT\tLONGEST STALL")
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.1fs", kind, r.Faults[kind].Count, r.Faults[kind].LongestStallSeconds))
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, strings.Join(rows, "\n")) // A strings.Builder returns no errors.
	_ = table.Flush()
	if r.Retentions != nil {
		fmt.Fprintf(&text, "\nSubtree leases: %d retained, %d returned\n", r.Retentions.RetainedCount, r.Retentions.ReturnedCount)
	}
	if r.AcceptedCreateCount != nil {
		fmt.Fprintf(&text, "Creates accepted before their confirmation: %d\n", *r.AcceptedCreateCount)
	}
	fmt.Fprintf(&text, "\n%s: %d operations (%d with unknown outcome), %d faults, %v\n", r.Verdict, r.OperationCount,
		r.UnknownCount, r.FaultCount, time.Duration(r.DurationSeconds)*time.Second)
	for _, reason := range r.InconclusiveReasons {
		fmt.Fprintf(&text, "  %s\n", reason)
	}
	return text.String()
}
