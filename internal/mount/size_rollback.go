package mount

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

var errSizeRollback = fmt.Errorf("the truncation restores the kernel's outdated size after a failed asynchronous write: %w", syscall.EIO)

// rollbackDetector distinguishes ftruncate from a rollback: the SETATTR to its cached size with which fuse_direct_IO follows
// a failed asynchronous write. The requests are equal, but ftruncate first probes security.capability, unless the inode has
// S_NOSEC. A request without a probe counts as a rollback, except while isProbeSuspended is set. The cache's mutex guards it.
type rollbackDetector struct {
	// lowestSize is a lower bound of the kernel's sizes since the last change by this mount. A notification can raise
	// the size after the rollback has read it, whereas a change waits for the inode's lock.
	lowestSize uint64
	// raiseTime is that of the last write or size notification. The kernel discards the replies to earlier requests.
	raiseTime time.Time
	// probes holds the recent probes that no request has followed.
	probes []threadEvent
	// truncatingOpens holds the recent opens with O_TRUNC. Their probes come after the request.
	truncatingOpens []threadEvent
	// isProbeSuspended is set from a hidden caller's request that follows the setting of S_NOSEC, until that is cleared or a write fails.
	isProbeSuspended bool
	// suspensionCount counts those requests. isResuming is set while resumeProbes runs.
	suspensionCount uint64
	isResuming      bool
}

// threadEvent has threadID 0 for every thread outside the daemon's PID namespace.
type threadEvent struct {
	threadID uint32
	time     time.Time
}

func removeOldEvents(events []threadEvent, now time.Time) []threadEvent {
	return slices.DeleteFunc(events, func(event threadEvent) bool { return now.Sub(event.time) > retentionTime })
}

// takeEvent removes one recent event of a thread, and reports whether there was one.
func takeEvent(events *[]threadEvent, threadID uint32, now time.Time) bool {
	*events = removeOldEvents(*events, now)
	index := slices.IndexFunc(*events, func(event threadEvent) bool { return event.threadID == threadID })
	if index >= 0 {
		*events = slices.Delete(*events, index, index+1)
	}
	return index >= 0
}

// updateDetector calls update for an open file.
func (cache *sizeCache) updateDetector(inode client.Inode, update func(detector *rollbackDetector, now time.Time)) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if node := cache.nodes.active[inode]; node != nil && len(node.pages.files) > 0 {
		update(&node.size.rollback, time.Now())
	}
}

func (cache *sizeCache) noteFailedWrite(inode client.Inode) {
	cache.updateDetector(inode, func(detector *rollbackDetector, _ time.Time) {
		detector.probes, detector.isProbeSuspended = nil, false
	})
}

func (cache *sizeCache) noteTruncatingOpen(inode client.Inode, threadID uint32) {
	cache.updateDetector(inode, func(detector *rollbackDetector, now time.Time) {
		detector.truncatingOpens = append(removeOldEvents(detector.truncatingOpens, now), threadEvent{threadID, now})
	})
}

// noteCapabilityProbe precedes the reply to a GETXATTR of the size of security.capability.
func (cache *sizeCache) noteCapabilityProbe(inode client.Inode, threadID uint32) {
	cache.updateDetector(inode, func(detector *rollbackDetector, now time.Time) {
		// A reply with attributes has cleared S_NOSEC.
		detector.isProbeSuspended = detector.isProbeSuspended && detector.isResuming
		if !takeEvent(&detector.truncatingOpens, threadID, now) {
			detector.probes = append(removeOldEvents(detector.probes, now), threadEvent{threadID, now})
		}
	})
}

// consumeProbe is called for each request that a probe can precede, and reports whether one did or the kernel may have skipped it.
func (cache *sizeCache) consumeProbe(inode client.Inode, threadID uint32) (hasProbe bool) {
	cache.updateDetector(inode, func(detector *rollbackDetector, now time.Time) {
		hasProbe = takeEvent(&detector.probes, threadID, now) || detector.isProbeSuspended
	})
	return hasProbe
}

// noteProbeSuspension is called for a FALLOCATE or a WRITE through the page cache, before which file_remove_privs sets S_NOSEC.
// A caller whose calls /proc shows needs no probe.
func (cache *sizeCache) noteProbeSuspension(inode client.Inode, threadID uint32, call threadinfo.SystemCall) {
	cache.updateDetector(inode, func(detector *rollbackDetector, now time.Time) {
		takeEvent(&detector.probes, threadID, now)
		if call.IsKnown {
			return
		}
		detector.isProbeSuspended = true
		detector.suspensionCount++
		if !detector.isResuming {
			detector.isResuming = true
			go cache.resumeProbes(inode, detector)
		}
	})
}

// resumeProbes has the supervisor clear S_NOSEC, which is possible only after the call that set it. After an error, the next probe ends the suspension.
func (cache *sizeCache) resumeProbes(inode client.Inode, detector *rollbackDetector) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for detector.isResuming {
		suspensionCount := detector.suspensionCount
		cache.mu.Unlock()
		err := cache.kernel.ResumeProbes(supervisor.Target{NodeID: cache.getNodeID(inode)})
		// do_truncate tests S_NOSEC before it waits for the inode's lock.
		time.Sleep(replySlack)
		cache.mu.Lock()
		if detector.suspensionCount == suspensionCount {
			detector.isResuming, detector.isProbeSuspended = false, detector.isProbeSuspended && err != nil
		}
	}
}

func (cache *sizeCache) mayBeKernelSize(inode client.Inode, size uint64) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	state := &cache.nodes.useNode(inode, time.Now()).size
	return state.rollback.lowestSize <= size && size <= state.upperBound
}

// hadOtherSize is exact where mayBeKernelSize has only bounds: it reports whether the kernel's size has differed from size since
// the caller took the inode's lock. A raise since then is still unconfirmed, because even a reply's follows a notification.
func (cache *sizeCache) hadOtherSize(inode client.Inode, size uint64) bool {
	target := supervisor.Target{NodeID: cache.getNodeID(inode)}
	err := cache.kernel.CheckSize(target, size)
	if err == nil {
		return size > 0 && cache.kernel.CheckSize(target, size-1) == nil
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.useNode(inode, time.Now())
	return errors.Is(err, supervisor.ErrLargerSize) && node.size.raiseCount == 0 && node.size.rollback.lowestSize >= node.pages.knownSize
}

// removeSizeRollback keeps a SETATTR that may be a rollback from changing the size, which would delete other mounts' appends.
// It fails unless the file has that size already. The kernel ignores the result of a rollback.
func (handler *handler) removeSizeRollback(inode client.Inode, input *fuse.SetAttrIn) error {
	const truncationFields = fuse.FATTR_SIZE | fuse.FATTR_FH
	// No probe precedes utimes or chmod, and they must not consume that of another hidden thread.
	if input.Valid&fuse.FATTR_SIZE == 0 && input.Valid&(fuse.FATTR_ATIME|fuse.FATTR_MTIME|fuse.FATTR_MODE) != 0 {
		return nil
	}
	hasProbe := handler.cache.sizes.consumeProbe(inode, input.Pid)
	if input.Valid&truncationFields != truncationFields {
		return nil
	}
	// A worker of io_uring has an unknown call.
	switch call := threadinfo.ReadSystemCall(input.Pid); {
	case call.IsKnown && (call.Number == unix.SYS_IO_SUBMIT || call.Number == unix.SYS_IO_URING_ENTER):
	case call.IsKnown && call.Number == unix.SYS_FTRUNCATE, hasProbe,
		!handler.cache.sizes.mayBeKernelSize(inode, input.Size), handler.cache.sizes.hadOtherSize(inode, input.Size):
		return nil
	}
	// A real ftruncate must not succeed without effect because another mount's change of the size is still buffered.
	if err := handler.inodes.RecallWriters(handler.ctx, handler.aliases.GetInode(inode)); err != nil {
		return err
	}
	attributes, err := handler.getAttributes(handler.ctx, inode)
	if err == nil && attributes.Size != input.Size {
		return errSizeRollback
	}
	input.Valid &^= fuse.FATTR_SIZE
	return err
}
