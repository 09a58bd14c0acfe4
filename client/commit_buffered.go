package client

import (
	"context"
	"time"
)

// CommitBuffered returns when every change that was buffered before the call, in any file, is committed or lost.
// The descriptors report a loss.
func (inodes *InodeClient) CommitBuffered(ctx context.Context) error {
	return convertError(inodes.writes.CommitBefore(ctx, time.Now()))
}
