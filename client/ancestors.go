package client

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/posix"
)

// ListAncestors returns directory and each one above it, ending with the root. Concurrent moves can yield a sequence that never existed as a whole.
func (inodes *InodeClient) ListAncestors(ctx context.Context, directory Inode) ([]Inode, error) {
	ancestors := []Inode{directory}
	for directory != inodes.GetRoot() {
		if len(ancestors) == posix.MaxDirectoryDepth {
			return nil, syscall.ELOOP
		}
		attributes, err := inodes.GetPermissions(ctx, directory)
		if err != nil {
			return nil, err
		}
		directory = attributes.Parent
		ancestors = append(ancestors, directory)
	}
	return ancestors, nil
}
