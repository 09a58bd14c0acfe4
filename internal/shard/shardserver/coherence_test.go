package shardserver_test

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/netsim"
	"github.com/kivane/kivo/internal/volume"
)

const slowAcknowledgement = time.Second

func TestSaveWaitsForEachKindOfHolder(t *testing.T) {
	cacheFile := func(reader *testClient) { reader.cacheFile("directory/old", "1") }
	cases := map[string]struct {
		owner     string
		idleTime  time.Duration
		fillCache func(reader *testClient)
		savedName string
	}{
		"owner":         {"europe", 0, cacheFile, "directory/old"},
		"inode lease":   {"west", 0, cacheFile, "directory/old"},
		"subtree lease": {"west", quietPeriod, cacheFile, "directory/old"},
		"name lease": {"west", 0, func(reader *testClient) {
			reader.cacheReads(func() {
				_, err := reader.Stat(reader.t.Context(), "directory/new")
				require.ErrorIs(reader.t, err, fs.ErrNotExist)
			})
		}, "directory/new"},
		"listing lease": {"west", 0, func(reader *testClient) {
			reader.cacheReads(func() {
				_, err := reader.ReadDir(reader.t.Context(), "directory")
				require.NoError(reader.t, err)
			})
		}, "directory/new"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fixture) {
				writer, reader := cluster.connectClient("west"), cluster.connectClient("europe")
				cluster.pinOwner(writer.makeDirectory("directory"), testCase.owner)
				writer.saveFile("directory/old", "1")
				time.Sleep(testCase.idleTime)
				testCase.fillCache(reader)
				reader.acknowledgementDelay.Store(int64(slowAcknowledgement))
				duration := measureDuration(func() { writer.saveFile(testCase.savedName, "2") })
				reader.requireContent(testCase.savedName, "2")
				require.GreaterOrEqual(t, duration, slowAcknowledgement)
				require.Less(t, duration, 2*slowAcknowledgement, "the acknowledgement, not the lease, must end the wait")
			})
		})
	}
}

func TestOverwriteOfFileThatHubOwnsCostsOneRoundTrip(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		reader := cluster.connectClient("east")
		cluster.pinOwner(reader.makeDirectory("directory"), "east")
		for _, region := range []string{"west", "europe"} {
			writer, name := cluster.connectClient(region), "directory/"+region
			writer.saveFile(name, "1")
			writer.cacheFile(name, "1")
			reader.cacheFile(name, "1")
			duration := measureDuration(func() { writer.saveFile(name, "2") })
			reader.requireContent(name, "2")
			roundTrip := netsim.DefaultRoundTrips().Get(region, "east")
			require.GreaterOrEqual(t, duration, roundTrip, region)
			require.Less(t, duration, roundTrip*3/2, region)
		}
	})
}

func TestNoCacheIsStaleAfterEvent(t *testing.T) {
	// Each event returns the new path of source/directory/file. Europe owns source.
	const path = "source/directory/file"
	events := map[string]func(cluster *fixture, actor *testClient, source client.Inode) string{
		"handoff": func(cluster *fixture, _ *testClient, source client.Inode) string {
			cluster.pinOwner(source, "west")
			return path
		},
		"directory move": func(cluster *fixture, actor *testClient, _ client.Inode) string {
			require.NoError(cluster.t, actor.Rename(cluster.t.Context(), "source/directory", "target/directory"))
			return "target/directory/file"
		},
		"kill of the owner": func(cluster *fixture, _ *testClient, _ client.Inode) string {
			cluster.Kill("europe")
			cluster.Start("europe")
			return path
		},
		"kill of the leader": func(cluster *fixture, _ *testClient, _ client.Inode) string {
			cluster.Kill("east")
			cluster.Start("east")
			return path
		},
		"graceful stop": func(cluster *fixture, _ *testClient, _ client.Inode) string {
			cluster.Stop("europe")
			cluster.Start("europe")
			return path
		},
		"rebuild from a snapshot": func(cluster *fixture, _ *testClient, _ client.Inode) string {
			cluster.Wipe("europe")
			cluster.Start("europe")
			return path
		},
	}
	for name, runEvent := range events {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, cluster *fixture) {
				writer := cluster.connectClient("west")
				readers := []*testClient{cluster.connectClient("europe"), cluster.connectClient("east"), cluster.connectClient("west")}
				source := writer.makeDirectory("source")
				cluster.pinOwner(source, "europe")
				cluster.pinOwner(writer.makeDirectory("target"), "west")
				writer.makeDirectory("source/directory")
				writer.saveFile(path, "0")
				time.Sleep(quietPeriod)
				for _, reader := range readers {
					reader.cacheFile(path, "0")
				}
				newPath := runEvent(cluster, writer, source)
				// The saves span the takeover, the rejoin and the failback that follow a restart.
				for version, endTime := 1, time.Now().Add(12*time.Second); time.Now().Before(endTime); version++ {
					writer.saveFile(newPath, fmt.Sprint(version))
					var group sync.WaitGroup
					for _, reader := range readers {
						group.Go(func() {
							content, err := reader.ReadFile(cluster.t.Context(), newPath)
							assert.NoError(cluster.t, err)
							assert.Equal(cluster.t, fmt.Sprint(version), string(content))
						})
					}
					group.Wait()
					time.Sleep(300 * time.Millisecond)
				}
			})
		})
	}
}

func TestIsolatedOwnerServesNothingPastItsLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		isolated, survivor := cluster.connectClient("europe"), cluster.connectClient("west")
		directory := isolated.makeDirectory("directory")
		cluster.pinOwner(directory, "europe")
		isolated.saveFile("directory/file", "1")
		isolated.cacheFile("directory/file", "1")
		survivor.cacheFile("directory/file", "1")

		cluster.Partition("europe")
		isolated.requireContent("directory/file", "1")
		require.Less(t, measureDuration(func() { survivor.saveFile("directory/file", "2") }), volume.LeaseTerm+time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		content, err := isolated.ReadFile(ctx, "directory/file")
		require.Error(t, err, "the isolated region read %q", content)
		cluster.waitForOwner(directory, "east")
		require.Less(t, measureDuration(func() { survivor.saveFile("directory/file", "3") }), 3*minRoundTrip)

		cluster.Heal("all")
		isolated.requireContent("directory/file", "3")
		actingOwner := cluster.connectClient("east")
		actingOwner.cacheFile("directory/file", "3")
		cluster.waitForOwner(directory, "europe")
		isolated.saveFile("directory/file", "4")
		actingOwner.requireContent("directory/file", "4")
	})
}

func TestUnresponsiveClientDelaysOneSaveAndIsReported(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		writer, otherWriter, unresponsive := cluster.connectClient("west"), cluster.connectClient("east"), cluster.connectClient("europe")
		writer.makeDirectory("directory")
		writer.saveFile("directory/held", "1")
		writer.saveFile("directory/other", "1")
		unresponsive.cacheFile("directory/held", "1")
		unresponsive.acknowledgementDelay.Store(int64(time.Hour))

		var group sync.WaitGroup
		group.Go(func() {
			duration := measureDuration(func() { assert.NoError(t, writer.WriteFile(t.Context(), "directory/held", []byte("2"), 0o644)) })
			assert.Greater(t, duration, volume.LeaseTerm/2)
			assert.LessOrEqual(t, duration, volume.LeaseTerm)
		})
		time.Sleep(200 * time.Millisecond)
		require.Less(t, measureDuration(func() { otherWriter.saveFile("directory/other", "2") }), 500*time.Millisecond)
		group.Wait()
		require.Less(t, measureDuration(func() { writer.saveFile("directory/held", "3") }), 500*time.Millisecond)

		warnings := cluster.GetStatus().Warnings
		require.True(t, slices.ContainsFunc(warnings, func(warning string) bool {
			return strings.Contains(warning, "mount-europe-2") && strings.Contains(warning, `"/directory/held"`)
		}), "warnings: %q", warnings)
	})
}

func TestQuietSubtreeNeedsOneTripAndWarmReadsNoRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		const fileCount = 30
		writer, reader := cluster.connectClient("west"), cluster.connectClient("europe")
		getName := func(index int) string { return fmt.Sprintf("tree/%d/file-%d", index%3, index) }
		for index := range fileCount {
			writer.makeDirectory(fmt.Sprint("tree/", index%3))
			writer.saveFile(getName(index), getName(index))
		}
		time.Sleep(quietPeriod)
		readAll := func(c *testClient) {
			for index := range fileCount {
				c.requireContent(getName(index), getName(index))
			}
		}
		reader.requireContent(getName(0), getName(0))
		require.Less(t, measureDuration(func() { readAll(reader) }), minRoundTrip)
		neighbor := cluster.connectClient("europe")
		require.Less(t, measureDuration(func() { readAll(neighbor) }), minRoundTrip, "a second client shares the region's lease")

		time.Sleep(3 * volume.LeaseTerm)
		requestCount := reader.getRequestCount()
		readAll(reader)
		require.Equal(t, requestCount, reader.getRequestCount())
	})
}
