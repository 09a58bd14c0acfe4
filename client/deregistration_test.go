package client_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

// After a background commit, the call has no data to save, so only the deregistration makes it wait.
func TestSaveReturnsAfterItsDeregistrationHasCommitted(t *testing.T) {
	for name, saveFile := range map[string]func(*client.File) error{"sync": (*client.File).Sync, "close": (*client.File).Close} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
				east.save("file", []byte("old"))
				file := west.open("temporary", os.O_WRONLY|os.O_CREATE)
				writeAll(t, file, []byte("new"))
				waitUntil(t, "the background commit has ended", func() bool { return west.Inodes().IsSettled(file.Handle().Inode()) })
				require.NoError(t, saveFile(file))
				cluster.Partition(west.host.Name)

				require.NoError(t, east.Rename(t.Context(), "temporary", "file"))
				east.requireContent("file", []byte("new"))
				cluster.Heal("all")
			})
		})
	}
}
