package client

import (
	"context"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// CommitBuffered returns when every change that was buffered before the call, in any file, is committed or lost.
// The descriptors report a loss. It fails while the client refuses changes, as under a lost lock.
// It waits for no call that is still in progress, so the holder of a recalled [LeasePin] may call it.
func (inodes *InodeClient) CommitBuffered(ctx context.Context) error {
	err := inodes.writes.CommitBuffered(ctx, time.Now())
	if err == nil {
		_, err = inodes.getWritableSession()
	}
	return convertError(err)
}

// CheckFirstSaves is [InodeClient.CheckFirstSave] for every file. A gateway calls it before it lets a reader bypass it.
func (inodes *InodeClient) CheckFirstSaves(ctx context.Context) error {
	return convertError(inodes.writes.CheckFirstSaves(ctx))
}

// HasBufferedData reports whether inode has uncommitted changes other than those of an open. It does not block.
func (inodes *InodeClient) HasBufferedData(inode Inode) bool {
	return inodes.writes.HasExplicitChange(volume.InodeID(inode))
}

// CommitFile is CommitBuffered for one file. A loss is left for its handles to report.
func (inodes *InodeClient) CommitFile(ctx context.Context, inode Inode) error {
	_, err := inodes.writes.DrainOverlay(ctx, volume.InodeID(inode))
	return convertError(err)
}
