package mount

import (
	"errors"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// The daemon cannot delay the drops that the kernel makes for an mmap or for new attributes. But those need a write-back first,
// so the file gets the data of an admitted read whenever one has overlapped it, if /proc shows where that data belongs:
//
//   - After an earlier write-back, the daemon buffers the data itself before it replies.
//   - A later one may lack the data, and a drop keeps its page locked until it is answered. The reader needs that lock to make the page dirty.
//     While it waits there its call has not returned, so no later store has changed those bytes, and the daemon adds them.

// bufferCleanedPages precedes the admission of read, whose pages have been checked.
func (handler *handler) bufferCleanedPages(read *directRead) error {
	if !read.pinned.IsExact || read.pinned.IsAmbiguous {
		return nil
	}
	for _, lease := range handler.cache.mappings.listBufferLeases(read) {
		if !handler.bufferCleanedPagesOf(read, lease.node) {
			return handler.cache.mappings.refuseRead(read)
		}
	}
	return nil
}

func (handler *handler) bufferCleanedPagesOf(read *directRead, node *node) (isSuccessful bool) {
	cache, mapping := handler.cache, &node.mapping
	defer mapping.lockForWriteBack()()
	cache.mu.Lock()
	buffers := read.pinned.Buffers[uint64(mapping.pins.inode)]
	writtenBack, _ := mapping.pins.writeBacks.listWrittenBack(buffers, cache.pins.getUnpinnedTime(read.threadID))
	files := slices.Clone(node.files)
	cache.mu.Unlock()
	if len(writtenBack) == 0 {
		return true
	}
	index := slices.IndexFunc(files, func(file *openFile) bool {
		return cache.pages.isMappable(file) && file.handle.Load() != nil && !file.isMappingRefused.Load() && file.release.TryRLock()
	})
	if index < 0 {
		return false
	}
	file := files[index]
	defer file.release.RUnlock()
	for _, buffer := range buffers {
		offset, data := buffer.SelectData(read.data)
		if len(data) == 0 {
			continue
		}
		if err := handler.bufferStores(file, file.handle.Load(), offset, data); err != nil {
			// The error may be the only report of earlier stores.
			if !errors.Is(err, content.ErrUnleasedPages) && handler.ctx.Err() == nil {
				handler.markLostWrites(file)
				handler.refuseMapping(file, err)
			}
			return false
		}
	}
	return true
}

// repairWriteBack records the write-back of data at offset of node, and adds the bytes of reads into its pages that have yet to return.
func (cache *mappingCache) repairWriteBack(node *node, offset uint64, data []byte) {
	written := content.NewRange(offset, len(data))
	cache.mu.Lock()
	node.mapping.pins.writeBacks.noteWriteBack(written.RoundToPages(), time.Now())
	reads := cache.pins.disruptReads(node, written)
	cache.mu.Unlock()
	for read, buffers := range reads {
		if !cache.waitUntilDirtying(read) {
			continue
		}
		for _, buffer := range buffers {
			start, filled := buffer.SelectData(read.data)
			copy(data[start-offset:], filled)
		}
	}
}

// disruptReads outdates the checks of the reads whose buffers are known to overlap pages of node. It returns those that are admitted, with these parts.
func (pins *pinnedBufferTable) disruptReads(node *node, pages content.Range) map[*directRead][]threadinfo.AddressRange {
	admitted := make(map[*directRead][]threadinfo.AddressRange)
	for read := range pins.reads {
		if !slices.Contains(read.pinnedNodes, node) || !read.pinned.IsExact {
			continue
		}
		buffers := threadinfo.ClipToFileRange(read.pinned.Buffers[uint64(node.mapping.pins.inode)], pages.Start, pages.End)
		if len(buffers) > 0 && !read.isAdmitted {
			read.disruptionCount++
		} else if len(buffers) > 0 && !read.pinned.IsAmbiguous {
			admitted[read] = buffers
		}
	}
	return admitted
}

// waitUntilDirtying reports true when the caller of an admitted read waits for the lock of a page, and false if it has passed that point or that is unknown.
func (cache *mappingCache) waitUntilDirtying(read *directRead) bool {
	<-read.answered
	for backoff := (wait.Backoff{Min: firstRetryDelay, Max: time.Millisecond}); ; {
		state := cache.readScheduling(read.threadID)
		isDirtying, isKnown := threadinfo.IsDirtyingPages(read.threadID, state)
		cache.mu.Lock()
		hasLaterRead := read.hasLaterRead
		cache.mu.Unlock()
		if hasLaterRead || isKnown || state.IsUninterruptible && !threadinfo.HasStacks() {
			return isDirtying && isKnown && !hasLaterRead
		}
		if wait.UntilClosed(read.released, backoff.Next()) {
			return false
		}
	}
}
