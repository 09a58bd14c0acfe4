package client_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// quietTime exceeds the time without writes after which a directory is quiet.
const quietTime = 4 * time.Second

// saveQuietFiles creates directory with count files, whose content is their name.
func (c *testClient) saveQuietFiles(directory string, count int) {
	require.NoError(c.t, c.Mkdir(c.t.Context(), directory, 0o755))
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { c.save(fmt.Sprint(directory, "/", index), fmt.Append(nil, index)) })
	}
	group.Wait()
	time.Sleep(quietTime)
}

func TestQuietDirectoryIsFetchedWholeAndStaysCoherent(t *testing.T) {
	for _, region := range []string{"east", "europe"} {
		t.Run(region, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
				const fileCount = 40
				writer, reader, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, region), t.Context()
				writer.saveQuietFiles("code", fileCount)
				directory := reader.stat("code").Inode
				requestCount := reader.countRequests(func() {
					for index := range fileCount {
						reader.requireContent(fmt.Sprint("code/", index), fmt.Append(nil, index))
						reader.requireAbsent(fmt.Sprint("code/missing-", index))
					}
				})
				require.Equal(t, 3, requestCount, "two lookups and one page")

				entry, err := reader.Inodes().Lookup(ctx, directory, "probed")
				require.ErrorIs(t, err, syscall.ENOENT)
				require.Zero(t, entry.NameValidUntil, "no invalidation would name it")
				waitUntil(t, "a name that is probed often has a lease", func() bool {
					entry, _ := reader.Inodes().Lookup(ctx, directory, "probed")
					return !entry.NameValidUntil.IsZero()
				})

				writer.save("code/missing-20", []byte("created"))
				reader.requireContent("code/missing-20", []byte("created"))
				writer.save("code/30", []byte("changed"))
				reader.requireContent("code/30", []byte("changed"))
				require.NoError(t, writer.Rename(ctx, "code/31", "code/missing-21"))
				reader.requireContent("code/missing-21", []byte("31"))
				reader.requireAbsent("code/31")
			})
		})
	}
}

func TestOwnCreateEndsAbsenceThatListingProved(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "west"), t.Context()
		east.saveQuietFiles("directory", 2)
		// Some of these directories are created in other shards.
		for index := range 12 {
			name := fmt.Sprint("directory/new-", index)
			west.listNames("directory")
			west.requireAbsent(name)
			require.NoError(t, west.Mkdir(ctx, name, 0o755))
			west.stat(name)
			time.Sleep(quietTime)
		}
	})
}

func TestSavedFileIsReadBackWithoutRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east := connectClient(t, cluster, "east")
		// The first save creates the file, and the others replace its content.
		for _, size := range []int{100, 50_000, 200} {
			data := generateData(fmt.Sprint(size), size)
			east.save("file", data)
			require.Zero(t, east.countRequests(func() { east.requireContent("file", data) }), size)
		}
	})
}

func TestLargeDirectoryIsNotFetchedForFewMisses(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const lookupCount = 8
		writer, reader := connectClient(t, cluster, "east"), connectClient(t, cluster, "east")
		writer.saveQuietFiles("images", 200)
		reader.stat("images")
		require.Equal(t, lookupCount, reader.countRequests(func() {
			for index := range lookupCount {
				reader.stat(fmt.Sprint("images/", index))
			}
		}))
	})
}

func TestNameOfBusyDirectoryIsNotCacheableAfterSlowResponse(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		writer, reader := connectClient(t, cluster, "east"), connectClient(t, cluster, "east")
		writer.save("first", nil)
		reader.stat("/")
		cluster.Partition(reader.host.Name)
		time.AfterFunc(1100*time.Millisecond, func() { cluster.Heal(reader.host.Name) })
		entry, err := reader.Inodes().Lookup(t.Context(), client.RootInode, "first")
		require.NoError(t, err)
		require.NotZero(t, entry.ValidUntil, "the lease is valid")
		require.Zero(t, entry.NameValidUntil)
	})
}

func TestSharedDirectoryStaysBusyDuringPause(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		other, writer, reader := connectClient(t, cluster, "east"), connectClient(t, cluster, "east"), connectClient(t, cluster, "east")
		mayCache := func(c *testClient) bool {
			entry, err := c.Inodes().Lookup(t.Context(), client.RootInode, "first")
			require.NoError(t, err)
			return !entry.NameValidUntil.IsZero()
		}
		// A single change does not make the reader one of the writers.
		reader.save("earlier", nil)
		other.save("first", nil)
		for index := range 4 {
			time.Sleep(time.Second)
			other.save(fmt.Sprint("other-", index), nil)
			writer.save(fmt.Sprint("own-", index), nil)
			reader.requireAbsent(fmt.Sprint("absent-", index))
		}
		require.False(t, mayCache(reader))
		time.Sleep(quietTime)
		require.True(t, mayCache(reader))
		require.False(t, mayCache(writer))
		time.Sleep(volume.SessionTerm)
		require.True(t, mayCache(writer))
	})
}

func TestSlowMissStartsNoRevalidation(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const fileCount = 8
		west := connectClient(t, cluster, "west")
		for index := range fileCount {
			west.save(fmt.Sprint(index), nil)
			west.waitUntilWarm(func() { west.stat(fmt.Sprint(index)) })
		}
		cluster.Kill("west")
		time.Sleep(volume.SessionTerm)
		cluster.Partition(west.host.Name)
		time.AfterFunc(500*time.Millisecond, func() { cluster.Heal(west.host.Name) })
		west.stat("0")
		require.Zero(t, west.getMetric("kivo_client_revalidations_total"))
		west.stat("1")
		require.EqualValues(t, 1, west.getMetric("kivo_client_revalidations_total"))
	})
}
