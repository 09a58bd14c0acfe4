package client

import (
	"bytes"
	"cmp"
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/client/metareader"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// GetXattr returns the value of an extended attribute, or fails with ENODATA.
func (inodes *InodeClient) GetXattr(ctx context.Context, inode Inode, name string) ([]byte, error) {
	// The kernel reads the capabilities before each write, in order to remove them.
	// They have no effect on a file that is open for writing, since that cannot be executed.
	xattrs, err := inodes.getXattrs(ctx, volume.InodeID(inode), name == posix.CapabilityXattr)
	if err != nil {
		return nil, convertError(err)
	}
	for _, xattr := range xattrs {
		if string(xattr.GetName()) == name {
			return bytes.Clone(xattr.GetValue()), nil
		}
	}
	return nil, syscall.ENODATA
}

// ListXattrs returns the names of the extended attributes.
func (inodes *InodeClient) ListXattrs(ctx context.Context, inode Inode) ([]string, error) {
	xattrs, err := inodes.getXattrs(ctx, volume.InodeID(inode), false)
	var names []string
	for _, xattr := range xattrs {
		names = append(names, string(xattr.GetName()))
	}
	return names, convertError(err)
}

func (inodes *InodeClient) getXattrs(ctx context.Context, inode volume.InodeID, isRecentEnoughForWriter bool) ([]*metapb.Xattr, error) {
	overlay := inodes.writes.GetBaseOverlay(inode)
	query := inodes.newCurrentQuery(inode)
	if isRecentEnoughForWriter && overlay.HasWriter {
		query = inodes.newRecentQuery(inode)
		query.AcceptsRecalled, query.AcceptsOutdated = true, true
	}
	query.Part = metareader.PartXattrs
	base, err := inodes.getBase(ctx, &overlay, query)
	if err != nil {
		return nil, err
	}
	xattrs, _ := base.GetXattrs()
	return xattrs, nil
}

// SetXattr sets an extended attribute.
func (inodes *InodeClient) SetXattr(ctx context.Context, inode Inode, name string, value []byte, flags XattrFlags) error {
	if len(value) > volume.MaxXattrValueSize {
		return syscall.E2BIG
	}
	return inodes.changeXattr(ctx, inode, &metapb.SetXattr{
		Xattr: &metapb.Xattr{Name: []byte(name), Value: bytes.Clone(value)}, Flags: uint32(flags),
	})
}

// RemoveXattr removes an extended attribute, or fails with ENODATA.
func (inodes *InodeClient) RemoveXattr(ctx context.Context, inode Inode, name string) error {
	return inodes.changeXattr(ctx, inode, &metapb.SetXattr{Xattr: &metapb.Xattr{Name: []byte(name)}, IsRemoval: true})
}

func (inodes *InodeClient) changeXattr(ctx context.Context, inode Inode, change *metapb.SetXattr) error {
	if size := len(change.GetXattr().GetName()); size == 0 || size > volume.MaxNameSize {
		return syscall.ERANGE
	}
	// Buffered changes come first: they may set the owner that apply checks, and have an earlier ctime.
	if inodes.writes.HasChanges(volume.InodeID(inode)) {
		if err := inodes.writes.SyncInode(ctx, volume.InodeID(inode)); err != nil {
			return convertError(err)
		}
	}
	id := volume.InodeID(inode)
	change.Inode, change.Caller = uint64(id), txn.GetCaller(ctx)
	return runMutation(ctx, func(ctx context.Context) error {
		operation := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_SetXattr{SetXattr: change}}
		if txn.GetPath(ctx) != nil {
			return inodes.executeUnderPath(ctx, id, operation)
		}
		session, err := inodes.getWritableSession()
		if err != nil {
			return err
		}
		stamp := inodes.cache.NewStamp()
		response, err := session.Execute(ctx, id.Shard(), metapb.NewOperation(operation), func(reply router.Reply) {
			inodes.metadata.InstallResult(reply, stamp, volume.InodeKey(id))
		})
		return cmp.Or(err, response.GetResult().GetNamespace().GetError())
	})
}
