package txn

import (
	"context"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

type callerKey struct{}

// WithCaller returns a context whose operations the shards check against the permissions of caller.
func WithCaller(ctx context.Context, caller *metapb.Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the caller that WithCaller has set, or nil.
func GetCaller(ctx context.Context) *metapb.Caller {
	caller, _ := ctx.Value(callerKey{}).(*metapb.Caller)
	return caller
}

// addCaller adds caller to transaction, and marks the steps in directories that the view believes to be sticky.
func (v *view) addCaller(transaction *metapb.Transaction, caller *metapb.Caller) {
	if transaction.Caller = caller; caller == nil {
		return
	}
	for _, step := range transaction.Entries {
		directory := volume.InodeID(step.Directory)
		requiresOwnership, isObserved := v.requiresOwnership[directory]
		if !isObserved {
			requiresOwnership = posix.RequiresOwnership(caller, v.backend.PeekAttributes(directory))
		}
		step.RequiresOwnership = requiresOwnership
	}
}
