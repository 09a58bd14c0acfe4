package client_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

var deployingRegions = []string{"east", "west", "europe"}

// nearestRoundTrips holds the time of a commit, and of an ordered read, in each region.
var nearestRoundTrips = map[string]time.Duration{"east": westRoundTrip, "west": westRoundTrip, "europe": europeRoundTrip}

// listTreeDirectories returns the directories of a tree of depth levels below its root ".", each after its parent.
func listTreeDirectories(width, depth int) []string {
	directories := []string{"."}
	for level, parents := 0, directories; level < depth; level++ {
		start := len(directories)
		for _, parent := range parents {
			for index := range width {
				directories = append(directories, path.Join(parent, fmt.Sprint("part", index)))
			}
		}
		parents = directories[start:]
	}
	return directories
}

// buildTree creates all directories before the first file, which spreads them over the shards. Each file's content is its name in the tree.
func (c *testClient) buildTree(root string, directories []string) {
	for _, directory := range directories {
		require.NoError(c.t, c.Mkdir(c.t.Context(), path.Join(root, directory), 0o755))
	}
	var saves sync.WaitGroup
	for _, directory := range directories {
		for _, name := range []string{path.Join(directory, "a"), path.Join(directory, "b")} {
			saves.Go(func() { assert.NoError(c.t, c.WriteFile(c.t.Context(), path.Join(root, name), []byte(name), 0o644)) })
		}
	}
	saves.Wait()
}

// scanTree reads the files of directories, checks a missing name beside each, and returns the round trips that this took.
func (c *testClient) scanTree(region, root string, directories []string) (tripCount int) {
	return countTrips(nearestRoundTrips[region], func() {
		for _, directory := range directories {
			for _, name := range []string{path.Join(directory, "a"), path.Join(directory, "b")} {
				c.requireAbsent(path.Join(root, name+".gz"))
				c.requireContent(path.Join(root, name), []byte(name))
			}
		}
	})
}

// switchLink points site/current at target, by a link that is created in directory.
func (c *testClient) switchLink(target, directory string) {
	require.NoError(c.t, c.Symlink(c.t.Context(), target, directory+"/pending"))
	require.NoError(c.t, c.Rename(c.t.Context(), directory+"/pending", "site/current"))
}

// deployments publish the tree site/releases/NAME, and return the path at which readers find it.
var deployments = map[string]func(writer *testClient, name string) string{
	"rename": func(writer *testClient, name string) string {
		require.NoError(writer.t, writer.Rename(writer.t.Context(), "site/releases/"+name, "site/releases/live-"+name))
		return "site/releases/live-" + name
	},
	"move": func(writer *testClient, name string) string {
		require.NoError(writer.t, writer.Rename(writer.t.Context(), "site/releases/"+name, "site/"+name))
		return "site/" + name
	},
	"relative link": func(writer *testClient, name string) string {
		writer.switchLink("../site/./releases/"+name+"/", "site/releases")
		return "site/current"
	},
	"absolute link": func(writer *testClient, name string) string {
		writer.switchLink("/mnt/volume/site/releases/"+name, "site")
		return "site/releases/" + name
	},
}

// runWithSite gives test a cluster of 8 shards with the directory site/releases, whose path every region has used.
func runWithSite(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, clients map[string]*testClient)) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{ShardCount: 8}, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := map[string]*testClient{}
		for _, region := range deployingRegions {
			clients[region] = connectClient(t, cluster, region)
			require.NoError(t, clients[region].MkdirAll(t.Context(), "site/releases", 0o755))
		}
		time.Sleep(2 * quietTime)
		test(t, cluster, clients)
	})
}

// checkFirstScan scans a tree that has just been published, with reader and then with a new client of its region.
func checkFirstScan(cluster *testcluster.Cluster, reader *testClient, region, root string, directories []string) {
	t, start := reader.t, time.Now()
	// Only a mount can follow an absolute link, so the test reads the link and continues at its target.
	if strings.HasPrefix(root, "site/releases/") && !strings.Contains(root, "live-") {
		_, err := reader.Readlink(t.Context(), "site/current")
		assert.NoError(t, err)
	}
	reader.scanTree(region, root, directories)
	t.Logf("%s has %d directories, and %s reads it in %v", root, len(directories), region, time.Since(start))
	assert.Less(t, time.Since(start), 4*europeRoundTrip)
	// The directory from which a release is being removed is not leased.
	assert.LessOrEqual(t, connectClient(t, cluster, region).scanTree(region, root, directories), 2, "a new client")
}

func TestFirstScanOfAPublishedTreeTakesAFixedNumberOfTrips(t *testing.T) {
	for kind, publish := range deployments {
		t.Run(kind, func(t *testing.T) {
			runWithSite(t, func(t *testing.T, cluster *testcluster.Cluster, clients map[string]*testClient) {
				var removals sync.WaitGroup
				defer removals.Wait()
				var oldRelease string
				small, large := listTreeDirectories(2, 1), listTreeDirectories(4, 3)
				for index, directories := range [][]string{small, large, small, large, small, large} {
					writer, name := clients[deployingRegions[index/2]], fmt.Sprint(deployingRegions[index/2], index)
					writer.buildTree("site/releases/"+name, directories)
					root := publish(writer, name)
					if removed := oldRelease; removed != "" {
						removals.Go(func() { assert.NoError(t, writer.RemoveAll(t.Context(), removed)) })
					}
					oldRelease = strings.Replace(root, "current", "releases/"+name, 1)
					var scans sync.WaitGroup
					for _, other := range slices.Concat(deployingRegions[:index/2], deployingRegions[index/2+1:]) {
						scans.Go(func() { checkFirstScan(cluster, clients[other], other, root, directories) })
					}
					scans.Wait()
				}
			})
		})
	}
}

func TestScanOfTheFilesAtItsTopLeasesAnUnpublishedTree(t *testing.T) {
	runWithSite(t, func(t *testing.T, _ *testcluster.Cluster, clients map[string]*testClient) {
		directories := listTreeDirectories(4, 3)
		clients["west"].buildTree("site/plugin", directories)
		tripCount := clients["europe"].scanTree("europe", "site/plugin", directories)
		t.Logf("unpublished: %d trips", tripCount)
		require.LessOrEqual(t, tripCount, 4)
	})
}

func TestFilesOfOtherShardsAreLeasedWithTheirTree(t *testing.T) {
	runWithSite(t, func(t *testing.T, _ *testcluster.Cluster, clients map[string]*testClient) {
		west, directories := clients["west"], listTreeDirectories(4, 2)
		west.buildTree("site/store", directories)
		require.NoError(t, west.Mkdir(t.Context(), "site/releases/linked", 0o755))
		for index, directory := range directories {
			require.NoError(t, west.Link(t.Context(), path.Join("site/store", directory, "a"), fmt.Sprint("site/releases/linked/", index)))
		}
		root := deployments["rename"](west, "linked")
		require.LessOrEqual(t, countTrips(europeRoundTrip, func() {
			for index, directory := range directories {
				clients["europe"].requireContent(fmt.Sprint(root, "/", index), []byte(path.Join(directory, "a")))
			}
		}), 3)
	})
}

func TestWriteInAPublishedTreeIsSeenAndLeavesTheRestLeased(t *testing.T) {
	runWithSite(t, func(t *testing.T, _ *testcluster.Cluster, clients map[string]*testClient) {
		west, europe := clients["west"], clients["europe"]
		// A file at the top keeps the subdirectories in one shard, under one lease.
		west.buildTree("site/releases/first", []string{"."})
		directories := listTreeDirectories(12, 1)[1:]
		west.buildTree("site/releases/first", append(directories, "cache"))
		root := deployments["rename"](west, "first")
		europe.requireAbsent(root + "/cache/page")
		west.save(root+"/cache/page", []byte("rendered"))
		// After a single change, a read would lease the listing of any directory.
		west.save(root+"/cache/index", nil)
		time.Sleep(2 * europeRoundTrip)
		europe.requireContent(root+"/cache/page", []byte("rendered"))
		require.LessOrEqual(t, europe.scanTree("europe", root, directories), 1)
		require.Zero(t, countSlowSaves(west, root+"/cache", 0, 5))
	})
}

// countSlowSaves saves count new files from west, and returns how many took a trip longer than the fastest.
func countSlowSaves(west *testClient, directory string, interval time.Duration, count int) (slowCount int) {
	var durations []time.Duration
	for index := range count {
		start := time.Now()
		assert.NoError(west.t, west.WriteFile(west.t.Context(), fmt.Sprint(directory, "/saved-", index), []byte("content"), 0o644))
		durations = append(durations, time.Since(start))
		time.Sleep(interval)
	}
	fastest := slices.Min(durations)
	return len(slices.DeleteFunc(durations, func(duration time.Duration) bool { return duration < fastest+westRoundTrip }))
}

func TestReadersDelayNoSaveInANewDirectoryNearby(t *testing.T) {
	for _, interval := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			runWithSite(t, func(t *testing.T, _ *testcluster.Cluster, clients map[string]*testClient) {
				const saveCount, siblingCount = 40, 4
				west, europe, directories := clients["west"], clients["europe"], listTreeDirectories(4, 1)
				west.buildTree("site/releases/first", directories)
				var writers sync.WaitGroup
				slowCounts := make([]int, siblingCount)
				for index := range siblingCount {
					directory := fmt.Sprint("site/tenant/uploads", index)
					require.NoError(t, west.MkdirAll(t.Context(), directory, 0o755))
					// This save ends the lease that europe may have on a quiet subtree above.
					west.save(directory+"/first", nil)
					writers.Go(func() { slowCounts[index] = countSlowSaves(west, directory, interval, saveCount) })
				}
				// Europe reads a release beside these directories, and too few names in the first of them to retain it.
				europe.scanTree("europe", deployments["relative link"](west, "first"), directories)
				for end := time.Now().Add(saveCount * interval); ; time.Sleep(quietTime) {
					for index := range 2 {
						europe.requireAbsent(fmt.Sprint("site/tenant/uploads0/", time.Now().UnixNano(), index))
					}
					if time.Until(end) < 2*quietTime {
						break
					}
				}
				writers.Wait()
				t.Logf("a pause of %v: slow saves per directory: %v", interval, slowCounts)
				require.Equal(t, make([]int, siblingCount), slowCounts)
			})
		})
	}
}
