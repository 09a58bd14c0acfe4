package mount

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// writeBackDelay is how long a drop waits for write-back that began before it, if writesBackCopies.
	writeBackDelay = 10 * time.Millisecond
	// maxSyncTime bounds waitForCopiedPages. The holder of the inode's lock may wait for the mount that has recalled the lease.
	maxSyncTime = time.Second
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
	// SyncFile cannot replace the drop, because the caller may be an unlink that holds the inode's lock.
	if writesBackCopies() || !lease.pin.IsValid() || cache.kernel.WriteBackPages(supervisor.Target{NodeID: cache.getNodeID(lease.identity)}) != nil {
		cache.dropPages(lease)
	}
}

// dropPages is writeBackPages that drops them.
func (cache *mappingCache) dropPages(lease *mappingLease) {
	cache.dropRange(lease.identity, lease.node, wholeFile)
	if writesBackCopies() {
		time.Sleep(writeBackDelay)
	}
	writeBacks := &lease.node.pages.mapping.writeBacks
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
		_ = cache.kernel.SyncFile(supervisor.Target{NodeID: cache.getNodeID(lease.identity)}) // The daemon fails the FSYNC, which comes last.
	}()
	for deadline := time.Now().Add(maxSyncTime); !wait.UntilClosed(synced, replySlack) && time.Now().Before(deadline); {
		if locked, _ := cache.findWaiter(lease.node, wholeFile, false); !locked.isEmpty() {
			return
		}
	}
}
