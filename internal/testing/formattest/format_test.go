package formattest

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/node/membership"
	"github.com/kivane/kivo/internal/node/upgrade"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

var outputPath = flag.String("write-archive", "", "write the data directories of this build's format to this new `file`")

// These describe the archived cluster, so they must not change.
var clusterOptions = testcluster.Options{NodesPerRegion: 1, ShardCount: 4, PlacementGroupCount: 8}

const (
	// flushedRoot is in Pebble's tables. loggedRoot is only in the Raft logs and at the ends of segments.
	flushedRoot, loggedRoot     = "flushed", "logged"
	flushedTenant, loggedTenant = "flushed-tenant", "logged-tenant"
	outTimeout                  = 42 * time.Minute
	pinnedRegion                = 2
)

var exclusiveLock = client.Lock{Kind: client.LockKindFlock, Owner: 1, Mode: client.LockModeExclusive}

func connectAdmin(t *testing.T, cluster *testcluster.Cluster) (*membership.Client, metapb.OwnershipClient) {
	admin, err := membership.Connect(t.Context(), cluster.Admin().Endpoint)
	require.NoError(t, err)
	t.Cleanup(admin.Close)
	pool := transport.NewPool(cluster.Admin().Endpoint, admin.GetMap)
	t.Cleanup(pool.Close)
	return admin, metapb.NewOwnershipClient(pool.Get(cluster.Node("east-node-0").ID, transport.ClassMetadata))
}

func lockFile(t *testing.T, holder *client.Client, name string) *client.File {
	file, err := holder.OpenFile(t.Context(), name, os.O_RDWR, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, file.Handle().SetLock(ctx, exclusiveLock, true))
	return file
}

func TestWriteArchive(t *testing.T) {
	if *outputPath == "" {
		t.Skip("needs -write-archive")
	}
	testcluster.Run(t, clusterOptions, func(t *testing.T, cluster *testcluster.Cluster) {
		writer := testclient.ConnectForFaults(t, testclient.GetOptions(cluster, cluster.NewClient("west")))
		writeTree(t, writer, flushedRoot)
		writeFeatures(t, cluster, flushedTenant)
		writeSettings(t, cluster)
		lockFile(t, writer, flushedRoot+"/inline")
		admin, ownership := connectAdmin(t, cluster)
		require.NoError(t, admin.SetOutTimeout(t.Context(), outTimeout))
		_, err := ownership.SetOwner(t.Context(), &metapb.SetOwnerRequest{
			Inode: uint64(resolve(t, writer, flushedRoot).Inode), AssignedRegion: new(uint32(pinnedRegion)), IsPinned: true,
		})
		require.NoError(t, err)
		for _, region := range cluster.Directory.Cluster.Regions {
			cluster.Stop(region)
			cluster.Start(region)
			cluster.WaitUntilHealthy()
		}
		writeTree(t, writer, loggedRoot)
		writeFeatures(t, cluster, loggedTenant)
		cluster.WaitUntilHealthy()
		cluster.Kill("all")
		writeArchive(t, cluster, *outputPath)
	})
}

// rebuildDetector fails the test if a store discards what it cannot read, which repair would hide.
type rebuildDetector struct{ t *testing.T }

func (detector rebuildDetector) Write(line []byte) (int, error) {
	for _, sign := range []string{"level=ERROR", "rebuilding", "refilling"} {
		if strings.Contains(string(line), sign) {
			detector.t.Errorf("a store was not read as it is: %s", line)
		}
	}
	return detector.t.Output().Write(line)
}

func TestEveryArchiveIsReadable(t *testing.T) {
	paths, err := filepath.Glob("testdata/version-*.tar.gz")
	require.NoError(t, err)
	require.Contains(t, paths, "testdata/version-1.tar.gz")
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { requireReadableArchive(t, path) })
	}
}

func requireReadableArchive(t *testing.T, archivePath string) {
	var version int
	_, err := fmt.Sscanf(filepath.Base(archivePath), "version-%d.tar.gz", &version)
	require.NoError(t, err)
	testcluster.Run(t, clusterOptions, func(t *testing.T, cluster *testcluster.Cluster) {
		restoreArchive(t, cluster, archivePath)
		cluster.Logger = slog.New(slog.NewTextHandler(rebuildDetector{t}, nil))
		cluster.Start("all")
		cluster.WaitUntilHealthy()
		if volume.ClusterVersion(version) < volume.PreviousClusterVersion {
			_, err := upgrade.Finalize(t.Context(), cluster.Admin().Endpoint)
			require.NoError(t, err)
		}
		for _, region := range cluster.Directory.Cluster.Regions {
			reader := testclient.Connect(t, cluster, region)
			requireTree(t, reader, flushedRoot)
			requireTree(t, reader, loggedRoot)
		}
		if version >= firstFeatureVersion {
			requireFeatures(t, cluster, flushedTenant)
			requireFeatures(t, cluster, loggedTenant)
			requireSettings(t, cluster)
		}

		writer := testclient.Connect(t, cluster, "east")
		admin, ownership := connectAdmin(t, cluster)
		require.Equal(t, outTimeout, membership.GetOutTimeout(admin.GetMap()))
		owner, err := ownership.GetOwner(t.Context(), &metapb.GetOwnerRequest{Inode: uint64(resolve(t, writer, flushedRoot).Inode)})
		require.NoError(t, err)
		require.True(t, owner.Location.Record.IsPinned)
		require.EqualValues(t, pinnedRegion, owner.Location.Record.AssignedRegion)

		// The archived session must expire to free its lock, and the archived counters must not repeat an inode or a chunk.
		require.NoError(t, lockFile(t, writer, flushedRoot+"/inline").Close())
		require.NoError(t, writer.WriteFile(t.Context(), "new", generateContent("new", 100_000), 0o644))
		requireContent(t, testclient.Connect(t, cluster, "west"), "new", generateContent("new", 100_000))
		cluster.WaitUntilHealthy()
		_, err = upgrade.Finalize(t.Context(), cluster.Admin().Endpoint)
		require.NoError(t, err)
		cluster.WaitUntilHealthy()
		require.Equal(t, volume.LatestClusterVersion, cluster.GetStatus().ClusterVersion)
		finalReader := testclient.Connect(t, cluster, "europe")
		requireTree(t, finalReader, flushedRoot)
		requireTree(t, finalReader, loggedRoot)
		report, err := fsck.CheckCluster(t.Context(), cluster.Admin().Endpoint, "", false)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Zero(t, report.DegradedChunkCount)
		for _, group := range raftgroup.GetGroupIDs(admin.GetMap()) {
			comparison, err := admin.CompareReplicas(t.Context(), group)
			require.NoError(t, err)
			require.EqualValues(t, 1, comparison.DistinctCount, "the replicas of %s differ", group)
		}
	})
}
