package client_test

import (
	"context"
	"io/fs"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/testing/testcluster"
)

// removeJobs removes the jobs of makeSpool from first up to end, which makes the directory a queue.
func (c *testClient) removeJobs(first, end int) {
	var removals sync.WaitGroup
	for index := first; index < end; index++ {
		removals.Go(func() { assert.NoError(c.t, c.Remove(c.t.Context(), "spool/"+getJobName(index))) })
	}
	removals.Wait()
}

func TestConcurrentListingsShareRequestsAndSeeEveryEarlierChange(t *testing.T) {
	const jobCount, listingCount = 100, 200
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		worker, lister := connectClient(t, cluster, "east"), connectClient(t, cluster, "europe")
		worker.makeSpool(jobCount)
		lister.listNames("spool")
		var listings sync.WaitGroup
		requestCount := lister.countRequests(func() {
			for removed := range 4 {
				worker.removeJobs(removed, removed+1)
				for index := range listingCount / 4 {
					listings.Go(func() {
						ctx, isInterrupted := t.Context(), index%2 == 0
						if isInterrupted { // The listings that share its request must send another.
							var cancel context.CancelFunc
							ctx, cancel = context.WithTimeout(ctx, time.Duration(index)*time.Millisecond)
							defer cancel()
						}
						entries, err := lister.ReadDir(ctx, "spool")
						if !isInterrupted && assert.NoError(t, err) {
							assert.GreaterOrEqual(t, len(entries), jobCount-4)
							assert.False(t, slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == getJobName(removed) }))
						}
					})
				}
			}
			listings.Wait()
		})
		require.Less(t, requestCount, listingCount/3)
	})
}

func TestQueueThatChangedTooMuchForADifferenceTakesOneRequest(t *testing.T) {
	const jobCount, removedCount = 5000, 2600
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		worker, lister := connectClient(t, cluster, "east"), connectClient(t, cluster, "east")
		spool := worker.makeSpool(jobCount)
		lister.listInodes(spool, false, func() {})
		worker.removeJobs(0, removedCount)
		require.Equal(t, 1, lister.countRequests(func() { require.Len(t, lister.listInodes(spool, false, func() {}), jobCount-removedCount) }))
	})
}
