package mount

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// truncation is a SETATTR of the size. Until the caller of one that extends the file has processed
// the reply, Linux 7.3 answers stat with its stored size if the reply to the GETATTR has a larger one.
type truncation struct {
	threadID uint32
	// startTicks is the CPU time of the thread while it waits for the reply.
	startTicks uint64
	// answered is closed once answerTime is set.
	answered   chan struct{}
	answerTime time.Time
}

// beginTruncation records a truncation until reply has been written. The kernel sends one per inode at a time.
func (cache *sizeCache) beginTruncation(reply *reply, inode client.Inode, threadID uint32) {
	reply.truncation = &truncation{threadID: threadID, answered: make(chan struct{})}
	reply.truncation.startTicks = cache.readScheduling(threadID).CPUTicks
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.nodes.useNode(inode, time.Now()).truncation = reply.truncation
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
func (cache *sizeCache) waitForTruncation(ctx context.Context, inode client.Inode, threadID uint32) (hasWaited bool, err error) {
	cache.mu.Lock()
	node := cache.nodes.useNode(inode, time.Now())
	latest := node.truncation
	cache.mu.Unlock()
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
		hasSlept, err := cache.waitForTruncatingThread(ctx, latest)
		if hasWaited = hasWaited || hasSlept; err != nil {
			return true, err
		}
	}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if node.truncation == latest {
		node.truncation = nil
	}
	return hasWaited, nil
}

// waitForTruncatingThread returns when the caller has processed the reply. It reports whether it slept.
// A caller that still sleeps in a truncation after replyProcessingTimeout has been woken, and has set the size.
func (cache *sizeCache) waitForTruncatingThread(ctx context.Context, latest *truncation) (hasSlept bool, err error) {
	for backoff := (wait.Backoff{Min: firstRetryDelay, Max: time.Millisecond}); ctx.Err() == nil; {
		if state := cache.readScheduling(latest.threadID); state.IsRunnable {
			if state.CPUTicks-latest.startTicks >= replyTickCount {
				return hasSlept, nil
			}
		} else if call, isRunning := threadinfo.PeekSystemCall(latest.threadID); !isRunning {
			if !call.IsKnown {
				time.Sleep(time.Until(latest.answerTime.Add(invisibleThreadDelay)))
				// The caller may not have run yet, and only attributes from after its truncation can raise the size.
				return true, nil
			}
			if (call.Number != unix.SYS_TRUNCATE && call.Number != unix.SYS_FTRUNCATE) || time.Since(latest.answerTime) >= replyProcessingTimeout {
				return hasSlept, nil
			}
		}
		time.Sleep(backoff.Next())
		hasSlept = true
	}
	return hasSlept, unix.EINTR
}

// noteTruncation comes between a truncation and its reply, which sets the kernel's size. An older size
// must not be raised afterwards, because the kernel would write back a mapping up to it.
func (cache *sizeCache) noteTruncation(inode client.Inode, size uint64) {
	node := cache.useNode(inode)
	node.resizes.Lock()
	defer node.resizes.Unlock()
	node.truncationTime = time.Now()
	node.content.NoteTruncation(size)
}

// raiseSizeForStat precedes the reply to a stat. A truncation can begin before its caller has woken, unseen by waitForTruncation.
func (cache *sizeCache) raiseSizeForStat(inode client.Inode, size uint64, fetchTime time.Time) {
	if node := cache.useNode(inode); node.content.MayStatBelow(size) {
		cache.notifySize(inode, node, size, fetchTime, false)
	}
}
