package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

// The copy of the disks, the client's change and the failure all fall between two renewals of the session.
func TestClientOfAChangeRightAfterALiveCopyIsRefused(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		store := memoryPositionStore{make(chan [2]uint64, 1)}
		store.positions <- [2]uint64{}
		options := testclient.GetOptions(cluster, cluster.NewClient("east"))
		options.PositionStore = store
		running := testclient.ConnectForFaults(t, options)
		require.NoError(t, running.Mkdir(t.Context(), "kept", 0o755))
		getIndex := func() uint64 {
			_, index := store.LoadPosition()
			return index
		}
		for index := getIndex(); getIndex() == index; {
			time.Sleep(10 * time.Millisecond)
		}
		renewedIndex, copies := getIndex(), map[string]*vfs.MemFS{}
		for _, node := range []string{"east-node-0", "west-node-0", "europe-node-0"} {
			copies[node] = cluster.CopyDisk(node)
		}
		require.NoError(t, running.Mkdir(t.Context(), "discarded", 0o755))
		cluster.Kill("all")
		require.Equal(t, renewedIndex, getIndex())
		for node, diskCopy := range copies {
			cluster.RestoreDisk(node, diskCopy)
		}
		cluster.Start("all")
		time.Sleep(30 * time.Second)

		_, err := running.Stat(t.Context(), "kept")
		require.ErrorIs(t, err, syscall.EIO)
		_ = running.Close(t.Context())
		_, err = client.Connect(t.Context(), options)
		require.ErrorContains(t, err, "has been restored")
		_, err = testclient.Connect(t, cluster, "east").Stat(t.Context(), "kept")
		require.NoError(t, err)
	})
}
