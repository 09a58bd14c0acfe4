package bench_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

func TestPopulatedFilesAreCountedAndVerified(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4", "--mounts-per-region", "0")
	cluster.Run("populate", "--config", cluster.ClientConfigs["west"], "--files", "2100", "/load")
	var report struct {
		InodeCount     int `json:"inode_count"`
		DirectoryCount int `json:"directory_count"`
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("fsck", "--json")), &report))
	require.Equal(t, 2100+1, report.InodeCount-report.DirectoryCount, "the files and the manifest")
	runBenchmark(t, cluster, "namespace", "--population", "/load")
}
