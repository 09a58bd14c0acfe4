package writeback

import (
	"context"

	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
)

type unprivilegedKey struct{}

// WithoutPrivileges returns a context under which each change also clears the set-ID bits that the inode has at its commit.
// retainingGroups is that of metapb.AttributeChange.
func WithoutPrivileges(ctx context.Context, retainingGroups *metapb.GroupSet) context.Context {
	return context.WithValue(ctx, unprivilegedKey{}, retainingGroups)
}

// addSideEffects puts what ctx asks for into the batch of the change, so that both commit atomically.
func (requested *change) addSideEffects(ctx context.Context) {
	retainingGroups, isUnprivileged := ctx.Value(unprivilegedKey{}).(*metapb.GroupSet)
	if !isUnprivileged {
		return
	}
	apply := requested.apply
	requested.apply = func(changed *commit) (int, *writebuffer.Pack) {
		changed.batch.SetAttributes(&metapb.AttributeChange{ClearsPrivileges: true, RetainingGroups: retainingGroups})
		return apply(changed)
	}
}
