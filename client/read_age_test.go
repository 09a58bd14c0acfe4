package client_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestReadWithoutALeaseMissesNoSave(t *testing.T) {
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
		for _, size := range []int{3, 2} {
			require.NoError(t, east.Truncate(ctx, "file", int64(size)))
			require.Equal(t, size, readSize())
		}
	})
}
