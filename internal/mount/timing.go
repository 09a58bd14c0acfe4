package mount

import (
	"time"

	"github.com/kivane/kivo/internal/mount/fusedev"
)

// This file has the durations on which a right answer depends. Those that affect only speed are beside their code.
// The supervisor has two more: assumedBlockedTime and stuckTimeout.

// maxKernelTimeout bounds entry and attribute timeouts, and with them a recall whose notification is blocked.
// The kernel enforces it, as it does [fusedev.MaxWriteDelay].
const maxKernelTimeout = time.Second

// These assume that a thread makes progress inside the kernel, where no request shows it. A longer stall can give a wrong answer.
const (
	// replyProcessingTimeout bounds the time from granting a timeout until the kernel starts it.
	// The second half is for the caller, which starts the timeout when it wakes up.
	replyProcessingTimeout = 2 * fusedev.MaxWriteDelay
	// notificationGracePeriod is how long an expired grant is still notified, in case the kernel exceeded replyProcessingTimeout.
	notificationGracePeriod = time.Second
	// replyTickCount is an advance of a thread's CPU ticks that is far above the cost of processing a reply.
	replyTickCount = 3
	// invisibleThreadDelay is how long a thread that the daemon cannot inspect is given to process a reply.
	invisibleThreadDelay = time.Millisecond
	// fillUseTime is how long an eviction leaves the last filled pages to their callers, so that two mounts both make progress.
	fillUseTime = 5 * time.Millisecond
	// writeBackDelay is how long a drop waits for write-back that began before it, if writesBackCopies.
	writeBackDelay = 10 * time.Millisecond
	// scanDelay is the time in which a caller has processed a reply, and has entered the directory if its call is a chdir.
	scanDelay = 500 * time.Millisecond
)

// These end a wait for a kernel lock that may be part of a deadlock; see the lock order in doc.go. None acknowledges a recall
// or lets a known path walk pass a [walkBarrier]. Each comment says what follows the timeout.
const (
	// directoryLockTimeout bounds the wait for the lock of a directory. Its holder may wait for the lookup.
	// The lock then counts as held. At a barrier, the caller's state in /proc decides whether it goes on waiting.
	directoryLockTimeout = 100 * time.Millisecond
	// maxWatchTime bounds the wait of a fill for a drop that it may block, and that of an open or a lock for the confirmation of a raise,
	// without which an ambiguous ftruncate fails. It also bounds the attempts at a node of cluster version 4, and the delay of a daemon's first reply.
	maxWatchTime = time.Second
	// maxWalkBarrierTime is how long a walk of the supervisor delays other walks, and the callers at a barrier that may hold its locks.
	maxWalkBarrierTime = time.Second
	// maxEntryMoveTime bounds the wait of a repeated path walk in retryAfterMove. The correction can wait for a stopped shard. The rename then fails.
	maxEntryMoveTime = 10 * time.Second
	// maxLinkCountReloadTime bounds the wait of a link for reloadLinkCount. The holder of the inode's lock may wait for the link's directory.
	// The link can then fail.
	maxLinkCountReloadTime = time.Second
	// maxLoweringTime bounds the attempts of one lowering. The kernel ignores them during an allocation,
	// and during a write through the page cache that extends the file. Either can wait for the fill, which then fails with EINTR.
	maxLoweringTime = time.Second
	// maxBackgroundStallTime bounds the wait of a write-back for a background slot while no holder is known to be a read-ahead.
	// A fill that may be one then fails with EINTR.
	maxBackgroundStallTime = time.Second
	// maxReadWaitTime bounds the wait of a drop, because a read may wait for the mount that waits for the drop.
	// An unanswered read then fails. After an answered one whose kernel stack is unreadable, msync fails; see abandonRead.
	maxReadWaitTime = time.Second
)

// These end such a wait before Linux 6.16. A write-back that comes too late then fails, and so does msync.
const (
	// inodeLockTimeout bounds the fsync of syncPages, whose caller may be an unlink that holds the inode's lock. The pages are dropped instead.
	inodeLockTimeout = 20 * time.Millisecond
	// maxSyncTime bounds waitForCopiedPages. The holder of the inode's lock may wait for the mount that has recalled the lease.
	maxSyncTime = time.Second
)

// These end a wait for an [erasure]. A write-back that it may have affected then fails, so no right answer depends on them.
const (
	// maxSizePinTime bounds the hold of the write lease. The next holder of the inode's lock may wait for the mount that needs the lease.
	maxSizePinTime = 10 * time.Second
	// maxErasureWaitTime bounds the wait of a fill. The holder of the inode's lock may wait for its pages.
	maxErasureWaitTime = time.Second
)
