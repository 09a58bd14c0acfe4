package client

import (
	"context"
	"errors"
	"sort"
	"syscall"

	"github.com/kivane/kivo/internal/chunk/chunkclient"
	"github.com/kivane/kivo/internal/client/datacache"
	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/metareader"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// errVersionChanged restarts a read whose extents would come from two versions of the file.
var errVersionChanged = errors.New("the file kept changing during the read")

// ReadAt fills buffer, and returns a smaller count and no error at the end of the file.
// It sees this client's buffered writes and every earlier save. While CacheObserver.Invalidate runs for the inode,
// it reads the previous version instead of waiting for the writer.
func (handle *Handle) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	query := handle.inodes.newCurrentQuery(handle.descriptor.ID())
	query.AcceptsRecalled = true
	return handle.read(ctx, buffer, offset, query, true)
}

// ReadLatestAt is ReadAt that never reads the previous version, or appends before their commit, for data that the observer caches.
func (handle *Handle) ReadLatestAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return handle.read(ctx, buffer, offset, handle.inodes.newCurrentQuery(handle.descriptor.ID()), false)
}

func (handle *Handle) read(
	ctx context.Context, buffer []byte, offset int64, query metareader.Query, mayPredict bool,
) (count int, err error) {
	switch {
	case handle.isReleased.Load() || handle.flags&syscall.O_ACCMODE == syscall.O_WRONLY:
		return 0, syscall.EBADF
	case offset < 0:
		return 0, syscall.EINVAL
	case offset >= volume.MaxFileSize || len(buffer) == 0:
		return 0, nil
	}
	query.Part = metareader.PartExtents
	var failedVersion uint64
	for attempt := range maxAttemptCount {
		var attempted readAttempt
		err = handle.inodes.retryChunkCall(func() (err error) {
			attempted = readAttempt{handle: handle, query: query, gather: handle.inodes.data.NewGather(), isLast: attempt == maxAttemptCount-1}
			attempted.mayPredict = mayPredict
			count, err = attempted.run(ctx, buffer, uint64(offset))
			return err
		})
		version := attempted.base.GetVersion()
		if errors.Is(err, chunkclient.ErrNotFound) && version != failedVersion {
			// The chunk may have been collected after an overwrite. If the extents still name it, it is lost.
			failedVersion = version
			handle.inodes.cache.Remove(volume.InodeKey(handle.descriptor.ID()))
		} else if !errors.Is(err, errVersionChanged) {
			break
		}
	}
	// The check comes last, because the read may have outlived the session that held a lock.
	if err := handle.inodes.CheckReadable(handle.Inode()); err != nil {
		return 0, err
	}
	if err := handle.descriptor.CheckRead(); err != nil {
		return 0, convertError(err)
	}
	return count, convertError(err)
}

// retryChunkCall repeats call while the chunk stores are unavailable and the session lives.
// Package chunkclient gives up after a time, because no caller may be waiting any more.
func (inodes *InodeClient) retryChunkCall(call func() error) error {
	for {
		if err := call(); !errors.Is(err, chunkclient.ErrUnavailable) || inodes.router.Session().Err() != nil {
			return err
		}
	}
}

// readAttempt reads from the buffered changes and one committed version of a file.
type readAttempt struct {
	handle  *Handle
	query   metareader.Query
	gather  datacache.Gather
	read    writebuffer.Read
	overlay writeback.Overlay
	base    *metapb.Attributes
	// isLast admits several versions, so that a reader of a fragmented file finishes despite a steady writer.
	isLast bool
	// mayPredict admits appends before their commit. It is false for data that the observer caches.
	mayPredict bool
}

func (attempt *readAttempt) run(ctx context.Context, buffer []byte, offset uint64) (count int, err error) {
	attempt.query.Offset = offset
	var view metacache.InodeView
	attempt.overlay, view, err = attempt.getState(ctx, buffer, offset)
	if err != nil {
		return 0, err
	}
	attempt.base = view.Attributes
	end := min(offset+uint64(len(buffer)), attempt.overlay.GetSize(attempt.base.GetSize()))
	// A hole before a buffered write lies beyond the committed size.
	if !attempt.overlay.IsEmpty() && (attempt.read.IsOverlaid() || end > max(offset, attempt.base.GetSize())) {
		attempt.handle.descriptor.NoteRead(&attempt.overlay, !attempt.mayPredict)
	}
	if end <= offset {
		return 0, nil
	}
	for _, extent := range attempt.read.Stored {
		attempt.copyExtent(extent, offset, end)
	}
	for _, gap := range attempt.read.Gaps {
		if view, err = attempt.fillGap(ctx, view, gap.Start, min(gap.End, end)); err != nil {
			return 0, err
		}
	}
	attempt.handle.prefetch(view.Inode, offset, end)
	if err := attempt.waitForChunks(ctx); err != nil {
		return 0, err
	}
	return int(end - offset), nil
}

// fillGap copies [start, end) of the committed file. It returns view, or a later one with more extents.
func (attempt *readAttempt) fillGap(ctx context.Context, view metacache.InodeView, start, end uint64) (_ metacache.InodeView, err error) {
	for start < end {
		window, isKnown := view.FindWindow(start)
		if !isKnown {
			attempt.query.Offset = start
			if view, err = attempt.handle.inodes.getBase(ctx, &attempt.overlay, attempt.query); err != nil {
				return view, err
			}
			if view.Attributes.GetContentVersion() != attempt.base.GetContentVersion() && !attempt.isLast {
				return view, errVersionChanged
			}
			continue
		}
		windowEnd := min(end, window.End)
		for _, extent := range findExtents(window, start, windowEnd) {
			if start < extent.GetOffset() {
				clear(attempt.read.GetBuffer(start, extent.GetOffset()))
			}
			start = attempt.copyExtent(extent, start, windowEnd)
		}
		clear(attempt.read.GetBuffer(start, windowEnd))
		start = windowEnd
	}
	return view, nil
}

// copyExtent copies the part of extent in [start, end), and returns where that ends.
func (attempt *readAttempt) copyExtent(extent *metapb.Extent, start, end uint64) uint64 {
	start, end = max(start, extent.GetOffset()), min(end, extent.GetEnd())
	if start >= end {
		return end
	}
	destination, skipped := attempt.read.GetBuffer(start, end), uint32(start-extent.GetOffset())
	if chunk := extent.GetChunk(); chunk != nil {
		attempt.gather.Add(destination, chunk, extent.GetChunkOffset()+skipped)
	} else {
		copy(destination, extent.GetInlineData()[skipped:])
	}
	return end
}

// waitForChunks fails when the session ends, like a wait for metadata.
func (attempt *readAttempt) waitForChunks(ctx context.Context) error {
	if attempt.gather.IsComplete() {
		return nil
	}
	session := attempt.handle.inodes.router.Session()
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(session.Context(), cancel)()
	err := attempt.gather.Wait(waitContext)
	if err != nil && ctx.Err() == nil && session.Err() != nil {
		return session.Err()
	}
	return err
}

// findExtents returns the extents of window that overlap [start, end).
func findExtents(window metacache.Window, start, end uint64) []*metapb.Extent {
	extents := window.Extents
	extents = extents[sort.Search(len(extents), func(index int) bool { return extents[index].GetEnd() > start }):]
	return extents[:sort.Search(len(extents), func(index int) bool { return extents[index].GetOffset() >= end })]
}
