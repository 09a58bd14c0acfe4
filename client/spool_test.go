package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/testing/testcluster/testclient"
)

// busySpool is a maildir in which one client per region delivers and claims jobs until the test ends.
type busySpool struct {
	mu sync.Mutex
	// latencies is indexed by region and operation, such as "west list".
	latencies map[string][]time.Duration
}

const spoolJobInterval = 100 * time.Millisecond

// startBusySpool returns once the replicas have had time to recognize the spool and to retain it.
func startBusySpool(t *testing.T, cluster *testcluster.Cluster) *busySpool {
	spool := &busySpool{latencies: map[string][]time.Duration{}}
	var workers sync.WaitGroup
	var clients []*testClient
	for _, region := range allRegions {
		clients = append(clients, connectClient(t, cluster, region))
	}
	for _, name := range []string{"spool/tmp", "spool/new", "spool/cur"} {
		require.NoError(t, clients[0].MkdirAll(t.Context(), name, 0o755))
	}
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(func() { stop(); workers.Wait() })
	for index, worker := range clients {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(index)))
			for number := 0; ctx.Err() == nil; number++ {
				choice := random.Int()
				workers.Go(func() { assert.NoError(t, spool.runJob(worker, allRegions[index], number, choice)) })
				time.Sleep(time.Duration(random.ExpFloat64() * float64(spoolJobInterval)))
			}
		})
	}
	time.Sleep(6 * time.Second)
	spool.takeLatencies()
	return spool
}

// runJob delivers a job, and tries to claim the one that choice selects.
func (spool *busySpool) runJob(worker *testClient, region string, number, choice int) error {
	ctx, job, start := context.Background(), fmt.Sprint(region, "-", number), time.Now()
	record := func(operation string) {
		spool.mu.Lock()
		defer spool.mu.Unlock()
		spool.latencies[region+" "+operation] = append(spool.latencies[region+" "+operation], time.Since(start))
		start = time.Now()
	}
	if err := worker.WriteFile(ctx, "spool/tmp/"+job, []byte(job), 0o644); err != nil {
		return err
	}
	record("save")
	if err := renameAsKernel(ctx, worker, "spool/tmp/"+job, "spool/new/"+job); err != nil {
		return err
	}
	record("deliver")
	for range 3 {
		entries, err := worker.ReadDir(ctx, "spool/new")
		if record("list"); err != nil || len(entries) == 0 {
			return err
		}
		job = entries[choice%len(entries)].Name()
		if err = renameAsKernel(ctx, worker, "spool/new/"+job, "spool/cur/"+job); !errors.Is(err, os.ErrNotExist) {
			record("claim")
			return err
		}
		record("lost claim")
	}
	return nil
}

// renameAsKernel looks both names up first.
func renameAsKernel(ctx context.Context, caller *testClient, source, target string) error {
	if _, err := caller.Lstat(ctx, source); err != nil {
		return err
	}
	if _, err := caller.Lstat(ctx, target); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return caller.Rename(ctx, source, target)
}

// takeLatencies returns the sorted latencies since the last call.
func (spool *busySpool) takeLatencies() map[string][]time.Duration {
	spool.mu.Lock()
	defer spool.mu.Unlock()
	taken := spool.latencies
	spool.latencies = map[string][]time.Duration{}
	for _, latencies := range taken {
		slices.Sort(latencies)
	}
	return taken
}

// The limit is in virtual time. A client of the hub is left out, because the leader recalls its leases when it appends the entry.
func TestClientThatDiesDuringItsDeliveryDelaysNoConsumer(t *testing.T) {
	runWithEachFailure(t, func(t *testing.T, cluster *testcluster.Cluster, failClient func(*testClient)) {
		spool := startBusySpool(t, cluster)
		for _, region := range []string{"west", "europe"} {
			host := cluster.NewClient(region)
			victim := &testClient{Client: testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), t: t, host: host}
			job := "/job-of-" + region
			victim.save("spool/tmp"+job, []byte("job"))
			go func() { _ = renameAsKernel(t.Context(), victim, "spool/tmp"+job, "spool/new"+job) }() // It never returns a result.
			time.Sleep(westRoundTrip / 2)
			failClient(victim)
		}
		time.Sleep(5 * time.Second)
		latencies := spool.takeLatencies()
		require.NotEmpty(t, latencies["west list"])
		for operation, sorted := range latencies {
			assert.Less(t, sorted[len(sorted)-1], time.Second, operation)
		}
		require.Subset(t, connectClient(t, cluster, "east").listSpoolJobs(), []string{"job-of-west", "job-of-europe"})
	})
}

// The kernel looks up the target of a rename first. The claim of that job by another client changes that name.
func TestClientThatDiesDuringItsClaimDelaysNoConsumer(t *testing.T) {
	runWithEachFailure(t, func(t *testing.T, cluster *testcluster.Cluster, failClient func(*testClient)) {
		spool, winner := startBusySpool(t, cluster), connectClient(t, cluster, "europe")
		winner.save("spool/new/job", []byte("job"))
		host := cluster.NewClient("west")
		victim := &testClient{Client: testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), t: t, host: host}
		victim.requireAbsent("spool/cur/claimed")
		failClient(victim)
		// The spool's own consumers may take the job first, so the winner delivers until it has claimed one.
		for errors.Is(winner.Rename(t.Context(), "spool/new/job", "spool/cur/claimed"), os.ErrNotExist) {
			winner.save("spool/new/job", []byte("job"))
		}
		winner.stat("spool/cur/claimed")
		time.Sleep(time.Second)
		latencies := spool.takeLatencies()
		require.NotEmpty(t, latencies["west list"])
		for operation, sorted := range latencies {
			assert.Less(t, sorted[len(sorted)-1], time.Second, operation)
		}
	})
}

// listSpoolJobs returns the jobs that have been delivered.
func (c *testClient) listSpoolJobs() []string {
	return append(c.listNames("spool/new"), c.listNames("spool/cur")...)
}

func TestScanFromBeforeADirectoryBecameAQueueLeasesNoJob(t *testing.T) {
	const jobCount, removedCount, lookupCount = 100, 40, 4
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		host := cluster.NewClient("east")
		victim := &testClient{Client: testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), t: t, host: host}
		worker := connectClient(t, cluster, "east")
		jobs := slices.Sorted(maps.Keys(victim.listInodes(worker.makeSpool(jobCount), true, func() {})))
		for _, job := range jobs[:removedCount] {
			require.NoError(t, worker.Remove(t.Context(), "spool/"+job))
		}
		for _, job := range jobs[removedCount:][:lookupCount] {
			victim.stat("spool/" + job)
		}
		host.Disconnect()
		for _, job := range jobs[removedCount:] {
			require.Equal(t, 1, countTrips(westRoundTrip, func() { require.NoError(t, worker.Remove(t.Context(), "spool/"+job)) }), job)
		}
	})
}

// newSpoolVictim returns a client of west, and a function that cuts it off.
func newSpoolVictim(t *testing.T, cluster *testcluster.Cluster) (victim *testClient, disconnect func()) {
	host := cluster.NewClient("west")
	return &testClient{Client: testclient.ConnectForFaults(t, testclient.GetOptions(cluster, host)), t: t, host: host}, host.Disconnect
}

// startSpool lets two clients of west deliver jobCount jobs to a new spool, which one of them lists. It returns them.
func startSpool(t *testing.T, cluster *testcluster.Cluster, jobCount int) (workers [2]*testClient) {
	workers = [2]*testClient{connectClient(t, cluster, "west"), connectClient(t, cluster, "west")}
	for _, name := range []string{"spool/tmp", "spool/new", "spool/cur"} {
		require.NoError(t, workers[0].MkdirAll(t.Context(), name, 0o755))
	}
	for index := range jobCount {
		workers[index%2].deliverJob(getJobName(index))
	}
	workers[0].listNames("spool/new")
	return workers
}

func (c *testClient) deliverJob(job string) {
	c.save("spool/tmp/"+job, nil)
	require.NoError(c.t, c.Rename(c.t.Context(), "spool/tmp/"+job, "spool/new/"+job))
}

// claimJob returns the round trips of the claim.
func (c *testClient) claimJob(job string) (tripCount int) {
	return countTrips(westRoundTrip, func() { require.NoError(c.t, c.Rename(c.t.Context(), "spool/new/"+job, "spool/cur/"+job)) })
}

func TestDeliveryBeforeTheFirstClaimLeasesNoJob(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		victim, disconnect := newSpoolVictim(t, cluster)
		workers := startSpool(t, cluster, 4)
		victim.deliverJob("job")
		time.Sleep(westRoundTrip) // The victim acknowledges the recalls of its own rename.
		disconnect()
		require.Equal(t, 1, workers[0].claimJob("job"))
	})
}

func TestClientThatDiesDuringADeliveryBeforeTheFirstClaimDelaysNoListing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		victim, disconnect := newSpoolVictim(t, cluster)
		workers := startSpool(t, cluster, 4)
		victim.save("spool/tmp/job", nil)
		go func() { _ = renameAsKernel(t.Context(), victim, "spool/tmp/job", "spool/new/job") }() // It never returns a result.
		time.Sleep(westRoundTrip / 2)
		disconnect()
		time.Sleep(2 * westRoundTrip)
		startTime := time.Now()
		require.Contains(t, workers[0].listNames("spool/new"), "job")
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestTwoClaimsMakeAListedDirectoryAQueue(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		victim, disconnect := newSpoolVictim(t, cluster)
		workers := startSpool(t, cluster, 4)
		workers[0].claimJob(getJobName(0))
		workers[1].claimJob(getJobName(1))
		victim.stat("spool/new/" + getJobName(2))
		victim.requireAbsent("spool/cur/" + getJobName(2))
		disconnect()
		require.Equal(t, 1, workers[0].claimJob(getJobName(2)))
	})
}

// No change arrives while one waits for a dead client, because the kernel's listings hold the directory's lock.
func TestStallOfASpoolDoesNotLeaseItsJobs(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		first, disconnectFirst := newSpoolVictim(t, cluster)
		second, disconnectSecond := newSpoolVictim(t, cluster)
		workers := startSpool(t, cluster, 6)
		first.stat("spool/new/" + getJobName(0))
		workers[0].claimJob(getJobName(1))
		workers[1].claimJob(getJobName(2))
		disconnectFirst()
		// Another region's claim does not wait for the recall before its proposal.
		require.Greater(t, connectClient(t, cluster, "east").claimJob(getJobName(0)), int(2*time.Second/westRoundTrip))
		second.listInodes(second.stat("spool/new").Inode, true, func() {})
		second.stat("spool/new/" + getJobName(3))
		second.requireAbsent("spool/cur/" + getJobName(3))
		disconnectSecond()
		require.LessOrEqual(t, workers[0].claimJob(getJobName(3)), 2)
	})
}
