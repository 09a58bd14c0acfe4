package driver

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/storage/kv"
)

// A read of the store under the mutex delays every request of the shard. So while such reads reach the disk,
// the records of point reads and of committed entries are loaded without it.
const (
	// slowReadDuration is the mean wait of a read from which preloading pays for its probes and goroutines.
	slowReadDuration = 60 * time.Microsecond
	// A read counts with the weight 1/readWeightDivisor and with at most maxReadDuration, so that one preemption does not make the store slow.
	readWeightDivisor = 32
	maxReadDuration   = time.Millisecond
	// maxPreloadRoundCount covers a name, its inode and its extent, and a few ancestors. The rest is read under the mutex.
	maxPreloadRoundCount = 6
	// maxPreloadingCount bounds the requests of one replica that preload. Further ones read under the mutex.
	maxPreloadingCount = 128
	// preloadTimeout is how long the replica runs beside an unfinished preload. After as long, a disk counts as hung.
	preloadTimeout = 2 * time.Second
)

// timedStore measures the point reads of a replica's store. It is safe for concurrent use.
type timedStore struct {
	kv.Reader
	state *preloadState
}

func (store timedStore) Get(key []byte) ([]byte, bool) {
	// Waits are part of the durations, so a store with short reads is not slow, and needs no system calls to show it.
	mayBeSlow, sleepCount := time.Duration(store.state.meanReadDuration.Load()) >= slowReadDuration/2, int64(0)
	if mayBeSlow {
		sleepCount = countThreadSleeps()
	}
	start := time.Now()
	value, isFound := store.Reader.Get(key)
	duration := min(time.Since(start), maxReadDuration)
	addToMean(&store.state.meanReadDuration, duration)
	if !mayBeSlow || duration < maxReadDuration && countThreadSleeps() == sleepCount {
		// On a busy host a read from memory takes as long as one from a fast disk, but the probes would cost more than they save.
		duration = 0
	}
	addToMean(&store.state.meanWaitDuration, duration)
	return value, isFound
}

func addToMean(mean *atomic.Int64, duration time.Duration) {
	mean.Add((int64(duration) - mean.Load()) / readWeightDivisor)
}

// countThreadSleeps returns the voluntary context switches of the calling thread, which include its waits for the disk.
func countThreadSleeps() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // It fails only for invalid arguments.
	return usage.Nvcsw
}

type preloadState struct {
	// meanWaitDuration counts a read that has not slept as 0.
	meanReadDuration, meanWaitDuration atomic.Int64
	// requests has the goroutines that may read the store. The driver's mutex guards the count of the preloading requests.
	requests     sync.WaitGroup
	requestCount int
}

func (state *preloadState) isStoreSlow() bool {
	return time.Duration(state.meanWaitDuration.Load()) >= slowReadDuration
}

func (driver *Driver) startFetchLocked(probe func()) *kv.Fetch {
	if driver.store == nil {
		return nil
	}
	return driver.store.StartFetch(probe)
}

// continuePreloadLocked finishes fetch, which is that of round, and returns the next one or nil.
func (driver *Driver) continuePreloadLocked(fetch *kv.Fetch, round int, probe func()) *kv.Fetch {
	if fetch.Finish(); round == maxPreloadRoundCount {
		return nil
	}
	return driver.startFetchLocked(probe)
}

// readBesideReplica runs read without the mutex until preloadTimeout, and then holds the mutex until read returns.
// A replica whose disk hangs must stop renewing its region lease, because only that makes its clients leave.
func (driver *Driver) readBesideReplica(read func()) {
	driver.metrics.CountPreload()
	isFinished := make(chan struct{})
	defer close(isFinished)
	timer := time.AfterFunc(preloadTimeout, func() {
		driver.mu.Lock()
		defer driver.mu.Unlock()
		<-isFinished
	})
	defer timer.Stop()
	read()
}

func (driver *Driver) preloadEntries(batch shard.Committed) {
	probe := func() { driver.replica.ProbeEntries(batch) }
	var fetch *kv.Fetch
	driver.handle(func(time.Time) { fetch = driver.startFetchLocked(probe) })
	for round := 1; fetch != nil; round++ {
		driver.readBesideReplica(fetch.ReadBase)
		driver.handle(func(time.Time) { fetch = driver.continuePreloadLocked(fetch, round, probe) })
	}
}

// serveLocked starts request, now or once its records are loaded.
func (driver *Driver) serveLocked(attachment *Attachment, request *metapb.Request, arrivalTime, now time.Time) {
	attached, state := attachment.getAttachedLocked(), &driver.preloads
	if state.isStoreSlow() && shard.IsPointRead(request) && state.requestCount < maxPreloadingCount {
		probe := func() { driver.replica.ProbeRead(request) }
		if fetch := driver.startFetchLocked(probe); fetch != nil {
			state.requestCount++
			driver.preloadRequestLocked(fetch, 1, probe, func(now time.Time) {
				state.requestCount--
				driver.replica.Serve(attached, request, arrivalTime, now)
				driver.advanceLocked(now)
			})
			return
		}
	}
	driver.replica.Serve(attached, request, arrivalTime, now)
}

// preloadRequestLocked completes fetch and those that probe then starts, and runs serve in the event that follows the last.
// No goroutine waits for the mutex: each would get it only after a wake-up, during which a busy replica would do nothing.
func (driver *Driver) preloadRequestLocked(fetch *kv.Fetch, round int, probe func(), serve func(now time.Time)) {
	driver.preloads.requests.Go(func() {
		driver.readBesideReplica(fetch.ReadBase)
		driver.submit(func(now time.Time) {
			if next := driver.continuePreloadLocked(fetch, round, probe); next != nil {
				driver.preloadRequestLocked(next, round+1, probe, serve)
			} else {
				serve(now)
			}
		})
	})
}
