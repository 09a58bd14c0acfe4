package client

import "context"

// SyncAll makes the buffered changes of every file durable. It fails if any of them is lost during the call.
func (inodes *InodeClient) SyncAll(ctx context.Context) error {
	return convertError(inodes.writes.SyncAll(ctx))
}
