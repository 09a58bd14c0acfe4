package client

import (
	"context"
	"errors"
	"syscall"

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

// ExtendReplacement extends an empty file to size bytes, for a caller that fills it and then renames it over the file replaced.
// It fails with EDQUOT only if the difference exceeds the quota, so the usage can be up to the size of replaced above that until it is collected.
// A replaced file that is deleted, or belongs to another tenant, counts as empty.
func (handle *Handle) ExtendReplacement(ctx context.Context, size int64, replaced Inode) error {
	replacedSize, err := handle.getReplacedSize(ctx, replaced)
	if err != nil {
		return err
	}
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

// getReplacedSize returns the bytes that the removal of replaced would return to the tenant of the handle's file.
func (handle *Handle) getReplacedSize(ctx context.Context, replaced Inode) (int64, error) {
	inodes := handle.inodes
	if err := handle.Sync(ctx); err != nil || replaced == handle.Inode() {
		return 0, err
	}
	view, err := inodes.metadata.GetInode(ctx, metareader.Query{Inode: volume.InodeID(replaced), After: inodes.cache.NextTick()})
	if errors.Is(err, syscall.ESTALE) {
		return 0, nil
	} else if err != nil {
		return 0, convertError(err)
	}
	attributes := view.Attributes
	if attributes.GetLinkCount() == 0 || attributes.GetMode()&syscall.S_IFMT != syscall.S_IFREG ||
		attributes.GetTenant() != inodes.findLabel(ctx, handle.descriptor.ID()) {
		return 0, nil
	}
	return int64(attributes.GetSize()), nil
}
