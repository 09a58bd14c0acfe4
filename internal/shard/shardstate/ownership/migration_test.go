package ownership_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	east volume.Region = iota
	west
	europe

	followTimeout = 10 * time.Second
)

// fixture is a whole cluster in virtual time, with one client per region.
type fixture struct {
	t         *testing.T
	cluster   *testcluster.Cluster
	clients   [volume.RegionCount]*client.Client
	ownership metapb.OwnershipClient
	fileCount atomic.Int64
	// stops end the loads, before the test's context does.
	stops []func()
}

func runWithFixture(t *testing.T, test func(f *fixture)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &fixture{t: t, cluster: cluster}
		for region, name := range []string{"east", "west", "europe"} {
			f.clients[region] = testclient.Connect(t, cluster, name)
		}
		endpoint := cluster.Admin().Endpoint
		pool := transport.NewPool(endpoint, func() *clusterpb.ClusterMap { return nil })
		t.Cleanup(pool.Close)
		f.ownership = metapb.NewOwnershipClient(pool.Get(cluster.Node("east-node-0").ID, transport.ClassMetadata))
		defer func() {
			for _, stop := range f.stops {
				stop()
			}
		}()
		test(f)
	})
}

func (f *fixture) createDirectories(paths ...string) {
	for _, path := range paths {
		require.NoError(f.t, f.clients[east].MkdirAll(f.t.Context(), path, 0o755))
	}
}

// createWideTree returns count subdirectories of root. Their names spread them over the shards.
func (f *fixture) createWideTree(root string, count int) (paths []string) {
	shards := map[volume.ShardID]bool{}
	for index := range count {
		paths = append(paths, fmt.Sprintf("%s/%02d", root, index))
		f.createDirectories(paths[index])
		shards[volume.InodeID(f.getInode(paths[index])).Shard()] = true
	}
	require.Greater(f.t, len(shards), 1)
	return paths
}

func (f *fixture) getInode(path string) uint64 {
	attributes, err := f.clients[east].Resolve(f.t.Context(), path)
	require.NoError(f.t, err)
	return uint64(attributes.Inode)
}

func (f *fixture) locate(path string) *metapb.Location {
	owner, err := f.ownership.GetOwner(f.t.Context(), &metapb.GetOwnerRequest{Inode: f.getInode(path)})
	require.NoError(f.t, err)
	return owner.Location
}

func (f *fixture) getOwner(path string) volume.Region {
	return volume.Region(f.locate(path).OwnerRegion)
}

func (f *fixture) waitUntilOwned(region volume.Region, timeout time.Duration, paths ...string) {
	f.t.Helper()
	deadline := time.Now().Add(timeout)
	for _, path := range paths {
		for f.getOwner(path) != region {
			require.True(f.t, time.Now().Before(deadline), "%s is not owned by region %d after %s: %v", path, region, timeout, f.locate(path))
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (f *fixture) createFile(region volume.Region, directory string) {
	assert.NoError(f.t, f.clients[region].WriteFile(f.t.Context(), fmt.Sprintf("%s/file-%d", directory, f.fileCount.Add(1)), []byte("data"), 0o644))
}

func (f *fixture) appendRecord(region volume.Region, path string) {
	file, err := f.clients[region].OpenFile(f.t.Context(), path, os.O_WRONLY|os.O_APPEND, 0)
	if assert.NoError(f.t, err) {
		_, err = file.Write([]byte("record"))
		assert.NoError(f.t, err)
		assert.NoError(f.t, file.Close())
	}
}

// startLoad starts the calls that choose returns at a fixed rate per second. stop waits for them.
func (f *fixture) startLoad(rate int, choose func(random *rand.Rand) func()) (stop func()) {
	done, random := make(chan struct{}), rand.New(rand.NewPCG(1, uint64(rate)))
	var group sync.WaitGroup
	group.Go(func() {
		ticker := time.NewTicker(time.Second / time.Duration(rate))
		defer ticker.Stop()
		for {
			select {
			case <-done:
				return
			case <-ticker.C:
				group.Go(choose(random))
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(done)
		group.Wait()
	})
	f.stops = append(f.stops, stop)
	return stop
}

// startWriters creates files in directories, a tenth of them from regions other than region.
func (f *fixture) startWriters(region volume.Region, rate int, directories ...string) (stop func()) {
	return f.startLoad(rate, func(random *rand.Rand) func() {
		writer, directory := region, directories[random.IntN(len(directories))]
		if random.IntN(10) == 0 {
			writer = (region + 1 + volume.Region(random.IntN(2))) % volume.RegionCount
		}
		return func() { f.createFile(writer, directory) }
	})
}

func TestSubtreeFollowsItsWriters(t *testing.T) {
	for _, rate := range []int{3, 50} {
		t.Run(fmt.Sprintf("%d writes per second", rate), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.createDirectories("site/media/a", "site/media/b", "site/idle", "site/busy")
				f.startWriters(east, 5, "site/busy")
				for _, region := range []volume.Region{east, west, europe, east} {
					stop := f.startWriters(region, rate, "site/media/a", "site/media/b")
					start := time.Now()
					f.waitUntilOwned(region, followTimeout, "site/media", "site/media/a", "site/media/b")
					time.Sleep(2*followTimeout - time.Since(start))
					stop()
					for _, sibling := range []string{"site", "site/idle", "site/busy"} {
						require.Equal(f.t, uint64(1), f.locate(sibling).Record.Epoch, sibling)
					}
				}
			})
		})
	}
}

func TestTreeOfRarelyWrittenDirectoriesMovesAcrossShards(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		directories := f.createWideTree("tree", 60)
		for _, region := range []volume.Region{west, europe} {
			stop := f.startWriters(region, 5, directories...)
			f.waitUntilOwned(region, followTimeout, append([]string{"tree"}, directories...)...)
			time.Sleep(followTimeout)
			stop()
		}
	})
}

func TestRenameCountsTowardBothDirectories(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createDirectories("spool/tmp", "spool/new")
		f.startLoad(10, func(random *rand.Rand) func() {
			name := fmt.Sprint("job-", random.Uint64())
			return func() {
				assert.NoError(f.t, f.clients[west].WriteFile(f.t.Context(), "spool/tmp/"+name, nil, 0o644))
				assert.NoError(f.t, f.clients[west].Rename(f.t.Context(), "spool/tmp/"+name, "spool/new/"+name))
			}
		})
		f.waitUntilOwned(west, followTimeout, "spool/tmp", "spool/new")
	})
}

func TestHotFileMovesAlone(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.createDirectories("work")
		require.NoError(f.t, f.clients[east].WriteFile(f.t.Context(), "work/log", nil, 0o644))
		f.startWriters(west, 20, "work")
		f.startLoad(10, func(*rand.Rand) func() { return func() { f.appendRecord(europe, "work/log") } })
		f.waitUntilOwned(europe, followTimeout, "work/log")
		f.waitUntilOwned(west, followTimeout, "work")
		time.Sleep(followTimeout)
		require.Equal(f.t, []volume.Region{west, europe}, []volume.Region{f.getOwner("work"), f.getOwner("work/log")})
	})
}

func TestSharedSpoolSettlesAtTheHub(t *testing.T) {
	// A period of 0 is even load. The slow rotation is followed until the damping takes hold.
	for period, maxMoveCount := range map[time.Duration]uint64{0: 1, 100 * time.Millisecond: 1, time.Second: 1, 10 * time.Second: 5} {
		t.Run(fmt.Sprint("rotation every ", period), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				directories := []string{"spool/queue/tmp", "spool/queue/new", "spool/log"}
				for _, directory := range directories {
					require.NoError(f.t, f.clients[europe].MkdirAll(f.t.Context(), directory, 0o755))
				}
				require.Equal(f.t, europe, f.getOwner("spool"))
				start := time.Now()
				f.startLoad(20, func(random *rand.Rand) func() {
					region := volume.Region(random.IntN(volume.RegionCount))
					if period != 0 {
						region = volume.Region(time.Since(start) / period % volume.RegionCount)
					}
					directory := directories[random.IntN(len(directories))]
					return func() { f.createFile(region, directory) }
				})
				time.Sleep(2 * time.Minute)
				for _, directory := range directories {
					location := f.locate(directory)
					require.Equal(f.t, east, volume.Region(location.OwnerRegion), directory)
					require.LessOrEqual(f.t, location.Record.Epoch-1, maxMoveCount, directory)
				}
			})
		})
	}
}

func TestPinHoldsAcrossShardsUntilUnpinned(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		directories := f.createWideTree("tree", 12)
		_, err := f.ownership.SetOwner(f.t.Context(), &metapb.SetOwnerRequest{Inode: f.getInode("tree"), AssignedRegion: new(uint32(europe)), IsPinned: true})
		require.NoError(f.t, err)
		f.startWriters(west, 20, directories...)
		time.Sleep(2 * followTimeout)
		f.waitUntilOwned(europe, 0, append(directories, "tree")...)

		_, err = f.ownership.SetOwner(f.t.Context(), &metapb.SetOwnerRequest{Inode: f.getInode("tree")})
		require.NoError(f.t, err)
		f.waitUntilOwned(west, followTimeout, append(directories, "tree")...)
	})
}

func TestIdleRecordMergesIntoItsParent(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.NoError(f.t, f.clients[west].MkdirAll(f.t.Context(), "site", 0o755))
		// A directory with a sibling file stays in its parent's shard, and only there can its record be removed.
		require.NoError(f.t, f.clients[west].WriteFile(f.t.Context(), "site/index", nil, 0o644))
		require.NoError(f.t, f.clients[west].MkdirAll(f.t.Context(), "site/cache", 0o755))
		inode := f.getInode("site/cache")
		_, err := f.ownership.SetOwner(f.t.Context(), &metapb.SetOwnerRequest{Inode: inode, AssignedRegion: new(uint32(west))})
		require.NoError(f.t, err)
		require.Equal(f.t, inode, f.locate("site/cache").RecordInode)
		time.Sleep(time.Minute)
		require.Equal(f.t, f.getInode("site"), f.locate("site/cache").RecordInode)
		require.Equal(f.t, west, f.getOwner("site/cache"))
	})
}

func TestColdWalkOfWideQuietTreeTakesFewTrips(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		directories := f.createWideTree("code", 40)
		for _, directory := range directories {
			require.NoError(f.t, f.clients[east].WriteFile(f.t.Context(), directory+"/index.php", []byte(directory), 0o644))
		}
		time.Sleep(followTimeout)
		const roundTrip = 70 * time.Millisecond
		start := time.Now()
		for _, directory := range directories {
			content, err := f.clients[europe].ReadFile(f.t.Context(), directory+"/index.php")
			require.NoError(f.t, err)
			require.Equal(f.t, directory, string(content))
		}
		f.t.Log("round trips:", int(time.Since(start)/roundTrip))
		require.Less(f.t, int(time.Since(start)/roundTrip), 5)
	})
}
