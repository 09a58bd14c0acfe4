package mount

import (
	"time"

	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// The kernel repeats a call by path once after ESTALE. No request shows the end of a call, so a [spentRetry] holds the
// call's registers and paths, and ends when its thread is seen in another call. Each function runs in a request of threadID.

func readPathCall(threadID uint32) threadinfo.PathCall {
	return threadinfo.ReadSystemCall(threadID).ReadPathCall(threadID)
}

// removeEndedRetry precedes each use of the record of threadID. It returns that record, or the zero value if it has ended.
func (cache *nameCache) removeEndedRetry(threadID uint32) spentRetry {
	cache.mu.Lock()
	spent := cache.entries.renames.spentThreads[threadID]
	cache.mu.Unlock()
	if !time.Now().Before(spent.deadline) {
		return spentRetry{}
	}
	if spent.call.IsKnown && spent.call.IsDistinctFrom(readPathCall(threadID)) {
		cache.releaseKernelRetry(threadID)
		return spentRetry{}
	}
	return spent
}

// recordKernelRetry keeps prepareRename and retryAfterMove from refusing a call of threadID that the kernel may already have repeated.
func (cache *nameCache) recordKernelRetry(threadID uint32) {
	cache.setSpentRetry(threadID, spentRetry{call: readPathCall(threadID), isForMove: cache.removeEndedRetry(threadID).isForMove})
}

// claimKernelRetry spends the retry of the call of threadID on a move. It reports false if that call may be a retry already.
func (cache *nameCache) claimKernelRetry(threadID uint32) bool {
	if !cache.removeEndedRetry(threadID).deadline.IsZero() {
		return false
	}
	cache.setSpentRetry(threadID, spentRetry{call: readPathCall(threadID), isForMove: true})
	return true
}

func (cache *nameCache) setSpentRetry(threadID uint32, spent spentRetry) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	spent.deadline = time.Now().Add(renameRetryTimeout)
	cache.entries.renames.spentThreads[threadID] = spent
}

// releaseKernelRetry is called by the request that ends a call of threadID.
func (cache *nameCache) releaseKernelRetry(threadID uint32) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if threadID != 0 {
		delete(cache.entries.renames.spentThreads, threadID)
	}
}
