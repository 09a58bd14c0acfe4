package client

import "context"

// CountInodes returns the number of inodes in the volume as of a few seconds ago, including unlinked ones that are not collected yet.
// It waits for at most 1 s; a shard that does not answer contributes its last known count.
func (inodes *InodeClient) CountInodes(ctx context.Context) uint64 {
	return inodes.transactions.CountInodes(ctx)
}
