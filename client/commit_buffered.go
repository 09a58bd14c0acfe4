package client

import (
	"context"
	"time"
)

// CommitBuffered returns when every change that was buffered before the call, in any file, is committed or lost.
// The descriptors report a loss. It fails while the client refuses changes, as under a lost lock.
func (inodes *InodeClient) CommitBuffered(ctx context.Context) error {
	err := inodes.writes.CommitBefore(ctx, time.Now())
	if err == nil {
		_, err = inodes.getWritableSession()
	}
	return convertError(err)
}
