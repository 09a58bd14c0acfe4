package client

import (
	"context"

	"github.com/kivane/kivo/internal/client/metareader"
	"github.com/kivane/kivo/internal/volume"
)

// IsTenantRoot reports whether directory is the root of an active tenant, which cannot be removed.
func (inodes *InodeClient) IsTenantRoot(ctx context.Context, directory Inode) (bool, error) {
	if inodes.scope.Tenant != 0 {
		return directory == inodes.GetRoot(), nil
	}
	query := metareader.Query{Inode: volume.InodeID(directory), After: inodes.cache.NextTick()}
	view, err := inodes.metadata.GetInode(ctx, query)
	if err != nil || view.Attributes.GetTenant() == 0 {
		return false, convertError(err)
	}
	query.Inode = volume.InodeID(view.Attributes.GetParent())
	parent, err := inodes.metadata.GetInode(ctx, query)
	if err != nil || parent.Attributes.GetTenant() == view.Attributes.GetTenant() {
		return false, convertError(err)
	}
	// A label outlasts its tenant.
	usage, err := inodes.GetTenantUsage(ctx, directory)
	return usage != nil, err
}

// ExtendReplacement extends an empty file to size bytes, for a caller that fills it and then renames it over a file of replacedSize bytes.
// It fails with EDQUOT only if the difference exceeds the quota, so the usage can be up to replacedSize above that until the old file is collected.
func (handle *Handle) ExtendReplacement(ctx context.Context, size, replacedSize int64) error {
	if size > replacedSize {
		if err := handle.Truncate(ctx, size-replacedSize); err != nil {
			return err
		}
	}
	if err := handle.Sync(ctx); err != nil || min(size, replacedSize) == 0 {
		return err
	}
	handle.descriptor.AdmitNextWrite()
	if err := handle.WriteAt(ctx, []byte{0}, size-1); err != nil {
		return err
	}
	return handle.Sync(ctx)
}
