package server_test

import (
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/chunk/chunktest"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

// sizedFS reports a 1 TiB file system that is either empty or has 1 GiB left.
type sizedFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (disk sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if disk.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func TestVolumeFullOfLiveFilesFailsUploadsWithoutWaiting(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{Node: config.Node{Capacity: chunkstore.MinCapacity}}
	testcluster.Run(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer, content := t.Context(), testclient.Connect(t, cluster, "east"), make([]byte, 3<<20)
		time.Sleep(15 * time.Second) // Nodes that have just started assume garbage.
		// An unlinked file that stays open is garbage that never goes.
		require.NoError(t, writer.WriteFile(ctx, "open", content[:100<<10], 0o644))
		file, err := writer.OpenFile(ctx, "open", os.O_RDONLY, 0)
		require.NoError(t, err)
		defer func() { require.NoError(t, file.Close()) }()
		require.NoError(t, writer.Remove(ctx, "open"))
		for index := 0; err == nil; index++ {
			startTime := time.Now()
			err = writer.WriteFile(ctx, strconv.Itoa(index), content, 0o644)
			require.Less(t, time.Since(startTime), volume.SessionTerm, "the upload waited for collection")
		}
		require.ErrorIs(t, err, syscall.ENOSPC)

		for index := range 3 {
			require.NoError(t, writer.Remove(ctx, strconv.Itoa(index)))
		}
		require.NoError(t, writer.WriteFile(ctx, "last", content, 0o644), "the upload did not wait for collection")
	})
}

func TestRestartedNodeLetsUploadsWaitForCollection(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{Node: config.Node{Capacity: chunkstore.MinCapacity}}
	testcluster.Run(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer, content := t.Context(), testclient.Connect(t, cluster, "europe"), make([]byte, 3<<20)
		for index := 0; writer.WriteFile(ctx, strconv.Itoa(index), content, 0o644) == nil; {
			index++
		}
		cluster.Kill("europe")
		for index := range 3 {
			require.NoError(t, writer.Remove(ctx, strconv.Itoa(index)))
		}
		time.Sleep(30 * time.Second) // The shards finish the collection, which europe's store misses.
		cluster.Start("europe")
		for range 3 {
			require.NoError(t, writer.WriteFile(ctx, "last", content[:2<<20], 0o644))
		}
	})
}

func TestFullDiskInAnotherRegionRefusesOnlyGrowth(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	options := testcluster.Options{WrapFS: func(name string, disk vfs.FS) vfs.FS {
		if name != "europe-node-0" {
			return disk
		}
		return sizedFS{disk, &isFull}
	}}
	testcluster.Run(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer := t.Context(), testclient.Connect(t, cluster, "west")
		require.NoError(t, writer.Mkdir(ctx, "directory", 0o755))
		require.NoError(t, writer.WriteFile(ctx, "file", []byte("content"), 0o644))
		isFull.Store(true)
		require.Eventually(t, func() bool {
			return writer.WriteFile(ctx, "probe", nil, 0o644) != nil || writer.Remove(ctx, "probe") != nil
		},
			time.Minute, 100*time.Millisecond)

		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.WriteFile(ctx, "empty", nil, 0o644)))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.WriteFile(ctx, "small", []byte("content"), 0o644)))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.WriteFile(ctx, "large", make([]byte, 1<<20), 0o644)))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.Mkdir(ctx, "other", 0o755)))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.Symlink(ctx, "file", "symlink")))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.Link(ctx, "file", "link")))
		_, err := writer.Stat(ctx, "small")
		require.ErrorIs(t, err, syscall.ENOENT)

		require.NoError(t, writer.Rename(ctx, "file", "directory/file"))
		content, err := testclient.Connect(t, cluster, "east").ReadFile(ctx, "directory/file")
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
		require.NoError(t, writer.Remove(ctx, "directory/file"))
		require.NoError(t, writer.Remove(ctx, "directory"))

		isFull.Store(false)
		require.Eventually(t, func() bool { return writer.WriteFile(ctx, "small", []byte("content"), 0o644) == nil }, time.Minute, time.Second)
	})
}

func TestExhaustedDiskRefusesChangesUntilTheSnapshotIsDeleted(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	options := testcluster.Options{WrapFS: func(name string, disk vfs.FS) vfs.FS {
		if name != "europe-node-0" {
			return disk
		}
		return sizedFS{disk, &isFull}
	}}
	testcluster.Run(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer := t.Context(), testclient.Connect(t, cluster, "west")
		require.NoError(t, writer.Mkdir(ctx, "directory", 0o755))
		require.NoError(t, writer.WriteFile(ctx, "file", []byte("content"), 0o644))
		snapshot := testclient.CreateSnapshot(t, cluster, "hourly")
		isFull.Store(true)
		time.Sleep(5 * time.Second)

		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.Remove(ctx, "file")))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.Remove(ctx, "directory")))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.Rename(ctx, "file", "directory/file")))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.Truncate(ctx, "file", 0)))
		require.Equal(t, syscall.ENOSPC, client.GetErrno(writer.Chmod(ctx, "file", 0o600)))
		content, err := testclient.Connect(t, cluster, "east").ReadFile(ctx, "file")
		require.NoError(t, err)
		require.Equal(t, "content", string(content))

		snapshots := testclient.ConnectSnapshots(t, cluster, cluster.Admin(), "east-node-0")
		_, err = snapshots.DeleteSnapshot(ctx, snapshot.Id)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		require.NoError(t, writer.Remove(ctx, "file"))
		require.NoError(t, writer.Remove(ctx, "directory"))
	})
}

func TestDeletedMetadataIsReclaimedOnFullDisk(t *testing.T) {
	t.Parallel()
	const fileCount, liveSize = 256, 256 * volume.MaxInlineSize
	var isFull atomic.Bool
	options := testcluster.Options{WrapFS: func(_ string, disk vfs.FS) vfs.FS { return sizedFS{disk, &isFull} }}
	testcluster.Run(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer := t.Context(), testclient.Connect(t, cluster, "east")
		var saves errgroup.Group
		for seed := range uint64(fileCount) {
			saves.Go(func() error {
				return writer.WriteFile(ctx, strconv.FormatUint(seed, 10), chunktest.GenerateData(seed, volume.MaxInlineSize), 0o644)
			})
		}
		require.NoError(t, saves.Wait())
		isFull.Store(true)
		require.Eventually(t, func() bool { return getStateSize(t, cluster) > liveSize }, time.Minute, time.Second)
		for seed := range fileCount {
			saves.Go(func() error { return writer.Remove(ctx, strconv.Itoa(seed)) })
		}
		require.NoError(t, saves.Wait())
		require.Eventually(t, func() bool { return getStateSize(t, cluster) < liveSize/4 }, time.Minute, time.Second)
	})
}

func getStateSize(t *testing.T, cluster *testcluster.Cluster) float64 {
	families, err := cluster.Metrics("west-node-0").Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "kivo_store_disk_bytes" && metric.Label[0].GetValue() == "state" {
				return metric.Gauge.GetValue()
			}
		}
	}
	require.FailNow(t, "the node reports no size of its state")
	return 0
}
