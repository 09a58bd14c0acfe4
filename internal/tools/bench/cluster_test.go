package bench_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/bench"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
	"github.com/kivane/kivo/internal/volume"
)

// runBenchmark fails the test on any error or wrong answer, for which the command exits with status 1.
func runBenchmark(t *testing.T, cluster *devtest.Cluster, arguments ...string) *bench.Result {
	common := []string{"bench", "--json", "--dir", cluster.Directory, "--warmup", "0", "--duration", "3s", "--seed", "1"}
	var result bench.Result
	require.NoError(t, json.Unmarshal([]byte(cluster.Run(append(common, arguments...)...)), &result))
	require.Positive(t, result.AuditedCount, arguments)
	require.Positive(t, result.GetServerRates()["write"], arguments)
	return &result
}

func TestManyClientsShareASpoolAndSync(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4", "--mounts-per-region", "0")
	runBenchmark(t, cluster, "spool", "--rate", "30", "--clients", "15", "--rotate", "100ms")
	runBenchmark(t, cluster, "fsync", "--rate", "100", "--clients", "15")
	runBenchmark(t, cluster, "publisher", "--rate", "50", "--size", "20KB", "--clients", "2", "--processes", "2", "--churn", "2s")
}

// runPublisherThroughFault calls fault once the load runs. Each client process has a mount, a cached library and locks.
func runPublisherThroughFault(t *testing.T, cluster *devtest.Cluster, runID string, fault func() error) *bench.Result {
	sessions := filepath.Join(cluster.GetMountPath("west-0"), "bench", runID, "east/sessions")
	faultErrors := make(chan error, 1)
	go func() {
		assert.Eventually(t, func() bool {
			entries, _ := os.ReadDir(sessions)
			return len(entries) >= 3
		}, 2*time.Minute, 100*time.Millisecond, "the load did not start")
		faultErrors <- fault()
	}()
	result := runBenchmark(t, cluster, "publisher", "--rate", "100", "--size", "20KB", "--run-id", runID, "--duration", "8s",
		"--mount-each", t.TempDir(), "--processes", "2", "--cached-files", "100", "--held-locks", "2")
	require.NoError(t, <-faultErrors)
	return result
}

func TestNoCallFailsAndNoLockIsLostInRegionFailures(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4")
	applyFault := func(action devcluster.Action, region string) error {
		return devcluster.Fault(t.Context(), cluster.Directory, action, region)
	}
	runPublisherThroughFault(t, cluster, "cut", func() error {
		err := applyFault(devcluster.Partition, "europe")
		time.Sleep(volume.LeaseTerm + time.Second) // The region lease ends, and the sessions do not.
		return errors.Join(err, applyFault(devcluster.Heal, "europe"))
	})
	cluster.Run("status", "--wait-healthy", "2m")

	result := runPublisherThroughFault(t, cluster, "kill", func() error { return applyFault(devcluster.Kill, "east") })
	require.Positive(t, result.MaxMountCounters["kivo_client_revalidations_total"])
}
