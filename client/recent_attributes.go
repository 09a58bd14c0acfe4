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
	attributes, err := inodes.readAttributes(ctx, query, true)
	return attributes, convertError(err)
}

// GetContentAttributes is GetAttributes for a regular file, but the link count and the change time may be outdated if
// ValidUntil is zero. It does not wait for the commit of appends that this client has made under an exclusive lease.
func (inodes *InodeClient) GetContentAttributes(ctx context.Context, inode Inode) (Attributes, error) {
	attributes, err := inodes.readAttributes(ctx, inodes.newCurrentQuery(volume.InodeID(inode)), true)
	return attributes, convertError(err)
}
