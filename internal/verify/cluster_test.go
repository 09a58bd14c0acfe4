package verify_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/devcluster/devtest"
	"github.com/kivane/kivo/internal/verify/check"
)

// The run continues until every kind of fault has been injected and every check has its evidence.
func TestDevClusterKeepsEveryPromiseUnderFaults(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4")
	kinds := []string{"partition-region", "kill-region", "pause-mount", "handoff"}
	historyDirectory, err := os.MkdirTemp("", "kivo-verify-") //nolint:usetesting // The history of a failed run must outlive the test.
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), cluster.Executable, "verify", "--json", "--dir", cluster.Directory, "--output", historyDirectory,
		"--seed", "1", "--duration", "45s", "--max-extension", "4m", "--workers", "2", "--max-fault-duration", "6s",
		"--faults", strings.Join(kinds, ","))
	command.Stderr = t.Output()
	output, err := command.Output()
	var report check.Report
	require.NoError(t, json.Unmarshal(output, &report), "kivo verify: %v", err)
	require.Equal(t, check.Passed, report.Verdict, "%v", &report)
	for _, kind := range kinds {
		require.Positive(t, report.Faults[kind].Count, kind)
	}
	require.NoError(t, os.RemoveAll(historyDirectory))
}
