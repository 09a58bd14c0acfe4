package client_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

type memoryPositionStore struct{ positions chan [2]uint64 }

func (store memoryPositionStore) LoadPosition() (epoch, index uint64) {
	position := <-store.positions
	store.positions <- position
	return position[0], position[1]
}

func (store memoryPositionStore) StorePosition(epoch, index uint64) {
	<-store.positions
	store.positions <- [2]uint64{epoch, index}
}

// The session is in the backup, and the nodes return before its term has ended.
func TestClientOfADiscardedHistoryIsRefused(t *testing.T) {
	for name, isRestored := range map[string]bool{"restore": true, "restart": false} {
		t.Run(name, func(t *testing.T) {
			testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
				store := memoryPositionStore{make(chan [2]uint64, 1)}
				store.positions <- [2]uint64{}
				options := testclient.GetOptions(cluster, cluster.NewClient("west"))
				options.PositionStore = store
				running := testclient.ConnectForFaults(t, options)
				cluster.Kill("all")
				backups := map[string]*vfs.MemFS{}
				for _, node := range []string{"east-node-0", "west-node-0", "europe-node-0"} {
					backups[node] = cluster.CopyDisk(node)
				}
				cluster.Start("all")
				time.Sleep(20 * time.Second)
				require.NoError(t, running.WriteFile(t.Context(), "file", []byte("after the backup"), 0o644))

				cluster.Kill("all")
				for node, backup := range backups {
					if isRestored {
						cluster.RestoreDisk(node, backup)
					}
				}
				cluster.Start("all")
				err := running.Mkdir(t.Context(), "during-the-start", 0o755)
				require.NoError(t, testclient.Connect(t, cluster, "east").WriteFile(t.Context(), "other", nil, 0o644))
				time.Sleep(30 * time.Second)
				_, statError := running.Stat(t.Context(), "other")
				_ = running.Close(t.Context())
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				successor, connectError := client.Connect(ctx, options)
				if !isRestored {
					require.NoError(t, statError)
					require.NoError(t, connectError)
					require.NoError(t, successor.Close(ctx))
					return
				}
				require.ErrorIs(t, err, syscall.EIO)
				require.ErrorIs(t, statError, syscall.EIO)
				require.ErrorContains(t, connectError, "has been restored")
				_, err = testclient.Connect(t, cluster, "east").Stat(ctx, "during-the-start")
				require.ErrorIs(t, err, syscall.ENOENT)
			})
		})
	}
}
