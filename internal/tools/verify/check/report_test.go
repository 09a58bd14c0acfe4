package check

import (
	"testing"

	"github.com/stretchr/testify/require"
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
