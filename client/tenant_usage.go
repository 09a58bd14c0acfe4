package client

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/client/metareader"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// labelTimeout bounds the read of an inode that is not cached. A shard without a quorum must not block statfs.
	labelTimeout = time.Second
	// tenantUsageTimeout is longer than a failover.
	tenantUsageTimeout = 10 * time.Second
)

// TenantUsage is the usage and the quota of a tenant, as in [Tenant].
type TenantUsage struct {
	Quota                   Quota
	UsedSize, UsedFileCount uint64
}

// GetTenantUsage returns the usage of the tenant that inode was last seen to belong to, or nil if there is none.
// It asks each shard's nearest replica, so its cost does not depend on the size of the tenant.
func (inodes *InodeClient) GetTenantUsage(ctx context.Context, inode Inode) (*TenantUsage, error) {
	label := inodes.findLabel(ctx, volume.InodeID(inode))
	if label == 0 {
		return nil, nil
	}
	callCtx, cancel := context.WithTimeout(ctx, tenantUsageTimeout)
	defer cancel()
	rows := make([]*metapb.TenantRow, len(inodes.router.ClusterMap().GetShards()))
	var requests errgroup.Group
	for shard := range rows {
		requests.Go(func() error {
			request := &metapb.Request{Shard: uint32(shard), Kind: &metapb.Request_GetUsage{GetUsage: &metapb.GetUsage{Tenant: label}}}
			response, err := inodes.router.Session().Call(callCtx, request, nil)
			rows[shard] = response.GetTenantRow()
			return err
		})
	}
	if err := requests.Wait(); err != nil && ctx.Err() == nil {
		return nil, &causeError{GetErrno(err), err}
	} else if err != nil {
		return nil, convertError(err)
	}
	usage := &TenantUsage{}
	for _, row := range rows {
		if !row.GetSettings().GetIsActive() {
			return nil, nil
		}
		usage.Quota = Quota{Size: row.Settings.Bytes.GetLimit(), FileCount: row.Settings.Inodes.GetLimit()}
		usage.UsedSize, usage.UsedFileCount = usage.UsedSize+row.ByteCount, usage.UsedFileCount+row.InodeCount
	}
	return usage, nil
}

// AdmitAppend is for a caller that acknowledges parts of an append of size bytes, at most 4 MiB, before it passes them on.
// It fails with EDQUOT if they exceed the file's quota, and with EFBIG. Otherwise no quota refuses the next write of the file.
func (handle *Handle) AdmitAppend(ctx context.Context, size uint64) error {
	if err := handle.checkChange(0, 0); err != nil || size > writebuffer.MaxChangeSize {
		return cmp.Or(err, error(syscall.EINVAL))
	}
	if isAdmitted, err := handle.descriptor.AdmitAppend(ctx, size); isAdmitted || err != nil {
		return convertError(err)
	}
	inodes, inode := handle.inodes, handle.descriptor.ID()
	if err := inodes.writes.SyncInode(ctx, inode); err != nil {
		return convertError(err)
	}
	attributes, err := inodes.GetAttributes(ctx, Inode(inode))
	if err != nil || attributes.Size+size > volume.MaxFileSize {
		return cmp.Or(err, error(syscall.EFBIG))
	}
	if inodes.router.GetClusterVersion().HasSizeReservations() {
		err = convertError(handle.descriptor.ReserveAppend(ctx, uint32(size)))
	} else {
		err = inodes.checkTenantUsage(ctx, Inode(inode), size)
	}
	if err == nil {
		handle.descriptor.AdmitNextWrite()
	}
	return err
}

// checkTenantUsage fails with EDQUOT if the committed usage of the tenant of inode leaves no room for size bytes.
func (inodes *InodeClient) checkTenantUsage(ctx context.Context, inode Inode, size uint64) error {
	usage, err := inodes.GetTenantUsage(ctx, inode)
	if usage != nil && usage.Quota.Size != 0 && usage.UsedSize+size > usage.Quota.Size {
		return syscall.EDQUOT
	}
	return err
}

// findLabel returns the label that inode was last seen to have, or 0.
func (inodes *InodeClient) findLabel(ctx context.Context, inode volume.InodeID) uint64 {
	if inodes.scope.Tenant != 0 || inode == volume.RootInode {
		return uint64(inodes.scope.Tenant)
	}
	ctx, cancel := context.WithTimeout(ctx, labelTimeout)
	defer cancel()
	view, err := inodes.metadata.GetInode(ctx, metareader.Query{Inode: inode, After: inodes.cache.NextTick()})
	isKnown := err == nil
	if !isKnown {
		view, isKnown = inodes.cache.GetInode(inode)
	}
	if !isKnown {
		return 0
	}
	return view.Attributes.GetTenant()
}
