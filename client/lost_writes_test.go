package client_test

import (
	"context"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

const (
	fillerSize = 3 << 20
	// overflowSize fits in the write buffer, but never in the small volume. One store's capacity is not enough:
	// a chunk is saved once two of the three stores have it, and concurrent uploads can fill them with different chunks.
	overflowSize = chunkstore.MinCapacity * volume.RegionCount / 2
)

func runWithSmallVolume(t *testing.T, test func(*testing.T, *testcluster.Cluster)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{Node: config.Node{Capacity: chunkstore.MinCapacity}}, test)
}

// fillVolume saves files until one fails, and returns a function that deletes them.
func (c *testClient) fillVolume() (deleteFillers func()) {
	count, err := 0, error(nil)
	for ; err == nil; count++ {
		err = c.WriteFile(c.t.Context(), "filler-"+strconv.Itoa(count), make([]byte, fillerSize), 0o644)
	}
	require.ErrorIs(c.t, err, syscall.ENOSPC)
	return func() {
		for index := range count {
			require.NoError(c.t, c.Remove(c.t.Context(), "filler-"+strconv.Itoa(index)))
		}
	}
}

// requireNoNewName checks that the file "temporary" can gain no name, and that "file" is unaffected.
func (c *testClient) requireNoNewName() {
	c.t.Helper()
	const name = "temporary"
	ctx, root := c.t.Context(), c.stat("/").Inode
	require.ErrorIs(c.t, c.Rename(ctx, name, "file"), syscall.EIO)
	require.ErrorIs(c.t, c.Link(ctx, name, "link"), syscall.EIO)
	require.ErrorIs(c.t, c.Inodes().Rename(ctx, root, "file", root, name, client.RenameExchange), syscall.EIO)
	c.requireContent("file", []byte("old"))
}

func TestFileThatLostWritesToFullVolumeReplacesNothing(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		west.save("file", []byte("old"))
		// The buffer accepts more than the whole volume can take.
		temporary := west.open("temporary", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		writeAll(t, temporary, make([]byte, overflowSize))
		require.ErrorIs(t, temporary.Close(), syscall.ENOSPC)
		east.requireNoNewName()
		west.requireNoNewName()

		west.save("temporary", []byte("rewritten"))
		require.NoError(t, east.Rename(t.Context(), "temporary", "file"))
		east.requireContent("file", []byte("rewritten"))
	})
}

func TestFileThatLostWritesWithItsSessionReplacesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		west.save("file", []byte("old"))
		temporary := west.open("temporary", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		inode := temporary.Handle().Inode()
		writeAll(t, temporary, []byte("new"))
		cluster.Partition(west.host.Name)
		require.ErrorIs(t, temporary.Close(), syscall.EIO)
		time.Sleep(volume.SessionTerm)
		require.False(t, west.Inodes().IsSettled(inode))

		cluster.Heal(west.host.Name)
		waitUntil(t, "the loss is marked without any call", func() bool { return west.Inodes().IsSettled(inode) })
		east.requireNoNewName()
		west.requireNoNewName()
		east.save("temporary", []byte("rewritten"))
		require.NoError(t, west.Rename(t.Context(), "temporary", "file"))
	})
}

func TestFileThatLostWritesCanBeRemoved(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west")
		west.save("file", []byte("old"))
		require.ErrorIs(t, west.WriteFile(t.Context(), "temporary", make([]byte, overflowSize), 0o644), syscall.ENOSPC)
		west.requireNoNewName()
		require.NoError(t, west.Remove(t.Context(), "temporary"))
		west.requireAbsent("temporary")
	})
}

func TestExchangeSavesBothFilesFirst(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		for _, name := range []string{"first", "second"} {
			writeAll(t, west.open(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL), []byte(name))
		}
		root := west.stat("/").Inode
		require.NoError(t, west.Inodes().Rename(t.Context(), root, "first", root, "second", client.RenameExchange))
		cluster.Partition(west.host.Name)
		east.requireContent("first", []byte("second"))
		east.requireContent("second", []byte("first"))
	})
}

func TestWriteFailsWhileVolumeIsKnownToBeFull(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		record := generateData("record", volume.MaxChunkSize)
		deleteFillers := east.fillVolume()
		// East has met ENOSPC, and west learns from the reports of the chunk stores.
		logs := []*client.File{east.open("east", os.O_WRONLY|os.O_CREATE|os.O_APPEND), west.open("west", os.O_WRONLY|os.O_CREATE|os.O_APPEND)}
		time.Sleep(15 * time.Second)
		for _, log := range logs {
			_, err := log.Write(record)
			require.ErrorIs(t, err, syscall.ENOSPC)
			writeAll(t, log, []byte("inline"))
		}

		deleteFillers()
		for _, log := range logs {
			writeAll(t, log, record)
			require.NoError(t, log.Close(), "no accepted write was lost")
		}
		for _, name := range []string{"east", "west"} {
			require.NoError(t, east.Rename(t.Context(), name, "rotated"))
			west.requireContent("rotated", slices.Concat([]byte("inline"), record))
		}
	})
}

func TestAppendResumesAfterLossForLackOfSpace(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		log := west.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		writeAll(t, log, make([]byte, overflowSize))
		waitUntil(t, "the commit has failed", func() bool { return west.getMetric("kivo_client_lost_writes_total") > 0 })
		_, err := log.Write([]byte("refused"))
		require.ErrorIs(t, err, syscall.ENOSPC, "the next write reports the loss")

		writeAll(t, log, []byte("record"))
		require.ErrorIs(t, log.Sync(), syscall.ENOSPC)
		require.ErrorIs(t, log.Close(), syscall.ENOSPC)
		east.requireContent("log", []byte("record"))
	})
}

func TestRenameByAnotherClientFailsIfTheRecalledWritesAreLost(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, europe := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
		east.save("file", []byte("old"))
		temporary := europe.open("temporary", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		time.Sleep(15 * time.Second) // Nodes that have just started wait for collection.
		writeAll(t, temporary, make([]byte, overflowSize))
		east.requireNoNewName()
		require.ErrorIs(t, europe.Close(t.Context()), syscall.ENOSPC, "no call has reported the loss")
	})
}

func TestCloseReportsOnlyTheLossOfItsOwnWrites(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west")
		saved := west.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		writeAll(t, saved, []byte("record"))
		require.NoError(t, saved.Sync())
		failing := west.open("log", os.O_WRONLY|os.O_APPEND)
		writeAll(t, failing, make([]byte, overflowSize))
		require.ErrorIs(t, failing.Close(), syscall.ENOSPC)
		require.NoError(t, saved.Close())
		west.requireContent("log", []byte("record"))
	})
}

func TestOverwriteThatDoesNotFitLosesNoAcceptedChange(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, data := connectClient(t, cluster, "west"), generateData("new", volume.MaxChunkSize)
		west.save("file", []byte("old"))
		deleteFillers := west.fillVolume()
		file := west.open("file", os.O_WRONLY|os.O_TRUNC)
		_, err := file.Write(data)
		require.ErrorIs(t, err, syscall.ENOSPC)
		connectClient(t, cluster, "east").requireContent("file", nil)
		deleteFillers()
		writeAll(t, file, data)
		require.NoError(t, file.Close())
		require.NoError(t, west.Rename(t.Context(), "file", "renamed"))
		west.requireContent("renamed", data)
	})
}

func TestCreateOnFullVolumeReturnsItsOwnErrno(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		require.NoError(t, west.Mkdir(t.Context(), "removed", 0o755))
		west.fillVolume()
		directory := west.stat("removed").Inode
		require.NoError(t, east.Remove(t.Context(), "removed"))
		_, _, err := west.Inodes().Create(t.Context(), directory, "file", os.O_WRONLY, client.NewInode{Mode: 0o644})
		require.Equal(t, syscall.ENOENT, client.GetErrno(err))
	})
}

// loseWrite lets the session of c end with an unsaved write of file, and then reconnects it.
func (c *testClient) loseWrite(cluster *testcluster.Cluster, file *client.File) {
	writeAll(c.t, file, []byte("lost"))
	cluster.Partition(c.host.Name)
	time.Sleep(2 * volume.SessionTerm)
	cluster.Heal("all")
	waitUntil(c.t, "the loss is marked", func() bool { return c.Inodes().IsSettled(file.Handle().Inode()) })
}

func TestUnsyncedLossFailsTheFirstSyncOfLaterHandles(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		for _, name := range []string{"incomplete", "rewritten"} {
			file := west.open(name, os.O_WRONLY|os.O_CREATE)
			west.loseWrite(cluster, file)
			require.ErrorIs(t, file.Close(), syscall.EIO)
		}
		for _, file := range []*client.File{west.open("incomplete", os.O_RDONLY), west.open("incomplete", os.O_RDWR)} {
			require.ErrorIs(t, file.Sync(), syscall.EIO)
			require.NoError(t, file.Sync())
		}
		require.NoError(t, west.open("incomplete", os.O_RDONLY).Sync())
		east.save("rewritten", []byte("complete"))
		require.NoError(t, west.open("rewritten", os.O_RDONLY).Sync())
	})
}

func TestUnsyncedLossFailsTheFirstMoveOfItsDirectory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, ctx := connectClient(t, cluster, "west"), t.Context()
		require.NoError(t, west.MkdirAll(ctx, "next/nested", 0o755))
		require.NoError(t, west.Mkdir(ctx, "other", 0o755))
		west.loseWrite(cluster, west.open("next/nested/file", os.O_WRONLY|os.O_CREATE))
		require.NoError(t, west.Rename(ctx, "other", "moved"))
		require.ErrorIs(t, west.Rename(ctx, "next", "current"), syscall.EIO)
		require.NoError(t, west.Rename(ctx, "next", "current"))
	})
}

func TestFileOfACutOffWriterHoldsWhatWasCommittedAndGainsAnyName(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		remote, names := makeDirectoryInOtherShard(t, east), []string{"overwritten", "appended", "mapped"}
		for _, name := range names {
			east.save(name, []byte("committed"))
			east.save(remote+"/"+name, []byte("old"))
		}
		pin, err := west.Inodes().PinWriteLease(ctx, west.stat("mapped").Inode, func() {})
		require.NoError(t, err)
		defer pin.Release()
		for _, file := range []*client.File{west.open("overwritten", os.O_WRONLY), west.open("appended", os.O_WRONLY|os.O_APPEND)} {
			writeAll(t, file, []byte("unsaved"))
		}
		cluster.Partition(west.host.Name)
		time.Sleep(2 * volume.SessionTerm)

		for _, name := range names {
			require.NoError(t, east.Link(ctx, name, name+".link"))
			require.NoError(t, east.Rename(ctx, name, remote+"/"+name))
			east.requireContent(remote+"/"+name, []byte("committed"))
		}
		cluster.Heal("all")
		require.ErrorIs(t, west.Close(ctx), syscall.EIO)
	})
}

func TestLateMarkSparesAFileThatWasRewrittenSince(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		east.save("file", []byte("old"))
		var unsaved []*client.File
		for _, name := range []string{"rewritten", "temporary"} {
			east.save(name, []byte("first")) // This truncation precedes the loss.
			east.save(name, []byte("second"))
			unsaved = append(unsaved, west.open(name, os.O_WRONLY))
		}
		for _, file := range unsaved {
			writeAll(t, file, []byte("lost"))
		}
		cluster.Partition(west.host.Name)
		east.save("rewritten", []byte("complete"))
		time.Sleep(2 * volume.SessionTerm)
		cluster.Heal("all")
		for _, file := range unsaved {
			require.ErrorIs(t, file.Close(), syscall.EIO)
			waitUntil(t, "the loss is marked", func() bool { return west.Inodes().IsSettled(file.Handle().Inode()) })
		}
		east.requireNoNewName()
		require.NoError(t, east.Rename(ctx, "rewritten", "file"))
		east.requireContent("file", []byte("complete"))
	})
}

func TestSuccessorMarksOnlyTheFilesThatWereNotRewritten(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		dead, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		east.save("file", []byte("old"))
		states := map[client.Inode]client.InheritedState{}
		for _, file := range []*client.File{dead.open("rewritten", os.O_WRONLY|os.O_CREATE), dead.open("temporary", os.O_WRONLY|os.O_CREATE)} {
			writeAll(t, file, []byte("lost"))
			states[file.Handle().Inode()] = file.Handle().GetInheritedState()
		}
		dead.host.Disconnect()
		east.save("rewritten", []byte("complete"))

		successor := connectClient(t, cluster, "west")
		for inode, state := range states {
			successor.Inodes().InheritFile(inode, state)
			require.NoError(t, successor.Inodes().CommitLostWritesMark(ctx, inode))
		}
		east.requireNoNewName()
		require.NoError(t, successor.Rename(ctx, "rewritten", "file"))
		require.ErrorIs(t, dead.Close(ctx), syscall.EIO)
	})
}

func TestCloseCommitsEveryWriteThatItHasAccepted(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		europe, east := connectClient(t, cluster, "europe"), connectClient(t, cluster, "east")
		log, acceptedSize := europe.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND), make(chan int)
		go func() {
			size := 0
			for ; log.Handle().Append(t.Context(), []byte("x")) == nil; size++ {
				time.Sleep(time.Millisecond)
			}
			acceptedSize <- size
		}()
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, europe.Close(t.Context()))
		east.requireContent("log", slices.Repeat([]byte("x"), <-acceptedSize))
	})
}

func TestIntactFilesAndLogsOfACutOffWriterCanBeRenamed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		east.save("log", []byte("old"))
		writeAll(t, west.open("idle", os.O_WRONLY|os.O_CREATE), []byte("committed in the background"))
		log := west.open("log", os.O_WRONLY|os.O_TRUNC|os.O_APPEND)
		for range 50 {
			writeAll(t, log, []byte("record"))
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, log.Sync())
		require.NoError(t, west.open("empty", os.O_WRONLY|os.O_CREATE).Close())
		cluster.Partition(west.host.Name)
		for _, name := range []string{"idle", "log", "empty"} {
			require.NoError(t, east.Rename(t.Context(), name, name+".1"))
		}
		cluster.Heal("all")
	})
}

func TestSyncedFileOfACutOffWriterGainsAnyName(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		east.save("file", []byte("old"))
		data := generateData("file", 200_000)
		committed := west.open("committed", os.O_WRONLY|os.O_CREATE)
		writeAll(t, committed, data)
		waitUntil(t, "the background commit has ended", func() bool { return west.Inodes().IsSettled(committed.Handle().Inode()) })
		require.NoError(t, committed.Sync())
		synced, resumed := west.open("synced", os.O_WRONLY|os.O_CREATE), west.open("temporary", os.O_WRONLY|os.O_CREATE)
		for _, file := range []*client.File{synced, resumed} {
			writeAll(t, file, data)
			require.NoError(t, file.Sync())
		}
		writeAll(t, west.open("synchronous", os.O_WRONLY|os.O_CREATE|os.O_SYNC), data)
		writeAll(t, resumed, []byte("unsaved"))
		cluster.Partition(west.host.Name)

		for _, name := range []string{"committed", "synced", "synchronous"} {
			require.NoError(t, east.Link(ctx, name, name+".link"), name)
			require.NoError(t, east.Rename(ctx, name, "file"), name)
			east.requireContent("file", data)
		}
		time.Sleep(2 * volume.SessionTerm)
		cluster.Heal("all")
		require.ErrorIs(t, resumed.Close(), syscall.EIO)
		waitUntil(t, "the loss is marked", func() bool { return west.Inodes().IsSettled(resumed.Handle().Inode()) })
		require.ErrorIs(t, east.Rename(ctx, "temporary", "file"), syscall.EIO)
	})
}

func TestLoopOfSyncsStarvesNoWrite(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		file := connectClient(t, cluster, "west").open("file", os.O_WRONLY|os.O_CREATE)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		var syncs sync.WaitGroup
		defer syncs.Wait()
		defer cancel()
		syncs.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				syncs.Go(func() { assert.NoError(t, file.Sync()) })
			}
		})
		for range 10 {
			writeAll(t, file, []byte("record"))
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, ctx.Err())
	})
}

func TestReplacingRenameRecallsTheWriter(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		for _, target := range []string{"file", makeDirectoryInOtherShard(t, east) + "/file"} {
			east.save(target, []byte("old"))
			writeAll(t, west.open("temporary", os.O_WRONLY|os.O_CREATE), []byte("unsaved"))
			start := time.Now()
			require.NoError(t, east.Rename(t.Context(), "temporary", target))
			require.Less(t, time.Since(start), time.Second, "the rename has waited for a background commit")
			east.requireContent(target, []byte("unsaved"))
		}
	})
}

func TestTruncationSucceedsAfterLossForLackOfSpace(t *testing.T) {
	runWithSmallVolume(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west")
		file := west.open("file", os.O_WRONLY|os.O_CREATE)
		writeAll(t, file, make([]byte, overflowSize))
		waitUntil(t, "the commit has failed", func() bool { return west.getMetric("kivo_client_lost_writes_total") > 0 })
		require.NoError(t, file.Truncate(0))
		_, err := file.Write([]byte("refused"))
		require.ErrorIs(t, err, syscall.ENOSPC, "the next write reports the loss")
		require.ErrorIs(t, file.Close(), syscall.ENOSPC)
		west.requireContent("file", nil)
	})
}
