package client_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testcluster"
)

func TestAttributeChangeByPathIsDurableDespiteBufferedWrites(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		west.save("log", nil)
		file := west.open("log", os.O_WRONLY)
		writeAll(t, file, []byte("buffered"))
		require.NoError(t, west.Chmod(ctx, "log", 0o600))
		require.EqualValues(t, 0o600, east.stat("log").Mode&0o777)

		writeAll(t, file, []byte("buffered"))
		require.NoError(t, west.Truncate(ctx, "log", 3))
		east.requireContent("log", []byte("buf"))
		require.NoError(t, file.Close())
	})
}
