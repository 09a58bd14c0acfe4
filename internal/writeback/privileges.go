package writeback

import (
	"context"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/writebuffer"
)

type unprivilegedKey struct{}

// WithoutPrivileges returns a context under which each change also clears the set-ID bits that the inode has at its commit.
func WithoutPrivileges(ctx context.Context) context.Context {
	return context.WithValue(ctx, unprivilegedKey{}, true)
}

// addSideEffects puts what ctx asks for into the batch of the change, so that both commit atomically.
func (requested *change) addSideEffects(ctx context.Context) {
	if ctx.Value(unprivilegedKey{}) == nil {
		return
	}
	apply := requested.apply
	requested.apply = func(changed *commit) (int, *writebuffer.Pack) {
		changed.batch.SetAttributes(&metapb.AttributeChange{ClearsPrivileges: true})
		return apply(changed)
	}
}
