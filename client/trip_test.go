package client_test

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

// The round trips from west and europe to their nearest region, in virtual time.
const (
	westRoundTrip   = 30 * time.Millisecond
	europeRoundTrip = 70 * time.Millisecond
)

// countTrips returns the number of whole round trips that pass during run.
func countTrips(roundTrip time.Duration, run func()) int {
	start := time.Now()
	run()
	return int(time.Since(start) / roundTrip)
}

func TestCloseTakesOneTripAfterEarlierChunksAreStored(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west, east := connectClient(t, cluster, "west"), connectClient(t, cluster, "east")
		// These uploads open the connections, which the nodes of a test cluster do on first use.
		west.save("first", generateData("first", 1<<20))
		west.save("first", generateData("first", 8*volume.MaxChunkSize))
		// The last size exceeds what the buffer retains.
		for _, save := range []struct{ size, tripCount int }{{1400 << 10, 1}, {5 << 20, 1}, {13 << 20, 1}, {37 << 20, 2}} {
			name := fmt.Sprint(save.size)
			data := generateData(name, save.size)
			file := west.open(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			writeAll(t, file, data)
			time.Sleep(500 * time.Millisecond)
			require.Equal(t, save.tripCount, countTrips(westRoundTrip, func() { require.NoError(t, file.Close()) }), name)
			east.requireContent(name, data)
		}
	})
}

func TestLockOfANewFileTakesOneTrip(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west")
		west.save("first", nil)
		handle := west.open("lock", os.O_RDWR|os.O_CREATE).Handle()
		lock := client.Lock{Kind: client.LockKindFlock, Mode: client.LockModeExclusive}
		require.Equal(t, 1, countTrips(westRoundTrip, func() { require.NoError(t, handle.SetLock(t.Context(), lock, false)) }))
	})
}

func TestRolledBackCommitIsRepeatedWithRetainedChunks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		gate := newUploadGate()
		gate.isBypassed.Store(true)
		west, europe := connectClient(t, cluster, "west", gate.install), connectClient(t, cluster, "europe")
		data := generateData("file", volume.MaxChunkSize+200_000)
		file := west.open("file", os.O_WRONLY|os.O_CREATE)
		writeAll(t, file, data)
		time.Sleep(500 * time.Millisecond)
		gate.isBypassed.Store(false)
		var calls sync.WaitGroup
		calls.Go(func() { assert.NoError(t, file.Close()) })

		// The read returns when recovery has rolled back the content.
		time.Sleep(200 * time.Millisecond)
		content, err := europe.ReadFile(t.Context(), "file")
		close(gate.opened)
		calls.Wait()
		require.NoError(t, err)
		require.Empty(t, content)
		require.EqualValues(t, 1, west.getMetric("kivo_client_repeated_commits_total"))
		europe.requireContent("file", data)
	})
}

func TestRetainedChunksLeaveCapacityForOtherWriters(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		west := connectClient(t, cluster, "west", func(options *client.Options) { options.WriteBufferSize = 32 << 20 })
		data := generateData("file", volume.MaxChunkSize)
		var files []*client.File
		for index := range 9 {
			files = append(files, west.open(fmt.Sprint(index), os.O_WRONLY|os.O_CREATE))
			writeAll(t, files[index], data)
			time.Sleep(3 * westRoundTrip)
		}
		require.Zero(t, west.getMetric("kivo_client_write_stalls_total"))
		for index, file := range slices.Backward(files) {
			require.NoError(t, file.Close())
			west.requireContent(fmt.Sprint(index), data)
		}
	})
}

func TestListingPrefetchesInodesOfOtherShards(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, europe, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe"), t.Context()
		require.NoError(t, east.Mkdir(ctx, "tree", 0o755))
		const directoryCount = 32
		for index := range directoryCount {
			require.NoError(t, east.Mkdir(ctx, fmt.Sprintf("tree/%02x", index), 0o755))
		}
		time.Sleep(5 * time.Second)

		listing := europe.Inodes().OpenDirectory(europe.stat("tree").Inode)
		entries, err := listing.Read(ctx, 0, true)
		require.NoError(t, err)
		require.Len(t, entries, directoryCount)
		tripCount := countTrips(europeRoundTrip, func() {
			for _, entry := range entries {
				require.Empty(t, europe.listNames("tree/"+entry.Name))
			}
		})
		require.Equal(t, 1, tripCount)
	})
}

func TestPathCallsOnABusyDirectoryDoNotFetchItsTimes(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, europe, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe"), t.Context()
		require.NoError(t, east.Mkdir(ctx, "directory", 0o755))
		directory := europe.stat("directory").Inode
		for _, name := range []string{"directory", "directory/."} {
			waitUntil(t, "the times of the directory are not leased", func() bool {
				east.save("directory/file", nil)
				require.NoError(t, east.Remove(ctx, "directory/file"))
				return europe.stat("directory").ValidUntil.IsZero() && europe.Inodes().LacksTimes(directory)
			})
			require.Zero(t, countTrips(europeRoundTrip, func() { require.NoError(t, europe.open(name, os.O_RDONLY).Close()) }), name)
			require.LessOrEqual(t, countTrips(europeRoundTrip, func() { europe.listNames(name) }), 1, name)
		}
	})
}

func TestSettledSubdirectoryOfBusyDirectoryMayBeCached(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		east, west, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "west"), t.Context()
		require.NoError(t, east.Mkdir(ctx, "directory", 0o755))
		east.save("file", nil)
		mayCache := func(name string) bool {
			_, err := west.Inodes().GetAttributes(ctx, client.RootInode)
			require.NoError(t, err)
			entry, err := west.Inodes().Lookup(ctx, client.RootInode, name)
			require.NoError(t, err)
			return !entry.NameValidUntil.IsZero()
		}
		require.False(t, mayCache("file"))
		isCacheable := mayCache("directory")
		require.False(t, isCacheable)
		for index := range 10 {
			east.save(fmt.Sprint(index), nil)
			time.Sleep(200 * time.Millisecond)
			require.False(t, mayCache("file"))
			isCacheable = mayCache("directory")
		}
		require.True(t, isCacheable)
	})
}
