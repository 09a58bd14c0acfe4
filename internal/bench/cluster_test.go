package bench_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/bench"
	"github.com/kivane/kivo/internal/devcluster"
	"github.com/kivane/kivo/internal/devcluster/devtest"
)

// runBenchmark fails the test on any error or wrong answer, for which the command exits with status 1.
func runBenchmark(t *testing.T, cluster *devtest.Cluster, arguments ...string) {
	common := []string{"bench", "--json", "--dir", cluster.Directory, "--warmup", "0", "--duration", "3s", "--seed", "1"}
	var result bench.Result
	require.NoError(t, json.Unmarshal([]byte(cluster.Run(append(common, arguments...)...)), &result))
	require.Positive(t, result.AuditedCount, arguments)
	require.Positive(t, result.GetServerRates()["write"], arguments)
}

func TestManyClientsShareASpoolAndSync(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4", "--mounts-per-region", "0")
	runBenchmark(t, cluster, "spool", "--rate", "30", "--clients", "15", "--rotate", "100ms")
	runBenchmark(t, cluster, "fsync", "--rate", "100", "--clients", "15")
	runBenchmark(t, cluster, "publisher", "--rate", "50", "--size", "20KB", "--clients", "2", "--processes", "2", "--churn", "2s")
}

func TestNoCallFailsWhenTheHubDiesUnderLoad(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4", "--mounts-per-region", "2")
	sessions := filepath.Join(cluster.GetMountPath("west-0"), "bench/failover/east/sessions")
	killed := make(chan error, 1)
	go func() {
		assert.Eventually(t, func() bool {
			entries, _ := os.ReadDir(sessions)
			return len(entries) >= 3
		}, 2*time.Minute, 100*time.Millisecond, "the load did not start")
		killed <- devcluster.Fault(t.Context(), cluster.Directory, devcluster.Kill, "east")
	}()
	runBenchmark(t, cluster, "publisher", "--rate", "100", "--size", "20KB", "--run-id", "failover", "--duration", "8s")
	require.NoError(t, <-killed)
}
