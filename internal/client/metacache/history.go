package metacache

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// busyDuration is how long a directory counts as busy after a fact said so. No invalidation ends that state.
	busyDuration = time.Second
	// A directory that this client has changed minContendedChangeCount times while
	// it was busy is expected to be so again after a pause of up to maxPauseDuration.
	minContendedChangeCount = 4
	maxPauseDuration        = volume.SessionTerm
	// changeDuration is how long after a change of a directory's entries the client expects to make another.
	changeDuration = time.Minute
	// requestCost is about the number of uncached permission checks that cost as much as one request.
	requestCost = 8
	// A directory is hot once the lack of its listing's lease has cost hotCost such checks since its entries last changed.
	hotCost = 8 * requestCost
	// maxSkippedUseCount bounds the uses of a changing directory that do not count toward the next request for its lease.
	maxSkippedUseCount = 15 * requestCost
)

// directoryHistory is what the client has recently seen of a directory. It affects speed only, so recalls leave it alone.
type directoryHistory struct {
	// changeTime is when this client last changed an entry.
	changeTime time.Time
	// busyTime is when a fact last said that other clients do. It is the time of arrival: counting
	// from the request would make the directory seem quiet exactly when responses are slow.
	busyTime time.Time
	// contendedChangeCount counts this client's changes while the directory was busy, since the last pause of maxPauseDuration.
	contendedChangeCount int
	// missCount counts the names that were fetched one by one.
	missCount int
	// outdatedUseCount counts the uses of the attributes without current times.
	outdatedUseCount int
	// refreshTime is when that count last reached its limit.
	refreshTime time.Time
	// refreshedVersion was contentVersion at refreshTime.
	refreshedVersion uint64
	// skippedUseCount is how many uses after refreshTime are not counted. remainingSkipCount of them have yet to come.
	skippedUseCount, remainingSkipCount int
	// unleasedCost is what the lack of the listing's lease has cost since a fact first had contentVersion.
	unleasedCost   int
	contentVersion uint64
}

// isBusy reports whether the kernel should cache no name of the directory. While this client changes an entry, its kernel
// holds the directory's lock, and a recall must wait for the timeout. So the pause of a failover does not make such a directory quiet.
func (history *directoryHistory) isBusy(now time.Time) bool {
	age := now.Sub(history.busyTime)
	isCoWriter := history.contendedChangeCount >= minContendedChangeCount && now.Sub(history.changeTime) < changeDuration
	return age < busyDuration || isCoWriter && age < maxPauseDuration
}

func (history *directoryHistory) recordBusy(now time.Time) {
	if now.Sub(history.busyTime) >= maxPauseDuration {
		history.contendedChangeCount = 0
	}
	history.busyTime = now
}

// getHistoryKey returns a key that no fact has.
func getHistoryKey(directory volume.InodeID) volume.Key { return volume.SubtreeKey(directory) }

func (cache *Cache) useHistoryLocked(directory volume.InodeID) *directoryHistory {
	cached, isCached := cache.entries.Get(getHistoryKey(directory))
	if !isCached {
		cached = &entry{history: &directoryHistory{}}
		cache.storeLocked(getHistoryKey(directory), cached, 0)
	}
	return cached.history
}

// observeDirectoryLocked makes each lease on a listing be earned anew, and between two changes of the entries.
func (cache *Cache) observeDirectoryLocked(fact *metapb.InodeState) {
	attributes := fact.GetAttributes()
	cached, isCached := cache.entries.Peek(getHistoryKey(volume.InodeID(attributes.GetInode())))
	if isCached && (fact.GetIsListingLeased() || cached.history.contentVersion != attributes.GetContentVersion()) {
		cached.history.contentVersion, cached.history.unleasedCost = attributes.GetContentVersion(), 0
	}
}

// RecordChange notes that this client changes an entry of directory.
func (cache *Cache) RecordChange(directory volume.InodeID) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	history := cache.useHistoryLocked(directory)
	history.changeTime = time.Now()
	if history.changeTime.Sub(history.busyTime) < busyDuration {
		history.contendedChangeCount++
	}
}

// IsBeingChanged reports whether this client has changed an entry of directory within changeDuration.
func (cache *Cache) IsBeingChanged(directory volume.InodeID) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cached, isCached := cache.entries.Peek(getHistoryKey(directory))
	return isCached && time.Since(cached.history.changeTime) < changeDuration
}

// RecordMiss counts a lookup in directory that needed a request. At limit of them it reports true, and starts over.
func (cache *Cache) RecordMiss(directory volume.InodeID, limit int) (isAtLimit bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return countUpTo(&cache.useHistoryLocked(directory).missCount, limit)
}

// RecordUnleasedRequest notes a request that a lease on the listing of directory would
// have saved. It reports whether the directory is hot; see Request.is_directory_hot.
func (cache *Cache) RecordUnleasedRequest(directory volume.InodeID) (isHot bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	history := cache.useHistoryLocked(directory)
	history.unleasedCost += requestCost
	return history.unleasedCost >= hotCost
}

// RecordOutdatedUse notes a use of the directory's attributes without current times. It reports
// true once such uses have cost as much as a request, and then counts none of them for busyDuration.
// While each request finds other entries than the last one, it waits twice as many uses: a lease would be refused or recalled.
func (cache *Cache) RecordOutdatedUse(directory volume.InodeID) (isRefreshDue bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	history, now := cache.useHistoryLocked(directory), time.Now()
	if history.remainingSkipCount > 0 {
		history.remainingSkipCount--
		return false
	}
	history.unleasedCost++
	if isRefreshDue = now.Sub(history.refreshTime) >= busyDuration && countUpTo(&history.outdatedUseCount, requestCost); isRefreshDue {
		history.skippedUseCount = min(2*history.skippedUseCount+requestCost, maxSkippedUseCount)
		if history.refreshTime.IsZero() || history.refreshedVersion == history.contentVersion {
			history.skippedUseCount = 0
		}
		history.refreshTime, history.refreshedVersion, history.remainingSkipCount = now, history.contentVersion, history.skippedUseCount
	}
	return isRefreshDue
}

func countUpTo(count *int, limit int) (isAtLimit bool) {
	if *count++; *count >= limit {
		*count = 0
	}
	return *count == 0
}
