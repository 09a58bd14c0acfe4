package client

import (
	"context"
	"slices"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/pb/metapb"
)

// Caller is an unprivileged user on whose behalf a change is made.
type Caller struct {
	UID uint32
	// Groups holds the primary and the supplementary groups.
	Groups []uint32
	// ApprovedInodes are exempt from the checks.
	ApprovedInodes []Inode
}

// WithCaller returns a context under which changes of entries, modes, owners and extended attributes
// fail with EACCES or EPERM unless caller may make them when they commit. It closes the window between
// a file system's own permission check and the commit. A path needs search permission when it is resolved. Opens and reads are not checked.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	encoded := &metapb.Caller{Uid: caller.UID, Groups: caller.Groups}
	for _, inode := range caller.ApprovedInodes {
		encoded.ApprovedInodes = append(encoded.ApprovedInodes, uint64(inode))
	}
	return txn.WithCaller(ctx, encoded)
}

// WithoutPrivileges returns a context under which a write or a truncation clears the set-ID bits and the
// capabilities that the file has when the change commits, as Linux does for a caller without CAP_FSETID.
// retainingGroups is that of [AttributeChange].
func WithoutPrivileges(ctx context.Context, retainingGroups *GroupSet) context.Context {
	return writeback.WithoutPrivileges(ctx, (*metapb.GroupSet)(retainingGroups))
}

// GroupSet is an immutable set of group IDs.
type GroupSet metapb.GroupSet

// NewGroupSet returns the set of groups, which must stay unmodified.
func NewGroupSet(groups []uint32) *GroupSet { return &GroupSet{Ids: groups} }

// Excludes reports whether set is not nil and lacks group.
func (set *GroupSet) Excludes(group uint32) bool {
	return set != nil && !slices.Contains(set.Ids, group)
}
