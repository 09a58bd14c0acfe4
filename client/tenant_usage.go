package client

import (
	"context"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/client/metareader"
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

// AdmitAppend is for a caller that acknowledges parts of an append of size bytes before it passes them on. It fails with EDQUOT
// if they exceed the file's quota. Otherwise no quota refuses the next write of the file.
func (handle *Handle) AdmitAppend(ctx context.Context, size uint64) error {
	inodes, inode := handle.inodes, handle.descriptor.ID()
	if view, isCached := inodes.cache.GetInode(inode); !handle.descriptor.HasAllowance(size) && (!isCached || view.Attributes.GetTenant() != 0) {
		if err := inodes.writes.SyncInode(ctx, inode); err != nil {
			return convertError(err)
		}
		usage, err := inodes.GetTenantUsage(ctx, Inode(inode))
		if err != nil {
			return err
		}
		if usage != nil && usage.Quota.Size != 0 && usage.UsedSize+size > usage.Quota.Size {
			return syscall.EDQUOT
		}
	}
	handle.descriptor.AdmitNextWrite()
	return nil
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
