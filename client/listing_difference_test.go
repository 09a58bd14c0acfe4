package client_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

// trafficMeter counts the bytes that a client receives.
type trafficMeter struct{ receivedSize atomic.Int64 }

type meteredConnection struct {
	net.Conn
	meter *trafficMeter
}

func (connection meteredConnection) Read(data []byte) (int, error) {
	size, err := connection.Conn.Read(data)
	connection.meter.receivedSize.Add(int64(size))
	return size, err
}

func (meter *trafficMeter) install(options *client.Options) {
	dial := options.Dial
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return meteredConnection{connection, meter}, nil
	}
}

func getJobName(index int) string { return fmt.Sprintf("job-%06d.example.org", index) }

// makeSpool creates the directory "spool" with jobCount jobs, and returns its inode.
func (c *testClient) makeSpool(jobCount int) client.Inode {
	require.NoError(c.t, c.Mkdir(c.t.Context(), "spool", 0o755))
	const workerCount = 256
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			for index := first; index < jobCount; index += workerCount {
				assert.NoError(c.t, c.WriteFile(c.t.Context(), "spool/"+getJobName(index), nil, 0o644))
			}
		})
	}
	workers.Wait()
	return c.stat("spool").Inode
}

// listInodes lists directory as a mount does. betweenPages runs after each page but the last.
func (c *testClient) listInodes(directory client.Inode, withAttributes bool, betweenPages func()) map[string]client.Inode {
	c.t.Helper()
	listing, inodes, lastName := c.Inodes().OpenDirectory(directory), map[string]client.Inode{}, ""
	for {
		entries, isEnd, err := listing.ReadAfter(c.t.Context(), lastName, withAttributes)
		require.NoError(c.t, err)
		for _, entry := range entries {
			if entry.Name <= lastName {
				require.FailNow(c.t, "names do not ascend", "%q follows %q", entry.Name, lastName)
			}
			lastName, inodes[entry.Name] = entry.Name, entry.Inode
		}
		if isEnd {
			return inodes
		}
		betweenPages()
	}
}

func TestListingABusyDirectoryAgainCostsWhatChanged(t *testing.T) {
	const jobCount = 3000
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		worker := connectClient(t, cluster, "west")
		spool, addedCount := worker.makeSpool(jobCount), 0
		deliverJob := func() {
			worker.save("spool/"+getJobName(jobCount+addedCount), nil)
			addedCount++
		}
		for _, region := range []string{"west", "europe"} {
			for _, withAttributes := range []bool{false, true} {
				meter := &trafficMeter{}
				lister := connectClient(t, cluster, region, meter.install)
				// The pages of this listing are of different versions.
				lister.listInodes(spool, withAttributes, deliverJob)
				deliverJob()
				startSize := meter.receivedSize.Load()
				requestCount := lister.countRequests(func() { require.Len(t, lister.listInodes(spool, withAttributes, func() {}), jobCount+addedCount) })
				t.Logf("%s: %d requests, %d bytes", region, requestCount, meter.receivedSize.Load()-startSize)
				require.Equal(t, 1, requestCount)
				require.Less(t, meter.receivedSize.Load()-startSize, int64(jobCount), "bytes received")
			}
		}
	})
}

func TestRepeatedListingsFollowEveryChangeAcrossFailovers(t *testing.T) {
	const jobCount, roundCount = 1100, 40
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		worker, lister, ctx := connectClient(t, cluster, "east"), connectClient(t, cluster, "west"), t.Context()
		spool, random := worker.makeSpool(jobCount), rand.New(rand.NewPCG(1, 0))
		expected := worker.listInodes(spool, false, func() {})
		// A rename from one of these directories involves another shard.
		for index := range 4 {
			require.NoError(t, worker.Mkdir(ctx, fmt.Sprint(index), 0o755))
		}
		changeName := func() {
			name := getJobName(random.IntN(jobCount + 20))
			temporary := fmt.Sprint(random.IntN(4), "/job")
			switch _, isPresent := expected[name]; {
			case isPresent && random.IntN(3) == 0:
				require.NoError(t, worker.Remove(ctx, "spool/"+name))
				delete(expected, name)
			case isPresent && random.IntN(2) == 0:
				require.NoError(t, worker.Rename(ctx, "spool/"+name, temporary))
				delete(expected, name)
			default:
				worker.save(temporary, nil)
				expected[name] = worker.stat(temporary).Inode
				require.NoError(t, worker.Rename(ctx, temporary, "spool/"+name))
			}
		}
		for round := range roundCount {
			switch round {
			case 10:
				cluster.Kill("west")
			case 20:
				cluster.Start("west")
			case 30:
				time.Sleep(2 * time.Minute)
			}
			withAttributes := random.IntN(2) == 0
			changeName()
			changeName()
			lister.listInodes(spool, withAttributes, changeName)
			changeName()
			actual := lister.listInodes(spool, withAttributes, func() {})
			require.True(t, maps.Equal(expected, actual), "round %d: listed %v", round, slices.Sorted(maps.Keys(actual)))
		}
	})
}

// A consumer lists the whole backlog for each job, and a mount takes the directory's lock for each batch.
func TestRepeatedListingOfABacklogIsCheap(t *testing.T) {
	const jobCount, readdirEntryCount = 3000, 600
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		worker := connectClient(t, cluster, "east")
		spool := worker.makeSpool(jobCount)
		worker.listNames("spool")
		allocationCount := testing.AllocsPerRun(5, func() {
			entries, err := worker.ReadDir(t.Context(), "spool")
			require.NoError(t, err)
			require.Len(t, entries, jobCount)
		})
		require.Less(t, allocationCount, float64(jobCount/2))

		listing, lastName := worker.Inodes().OpenDirectory(spool), ""
		for usedCount := 0; usedCount < jobCount; usedCount += readdirEntryCount {
			entries, isEnd, err := listing.ReadAfter(t.Context(), lastName, false)
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(entries), readdirEntryCount, "after %d entries", usedCount)
			require.Equal(t, getJobName(usedCount), entries[0].Name)
			require.Equal(t, usedCount+len(entries) == jobCount, isEnd)
			lastName = entries[readdirEntryCount-1].Name
		}
	})
}
