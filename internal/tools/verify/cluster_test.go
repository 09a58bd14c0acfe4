package verify_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
	"github.com/kivane/kivo/internal/tools/verify/check"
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
	t.Log(cluster.Run("verify", "compare", "--dir", cluster.Directory, "--seed", "1", "--programs", "64", "--shrink-timeout", "30s"))
}

// requireVerifyPasses runs kivo verify until every one of kinds has been injected and every check has its evidence.
func requireVerifyPasses(t *testing.T, leaseRetention string, kinds []string, flags ...string) {
	cluster := devtest.Start(t, "--shards", "4", "--lease-retention", leaseRetention)
	historyDirectory, err := os.MkdirTemp("", "kivo-verify-") //nolint:usetesting // The history of a failed run must outlive the test.
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), cluster.Executable, "verify", "--json", "--dir", cluster.Directory, "--output", historyDirectory,
		"--seed", "1", "--max-extension", "4m", "--workers", "2", "--max-fault-duration", "6s",
		"--faults", strings.Join(kinds, ","))
	command.Args, command.Stderr = append(command.Args, flags...), t.Output()
	output, err := command.Output()
	var report check.Report
	require.NoError(t, json.Unmarshal(output, &report), "kivo verify: %v", err)
	require.Equal(t, check.Passed, report.Verdict, "%v", &report)
	for _, kind := range kinds {
		require.Positive(t, report.Faults[kind].Count, kind)
	}
	require.NoError(t, os.RemoveAll(historyDirectory))
}
