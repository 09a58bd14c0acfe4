package mount

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

// invisibleThreadDelay is how long a thread that the daemon cannot inspect is given to process a reply.
const invisibleThreadDelay = time.Millisecond

// truncation is a SETATTR of the size. Until its caller has processed the reply, Linux 7.3
// answers stat with its old size instead of that in the reply to the GETATTR.
type truncation struct {
	threadID uint32
	// answered is closed once answerTime is set.
	answered   chan struct{}
	answerTime time.Time
}

// beginTruncation records a truncation until reply has been written. The kernel sends one per inode at a time.
func (cache *kernelCache) beginTruncation(reply *reply, inode client.Inode, threadID uint32) {
	reply.truncation = &truncation{threadID: threadID, answered: make(chan struct{})}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.useNodeLocked(inode, time.Now()).truncation = reply.truncation
}

func (truncation *truncation) finish() {
	truncation.answerTime = time.Now()
	close(truncation.answered)
}

// isInProgress accepts nil.
func (truncation *truncation) isInProgress() bool {
	if truncation == nil {
		return false
	}
	select {
	case <-truncation.answered:
		return false
	default:
		return true
	}
}

// waitForTruncation precedes the reply to a thread's GETATTR. It reports whether another thread's truncation was in progress.
func (cache *kernelCache) waitForTruncation(ctx context.Context, inode client.Inode, threadID uint32) (hasWaited bool, err error) {
	cache.mutex.Lock()
	node := cache.useNodeLocked(inode, time.Now())
	latest := node.truncation
	cache.mutex.Unlock()
	if latest == nil {
		return false, nil
	}
	hasWaited = latest.isInProgress()
	select {
	case <-latest.answered:
	case <-ctx.Done():
		return true, unix.EINTR
	}
	if threadID == 0 || threadID != latest.threadID {
		hasWaited = latest.waitForCaller() || hasWaited
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if node.truncation == latest {
		node.truncation = nil
	}
	return hasWaited, nil
}

// waitForCaller returns when the caller sleeps in another system call or has exited, or after replySlack. It reports whether it slept.
func (truncation *truncation) waitForCaller() (hasSlept bool) {
	for delay := firstRetryDelay; time.Since(truncation.answerTime) < replySlack; delay = min(2*delay, time.Millisecond) {
		call, isRunning := peekSystemCall(truncation.threadID)
		if !isRunning && !call.isKnown {
			time.Sleep(time.Until(truncation.answerTime.Add(invisibleThreadDelay)))
			return hasSlept
		}
		if !isRunning && call.number != unix.SYS_TRUNCATE && call.number != unix.SYS_FTRUNCATE {
			return hasSlept
		}
		time.Sleep(delay)
		hasSlept = true
	}
	return hasSlept
}

// noteTruncation comes between a truncation and its reply, which sets the kernel's size. An older size
// must not be raised afterwards, because the kernel would write back a mapping up to it.
func (cache *kernelCache) noteTruncation(inode client.Inode, size uint64) {
	cache.mutex.Lock()
	node := cache.useNodeLocked(inode, time.Now())
	cache.mutex.Unlock()
	node.resizes.Lock()
	defer node.resizes.Unlock()
	node.truncationTime = time.Now()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	node.pages.knownSize, node.pages.hasKnownSize = size, true
}
