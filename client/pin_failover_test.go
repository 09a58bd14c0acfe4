package client_test

import (
	"context"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// pinnedFile is an open file with a pin of its write lease. recalled is closed at the recall.
type pinnedFile struct {
	*client.File
	pin      *client.LeasePin
	recalled chan struct{}
}

func (c *testClient) openPinned() *pinnedFile {
	c.t.Helper()
	file := &pinnedFile{File: c.open("file", os.O_RDWR), recalled: make(chan struct{})}
	var err error
	file.pin, err = c.Inodes().PinWriteLease(c.t.Context(), file.Handle().Inode(), func() { close(file.recalled) })
	require.NoError(c.t, err)
	return file
}

// A mount cannot write dirty pages back while a write of the same file is in progress.
func TestPinThatWaitsForAWriteSurvivesAMove(t *testing.T) {
	for _, move := range []string{"failover", "failback"} {
		t.Run(move, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				holder, competitor, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe"), t.Context()
				if move == "failback" {
					cluster.Kill("west")
				}
				holder.save("file", nil)
				mapped := holder.openPinned()
				if move == "failback" {
					cluster.Start("west")
				} else {
					cluster.Kill("west")
				}
				<-mapped.recalled
				var calls sync.WaitGroup
				calls.Go(func() { competitor.appendRecord("file", "later") })
				// The request of competitor is first in the queue for the next lease.
				time.Sleep(500 * time.Millisecond)
				require.NoError(t, mapped.Handle().WriteAt(ctx, []byte("write"), 4))
				require.NoError(t, mapped.Handle().WritePinned(ctx, mapped.pin, []byte("page"), 0))
				mapped.pin.Release()
				calls.Wait()
				require.NoError(t, mapped.Close())
				competitor.requireContent("file", []byte("pagewritelater"))
			})
		})
	}
}

// runWithExpiredPin pins an empty file of holder, and lets competitor take its lease without a change.
func runWithExpiredPin(t *testing.T, test func(t *testing.T, mapped *pinnedFile, holder, competitor *testClient)) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, competitor := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		holder.save("file", nil)
		mapped := holder.openPinned()
		defer mapped.pin.Release()
		cluster.Partition(holder.host.Name)
		require.NoError(t, competitor.Inodes().RecallWriters(t.Context(), mapped.Handle().Inode()))
		cluster.Heal("all")
		<-mapped.recalled
		test(t, mapped, holder, competitor)
	})
}

func TestExpiredPinNeitherLosesNorBlocksLaterWrites(t *testing.T) {
	runWithExpiredPin(t, func(t *testing.T, mapped *pinnedFile, _, competitor *testClient) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		competing := competitor.open("file", os.O_WRONLY)
		for index := range int64(3) {
			require.NoError(t, competing.Handle().WriteAt(ctx, []byte("c"), 2*index))
			require.NoError(t, mapped.Handle().WriteAt(ctx, []byte("h"), 2*index+1))
		}
		require.NoError(t, mapped.Close())
		require.NoError(t, competing.Close())
		competitor.requireContent("file", []byte("chchch"))
	})
}

func TestLaterWriteHidesNoChangeFromAnExpiredPin(t *testing.T) {
	for name, flags := range map[string]int{"overwrite": os.O_WRONLY, "append": os.O_WRONLY | os.O_APPEND} {
		t.Run(name, func(t *testing.T) {
			runWithExpiredPin(t, func(t *testing.T, mapped *pinnedFile, holder, competitor *testClient) {
				for _, writer := range []*testClient{competitor, holder, holder} {
					file := writer.open("file", flags)
					writeAll(t, file, []byte("saved"))
					require.NoError(t, file.Close())
				}
				expected, err := competitor.ReadFile(t.Context(), "file")
				require.NoError(t, err)
				require.NoError(t, mapped.Handle().WritePinned(t.Context(), mapped.pin, []byte("stale"), 0))
				require.Equal(t, syscall.EIO, client.GetErrno(mapped.Close()))
				competitor.requireContent("file", expected)
			})
		})
	}
}

func TestExpiredPinCommitsAfterOwnLaterWrite(t *testing.T) {
	runWithExpiredPin(t, func(t *testing.T, mapped *pinnedFile, _, competitor *testClient) {
		require.NoError(t, mapped.Handle().WriteAt(t.Context(), []byte("write"), 4))
		require.NoError(t, mapped.Handle().WritePinned(t.Context(), mapped.pin, []byte("page"), 0))
		require.NoError(t, mapped.Close())
		competitor.requireContent("file", []byte("pagewrite"))
	})
}

// The answer to the first commit waits for the expiry of the dead region, which also passes the write lease on.
func TestAppendBehindAnUnansweredUploadSurvivesAFailover(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, competitor := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		holder.save("file", nil)
		file, competing, data := holder.openPinned(), competitor.open("file", os.O_WRONLY), generateData("file", 100_000)
		writeAll(t, file.File, data)
		cluster.Kill("west")
		<-file.recalled
		var calls sync.WaitGroup
		calls.Go(func() {
			require.NoError(t, competing.Truncate(int64(2*len(data)+len("record"))))
			require.NoError(t, competing.Close())
		})
		writeAll(t, file.File, data)
		require.NoError(t, file.Handle().Append(t.Context(), []byte("record, truncated")))
		file.pin.Release()
		calls.Wait()
		require.NoError(t, file.Close())
		competitor.requireContent("file", slices.Concat(data, data, []byte("record")))
	})
}

func TestPinUsesNoLeaseThatExpiredDuringTheCommitOfItsFence(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, competitor := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		holder.save("file", nil)
		// A hold takes the lease without a fence, and the open file keeps it.
		opened := holder.open("file", os.O_RDWR)
		hold, err := holder.Inodes().HoldWriteLease(t.Context(), opened.Handle().Inode())
		require.NoError(t, err)
		hold.Release()
		cluster.Partition(holder.host.Name)
		var calls sync.WaitGroup
		calls.Go(func() {
			competitor.appendRecord("file", "saved")
			cluster.Heal("all")
		})
		mapped := holder.openPinned()
		calls.Wait()
		require.NoError(t, mapped.Handle().WritePinned(t.Context(), mapped.pin, []byte("S"), 0))
		mapped.pin.Release()
		require.NoError(t, mapped.Close())
		require.NoError(t, opened.Close())
		competitor.requireContent("file", []byte("Saved"))
	})
}

// The client's heartbeats renew the epoch at a replica that it has left, so no expiry ends a wait for the pinned lease.
func TestPinThatWaitsForAWriteSurvivesAReturnToItsReplica(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, competitor := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		holder.save("file", nil)
		mapped := holder.openPinned()
		require.NoError(t, cluster.Network.Delay("west-node-0>"+holder.host.Name, 2*time.Second))
		<-mapped.recalled
		cluster.Heal("all")
		time.Sleep(2 * volume.LeaseTerm)
		var calls sync.WaitGroup
		calls.Go(func() { competitor.appendRecord("file", "later") })
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := mapped.Handle().WriteAt(ctx, []byte("write"), 0)
		mapped.pin.Release()
		calls.Wait()
		require.NoError(t, err)
		require.NoError(t, mapped.Close())
		competitor.requireContent("file", []byte("writelater"))
	})
}
