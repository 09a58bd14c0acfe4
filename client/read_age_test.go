package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestReadWithoutALeaseMissesASaveForABoundedTime(t *testing.T) {
	const maxAge = 500 * time.Millisecond
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "west"), t.Context()
		east.save("file", nil)
		handle := west.open("file", os.O_RDONLY).Handle()
		readSize := func() int {
			size, err := handle.ReadAt(ctx, make([]byte, 100), 0)
			require.NoError(t, err)
			return size
		}
		// Repeated recalls start a cool-down, in which the west gets no lease.
		waitUntil(t, "the file is not leased", func() bool {
			east.save("file", []byte("data"))
			return west.stat("file").ValidUntil.IsZero()
		})
		require.NoError(t, east.Truncate(ctx, "file", 3))
		require.Zero(t, west.countRequests(func() { readSize() }), "the read uses the answer to stat")
		west.stat("file")
		require.Equal(t, 3, readSize())

		require.NoError(t, east.Truncate(ctx, "file", 2))
		time.Sleep(maxAge)
		require.Equal(t, 2, readSize())
	})
}
