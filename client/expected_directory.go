package client

import (
	"context"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/volume"
)

// WithExpectedDirectory returns a context under which RemoveDirectory and Rename fail with ESTALE,
// without effect, unless the name that they would remove or replace holds directory.
func WithExpectedDirectory(ctx context.Context, directory Inode) context.Context {
	return txn.WithExpectedDirectory(ctx, volume.InodeID(directory))
}
