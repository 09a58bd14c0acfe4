package txn

import (
	"context"

	"github.com/kivane/kivo/internal/volume"
)

type expectedDirectoryKey struct{}

// WithExpectedDirectory returns a context under which Rmdir and Rename fail with ESTALE unless their target is directory.
func WithExpectedDirectory(ctx context.Context, directory volume.InodeID) context.Context {
	return context.WithValue(ctx, expectedDirectoryKey{}, directory)
}

func isExpectedTarget(ctx context.Context, target fact) bool {
	expected, isSet := ctx.Value(expectedDirectoryKey{}).(volume.InodeID)
	return !isSet || expected == target.inode
}
