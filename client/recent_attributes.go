package client

import (
	"context"

	"github.com/kivane/kivo/internal/volume"
)

// GetRecentAttributes returns the state that [Handle.ReadAt] would read: at least the one that the last
// read, Lookup or GetAttributes of inode saw. Right after such a call it makes no round trip.
func (inodes *InodeClient) GetRecentAttributes(ctx context.Context, inode Inode) (Attributes, error) {
	query := inodes.newRecentQuery(volume.InodeID(inode))
	query.AcceptsRecalled = true
	attributes, err := inodes.getAttributes(ctx, query)
	return attributes, convertError(err)
}
