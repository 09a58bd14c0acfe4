package client_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

// segmentStall blocks the reads and syncs of chunk segments on all nodes but healthyNodes.
type segmentStall struct {
	healthyNodes []string
	isActive     atomic.Bool
}

func (stall *segmentStall) wrapFS(nodeName string, disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSelected := strings.HasSuffix(operation.Path, ".segment") && !slices.Contains(stall.healthyNodes, nodeName) &&
			slices.Contains([]errorfs.OpKind{errorfs.OpFileReadAt, errorfs.OpFileSync, errorfs.OpFileSyncData}, operation.Kind)
		for isSelected && stall.isActive.Load() {
			time.Sleep(time.Second)
		}
		return nil
	}))
}

// saveInEachWay saves data by a Write that precedes its chunk, by one that follows it, and by a batch.
func (c *testClient) saveInEachWay(prefix string, data []byte) (names []string, err error) {
	var calls errgroup.Group
	names = []string{prefix + "written", prefix + "appended", prefix + "batched"}
	for index, flags := range []int{0, os.O_APPEND} {
		calls.Go(func() error {
			file, err := c.OpenFile(c.t.Context(), names[index], os.O_WRONLY|os.O_CREATE|flags, 0o644)
			if err != nil {
				return err
			}
			if _, err := file.Write(data); err != nil {
				return err
			}
			return file.Close()
		})
	}
	calls.Go(func() error {
		return c.Inodes().CreateFiles(c.t.Context(), client.RootInode, []client.NewFile{{Name: names[2], Mode: 0o644, Data: data}})[0].Err
	})
	return names, calls.Wait()
}

func TestNoCallFailsWhileAllChunkDisksStall(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for 11 minutes of virtual time")
	}
	t.Parallel()
	var stall segmentStall
	testcluster.Run(t, testcluster.Options{ShardCount: 1, PlacementGroupCount: 1, WrapFS: stall.wrapFS}, func(t *testing.T, cluster *testcluster.Cluster) {
		defer stall.isActive.Store(false)
		west, east, data := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), generateData("data", 100_000)
		west.save("old", data)
		stall.isActive.Store(true)
		time.AfterFunc(chunk.UploadTimeout+time.Minute, func() { stall.isActive.Store(false) })
		var reader errgroup.Group
		var content []byte
		reader.Go(func() (err error) {
			content, err = east.ReadFile(t.Context(), "old")
			return err
		})
		start := time.Now()
		names, err := west.saveInEachWay("", data)
		require.NoError(t, reader.Wait())
		require.NoError(t, err)
		require.Greater(t, time.Since(start), chunk.UploadTimeout)
		require.Equal(t, data, content)
		for _, name := range names {
			east.requireContent(name, data)
		}
	})
}

func TestUploadLeavesAGroupWithoutAQuorum(t *testing.T) {
	t.Parallel()
	stall := segmentStall{healthyNodes: []string{"east-node-0", "east-node-1", "west-node-0"}}
	testcluster.Run(t, testcluster.Options{NodesPerRegion: 2, ShardCount: 2, WrapFS: stall.wrapFS}, func(t *testing.T, cluster *testcluster.Cluster) {
		defer stall.isActive.Store(false)
		west, east, data := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), generateData("data", 100_000)
		stall.isActive.Store(true)
		defer time.AfterFunc(30*time.Second, func() { stall.isActive.Store(false) }).Stop()
		var saves errgroup.Group
		names := make([][]string, 16)
		for index := range names {
			saves.Go(func() (err error) {
				names[index], err = west.saveInEachWay(fmt.Sprint(index), data)
				return err
			})
		}
		require.NoError(t, saves.Wait())
		require.True(t, stall.isActive.Load(), "a save has waited for the stalled disks")
		for _, name := range slices.Concat(names...) {
			east.requireContent(name, data)
		}
	})
}

func TestCommitIsRepeatedAfterItsChunkWasSwept(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, data := connectClient(t, cluster, "west"), generateData("data", 100_000)
		// This is the first chunk of the first session.
		sweep := &metapb.NamespaceCommand{Sweeps: []*metapb.ChunkReference{{Session: 1, Counter: 1, Inode: uint64(client.RootInode), Size: 1}}}
		_, err := cluster.Node("east").GetShards().Execute(t.Context(), 0, &metapb.Command{Kind: &metapb.Command_Namespace{Namespace: sweep}})
		require.NoError(t, err)
		log := west.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		writeAll(t, log, data)
		require.NoError(t, log.Close())
		require.EqualValues(t, 2*len(data), west.getMetric("kivo_chunk_client_uploaded_bytes_total"))
		connectClient(t, cluster, "east").requireContent("log", data)
	})
}
