package txn_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

// builder creates paths under the default placement policy.
type builder struct {
	*namespacetest.Volume
	t           *testing.T
	client      *namespacetest.Client
	directories map[string]volume.InodeID
}

func runBuilder(t *testing.T, build func(*builder)) {
	synctest.Test(t, func(t *testing.T) {
		v := namespacetest.NewVolume(t, volume.DefaultShardCount)
		build(&builder{Volume: v, t: t, client: v.NewClient(0, time.Millisecond), directories: map[string]volume.InodeID{"": volume.RootInode}})
	})
}

func (b *builder) makeAll(path string) volume.InodeID {
	if b.directories[path] == 0 {
		slash := strings.LastIndex(path, "/")
		attributes, err := b.client.Coordinator.Create(b.t.Context(), newName(b.makeAll(path[:slash]), path[slash+1:]), txn.NewInode{Mode: syscall.S_IFDIR})
		require.NoError(b.t, err)
		b.directories[path] = volume.InodeID(attributes.Inode)
	}
	return b.directories[path]
}

func (b *builder) fill(path string, firstName, count int) {
	for name := range count {
		_, err := namespacetest.FileSystem{Client: b.client}.Create(uint64(b.makeAll(path)), fmt.Sprint("file", firstName+name), syscall.S_IFREG, 0, "")
		require.NoError(b.t, err)
	}
}

func (b *builder) requireBalanced() {
	report := b.RequireConsistent()
	skew := float64(slices.Max(report.ShardInodeCounts)) * volume.DefaultShardCount / float64(report.InodeCount)
	b.t.Logf("the largest shard has %.2f times the mean: %v", skew, report.ShardInodeCounts)
	require.LessOrEqual(b.t, skew, 2.0)
}

func TestSmallTreesStayTogether(t *testing.T) {
	runBuilder(t, func(b *builder) {
		b.fill("/site", 0, 1)
		siteShard := b.makeAll("/site").Shard()
		for _, path := range []string{"/site/media/1", "/site/media/2", "/site/bin", "/site/css", "/site/doc", "/site/etc", "/site/lib"} {
			require.Equal(b.t, siteShard, b.makeAll(path).Shard(), path)
		}
		b.fill("/site/media", 0, 3000)
		for _, path := range []string{"/spool/tmp", "/spool/new", "/spool/cur"} {
			require.Equal(b.t, b.makeAll(path).Shard(), b.makeAll("/spool/tmp").Shard(), path)
			time.Sleep(time.Second)
		}
		require.NotEqual(b.t, siteShard, b.makeAll("/site/var").Shard(), "an oversized shard gets no further siblings")
	})
}

func TestHashedTreeSpreads(t *testing.T) {
	for _, fanOuts := range [][2]int{{256, 1}, {16, 64}, {16, 16}} {
		for _, isPrecreated := range []bool{false, true} {
			runBuilder(t, func(b *builder) {
				getPath := func(hash int) string { return fmt.Sprintf("/cache/%x/%x", hash/fanOuts[1], hash%fanOuts[1]) }
				for hash := 0; isPrecreated && hash < fanOuts[0]*fanOuts[1]; hash++ {
					b.makeAll(getPath(hash))
				}
				random := rand.New(rand.NewPCG(1, 0))
				for name := range 10_000 {
					b.fill(getPath(random.IntN(fanOuts[0]*fanOuts[1])), name, 1)
				}
				b.requireBalanced()
			})
		}
	}
}

func TestDateTreeSpreads(t *testing.T) {
	for _, yearCount := range []int{1, 3, 8} {
		runBuilder(t, func(b *builder) {
			for month := range yearCount * 12 {
				b.fill(fmt.Sprintf("/uploads/%d/%02d", 2020+month/12, 1+month%12), 0, 1000)
			}
			b.requireBalanced()
		})
	}
}

func TestConcurrentSiblingsSpread(t *testing.T) {
	runBuilder(t, func(b *builder) {
		var creators sync.WaitGroup
		for name := range 256 {
			creators.Go(func() {
				_, err := b.client.Coordinator.Create(b.t.Context(), newName(volume.RootInode, fmt.Sprint("user", name)), txn.NewInode{Mode: syscall.S_IFDIR})
				assert.NoError(b.t, err)
			})
		}
		creators.Wait()
		b.WaitUntilEmpty(time.Second, metapb.Queue_QUEUE_INTENTS)
		b.requireBalanced()
	})
}

// TestPrecreatedDirectoriesSpread creates the directories of several applications before any has a file.
func TestPrecreatedDirectoriesSpread(t *testing.T) {
	runBuilder(t, func(b *builder) {
		var paths []string
		for application := range 32 {
			for _, use := range []string{"sessions", "spool/new", "cache/pages", "logs", "locks"} {
				paths = append(paths, fmt.Sprintf("/srv/application%d/%s", application, use))
				b.makeAll(paths[len(paths)-1])
			}
		}
		for _, path := range paths {
			b.fill(path, 0, 50)
		}
		b.requireBalanced()
	})
}

func TestTemporaryDirectoriesOfManySitesSpread(t *testing.T) {
	runBuilder(t, func(b *builder) {
		for site := range 64 {
			b.fill(fmt.Sprintf("/site%d/tmp", site), 0, 50)
		}
		b.requireBalanced()
	})
}

func TestDeepLevelsStayTogether(t *testing.T) {
	runBuilder(t, func(b *builder) {
		require.Equal(b.t, b.makeAll("/srv/app/src/main/java/org").Shard(), b.makeAll("/srv/app/src/main/java/org/example/project").Shard())
	})
}

func TestNumberedSpoolsGetDistinctShards(t *testing.T) {
	runBuilder(t, func(b *builder) {
		isUsed := map[volume.ShardID]bool{}
		for spool := range volume.DefaultShardCount {
			isUsed[b.makeAll(fmt.Sprintf("/volumes/shop/var/spool%d/new", spool)).Shard()] = true
		}
		require.Len(b.t, isUsed, volume.DefaultShardCount)
	})
}

// TestSiblingsOfManyClientsSpread starts a fleet at once. Each client sees an empty parent.
func TestSiblingsOfManyClientsSpread(t *testing.T) {
	for _, fileCount := range []int{0, 1} {
		runBuilder(t, func(b *builder) {
			b.fill("/hosts", 0, fileCount)
			parent := b.makeAll("/hosts")
			var creators sync.WaitGroup
			for host := range uint64(320) {
				client := b.NewClient(host, 30*time.Millisecond)
				creators.Go(func() {
					_, err := client.Coordinator.Create(b.t.Context(), newName(parent, fmt.Sprint("host", host)), txn.NewInode{Mode: syscall.S_IFDIR})
					assert.NoError(b.t, err)
				})
			}
			creators.Wait()
			b.WaitUntilEmpty(time.Second, metapb.Queue_QUEUE_INTENTS)
			b.requireBalanced()
		})
	}
}

// requireDistinctShards fails if two of paths are in one shard.
func (b *builder) requireDistinctShards(paths ...string) {
	pathByShard := map[volume.ShardID]string{}
	for _, path := range paths {
		shard := b.makeAll(path).Shard()
		require.Empty(b.t, pathByShard[shard], "%s is in shard %d too", path, shard)
		pathByShard[shard] = path
	}
}

func TestUsesOfOneApplicationGetDistinctShards(t *testing.T) {
	for _, order := range [][]string{{"uploads", "spool", "sessions"}, {"sessions", "uploads", "spool"}, {"spool", "sessions", "tmp", "uploads"}} {
		runBuilder(t, func(b *builder) {
			for _, name := range order {
				b.makeAll("/srv/" + name)
			}
			b.requireDistinctShards("/srv/uploads", "/srv/sessions", "/srv/spool/tmp")
			require.Equal(t, b.makeAll("/srv/spool/tmp").Shard(), b.makeAll("/srv/spool/new").Shard())
			require.Equal(t, b.makeAll("/srv/spool/tmp").Shard(), b.makeAll("/srv/spool/cur").Shard())
			require.Equal(t, b.makeAll("/app/uploads").Shard(), b.makeAll("/app/tmp").Shard())
		})
	}
}

// TestRacingClientsSeparateBusyDirectories lets one client for each path create it at once, as mkdir -p does.
func TestRacingClientsSeparateBusyDirectories(t *testing.T) {
	paths := []string{
		"shared/spool0/new", "shared/spool1/new", "shared/spool2/new", "shared/uploads/2027/01", "shared/log/records",
		"east/sessions", "west/sessions", "europe/sessions",
	}
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			v, random := namespacetest.NewVolume(t, 32), rand.New(rand.NewPCG(seed, 0))
			shards := make([]volume.ShardID, len(paths))
			var creators sync.WaitGroup
			for index, path := range paths {
				client := v.NewClient(uint64(index), time.Duration(1+random.IntN(40))*time.Millisecond)
				creators.Go(func() {
					directory := volume.RootInode
					for name := range strings.SplitSeq(fmt.Sprintf("srv/site%d/%s", seed, path), "/") {
						if _, err := client.Coordinator.Create(t.Context(), newName(directory, name), txn.NewInode{Mode: syscall.S_IFDIR}); err != nil {
							assert.ErrorIs(t, err, syscall.EEXIST)
						}
						inode, err := namespacetest.FileSystem{Client: client}.Lookup(uint64(directory), name)
						assert.NoError(t, err)
						directory = volume.InodeID(inode)
					}
					shards[index] = directory.Shard()
				})
			}
			creators.Wait()
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(shards))), len(paths), "seed %d: shards %v", seed, shards)
		})
	}
}
