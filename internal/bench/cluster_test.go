package bench_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/bench"
	"github.com/kivane/kivo/internal/devcluster/devtest"
)

func TestWorkloadsGetOnlyRightAnswersFromADevCluster(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "4")
	for _, arguments := range [][]string{
		{"publisher", "--rate", "50", "--size", "20KB", "--api", "--clients", "2", "--processes", "2", "--churn", "2s"},
		{"spool", "--rate", "20", "--rotate", "100ms"},
	} {
		output := cluster.Run(append([]string{"bench", "--json", "--dir", cluster.Directory, "--warmup", "0", "--duration", "3s", "--seed", "1"}, arguments...)...)
		var result bench.Result
		require.NoError(t, json.Unmarshal([]byte(output), &result))
		require.Positive(t, result.AuditedCount, arguments)
		require.Positive(t, result.ServerRates["write"], arguments)
	}
}
