package verify_test

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/devcluster/devtest"
	"github.com/kivane/kivo/internal/verify/check"
)

// A worker blocks after about five calls on an isolated mount, which is the least evidence
// that the minority check accepts. So each mount has two.
func TestDevClusterKeepsEveryPromiseUnderFaults(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4")
	command := exec.CommandContext(t.Context(), cluster.Executable, "verify", "--json", "--dir", cluster.Directory, "--output", t.TempDir(),
		"--seed", "1", "--duration", "45s", "--workers", "2", "--max-fault-duration", "6s",
		"--faults", "partition-region,kill-region,pause-mount,handoff")
	command.Stderr = t.Output()
	output, err := command.Output()
	var report check.Report
	require.NoError(t, json.Unmarshal(output, &report), "kivo verify: %v", err)
	require.Equal(t, check.Passed, report.Verdict, "%v", &report)
	require.Positive(t, report.FaultCount)
}
