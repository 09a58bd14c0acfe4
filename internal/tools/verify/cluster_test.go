package verify_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
	"github.com/kivane/kivo/internal/tools/verify/check"
	"github.com/kivane/kivo/internal/tools/verify/compare"
)

func TestDevClusterKeepsEveryPromiseUnderFaults(t *testing.T) {
	requireVerifyPasses(t, "auto", []string{"partition-region", "kill-region", "pause-mount", "handoff"}, "--duration", "45s")
}

func TestDevClusterServesNothingStaleAfterLateReplies(t *testing.T) {
	requireVerifyPasses(t, "auto", []string{"late-reply-region", "late-reply-mount"}, "--duration", "10s", "--workloads", "overwrite,attributes,heartbeat")
}

func TestDevClusterKeepsEveryPromiseWhileRetainedLeasesChurn(t *testing.T) {
	requireVerifyPasses(t, "churn", []string{"handoff"}, "--duration", "15s", "--min-lease-returns", "20")
}

// A failure prints a shortened program and the command that replays it.
func TestRandomProgramsOnMountsMatchALocalDirectory(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4")
	var report compare.Report
	log, err := runVerify(t, cluster, &report, "compare", "--seed", "1", "--programs", "64", "--shrink-timeout", "30s")
	if len(report.Failures) > 0 {
		t.Fatalf("the program of seed %d differs: %s\n%v%s", report.Failures[0].Seed, report.Failures[0].Message, &report, log)
	}
	require.NoError(t, err, log)
	t.Log(&report)
}

// runVerify decodes the output of kivo verify into report. It returns the log instead of printing it, so that a test's output begins with its failure.
func runVerify(t *testing.T, cluster *devtest.Cluster, report any, arguments ...string) (log string, exitError error) {
	t.Helper()
	var messages strings.Builder
	command := exec.CommandContext(t.Context(), cluster.Executable, slices.Concat([]string{"verify"}, arguments, []string{"--json", "--dir", cluster.Directory})...)
	command.Stderr = &messages
	output, exitError := command.Output()
	if err := json.Unmarshal(output, report); err != nil {
		t.Fatalf("kivo verify printed no report: %v: %v\n%s", exitError, err, &messages)
	}
	return messages.String(), exitError
}

// requireVerifyPasses runs kivo verify until every one of kinds has been injected and every check has its evidence.
func requireVerifyPasses(t *testing.T, leaseRetention string, kinds []string, flags ...string) {
	cluster := devtest.Start(t, "--shards", "4", "--lease-retention", leaseRetention)
	historyDirectory, err := os.MkdirTemp("", "kivo-verify-") //nolint:usetesting // The history of a failed run must outlive the test.
	require.NoError(t, err)
	var report check.Report
	log, err := runVerify(t, cluster, &report, append([]string{"--output", historyDirectory,
		"--seed", "1", "--max-extension", "4m", "--workers", "2", "--max-fault-duration", "6s",
		"--faults", strings.Join(kinds, ",")}, flags...)...)
	if report.Verdict != check.Passed {
		t.Fatalf("%s\n\n%v%s", report.Summarize(), &report, log)
	}
	require.NoError(t, err, log)
	for _, kind := range kinds {
		require.Positive(t, report.Faults[kind].Count, "no fault of the kind %s was injected\n%s", kind, log)
	}
	require.NoError(t, os.RemoveAll(historyDirectory))
}
