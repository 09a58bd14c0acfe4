package mount

import (
	"maps"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/client"
)

// Every mount must read a file that lost writes before its first save, so checkFirstSave refuses it only for a time.
// The open of a copy's source equals that of any reader. The open of its destination does not: it is the same thread's
// next open, with the source still open, and it creates or truncates a file. That open is refused, without a time limit.

// copySourceTable has the last open of each thread, if that is of a file with an unsynced loss. Hidden callers share thread 0.
type copySourceTable struct {
	// count lets callers skip the mutex.
	count atomic.Int64

	mu       sync.Mutex
	byThread map[uint32]*openFile
}

// setSource follows each successful open of a thread. source is nil unless its file may be incomplete.
func (table *copySourceTable) setSource(threadID uint32, source *openFile) {
	if source == nil && table.count.Load() == 0 {
		return
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	switch {
	case source == nil:
		delete(table.byThread, threadID)
	case table.byThread == nil:
		table.byThread = map[uint32]*openFile{threadID: source}
	default:
		table.byThread[threadID] = source
	}
	table.count.Store(int64(len(table.byThread)))
}

// getSource returns nil unless the thread has an entry whose file it has not closed. A RELEASE can arrive after the thread's next call.
func (table *copySourceTable) getSource(threadID uint32) *openFile {
	if table.count.Load() == 0 {
		return nil
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	if source := table.byThread[threadID]; source != nil && source.flushTime.Load() == nil {
		return source
	}
	return nil
}

func (table *copySourceTable) removeFile(released *openFile) {
	if table.count.Load() == 0 {
		return
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	maps.DeleteFunc(table.byThread, func(_ uint32, source *openFile) bool { return source == released })
	table.count.Store(int64(len(table.byThread)))
}

// checkCopyDestination precedes an open that truncates destination, or that creates a file if destination is 0.
func (handler *handler) checkCopyDestination(threadID uint32, destination client.Inode) error {
	sourceFile := handler.copySources.getSource(threadID)
	if sourceFile == nil {
		return nil
	}
	source := handler.getFileInode(sourceFile)
	if source == destination {
		return nil // The truncation removes the incomplete content.
	}
	replacesData := false
	if destination != 0 {
		attributes, err := handler.inodes.GetAttributes(handler.ctx, destination)
		if err != nil {
			return err
		}
		replacesData = attributes.Size > 0
	}
	err := handler.inodes.CheckCopy(handler.ctx, source, replacesData)
	if client.GetErrno(err) == syscall.EIO {
		// If the thread was not copying, a repeated open succeeds.
		handler.copySources.setSource(threadID, nil)
		handler.logger.Warn("open refused as the destination of a copy", "source", source, "destination", destination, "pid", threadID, "error", err)
	}
	return err
}
