package server_test

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

// One of the hub's two nodes leads the control log, and must end a session in the shard of the other.
func TestSessionEndsWhileAnotherNodeOfTheHubHasAHungDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a session to expire in real time")
	}
	for _, hungNode := range []string{"east-node-0", "east-node-1"} {
		t.Run(hungNode, func(t *testing.T) {
			t.Parallel()
			var isHung atomic.Bool
			defer isHung.Store(false)
			cluster := testcluster.Start(t, testcluster.Options{NodesPerRegion: 2, ShardCount: 2, WrapFS: func(nodeName string, disk vfs.FS) vfs.FS {
				return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					for isHung.Load() && nodeName == hungNode && strings.Contains(operation.Path, "/metadata/log/") && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						time.Sleep(10 * time.Millisecond)
					}
					return nil
				}))
			}})
			cluster.WaitUntilHealthy()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			lockFile := func(host *testcluster.Client) {
				file, err := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)).OpenFile(ctx, "file", os.O_RDWR|os.O_CREATE, 0o644)
				require.NoError(t, err)
				require.NoError(t, file.Handle().SetLock(ctx, client.Lock{Kind: client.LockKindFlock, Owner: 1, Mode: client.LockModeExclusive}, true))
			}
			holderHost := cluster.NewClient("europe")
			lockFile(holderHost)
			isHung.Store(true)
			holderHost.Disconnect()
			lockFile(cluster.NewClient("west"))
		})
	}
}
