package client_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// funcObserver implements client.CacheObserver.
type funcObserver struct {
	invalidate func(client.Invalidation)
	expire     func(func(client.Inode) bool)
}

func (observer funcObserver) Invalidate(invalidation client.Invalidation) {
	if observer.invalidate != nil {
		observer.invalidate(invalidation)
	}
}

func (observer funcObserver) ExpireLeases(isAffected func(client.Inode) bool) {
	if observer.expire != nil {
		observer.expire(isAffected)
	}
}

func (observer funcObserver) install(options *client.Options) { options.Observer = observer }

// waitUntilWarm repeats read until it sends no request.
func (c *testClient) waitUntilWarm(read func()) {
	c.t.Helper()
	waitUntil(c.t, "reads are served from the cache", func() bool { return c.countRequests(read) == 0 })
}

func TestWarmReadsSendNoRequestAndSeeChanges(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, europe, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe"), t.Context()
		data := generateData("file", 50_000)
		require.NoError(t, east.MkdirAll(ctx, "a/b", 0o755))
		east.save("a/b/file", data)
		inode := east.stat("a/b/file").Inode
		require.NoError(t, east.Inodes().SetXattr(ctx, inode, "user.a", nil, 0))
		requireXattrs := func(expected ...string) {
			names, err := europe.Inodes().ListXattrs(ctx, inode)
			require.NoError(t, err)
			require.Equal(t, expected, names)
		}
		read := func() {
			europe.requireContent("a/b/file", data)
			europe.requireAbsent("a/b/other")
			require.Equal(t, []string{"file"}, europe.listNames("a/b"))
			requireXattrs("user.a")
		}
		europe.waitUntilWarm(read)
		fetchedSize := europe.getMetric("kivo_client_fetched_bytes_total")
		time.Sleep(10 * time.Second)
		require.Zero(t, europe.countRequests(read))
		require.Equal(t, fetchedSize, europe.getMetric("kivo_client_fetched_bytes_total"))

		require.NoError(t, east.Inodes().RemoveXattr(ctx, inode, "user.a"))
		requireXattrs()
		require.NoError(t, east.Rename(ctx, "a/b/file", "a/b/other"))
		require.Equal(t, []string{"other"}, europe.listNames("a/b"))
		europe.requireAbsent("a/b/file")
		europe.requireContent("a/b/other", data)
	})
}

func TestWriterWaitsForObserverWhileReadsGetPreviousVersion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, ctx := connectClient(t, cluster, "east"), t.Context()
		east.save("file", []byte("old"))
		inode := east.stat("file").Inode
		var handle atomic.Pointer[client.Handle]
		var isObserverDone atomic.Bool
		west := connectClient(t, cluster, "west", funcObserver{invalidate: func(invalidation client.Invalidation) {
			if !slices.Contains(invalidation.Inodes, inode) || handle.Load() == nil {
				return
			}
			buffer := make([]byte, 3)
			_, err := handle.Load().ReadAt(ctx, buffer, 0)
			assert.NoError(t, err)
			assert.Equal(t, "old", string(buffer))
			time.Sleep(500 * time.Millisecond)
			isObserverDone.Store(true)
		}}.install)
		west.waitUntilWarm(func() { west.requireContent("file", []byte("old")) })
		file := west.open("file", os.O_RDONLY)
		handle.Store(file.Handle())

		east.save("file", []byte("new"))
		require.True(t, isObserverDone.Load())
		west.requireContent("file", []byte("new"))
		require.NoError(t, file.Close())
	})
}

func TestConcurrentMissesShareOneRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west")
		west.waitUntilWarm(func() { west.requireAbsent("first") })
		require.Equal(t, 1, west.countRequests(func() {
			var readers sync.WaitGroup
			for range 20 {
				readers.Go(func() {
					_, err := west.Stat(t.Context(), "second")
					assert.ErrorIs(t, err, syscall.ENOENT)
				})
			}
			readers.Wait()
		}))
	})
}

func TestCacheIsRevalidatedInBatchesAfterFailover(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const fileCount = 60
		east, west := connectClient(t, cluster, "east"), connectClient(t, cluster, "west")
		contents := make([][]byte, fileCount)
		for index := range contents {
			contents[index] = generateData(fmt.Sprint(index), 100)
			east.save(fmt.Sprint(index), contents[index])
		}
		read := func() {
			for index, content := range contents {
				west.requireContent(fmt.Sprint(index), content)
			}
		}
		west.waitUntilWarm(read)

		cluster.Kill("west")
		contents[7] = []byte("changed")
		east.save("7", contents[7])
		require.LessOrEqual(t, west.countRequests(read), 10)
		require.Positive(t, west.getMetric("kivo_client_revalidations_total"))
	})
}

func TestCutOffClientFailsAndRecovers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		var hasExpired atomic.Bool
		east, ctx := connectClient(t, cluster, "east"), t.Context()
		west := connectClient(t, cluster, "west", funcObserver{expire: func(isAffected func(client.Inode) bool) {
			if isAffected(client.RootInode) {
				hasExpired.Store(true)
			}
		}}.install)
		east.save("read", []byte("old"))
		east.save("written", []byte("old"))
		reader, writer := west.open("read", os.O_RDONLY), west.open("written", os.O_RDWR)
		west.waitUntilWarm(func() {
			west.requireContent("read", []byte("old"))
			west.requireAbsent("created")
			west.stat(".")
		})
		hasExpired.Store(false)

		// Both calls need a write lease, and their changes are still buffered at the partition.
		writeAll(t, writer, generateData("lost", 50_000))
		created := west.open("created", os.O_WRONLY|os.O_CREATE)
		writeAll(t, created, []byte("lost"))
		cluster.Partition(west.host.Name)
		east.save("read", []byte("new"))
		require.True(t, hasExpired.Load())

		interrupted, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		buffer := make([]byte, 3)
		_, err := reader.Handle().ReadAt(interrupted, buffer, 0)
		require.ErrorIs(t, err, syscall.EINTR)
		require.ErrorIs(t, writer.Handle().Sync(interrupted), syscall.EINTR)
		_, err = reader.ReadAt(buffer, 0)
		require.ErrorIs(t, err, syscall.EIO)
		require.ErrorIs(t, writer.Sync(), syscall.EIO)
		require.ErrorIs(t, created.Close(), syscall.EIO)

		// Until the cluster has fenced the session too, a delayed operation could still apply.
		time.Sleep(volume.SessionTerm)
		cluster.Heal("all")
		waitUntil(t, "the client has a new session", func() bool { return west.WriteFile(ctx, "after", nil, 0o644) == nil })
		_, err = reader.ReadAt(buffer, 0)
		require.NoError(t, err)
		require.Equal(t, "new", string(buffer))
		require.NoError(t, reader.Close())
		west.requireContent("written", []byte("old"))
		west.requireContent("created", nil)
		west.save("written", []byte("saved"))
		_, err = writer.Write([]byte("late"))
		require.ErrorIs(t, err, syscall.EIO)
		require.ErrorIs(t, writer.Close(), syscall.EIO)
		east.requireContent("written", []byte("saved"))
	})
}

func TestSentMutationOutlastsCancellation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		europe := connectClient(t, cluster, "europe")
		makeDirectory := func(name string, cause error) error {
			ctx, cancel := context.WithTimeoutCause(t.Context(), 10*time.Millisecond, cause)
			defer cancel()
			_, err := europe.Inodes().MakeDirectory(ctx, client.RootInode, name, client.NewInode{Mode: 0o755})
			return err
		}
		require.NoError(t, makeDirectory("interrupted", nil))
		require.ErrorIs(t, makeDirectory("abandoned", client.ErrAbandoned), syscall.EINTR)

		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, europe.Inodes().RemoveDirectory(cancelled, client.RootInode, "interrupted"), syscall.EINTR)
		require.Contains(t, europe.listNames("."), "interrupted")
	})
}

func TestChainedCommitsRunOnceAcrossFailover(t *testing.T) {
	for _, region := range []string{"east", "west"} {
		t.Run(region, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				west, europe := connectClient(t, cluster, "west"), connectClient(t, cluster, "europe")
				log, file := west.open("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND), west.open("file", os.O_WRONLY|os.O_CREATE)
				var expected []byte
				var syncs sync.WaitGroup
				for index := range 40 {
					if index == 25 {
						cluster.Kill(region)
					}
					record := generateData(fmt.Sprint(index), 100+index%2*70_000)
					expected = append(expected, record...)
					for _, output := range []*client.File{log, file} {
						writeAll(t, output, record)
						syncs.Go(func() { assert.NoError(t, output.Sync()) })
					}
					time.Sleep(7 * time.Millisecond)
				}
				require.EqualValues(t, len(expected), west.stat("log").Size)
				syncs.Wait()
				require.NoError(t, log.Close())
				require.NoError(t, file.Close())
				for _, reader := range []*testClient{west, europe} {
					reader.requireContent("log", expected)
					reader.requireContent("file", expected)
				}
			})
		})
	}
}

func TestChmodToTheCurrentModeIsVisibleOnReturn(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		west.save("file", nil)
		west.waitUntilWarm(func() { west.stat("file") })
		before := west.stat("file").ChangeTime
		require.NoError(t, west.Chmod(t.Context(), "file", 0o644))
		after := east.stat("file").ChangeTime
		require.True(t, after.After(before))
		require.NoError(t, west.Close(t.Context()))
		require.Equal(t, after, east.stat("file").ChangeTime)
	})
}

func TestOpenSucceedsIfFileIsReplacedDuringStall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east, ctx := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context()
		// This client never acknowledges the recall, so the file is unreadable for a lease term.
		silent := connectClient(t, cluster, "east")
		east.save("file", []byte("old"))
		silent.waitUntilWarm(func() { silent.stat("file") })
		inode := west.stat("file").Inode
		cluster.Partition(silent.host.Name)
		var remover sync.WaitGroup
		remover.Go(func() { assert.NoError(t, east.Remove(ctx, "file")) })
		waitUntil(t, "the file has no link", func() bool {
			attributes, err := west.Inodes().GetAttributes(ctx, inode)
			require.NoError(t, err)
			return attributes.LinkCount == 0
		})
		remover.Wait()
		handle, _, err := west.Inodes().Open(ctx, inode, os.O_RDONLY)
		require.NoError(t, err)
		handle.Release()
	})
}
