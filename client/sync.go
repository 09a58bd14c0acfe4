package client

import (
	"cmp"
	"context"
)

// SyncAll makes the buffered changes of every file durable. It fails if any of them is lost, unless another call has reported that.
func (inodes *InodeClient) SyncAll(ctx context.Context) error {
	return convertError(cmp.Or(inodes.writes.SyncAll(ctx), inodes.writes.ReportLosses()))
}
