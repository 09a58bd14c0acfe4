package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func TestTooFewReturnedLeasesAreInconclusive(t *testing.T) {
	for returnedCount, expected := range map[int]Verdict{9: Inconclusive, 10: Passed} {
		report := &Report{Verdict: Passed}
		report.SetRetentions(&RetentionCounts{RetainedCount: 20, ReturnedCount: returnedCount}, 10)
		require.Equal(t, expected, report.Verdict)
		require.Contains(t, report.String(), "20 retained")
	}
}

func TestTooFewAcceptedCreatesAreInconclusive(t *testing.T) {
	for count, expected := range map[int]Verdict{9: Inconclusive, 10: Passed} {
		report := &Report{Verdict: Passed}
		report.SetAcceptedCreateCount(count, 10)
		require.Equal(t, expected, report.Verdict)
	}
}

func TestSummaryBeginsWithTheViolatedCheck(t *testing.T) {
	read := &operation{Mount: "east-0", Kind: history.Read}
	report := &Report{InconclusiveReasons: []string{"a worker failed"}, Findings: []Finding{
		{Check: "names", Verdict: Passed},
		{Check: "spool", Verdict: Inconclusive, InconclusiveReason: "no evidence"},
		{Check: "append", Verdict: Violated, ViolationCount: 3, Violations: []Violation{{Message: "a torn record", Operations: []*operation{read}}}},
	}}
	require.Equal(t, "append VIOLATED, 3 times: a torn record: "+read.String()+"\na worker failed\nspool INCONCLUSIVE: no evidence", report.Summarize())
}
