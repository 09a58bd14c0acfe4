package mount

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// A direct read from another file system pins mapped pages without a request to this daemon, and a drop detaches them all the same.
// Only /proc shows such a read. So a recall waits for those of the processes that have opened or filled the file,
// and a read that is seen during the drop makes the mapping fail.

const (
	// maxMapperCount bounds the threads that are recorded for one file.
	maxMapperCount = 1024
	// maxForeignReadWaitTime bounds the delay of a recall, because the reads may never pause, or wait for the recalling mount.
	maxForeignReadWaitTime = 10 * time.Second
	// foreignReadPollInterval is the least time between two searches for such reads.
	foreignReadPollInterval = time.Millisecond
)

var errDetachedForeignRead = errors.New("mapped pages were dropped during a direct read into them from another file system")

// noteMapperLocked records a thread whose process may map the file writable.
func (mapping *mappingState) noteMapperLocked(threadID uint32) {
	if mapping.fileCount == 0 || threadID == 0 || mapping.mapperThreads[threadID] {
		return
	}
	if mapping.mapperThreads == nil {
		mapping.mapperThreads = make(map[uint32]bool)
	}
	for arbitrary := range mapping.mapperThreads {
		if len(mapping.mapperThreads) < maxMapperCount {
			break
		}
		delete(mapping.mapperThreads, arbitrary)
	}
	mapping.mapperThreads[threadID] = true
}

// hasForeignRead can block on the lock of an address space, whose holder may wait for the next lease.
func (cache *mappingCache) hasForeignRead(lease *mappingLease) bool {
	cache.mu.Lock()
	mappers := slices.Collect(maps.Keys(lease.node.pages.mapping.mapperThreads))
	cache.mu.Unlock()
	return slices.ContainsFunc(threadinfo.ListThreads(mappers), func(threadID uint32) bool {
		return threadinfo.IsInForeignDirectRead(threadID, uint64(lease.pin.Inode()))
	})
}

// waitForForeignReads precedes the eviction for a recall, because the reads may need further fills.
func (cache *mappingCache) waitForForeignReads(lease *mappingLease) {
	deadline, finished := time.Now().Add(maxForeignReadWaitTime), make(chan struct{})
	go func() {
		defer close(finished)
		backoff := wait.Backoff{Min: foreignReadPollInterval, Max: replySlack}
		for lease.pin.IsValid() && time.Now().Before(deadline) && cache.hasForeignRead(lease) {
			time.Sleep(backoff.Next())
		}
	}()
	wait.UntilClosed(finished, maxForeignReadWaitTime)
}

// watchForeignReads precedes the drop of an eviction, and its result follows it.
func (fileSystem *fileSystem) watchForeignReads(lease *mappingLease) (finish func()) {
	dropped, finished := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(finished)
		for isDropped := false; !fileSystem.cache.mappings.hasForeignRead(lease); isDropped = wait.UntilClosed(dropped, foreignReadPollInterval) {
			if isDropped {
				return
			}
		}
		fileSystem.failMappings(lease, errDetachedForeignRead)
	}()
	return func() {
		close(dropped)
		wait.UntilClosed(finished, replySlack)
	}
}

// failMappings reports a loss to every descriptor that may have a shared writable mapping under lease.
func (fileSystem *fileSystem) failMappings(lease *mappingLease, cause error) {
	cache := fileSystem.cache
	cache.mu.Lock()
	files := slices.DeleteFunc(slices.Clone(lease.node.pages.files), func(file *openFile) bool { return !cache.pages.isMappable(file) })
	cache.mu.Unlock()
	fileSystem.inodes.MarkLostWrites(lease.pin.Inode())
	for _, file := range files {
		fileSystem.refuseMapping(file, cause)
	}
}
