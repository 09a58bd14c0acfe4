package shardserver_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListingLeasesOldEntriesUnlessTheyAreBeingConsumed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		const jobCount, claimCount = 50, 40
		worker := cluster.connectClient("east")
		directory := worker.makeDirectory("queue")
		for index := range jobCount {
			worker.saveFile(fmt.Sprint("queue/job-", index), "job")
		}
		time.Sleep(2 * time.Minute)
		isLeasedByListing := func() bool {
			inodes := cluster.connectClient("east").Inodes()
			_, err := inodes.OpenDirectory(directory).Read(t.Context(), 0, true)
			require.NoError(t, err)
			_, isCached := inodes.LookupCached(directory, fmt.Sprint("job-", jobCount-1))
			return isCached
		}
		for index := range claimCount {
			if index == 2 {
				require.True(t, isLeasedByListing(), "after two removals")
			}
			require.NoError(t, worker.Remove(t.Context(), fmt.Sprint("queue/job-", index)))
		}
		require.False(t, isLeasedByListing(), "while the queue is consumed")
		time.Sleep(time.Minute)
		require.True(t, isLeasedByListing(), "once it is quiet again")
	})
}

func TestSilentProducerDoesNotDelayASharedQueue(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		producer, consumer := cluster.connectClient("east"), cluster.connectClient("east")
		producer.makeDirectory("tmp")
		producer.makeDirectory("new")
		deliverJob := func() {
			producer.saveFile("tmp/job", "job")
			require.NoError(t, producer.Rename(t.Context(), "tmp/job", "new/job"))
		}
		claimJob := func() { require.NoError(t, consumer.Remove(t.Context(), "new/job")) }
		for range 40 {
			deliverJob()
			claimJob()
		}
		deliverJob()
		_, err := producer.Stat(t.Context(), "new/job")
		require.NoError(t, err)
		producer.acknowledgementDelay.Store(int64(time.Second))
		require.Less(t, measureDuration(claimJob), 100*time.Millisecond)
	})
}

// Until a mount has acknowledged the recall of a name, its kernel may still find that name.
func TestListingWaitsForItsOwnMountsRecall(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		const acknowledgementDelay, recallDelay = time.Second, 200 * time.Millisecond
		remover, lister := cluster.connectClient("east"), cluster.connectClient("east")
		remover.makeDirectory("directory")
		remover.saveFile("directory/file", "1")
		lister.cacheFile("directory/file", "1")
		lister.acknowledgementDelay.Store(int64(acknowledgementDelay))

		removed := make(chan error, 1)
		go func() { removed <- remover.Remove(t.Context(), "directory/file") }()
		time.Sleep(recallDelay)
		duration := measureDuration(func() {
			entries, err := lister.ReadDir(t.Context(), "directory")
			require.NoError(t, err)
			require.Empty(t, entries)
		})
		require.NoError(t, <-removed)
		require.GreaterOrEqual(t, duration, acknowledgementDelay-recallDelay)
	})
}
