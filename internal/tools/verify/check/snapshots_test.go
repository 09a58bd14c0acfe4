package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

func TestCheckSnapshotsFindsEachBrokenPromise(t *testing.T) {
	newChange := func(workload history.Workload, kind history.Kind, key string, value history.Value, start history.Time) *operation {
		return &operation{
			Workload: workload, Kind: kind, Key: key, Value: value, Size: 8, Start: start, End: start + 5, Outcome: history.Completed,
		}
	}
	operations := []*operation{
		newChange(history.Save, history.Write, "before", 2, 10),
		newChange(history.Spool, history.Write, history.SpoolQueue, 9, 20),
		newChange(history.Save, history.Write, "first", 3, 110),
		newChange(history.Spool, history.Claim, history.SpoolQueue, 9, 120),
		newChange(history.Save, history.Write, "after", 4, 210),
		newChange(history.Replace, history.Write, "page", 5, 10),
		newChange(history.Replace, history.Write, "page", 6, 20),
		newChange(history.Replace, history.Write, "page", 7, 150),
		newChange(history.Replace, history.Write, "page", 8, 210),
	}
	newFile := func(value history.Value) history.Result {
		return history.Result{Values: []history.Value{value}, Size: 8}
	}
	for _, test := range []struct {
		expected string
		change   func(*history.Snapshot)
	}{
		{"", func(*history.Snapshot) {}},
		{"", func(s *history.Snapshot) { s.Saves["first"] = history.Result{} }},
		{"", func(s *history.Snapshot) { s.Saves["first"], s.JobDirectories[9] = newFile(3), []string{"claimed/9"} }},
		{"acknowledged before the command", func(s *history.Snapshot) { delete(s.Saves, "before") }},
		{"acknowledged before the command", func(s *history.Snapshot) { s.Saves["before"] = newFile(3) }},
		{"acknowledged before the command", func(s *history.Snapshot) { delete(s.JobDirectories, 9) }},
		{"without one that preceded it", func(s *history.Snapshot) { s.JobDirectories[9] = []string{"claimed/9"} }},
		{"started after it was created", func(s *history.Snapshot) { s.Saves["after"] = history.Result{} }},
		{"half of a rename", func(s *history.Snapshot) { s.JobDirectories[9] = []string{history.SpoolStaging, history.SpoolQueue} }},
		{"", func(s *history.Snapshot) { s.ReplacedFiles["page"] = newFile(7) }},
		{"had been replaced", func(s *history.Snapshot) { s.ReplacedFiles["page"] = newFile(5) }},
		{"had been replaced", func(s *history.Snapshot) { s.ReplacedFiles["page"] = newFile(history.InitialValue) }},
		{"no earlier call wrote", func(s *history.Snapshot) { s.ReplacedFiles["page"] = newFile(8) }},
		{"no earlier call wrote", func(s *history.Snapshot) { s.ReplacedFiles["page"] = newFile(2) }},
		{"no complete content", func(s *history.Snapshot) { s.ReplacedFiles["page"] = history.Result{Errno: "ENOENT"} }},
		{"unreadable", func(s *history.Snapshot) { s.Error = "input/output error" }},
	} {
		snapshot := &history.Snapshot{
			Start: 100, End: 200, Saves: map[string]history.Result{"before": newFile(2)},
			JobDirectories: map[history.Value][]string{9: {history.SpoolQueue}},
			ReplacedFiles:  map[string]history.Result{"page": newFile(6)},
		}
		test.change(snapshot)
		finding := Finding{similarCounts: map[violationClass]int{}}
		checkSnapshots(&finding, &history.History{Operations: operations, Snapshots: []*history.Snapshot{snapshot}})
		if test.expected == "" {
			require.Empty(t, finding.Violations)
		} else {
			require.Len(t, finding.Violations, 1, test.expected)
			require.Contains(t, finding.Violations[0].Message, test.expected)
		}
	}
}
