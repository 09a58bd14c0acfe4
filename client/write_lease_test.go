package client_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

var regionNames = []string{"east", "west", "europe"}

func (c *testClient) appendRecord(name, record string) {
	c.t.Helper()
	file := c.open(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	writeAll(c.t, file, []byte(record))
	require.NoError(c.t, file.Close())
}

// runInAllRegionPairs calls test with two clients of each pair of regions, and a new name in a directory that east owns.
func runInAllRegionPairs(t *testing.T, test func(t *testing.T, first, second *testClient, name string)) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, firstRegion := range regionNames {
			for _, secondRegion := range regionNames {
				test(t, connectClient(t, cluster, firstRegion), connectClient(t, cluster, secondRegion), firstRegion+"-"+secondRegion)
			}
		}
	})
}

func TestBufferedTruncationPrecedesALaterAppend(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		first.save(name, []byte("previous"))
		truncated := first.open(name, os.O_WRONLY|os.O_TRUNC)
		second.appendRecord(name, "record")
		require.NoError(t, truncated.Close())
		second.requireContent(name, []byte("record"))
	})
}

func TestBufferedAppendPrecedesALaterTruncation(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		first.save(name, nil)
		appended := first.open(name, os.O_WRONLY|os.O_APPEND)
		writeAll(t, appended, []byte("record"))
		require.NoError(t, second.Truncate(t.Context(), name, 3))
		require.NoError(t, appended.Close())
		second.requireContent(name, []byte("rec"))
	})
}

func TestLockSeesAnotherClientsBufferedWrite(t *testing.T) {
	for _, mode := range []client.LockMode{client.LockModeShared, client.LockModeExclusive} {
		t.Run(fmt.Sprint(mode), func(t *testing.T) {
			runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
				first.save(name, nil)
				written, locked := first.open(name, os.O_WRONLY), second.open(name, os.O_RDONLY)
				writeAll(t, written, []byte("buffered"))
				require.NoError(t, locked.Handle().SetLock(t.Context(), client.Lock{Mode: mode}, true))
				second.requireContent(name, []byte("buffered"))
				require.NoError(t, written.Close())
				require.NoError(t, locked.Close())
			})
		})
	}
}

func TestReplacingRenameCommitsAnotherClientsBufferedWrite(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		first.save(name, []byte("old"))
		written := first.open(name+".new", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
		writeAll(t, written, []byte("new"))
		require.NoError(t, second.Rename(t.Context(), name+".new", name))
		second.requireContent(name, []byte("new"))
		require.NoError(t, written.Close())
	})
}

func TestCreateInAnOwnedDirectoryPrecedesLaterCalls(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		owner, ctx := connectClient(t, cluster, "west"), t.Context()
		for _, region := range regionNames {
			other := connectClient(t, cluster, region)
			create := func(directory string) (*client.Handle, client.Inode) {
				require.NoError(t, owner.Mkdir(ctx, directory, 0o755))
				parent := other.stat(directory).Inode
				file := owner.open(directory+"/file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
				t.Cleanup(func() { assert.NoError(t, file.Close()) })
				writeAll(t, file, []byte("first"))
				return file.Handle(), parent
			}
			first, _ := create(region + "-append")
			// A lookup from another region can miss the name, but a create finds it.
			second := other.open(region+"-append/file", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
			require.Equal(t, first.Inode(), second.Handle().Inode())
			writeAll(t, second, []byte("second"))
			require.NoError(t, second.Close())
			require.NoError(t, first.Flush(ctx))
			other.requireContent(region+"-append/file", []byte("firstsecond"))

			first, parent := create(region + "-symlink")
			_, err := other.Inodes().Symlink(ctx, parent, "file", "target", client.NewInode{})
			require.ErrorIs(t, err, syscall.EEXIST)
			require.NoError(t, first.Flush(ctx))
		}
	})
}

func TestCreateUndoesNoLaterCall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		europe, east, ctx := connectClient(t, cluster, "europe"), connectClient(t, cluster, "east"), t.Context()
		create := func(name string) *client.File {
			file := europe.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
			writeAll(t, file, []byte("early"))
			return file
		}
		east.save("prepared", []byte("renamed"))
		replaced := create("replaced")
		require.NoError(t, east.Rename(ctx, "prepared", "replaced"))
		require.NoError(t, replaced.Sync())
		content := make([]byte, len("early"))
		_, err := replaced.ReadAt(content, 0)
		require.NoError(t, err)
		require.Equal(t, "early", string(content))
		require.NoError(t, replaced.Close())
		europe.requireContent("replaced", []byte("renamed"))

		winner := create("exclusive")
		_, err = east.OpenFile(ctx, "exclusive", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		require.ErrorIs(t, err, syscall.EEXIST)
		require.NoError(t, winner.Close())
		east.requireContent("exclusive", []byte("early"))
	})
}

func TestOverwriteCostsOneCommitAndAtMostOneGrant(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		require.NoError(t, west.Mkdir(ctx, "west", 0o755))
		west.save("west/file", nil)
		east.save("file", nil)
		countOverwriteTrips := func(writer *testClient, name string) int {
			inode := writer.stat(name).Inode
			return countTrips(westRoundTrip, func() {
				handle, _, err := writer.Inodes().Open(ctx, inode, os.O_WRONLY|os.O_TRUNC)
				require.NoError(t, err)
				require.NoError(t, handle.WriteAt(ctx, []byte("new"), 0))
				require.NoError(t, handle.Flush(ctx))
				handle.Release()
			})
		}
		require.Equal(t, 1, countOverwriteTrips(west, "west/file"))
		require.Equal(t, 1, countOverwriteTrips(east, "file"))
		for _, expected := range []int{2, 1} {
			require.Equal(t, expected, countOverwriteTrips(east, "west/file"))
			require.Equal(t, expected, countOverwriteTrips(west, "file"))
		}
	})
}

func TestAppendersRecallNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const clientCount, recordCount = 9, 20
		connectClient(t, cluster, "east").save("log", nil)
		var appenders sync.WaitGroup
		var clients []*testClient
		for index := range clientCount {
			clients = append(clients, connectClient(t, cluster, regionNames[index%len(regionNames)]))
		}
		for _, appender := range clients {
			appenders.Go(func() {
				file := appender.open("log", os.O_WRONLY|os.O_APPEND)
				for range recordCount {
					writeAll(t, file, []byte("x"))
					time.Sleep(10 * time.Millisecond)
				}
				assert.NoError(t, file.Close())
			})
		}
		appenders.Wait()
		for _, appender := range clients {
			require.EqualValues(t, 1, appender.getMetric("kivo_client_commits_total"))
		}
		clients[0].requireContent("log", bytes.Repeat([]byte("x"), clientCount*recordCount))
	})
}

func TestExpiredLeaseFailsOnlyIfTheFileHasChanged(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, region := range regionNames {
			silent, other := connectClient(t, cluster, "west"), connectClient(t, cluster, region)
			files := map[string]*client.File{}
			for _, name := range []string{"changed", "appended", "unchanged"} {
				other.save(name, []byte("old"))
				flags := os.O_WRONLY | os.O_TRUNC
				if name == "appended" {
					flags = os.O_WRONLY | os.O_APPEND
				}
				files[name] = silent.open(name, flags)
				writeAll(t, files[name], []byte("early"))
			}
			cluster.Partition(silent.host.Name)
			startTime := time.Now()
			other.save("changed", []byte("later"))
			other.appendRecord("appended", "later")
			require.Less(t, time.Since(startTime), volume.LeaseTerm+time.Second)
			cluster.Heal("all")

			require.Equal(t, syscall.EIO, client.GetErrno(files["changed"].Close()))
			require.NoError(t, files["appended"].Close())
			require.NoError(t, files["unchanged"].Close())
			other.requireContent("changed", []byte("later"))
			other.requireContent("appended", []byte("oldlaterearly"))
			other.requireContent("unchanged", []byte("early"))
		}
	})
}

func TestLeaseIsRecalledAfterItsFileMovesToAnotherOwner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, europe, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe"), t.Context()
		require.NoError(t, west.Mkdir(ctx, "west", 0o755))
		require.NoError(t, europe.Mkdir(ctx, "europe", 0o755))
		require.NoError(t, west.Mkdir(ctx, "west/directory", 0o755))
		for name, moved := range map[string]string{"file": "file", "directory/file": "directory"} {
			west.save("west/"+name, []byte("previous"))
			truncated := west.open("west/"+name, os.O_WRONLY|os.O_TRUNC)
			require.NoError(t, europe.Rename(ctx, "west/"+moved, "europe/"+moved))
			europe.appendRecord("europe/"+name, "record")
			require.NoError(t, truncated.Close())
			europe.requireContent("europe/"+name, []byte("record"))
		}
	})
}

func TestContendedFileStarvesNoRegionAndFailsNoCallThroughFailovers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const clientCount, writeCount = 6, 40
		connectClient(t, cluster, "east").save("file", nil)
		var writers sync.WaitGroup
		var expected []byte
		for index := range clientCount {
			writer, data := connectClient(t, cluster, regionNames[index%len(regionNames)]), generateData(fmt.Sprint(index), writeCount)
			expected = append(expected, data...)
			writers.Go(func() {
				file := writer.open("file", os.O_WRONLY)
				for offset := range data {
					_, err := file.WriteAt(data[offset:offset+1], int64(index*writeCount+offset))
					assert.NoError(t, err)
					time.Sleep(500 * time.Millisecond)
				}
				assert.NoError(t, file.Close())
			})
		}
		for _, region := range regionNames {
			time.Sleep(time.Second)
			cluster.Kill(region)
			time.Sleep(5 * time.Second)
			cluster.Start(region)
			cluster.WaitUntilHealthy()
		}
		writers.Wait()
		connectClient(t, cluster, "west").requireContent("file", expected)
	})
}

func TestPinDelaysOtherWritersUntilItIsReleased(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		first.save(name, nil)
		mapped, recalled := first.open(name, os.O_RDWR), make(chan struct{})
		pin, err := first.Inodes().PinWriteLease(t.Context(), mapped.Handle().Inode(), func() { close(recalled) })
		require.NoError(t, err)
		var calls sync.WaitGroup
		calls.Go(func() { second.appendRecord(name, "later") })
		<-recalled
		// A holder that renews its lease may take longer than a term.
		time.Sleep(2 * volume.LeaseTerm)
		require.NoError(t, mapped.Handle().WritePinned(t.Context(), pin, []byte("page"), 0))
		require.NoError(t, mapped.Handle().WriteAt(t.Context(), []byte("write"), 4))
		pin.Release()
		calls.Wait()
		require.NoError(t, mapped.Close())
		second.requireContent(name, []byte("pagewritelater"))
	})
}

func TestOverlappingHoldsReturnARecalledLease(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		first.save(name, nil)
		inode := first.stat(name).Inode
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		var holders sync.WaitGroup
		defer holders.Wait()
		defer cancel()
		for range 3 {
			holders.Go(func() {
				for ctx.Err() == nil {
					hold, err := first.Inodes().HoldWriteLease(t.Context(), inode)
					if err != nil {
						t.Error(err)
						return
					}
					time.Sleep(900 * time.Millisecond)
					hold.Release()
				}
			})
			time.Sleep(700 * time.Millisecond)
		}
		second.appendRecord(name, "record")
		require.NoError(t, ctx.Err(), "the append waited until the holders stopped")
	})
}

func TestHoldThatARecalledPinWaitsForSucceeds(t *testing.T) {
	runInAllRegionPairs(t, func(t *testing.T, first, second *testClient, name string) {
		first.save(name, nil)
		inode, recalled := first.stat(name).Inode, make(chan struct{})
		pin, err := first.Inodes().PinWriteLease(t.Context(), inode, func() { close(recalled) })
		require.NoError(t, err)
		var calls sync.WaitGroup
		calls.Go(func() { second.appendRecord(name, "record") })
		<-recalled
		time.Sleep(time.Second)
		hold, err := first.Inodes().HoldWriteLease(t.Context(), inode)
		require.NoError(t, err)
		hold.Release()
		pin.Release()
		calls.Wait()
		first.requireContent(name, []byte("record"))
	})
}

func TestDelayedWriteOfANewFileUndoesNoLaterSave(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		europe, east := connectClient(t, cluster, "europe"), connectClient(t, cluster, "east")
		delayed := europe.open("file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		writeAll(t, delayed, []byte("early"))
		cluster.Partition(europe.host.Name)
		time.Sleep(time.Second)
		for _, source := range []string{"temporary", makeDirectoryInOtherShard(t, east) + "/temporary"} {
			east.save(source, []byte("linked"))
			require.ErrorIs(t, east.Link(t.Context(), source, "file"), syscall.EEXIST)
		}
		east.save("file", []byte("later"))
		cluster.Heal("all")
		require.Equal(t, syscall.EIO, client.GetErrno(delayed.Close()))
		east.requireContent("file", []byte("later"))
	})
}

func TestChangeToTheCommittedValueFollowsABufferedOne(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("expired=", isExpired), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				for _, region := range regionNames {
					first, second, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, region), t.Context()
					second.save(region, nil)
					file := first.open(region, os.O_WRONLY)
					time.Sleep(15 * time.Second) // The second client may lease the attributes again.
					inode := second.stat(region).Inode
					writeAll(t, file, []byte("data"))
					_, err := first.Inodes().SetAttributes(ctx, inode, client.AttributeChange{Mode: new(uint32(0o777)), IsBufferable: true})
					require.NoError(t, err)
					if isExpired {
						cluster.Partition(first.host.Name)
					}
					require.NoError(t, second.Chmod(ctx, region, 0o644))
					cluster.Heal("all")
					if err := file.Close(); !isExpired {
						require.NoError(t, err)
					}
					time.Sleep(5 * time.Second)
					require.EqualValues(t, 0o644, first.stat(region).Mode&0o777, region)
				}
			})
		})
	}
}

func TestContendedChangesToTheCommittedValueFinish(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		writer, changers := connectClient(t, cluster, "east"), []*testClient{connectClient(t, cluster, "east"), connectClient(t, cluster, "east")}
		for round := range 5 {
			name := fmt.Sprint(round)
			writer.save(name, nil)
			file := writer.open(name, os.O_WRONLY)
			time.Sleep(15 * time.Second) // The changers may lease the attributes again.
			for _, changer := range changers {
				changer.stat(name)
			}
			writeAll(t, file, []byte("data"))
			_, err := writer.Inodes().SetAttributes(ctx, file.Handle().Inode(), client.AttributeChange{Mode: new(uint32(0o777)), IsBufferable: true})
			require.NoError(t, err)
			// The first one's lease is recalled at its grant.
			var calls sync.WaitGroup
			for _, changer := range changers {
				calls.Go(func() { assert.NoError(t, changer.Chmod(ctx, name, 0o644)) })
			}
			calls.Wait()
			require.NoError(t, file.Close())
		}
	})
}
