package mount

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/client/lockclient"
)

// mappingLockTimeout is how long the mapping lock is retried. The previous holder releases it after its close has returned.
const mappingLockTimeout = time.Second

var errMappingRefused = fmt.Errorf("the descriptor's shared mapping has lost stores, or another mount maps the file: %w", syscall.EIO)

var errAbandonedRead = errors.New("pages were dropped before the caller of a read into them was known to have made them dirty")

// startMappingLock follows a write-back, which is the first proof that file has a shared writable mapping.
//
// The stores so far were made under the write lease, and are kept: a program may have acknowledged them
// without msync. If another mount has the lock, further use of the mapping is refused.
// The request does not wait, because it may be part of a recall. Each write-back repeats it, since the lock can be lost with a session.
func (fileSystem *fileSystem) startMappingLock(file *openFile, handle *client.Handle) {
	done := make(chan struct{})
	previous := file.mappingLockDone.Load()
	if previous != nil {
		select {
		case <-*previous:
		default:
			return
		}
	}
	if !file.mappingLockDone.CompareAndSwap(previous, &done) {
		return
	}
	go func() {
		defer close(done)
		err := handle.LockMapping(context.Background())
		for deadline := time.Now().Add(mappingLockTimeout); errors.Is(err, client.ErrMappedElsewhere) && time.Now().Before(deadline); {
			time.Sleep(releaseGraceTime)
			err = handle.LockMapping(context.Background())
		}
		// After any other error the write lease still protects the data.
		if errors.Is(err, client.ErrMappedElsewhere) || errors.Is(err, lockclient.ErrLockLost) {
			fileSystem.refuseMapping(file, err)
		}
	}()
}

// refuseMapping makes msync of file fail, and its page faults raise SIGBUS.
func (fileSystem *fileSystem) refuseMapping(file *openFile, cause error) {
	if !file.isMappingRefused.Swap(true) {
		fileSystem.logger.Error("a shared writable mapping is refused until its descriptor is closed", "inode", file.inode, "error", cause)
		fileSystem.cache.pages.discardPages(file.inode)
	}
}

// reportLostStores implements cacheCore.reportLostStores.
func (fileSystem *fileSystem) reportLostStores(file *openFile) {
	if fileSystem.cache.pages.isMappable(file) {
		fileSystem.refuseMapping(file, errAbandonedRead)
	}
}

// checkMapping waits for the mapping lock, if file is taking it.
func (file *openFile) checkMapping(ctx context.Context) error {
	if done := file.mappingLockDone.Load(); done != nil {
		select {
		case <-*done:
		case <-ctx.Done():
			return syscall.EINTR
		}
	}
	if file.isMappingRefused.Load() {
		return errMappingRefused
	}
	return nil
}
