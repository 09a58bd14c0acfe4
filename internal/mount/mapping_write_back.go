package mount

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// writesBackCopies reports whether Linux is older than 6.16. Write-back then sends a copy of the page, for which only fsync waits.
var writesBackCopies = sync.OnceValue(func() bool {
	var system unix.Utsname
	_ = unix.Uname(&system) // Fails only for an invalid address.
	version := make([]int, 2)
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &version[0], &version[1])
	return err != nil || slices.Compare(version, []int{6, 16}) < 0
})

// writeBackPages returns when the client has buffered or refused the stores that were made before the call.
// It keeps the pages if it can, because a drop detaches those that a direct read has pinned as its buffer.
func (cache *mappingCache) writeBackPages(lease *mappingLease) {
	if !lease.pin.IsValid() || !cache.syncPages(lease) {
		cache.dropPages(lease)
	}
}

// syncPages reports whether it has written back the pages, which it keeps.
func (cache *mappingCache) syncPages(lease *mappingLease) bool {
	if !writesBackCopies() {
		return cache.callWriteBack(lease, cache.kernel.WriteBackPages) == nil
	}
	result := make(chan error, 1)
	go func() { result <- cache.callWriteBack(lease, cache.kernel.SyncFile) }()
	select {
	case err := <-result:
		return err == nil
	case <-time.After(inodeLockTimeout):
		return false
	}
}

func (cache *mappingCache) callWriteBack(lease *mappingLease, writeBack func(supervisor.Target) error) error {
	err := cache.background.runWriteBack(func() error { return writeBack(supervisor.Target{NodeID: cache.getNodeID(lease.identity)}) })
	lease.isOpenInSupervisor.Store(true)
	cache.closeSupervisorFile(lease)
	return err
}

// closeSupervisorFile keeps the descriptor of a write-back from failing an umount. Unless it is private, it stays open only beside
// a program's file without a FLUSH. After one, a mapping may be the file's last reference, and munmap waits for no request. It accepts nil.
func (cache *mappingCache) closeSupervisorFile(lease *mappingLease) {
	if lease == nil {
		return
	}
	cache.mu.Lock()
	isEvicting := lease.IsEvicting()
	hasDescriptor := slices.ContainsFunc(lease.node.files, func(file *openFile) bool { return file.flushTime.Load() == nil })
	cache.mu.Unlock()
	if (isEvicting || !hasDescriptor) && lease.isOpenInSupervisor.Load() {
		cache.kernel.CloseFile(supervisor.Target{NodeID: cache.getNodeID(lease.identity)}, !isEvicting)
	}
}

// noteFlush precedes the reply to a FLUSH of file.
func (cache *mappingCache) noteFlush(file *openFile) {
	cache.mu.Lock()
	node := file.node
	cache.mu.Unlock()
	if node != nil {
		cache.closeSupervisorFile(cache.getMappingLease(node))
	}
}

// dropPages is writeBackPages that drops them.
func (cache *mappingCache) dropPages(lease *mappingLease) {
	cache.waitForUnadmittedReads(lease)
	cache.dropRange(lease.identity, lease.node, content.WholeFile)
	if writesBackCopies() {
		time.Sleep(writeBackDelay)
	}
	writeBacks := &lease.node.mapping.writeBacks
	writeBacks.Lock()
	defer writeBacks.Unlock()
}

// waitForCopiedPages follows the dropPages of an eviction, after which a write-back is refused.
// It ends early if a fill waits for the next lease, because the holder of the inode's lock may wait for that fill.
func (cache *mappingCache) waitForCopiedPages(lease *mappingLease) {
	if !writesBackCopies() || !lease.pin.IsValid() {
		return
	}
	synced := make(chan struct{})
	go func() {
		defer close(synced)
		_ = cache.callWriteBack(lease, cache.kernel.SyncFile) // A write-back that comes too late reports its own failure.
	}()
	for deadline := time.Now().Add(maxSyncTime); !wait.UntilClosed(synced, replyProcessingTimeout) && time.Now().Before(deadline); {
		if locked, _ := lease.node.content.FindSkippedPages(content.WholeFile, false); !locked.IsEmpty() {
			return
		}
	}
}
