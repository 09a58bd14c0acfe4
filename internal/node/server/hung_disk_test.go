package server_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

// East leads every group and west follows. Each case is a top-level test, so that scripts/test-race.sh
// gives it a process: under the race detector, four clusters would saturate that process's one thread.
func TestServiceContinuesWithHungLogWritesOnTheLeader(t *testing.T) {
	requireServiceWithHungDisk(t, "east", isLogWrite)
}

func TestServiceContinuesWithHungLogWritesOnAFollower(t *testing.T) {
	requireServiceWithHungDisk(t, "west", isLogWrite)
}

func TestServiceContinuesWithHungStateReadsOnTheLeader(t *testing.T) {
	requireServiceWithHungDisk(t, "east", isStateRead)
}

func TestServiceContinuesWithHungStateReadsOnAFollower(t *testing.T) {
	requireServiceWithHungDisk(t, "west", isStateRead)
}

func isLogWrite(operation errorfs.Op) bool {
	return strings.Contains(operation.Path, "/metadata/log/") && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
}

func isStateRead(operation errorfs.Op) bool {
	return strings.Contains(operation.Path, "/metadata/state/") && operation.Kind.ReadOrWrite() == errorfs.OpIsRead
}

// requireServiceWithHungDisk runs in real time, because a goroutine that waits for the disk can hold a mutex.
func requireServiceWithHungDisk(t *testing.T, region string, isSelected func(errorfs.Op) bool) {
	t.Parallel()
	const directoryCount = 16
	var isHung atomic.Bool
	defer isHung.Store(false)
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1, WrapFS: func(nodeName string, disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for isHung.Load() && strings.HasPrefix(nodeName, region) && isSelected(operation) {
				time.Sleep(10 * time.Millisecond)
			}
			return nil
		}))
	}})
	cluster.WaitUntilHealthy()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	holderHost := cluster.NewClient("europe")
	holder := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, holderHost))
	user := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, cluster.NewClient(region)))
	runInEachDirectory := func(run func(directory string) error) {
		var calls errgroup.Group
		for index := range directoryCount {
			calls.Go(func() error { return run(fmt.Sprint(index)) })
		}
		require.NoError(t, calls.Wait())
	}
	lockFile := func(locker *client.Client) {
		file, err := locker.OpenFile(ctx, "0/file", os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, file.Handle().SetLock(ctx, client.Lock{Kind: client.LockKindFlock, Owner: 1, Mode: client.LockModeExclusive}, true))
	}
	content := chunktest.GenerateData(1, volume.MaxInlineSize)
	runInEachDirectory(func(directory string) error {
		return cmp.Or(holder.Mkdir(ctx, directory, 0o755), holder.WriteFile(ctx, directory+"/file", content, 0o644))
	})
	lockFile(holder)
	// After the restart, the files are only on the disk.
	cluster.Stop(region)
	cluster.Start(region)
	require.Eventually(t, func() bool {
		status := cluster.Node("east-node-0").GetRaftStatus()
		return status.GetGroup(0).Leader == 1 && status.GetGroup(raftgroup.ControlGroup).Leader == 1
	}, time.Minute, 100*time.Millisecond)
	cluster.WaitUntilHealthy()

	isHung.Store(true)
	holderHost.Disconnect()
	runInEachDirectory(func(directory string) error {
		_, err := user.ReadFile(ctx, directory+"/file")
		return cmp.Or(err, user.WriteFile(ctx, directory+"/new", content, 0o644))
	})
	lockFile(user) // The control leader must end the holder's session in the shard.
	require.Contains(t, cluster.GetStatus().Problems, region+"-node-0: an access to the metadata stores does not return")
	isHung.Store(false)
	cluster.WaitUntilHealthy()
}
