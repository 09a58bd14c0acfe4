package driver

import (
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/kv"
)

// A read of the store under the mutex delays every request of the shard. So while such reads reach the disk,
// the records of point reads and of committed entries are loaded without it. That affects only speed.
const (
	// maxPreloadRoundCount covers a name, its inode and its extent, and a few ancestors. The rest is read under the mutex.
	maxPreloadRoundCount = 6
	// maxPreloadingCount bounds the requests of one replica that preload. Further ones read under the mutex.
	maxPreloadingCount = 128
)

// timedStore measures the point reads of a replica's store. It is safe for concurrent use.
type timedStore struct {
	kv.Reader
	timer *disk.ReadTimer
}

func (store timedStore) Get(key []byte) ([]byte, bool) {
	start := time.Now()
	value, isFound := store.Reader.Get(key)
	store.timer.RecordRead(time.Since(start))
	return value, isFound
}

type preloadState struct {
	storeReads disk.ReadTimer
	// requests has the goroutines that may read the store. The driver's mutex guards their count.
	requests     sync.WaitGroup
	requestCount int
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
		fetch.ReadBase()
		driver.handle(func(now time.Time) {
			fetch.Finish()
			if fetch = driver.startFetchLocked(probe); fetch == nil || round == maxPreloadRoundCount {
				fetch = nil
				finish(now)
			}
		})
	}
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
	if state.storeReads.IsSlow() && shard.IsPointRead(request) && state.requestCount < maxPreloadingCount {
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
