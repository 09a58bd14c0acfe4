package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestRetainedInodeOutlivesTheClientThatHadItOpen(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		crashed, remover := connectClient(t, cluster, "europe"), connectClient(t, cluster, "west")
		remover.save("file", []byte("data"))
		inode := crashed.open("file", os.O_RDONLY).Handle().Inode()
		require.NoError(t, remover.Remove(t.Context(), "file"))
		time.Sleep(20 * time.Second)
		cluster.Partition(crashed.host.Name)
		time.Sleep(5 * time.Second)
		restarted := connectClient(t, cluster, "europe").Inodes()
		release := restarted.Retain(inode)

		time.Sleep(time.Minute)
		handle, _, err := restarted.Open(t.Context(), inode, os.O_RDONLY)
		require.NoError(t, err)
		size, err := handle.ReadAt(t.Context(), make([]byte, 10), 0)
		require.NoError(t, err)
		require.Equal(t, len("data"), size)

		handle.Release()
		release()
		time.Sleep(30 * time.Second)
		_, err = remover.Inodes().GetAttributes(t.Context(), inode)
		require.ErrorIs(t, err, syscall.ESTALE)
	})
}
