package driver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/storage/kv"
)

// A read of the store under the mutex delays every request of the shard. So while such reads reach the disk,
// the records of point reads and of committed entries are loaded without it.
const (
	// slowReadDuration is the mean duration of a read from which preloading pays for its goroutines. One from memory takes about 15 µs.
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
	meanDuration *atomic.Int64
}

func (store timedStore) Get(key []byte) ([]byte, bool) {
	start := time.Now()
	value, isFound := store.Reader.Get(key)
	store.meanDuration.Add((int64(min(time.Since(start), maxReadDuration)) - store.meanDuration.Load()) / readWeightDivisor)
	return value, isFound
}

type preloadState struct {
	meanReadDuration atomic.Int64
	// requests has the goroutines that may read the store. The driver's mutex guards their count.
	requests     sync.WaitGroup
	requestCount int
}

func (state *preloadState) isStoreSlow() bool {
	return time.Duration(state.meanReadDuration.Load()) >= slowReadDuration
}

func (driver *Driver) startFetchLocked(probe func()) *kv.Fetch {
	if driver.store == nil {
		return nil
	}
	return driver.store.StartFetch(probe)
}

// preload completes fetch, which may be nil, and those that probe then starts. It runs finish as the event that follows the last.
func (driver *Driver) preload(fetch *kv.Fetch, probe func(), finish func(now time.Time)) {
	for round := 1; fetch != nil; round++ {
		driver.metrics.CountPreload()
		driver.readBesideReplica(fetch.ReadBase)
		driver.handle(func(now time.Time) {
			fetch.Finish()
			if fetch = driver.startFetchLocked(probe); fetch == nil || round == maxPreloadRoundCount {
				fetch = nil
				finish(now)
			}
		})
	}
}

// readBesideReplica runs read without the mutex until preloadTimeout, and then holds the mutex until read returns.
// A replica whose disk hangs must stop renewing its region lease, because only that makes its clients leave.
func (driver *Driver) readBesideReplica(read func()) {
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
	driver.preload(fetch, probe, func(time.Time) {})
}

// serveLocked starts request, now or once its records are loaded.
func (driver *Driver) serveLocked(attachment *Attachment, request *metapb.Request, arrivalTime, now time.Time) {
	attached, state := attachment.getAttachedLocked(), &driver.preloads
	if state.isStoreSlow() && shard.IsPointRead(request) && state.requestCount < maxPreloadingCount {
		probe := func() { driver.replica.ProbeRead(request) }
		if fetch := driver.startFetchLocked(probe); fetch != nil {
			state.requestCount++
			state.requests.Go(func() {
				driver.preload(fetch, probe, func(now time.Time) {
					state.requestCount--
					driver.replica.Serve(attached, request, arrivalTime, now)
				})
			})
			return
		}
	}
	driver.replica.Serve(attached, request, arrivalTime, now)
}
