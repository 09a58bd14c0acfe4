package control_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/volume"
)

func connectAdmin(t *testing.T, cluster *testcluster.Cluster, nodeName string) controlpb.SnapshotsClient {
	return testclient.ConnectSnapshots(t, cluster, cluster.Admin(), nodeName)
}

// listSnapshots returns NAME:STATE for each record.
func listSnapshots(t *testing.T, admin controlpb.SnapshotsClient) (records []string) {
	list, err := admin.ListSnapshots(t.Context(), &controlpb.ListSnapshotsRequest{})
	require.NoError(t, err)
	for _, record := range list.Snapshots {
		records = append(records, record.Name+":"+record.GetStateName())
	}
	return records
}

func readSnapshotFile(ctx context.Context, snapshot *client.Snapshot, path string) ([]byte, error) {
	inode, _, err := snapshot.Resolve(ctx, path)
	if err != nil {
		return nil, err
	}
	content := make([]byte, inode.Size)
	_, err = snapshot.OpenFile(&inode.Description).ReadAt(ctx, content, 0)
	return content, err
}

func TestDeletedFileSurvivesCollectionAndRepairUntilItsSnapshotIsDeleted(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer, content := t.Context(), testclient.Connect(t, cluster, "europe"), bytes.Repeat([]byte("data"), 1<<18)
		require.NoError(t, writer.WriteFile(ctx, "file", content, 0o644))
		record := testclient.CreateSnapshot(t, cluster, "kept")
		require.NoError(t, writer.Remove(ctx, "file"))
		poll.Cluster.WaitUntil(t, "the file is collected", func() bool {
			return cluster.GetStatus().Snapshots.RetainedBytes >= int64(len(content))
		})
		for _, region := range []string{"west", "east"} {
			cluster.Wipe(region)
			cluster.Start(region)
			cluster.WaitUntilHealthy()
		}
		report, err := fsck.CheckCluster(ctx, cluster.Admin().Endpoint, "", false)
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.Positive(t, report.RetainedChunkCount)
		require.Zero(t, report.DegradedChunkCount)

		snapshot, err := testclient.Connect(t, cluster, "west").OpenSnapshot(ctx, "kept")
		require.NoError(t, err)
		cluster.Kill("west")
		actual, err := readSnapshotFile(ctx, snapshot, "file")
		require.NoError(t, err, "another region answers")
		require.Equal(t, content, actual)
		cluster.Start("west")
		cluster.WaitUntilHealthy()

		admin := connectAdmin(t, cluster, "europe-node-0")
		_, err = admin.DeleteSnapshot(ctx, record.Id)
		require.NoError(t, err)
		poll.Cluster.WaitUntil(t, "the space is free", func() bool {
			return len(listSnapshots(t, admin)) == 0 && cluster.GetStatus().Snapshots.RetainedBytes == 0
		})
		_, err = readSnapshotFile(ctx, snapshot, "file")
		require.ErrorIs(t, err, client.ErrSnapshotDeleted)
		require.ErrorIs(t, err, syscall.ESTALE)
	})
}

// The clock is virtual, so the durations count round trips.
func TestSnapshotDelaysAChangeByLessThanThreeRoundTrips(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		for _, region := range []string{"east", "west", "europe"} {
			writer := testclient.Connect(t, cluster, region)
			require.NoError(t, writer.Mkdir(ctx, region, 0o755))
			writers.Go(func() {
				var durations []time.Duration
				for index := 0; ctx.Err() == nil; index++ {
					start := time.Now()
					assert.NoError(t, writer.Symlink(t.Context(), "target", fmt.Sprint(region, "/", index)))
					durations = append(durations, time.Since(start))
				}
				durations = slices.Sorted(slices.Values(durations[1:]))
				assert.LessOrEqual(t, durations[len(durations)-1]-durations[len(durations)/2], 200*time.Millisecond, region)
			})
		}
		for index := range 20 {
			time.Sleep(time.Second + time.Duration(index)*7*time.Millisecond)
			start := time.Now()
			testclient.CreateSnapshot(t, cluster, fmt.Sprint(index))
			assert.Less(t, time.Since(start), time.Second)
		}
		cancel()
		writers.Wait()
	})
}

func TestSnapshotRequestOutlivesTheLeaderAtEachStep(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, writer := t.Context(), testclient.Connect(t, cluster, "europe")
		var expected []string
		for delay := 60 * time.Millisecond; delay < 330*time.Millisecond; delay += 30 * time.Millisecond {
			name := delay.String()
			require.NoError(t, writer.WriteFile(ctx, "file", []byte(name), 0o644))
			admin, created := connectAdmin(t, cluster, "west-node-0"), make(chan error)
			listSnapshots(t, admin)
			poll.Cluster.WaitUntil(t, "the hub leads", cluster.Node("east-node-0").GetControl().IsLeader)
			go func() {
				_, err := admin.CreateSnapshot(ctx, &controlpb.CreateSnapshotRequest{Name: name, Nonce: uint64(delay)})
				created <- err
			}()
			time.Sleep(delay)
			cluster.Kill("east")
			time.Sleep(time.Second)
			cluster.Start("east")
			require.NoError(t, <-created)
			cluster.WaitUntilHealthy()
			expected = append(expected, name+":ready")
			poll.Cluster.WaitUntil(t, "the failed attempts are removed", func() bool {
				return slices.Equal(listSnapshots(t, admin), expected)
			})
		}
		snapshots, err := writer.ListSnapshots(ctx)
		require.NoError(t, err)
		for _, snapshot := range snapshots {
			content, err := readSnapshotFile(ctx, snapshot, "file")
			require.NoError(t, err)
			require.Equal(t, snapshot.Name, string(content))
		}
	})
}

func TestAbandonedFreezeEndsByItself(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		writer := testclient.Connect(t, cluster, "west")
		freeze := &metapb.SnapshotCommand{Id: &metapb.SnapshotID{Number: 7}, Kind: &metapb.SnapshotCommand_Freeze{Freeze: &metapb.Freeze{}}}
		_, err := cluster.Node("east-node-0").GetShards().Execute(t.Context(), 0, &metapb.Command{
			Kind: &metapb.Command_Snapshot{Snapshot: freeze},
		})
		require.NoError(t, err)
		start := time.Now()
		require.NoError(t, writer.Mkdir(t.Context(), "directory", 0o755))
		require.InDelta(t, 1, time.Since(start).Seconds(), 0.5)
		require.EqualValues(t, 8, testclient.CreateSnapshot(t, cluster, "next").Id.Number,
			"the control log skips the numbers that a shard has seen")
	})
}

func TestBadSnapshotRequestsChangeNothing(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin := t.Context(), connectAdmin(t, cluster, "west-node-0")
		record := testclient.CreateSnapshot(t, cluster, "taken")
		create := func(caller controlpb.SnapshotsClient, name string, nonce uint64) codes.Code {
			_, err := caller.CreateSnapshot(ctx, &controlpb.CreateSnapshotRequest{Name: name, Nonce: nonce})
			return status.Code(err)
		}
		for _, name := range []string{"", ".", "..", "a/b", "-f", "a b", "a\n", "\xc3\xa9", strings.Repeat("a", 129)} {
			require.Equal(t, codes.InvalidArgument, create(admin, name, 1), "%q", name)
		}
		require.Equal(t, codes.AlreadyExists, create(admin, "taken", record.Id.Nonce+1))
		require.Equal(t, codes.OK, create(admin, "taken", record.Id.Nonce), "a retry gets the first answer")
		for _, schedule := range []*controlpb.SnapshotSchedule{
			{Name: "a/b", IntervalSeconds: 60, KeepCount: 1}, {Name: "fast", IntervalSeconds: 1, KeepCount: 1},
			{Name: "slow", IntervalSeconds: 1 << 62, KeepCount: 1}, {Name: "many", IntervalSeconds: 60, KeepCount: volume.MaxSnapshotCount},
		} {
			_, err := admin.SetSchedule(ctx, schedule)
			require.Error(t, err, schedule.Name)
		}

		mount := testclient.ConnectSnapshots(t, cluster, cluster.NewClient("west"), "west-node-0")
		_, err := mount.DeleteSnapshot(ctx, record.Id)
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		require.Equal(t, codes.PermissionDenied, create(mount, "other", 1))
		time.Sleep(2 * time.Minute)
		require.Equal(t, []string{"taken:ready"}, listSnapshots(t, mount))
	})
}

func TestScheduleKeepsItsNewestSnapshots(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, admin := t.Context(), connectAdmin(t, cluster, "west-node-0")
		getWarnings := func() string { return strings.Join(cluster.GetStatus().Warnings, "\n") }
		poll.Cluster.WaitUntil(t, "the status warns", func() bool { return strings.Contains(getWarnings(), "no schedule") })
		testclient.CreateSnapshot(t, cluster, "manual")
		const interval = 20 * time.Second
		time.Sleep(time.Until(time.Now().Truncate(interval).Add(interval)))
		start := time.Now().UTC()
		_, err := admin.SetSchedule(ctx, &controlpb.SnapshotSchedule{
			Name: "often", IntervalSeconds: uint64(interval / time.Second), KeepCount: 2,
		})
		require.NoError(t, err)
		require.Empty(t, getWarnings())

		time.Sleep(interval + interval/2)
		cluster.Kill("east")
		time.Sleep(2 * interval)
		cluster.Start("east")
		list, err := admin.SetSchedule(ctx, &controlpb.SnapshotSchedule{Name: "often"})
		require.NoError(t, err)
		require.Len(t, list.Snapshots, 3)
		require.EqualValues(t, 5, list.LastNumber, "one snapshot for each interval, whichever node leads")
		for index, record := range list.Snapshots[1:] {
			require.Equal(t, start.Add(time.Duration(index+2)*interval), record.GetTime().UTC().Truncate(interval))
			require.Regexp(t, `^often-\d{8}T\d{6}Z$`, record.Name)
		}
		kept := listSnapshots(t, admin)
		time.Sleep(2 * interval)
		require.Equal(t, kept, listSnapshots(t, admin), "a deleted schedule leaves its snapshots")
	})
}

func TestSnapshotsWaitForTheFinalization(t *testing.T) {
	testcluster.Run(t, testcluster.Options{SupportedVersion: volume.BaseClusterVersion}, func(t *testing.T, cluster *testcluster.Cluster) {
		_, err := connectAdmin(t, cluster, "west-node-0").CreateSnapshot(t.Context(),
			&controlpb.CreateSnapshotRequest{Name: "early", Nonce: 1})
		require.ErrorContains(t, err, "kivo upgrade finalize")
		require.Nil(t, cluster.GetStatus().Snapshots)
	})
}
