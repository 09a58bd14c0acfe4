package bench

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFloors(t *testing.T) {
	config := newTestConfig(t, "save")
	requireFloors := func(kind operation, expected ...int64) {
		t.Helper()
		for index, region := range []string{"east", "west", "europe"} {
			require.Equal(t, expected[index], floors[kind].compute(config, region).Milliseconds(), "%s in %s", kind, region)
		}
	}
	requireFloors(saveOperation, 30, 30, 70)
	requireFloors(claimOperation, 70, 90, 90)
	requireFloors(saveSharedOperation, 70, 90, 140)
	config.IsExclusive = true
	requireFloors(saveOperation, 60, 60, 140)
	requireFloors(saveSharedOperation, 140, 180, 180)
	config.IsExclusive, config.Targets[0].MountPath = false, ""
	requireFloors(saveSharedOperation, 30, 30, 70)
}

func TestSavesAlternateBetweenTheDirectoriesOfAClient(t *testing.T) {
	config := newTestConfig(t, "save")
	config.DirectoryCount, config.ClientCount = 3, 1
	require.NoError(t, runBenchmark(t, config).Err())
	directories, _ := filepath.Glob(filepath.Join(config.Targets[0].MountPath, config.getRoot(), "east/clients/*/*"))
	var counts []int
	for _, directory := range directories {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		counts = append(counts, len(entries))
	}
	require.Len(t, counts, config.DirectoryCount)
	require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1)
}

func TestPacedRequestsAreEvenlySpaced(t *testing.T) {
	config, start := newTestConfig(t, "shared-lock"), time.Now().Add(time.Hour)
	config.Rate, config.ClientCount = 10, 1
	drawArrival := (&loadClient{config: config, window: window{start, start.Add(time.Minute)}}).newArrivalSource(start, false)
	count := 0
	for previous, next := start, drawArrival(); next != nil; previous, next = next.due, drawArrival() {
		require.InDelta(t, 100*time.Millisecond, next.due.Sub(previous), float64(25*time.Millisecond))
		count++
	}
	require.InEpsilon(t, 600, count, 0.05)
}

func TestDeploymentsRemoveOldReleasesAndScansFindDamage(t *testing.T) {
	for _, kind := range []deployment{{}, {isByLink: true}} {
		config := newTestConfig(t, "published-tree")
		volume := mountFileSystem(config.Targets[0].MountPath)
		require.NoError(t, workloads[config.Workload].prepare(volume, config.getRoot(), ""))
		connectRegion := func(target Target) *loadClient {
			connected, err := newLoadClient(t.Context(), config, "host-"+target.Region+"-0", target, &reporter{}, nil)
			require.NoError(t, err)
			return connected
		}
		writer, reader := connectRegion(config.Targets[0]), connectRegion(config.Targets[1])
		releases := volume.getPath(writer.getPath(releaseDirectory))
		for _, id := range []string{"first", "second", "third"} {
			kind.deployRelease(&request{loadClient: writer, id: id, random: rand.New(rand.NewPCG(1, 1))})
		}
		require.Empty(t, writer.reporter.takeBatch().Failures)
		entries, err := os.ReadDir(releases)
		require.NoError(t, err)
		require.Len(t, entries, keptReleaseCount)

		_, files := listTree(config, "third")
		require.NoError(t, os.Remove(filepath.Join(releases, "third", files[len(files)-1])))
		require.NoError(t, kind.scanNewReleases(&request{loadClient: reader}))
		failures := reader.reporter.takeBatch().Failures
		require.Len(t, failures, 1)
		require.True(t, failures[0].IsWrongAnswer)
	}
}
