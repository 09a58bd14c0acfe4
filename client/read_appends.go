package client

import (
	"context"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/client/writebuffer"
)

// GetAppendWaitCount returns how many reads of the handle have waited for the commit of this client's appends.
func (handle *Handle) GetAppendWaitCount() uint64 { return handle.appendWaitCount.Load() }

// getState returns the state of the file from which buffer is filled.
//
// Only a commit gives an append its offset, so a read that may contain buffered appends waits for it.
// One within the committed size does not.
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
	if hasAppends {
		handle.appendWaitCount.Add(1)
	}
	overlay, base, err := inodes.getOverlaidBase(ctx, attempt.query, startRead)
	if err == nil {
		handle.lastCommittedSize.Store(base.Attributes.GetSize())
	}
	return overlay, base, err
}
