package client_test

import (
	"context"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

var sharedLock = client.Lock{Mode: client.LockModeShared}

func connectReadOnly(t *testing.T, cluster *testcluster.Cluster) *testClient {
	host := cluster.NewClientWithIdentity("west", pki.Identity{Role: pki.RoleClient, Name: "reader", IsReadOnly: true})
	return &testClient{Client: testclient.ConnectWithOptions(t, testclient.GetOptions(cluster, host)), t: t}
}

func TestReadOnlyHolderLosesItsLockToAWriter(t *testing.T) {
	for name, isBlocking := range map[string]bool{"waiting": true, "polling": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				reader, writer := connectReadOnly(t, cluster), connectClient(t, cluster, "east")
				writer.save("file", []byte("old"))
				held, awaited := reader.open("file", os.O_RDONLY), writer.open("file", os.O_RDWR)
				require.NoError(t, held.Handle().SetLock(t.Context(), sharedLock, true))
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), 2*volume.ReadOnlyLockTerm)
				defer cancel()
				for err := error(syscall.EAGAIN); err != nil; err = awaited.Handle().SetLock(ctx, exclusiveLock, isBlocking) {
					require.ErrorIs(t, err, syscall.EAGAIN)
					require.NoError(t, ctx.Err())
					time.Sleep(time.Second)
				}
				require.Greater(t, time.Since(startTime), volume.ReadOnlyLockTerm)
				writeAll(t, awaited, []byte("new"))
				require.NoError(t, awaited.Sync())
				for range 10 {
					_, err := held.ReadAt(make([]byte, 3), 0)
					require.ErrorIs(t, err, syscall.EIO)
					time.Sleep(time.Second)
				}
				require.ErrorIs(t, held.Handle().SetLock(t.Context(), client.Lock{}, false), syscall.EIO)
				reader.requireContent("file", []byte("new"))
			})
		})
	}
}

func TestReadOnlyLockLastsWhileItDelaysNoWriter(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		reader, other, writer := connectReadOnly(t, cluster), connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		writer.save("file", nil)
		held, otherHeld, awaited := reader.open("file", os.O_RDONLY), other.open("file", os.O_RDONLY), writer.open("file", os.O_RDWR)
		require.NoError(t, held.Handle().SetLock(t.Context(), sharedLock, true))
		time.Sleep(2 * volume.ReadOnlyLockTerm)
		conflict, err := awaited.Handle().GetLock(t.Context(), exclusiveLock)
		require.NoError(t, err)
		require.Equal(t, client.LockModeShared, conflict.Mode)

		// A writable client blocks the writer too.
		require.NoError(t, otherHeld.Handle().SetLock(t.Context(), sharedLock, true))
		require.ErrorIs(t, writer.tryLock("file"), syscall.EAGAIN)
		ctx, cancel := context.WithTimeout(t.Context(), 2*volume.ReadOnlyLockTerm)
		defer cancel()
		require.Error(t, awaited.Handle().SetLock(ctx, exclusiveLock, true))
		require.NoError(t, held.Handle().SetLock(t.Context(), client.Lock{}, false))
	})
}

func TestOverlappingReadOnlyLocksNeitherStarveAWriterNorFail(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		writer := connectClient(t, cluster, "east")
		writer.save("file", nil)
		endTime := time.Now().Add(2 * volume.ReadOnlyLockTerm)
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 3 {
			handle := connectReadOnly(t, cluster).open("file", os.O_RDONLY).Handle()
			readers.Go(func() {
				for time.Now().Before(endTime) {
					assert.NoError(t, handle.SetLock(t.Context(), sharedLock, true))
					time.Sleep(5 * time.Second)
					assert.NoError(t, handle.SetLock(t.Context(), client.Lock{}, false))
				}
			})
			time.Sleep(2 * time.Second)
		}
		for time.Now().Before(endTime) {
			startTime := time.Now()
			writer.countLockTrips("file")
			require.Less(t, time.Since(startTime), volume.ReadOnlyLockTerm/2)
			time.Sleep(3 * time.Second)
		}
	})
}
