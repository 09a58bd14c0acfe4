package client

import (
	"context"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// GetAppendWaitCount returns how many reads of the handle have waited for the commit of this client's appends.
func (handle *Handle) GetAppendWaitCount() uint64 { return handle.appendWaitCount.Load() }

// getState returns the state of the file from which buffer is filled.
//
// Only a commit gives an append its offset, so a read that may contain buffered appends waits for it, unless their offsets
// can be predicted. One within the committed size does not.
func (attempt *readAttempt) getState(ctx context.Context, buffer []byte, offset uint64) (writeback.Overlay, metacache.InodeView, error) {
	handle, inodes, end := attempt.handle, attempt.handle.inodes, offset+uint64(len(buffer))
	startRead := func() *writebuffer.Read {
		attempt.read = writebuffer.NewRead(buffer, offset)
		return &attempt.read
	}
	hasAppends := inodes.writes.HasAppends(attempt.query.Inode)
	if hasAppends && end <= handle.lastCommittedSize.Load() && !inodes.writes.HasPositionalChanges(attempt.query.Inode) {
		overlay := inodes.writes.GetBaseOverlay(attempt.query.Inode)
		if base, err := inodes.getBase(ctx, &overlay, attempt.query); err != nil || end <= base.Attributes.GetSize() {
			startRead()
			return overlay, base, err
		}
	}
	if hasAppends && attempt.mayPredict {
		if overlay, base, isPredicted, err := attempt.predictState(ctx, startRead); isPredicted || err != nil {
			return overlay, base, err
		}
		handle.descriptor.NoteAppendWait()
	}
	if hasAppends {
		handle.appendWaitCount.Add(1)
	}
	overlay, base, err := inodes.getOverlaidBase(ctx, attempt.query, startRead)
	if err == nil {
		handle.lastCommittedSize.Store(base.Attributes.GetSize())
	}
	return overlay, base, err
}

// predictState is getState for buffered appends whose offsets are predictable. As in getOverlaidBase, the overlay follows its base.
func (attempt *readAttempt) predictState(
	ctx context.Context, startRead func() *writebuffer.Read,
) (overlay writeback.Overlay, base metacache.InodeView, isPredicted bool, err error) {
	handle := attempt.handle
	overlay, committedSize, isPredicted := handle.descriptor.PredictAppends(startRead())
	if !isPredicted {
		return overlay, base, false, nil
	}
	handle.lastCommittedSize.Store(committedSize)
	if attempt.read.Offset >= committedSize {
		// The read needs no committed extent, and a request for one would wait for the commit in flight.
		return overlay, metacache.InodeView{Inode: metacache.NewInode(&metapb.InodeState{})}, true, nil
	}
	// No other client has changed the content since overlay.MinimumIndex, if the next prediction succeeds with the same index.
	query, minimumIndex := attempt.query, overlay.MinimumIndex
	query.AcceptsOutdated = true
	if base, err = handle.inodes.getBase(ctx, &overlay, query); err != nil {
		return overlay, base, false, err
	}
	overlay, _, isPredicted = handle.descriptor.PredictAppends(startRead())
	return overlay, base, isPredicted && overlay.MinimumIndex == minimumIndex, nil
}
