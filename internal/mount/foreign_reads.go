package mount

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// A direct read from another file system pins mapped pages without a request to this daemon, and a drop detaches them all the same.
// Only /proc shows such a read. So a recall waits for those of the processes that have opened or filled the file,
// and a read that is seen during the drop makes the mapping fail.

const (
	// minMapperPruneCount is the least number of recorded threads of one file at which the exited ones are removed.
	minMapperPruneCount = 1024
	// maxForeignReadWaitTime bounds the delay of a recall, because the reads may never pause, or wait for the recalling mount.
	maxForeignReadWaitTime = 10 * time.Second
	// foreignReadPollInterval is the least time between two searches for such reads.
	foreignReadPollInterval = time.Millisecond
)

var errDetachedForeignRead = errors.New("mapped pages were dropped during a direct read into them from another file system")

// noteMapperLocked records a thread whose process may map the file writable. It forgets only threads that have exited.
func (mapping *mappingState) noteMapperLocked(threadID uint32) {
	if mapping.fileCount == 0 || threadID == 0 || mapping.mapperThreads[threadID] {
		return
	}
	if mapping.mapperThreads == nil {
		mapping.mapperThreads = make(map[uint32]bool)
	}
	if len(mapping.mapperThreads) >= max(minMapperPruneCount, 2*mapping.liveMapperCount) {
		// Signal 0 is not delivered.
		maps.DeleteFunc(mapping.mapperThreads, func(recorded uint32, _ bool) bool { return errors.Is(syscall.Kill(int(recorded), 0), syscall.ESRCH) })
		mapping.liveMapperCount = len(mapping.mapperThreads)
	}
	mapping.mapperThreads[threadID] = true
}

// searchForeignReads returns a channel that delivers whether such a read was in progress during the call.
// The result waits for the lock of the readers' address spaces, whose holder can wait for this recall. So no caller may wait long for it.
func (cache *mappingCache) searchForeignReads(lease *mappingLease) <-chan bool {
	cache.mu.Lock()
	mappers := slices.Collect(maps.Keys(lease.node.mapping.mapperThreads))
	cache.mu.Unlock()
	var reads []*threadinfo.DirectRead
	for _, threadID := range threadinfo.ListThreads(mappers) {
		// A thread with a request here reads from this mount.
		if read := threadinfo.PeekDirectRead(threadID); read != nil && !cache.hasDirectRead(threadID) {
			reads = append(reads, read)
		}
	}
	isFound := make(chan bool, 1)
	go func() {
		isFound <- slices.ContainsFunc(reads, func(read *threadinfo.DirectRead) bool { return read.IsForeignTo(uint64(lease.pin.Inode())) })
	}()
	return isFound
}

func (cache *mappingCache) hasDirectRead(threadID uint32) bool {
	return len(cache.listDirectReads(func(read *directRead) bool { return read.threadID == threadID })) > 0
}

// waitForForeignReads precedes the eviction for a recall, because the reads may need further fills.
func (cache *mappingCache) waitForForeignReads(lease *mappingLease) {
	deadline, backoff := time.Now().Add(maxForeignReadWaitTime), wait.Backoff{Min: foreignReadPollInterval, Max: replyProcessingTimeout}
	for ; lease.pin.IsValid() && time.Now().Before(deadline); time.Sleep(backoff.Next()) {
		select {
		case isFound := <-cache.searchForeignReads(lease):
			if !isFound {
				return
			}
		case <-time.After(addressSpaceTimeout):
			return
		}
	}
}

// watchForeignReads precedes the drop of an eviction, and its result follows it.
func (fileSystem *fileSystem) watchForeignReads(lease *mappingLease) (finish func()) {
	dropped, finished := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(finished)
		for isDropped := false; !<-fileSystem.cache.mappings.searchForeignReads(lease); {
			if isDropped {
				return
			}
			isDropped = wait.UntilClosed(dropped, foreignReadPollInterval)
		}
		fileSystem.failMappings(lease, errDetachedForeignRead)
	}()
	return func() {
		close(dropped)
		wait.UntilClosed(finished, addressSpaceTimeout)
	}
}

// failMappings reports a loss to every descriptor that may have a shared writable mapping under lease.
func (fileSystem *fileSystem) failMappings(lease *mappingLease, cause error) {
	cache := fileSystem.cache
	cache.mu.Lock()
	files := slices.DeleteFunc(slices.Clone(lease.node.files), func(file *openFile) bool { return !cache.pages.isMappable(file) })
	cache.mu.Unlock()
	fileSystem.inodes.MarkLostWrites(lease.pin.Inode())
	for _, file := range files {
		fileSystem.refuseMapping(file, cause)
	}
}
