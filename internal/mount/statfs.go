package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

// StatFs reports the tenant of the inode, if it has one, and otherwise the volume.
func (handler *handler) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	usage, err := handler.inodes.GetUsage(handler.ctx)
	if err != nil {
		return getStatus(err)
	}
	tenant, err := handler.inodes.GetTenantUsage(handler.ctx, handler.cache.getIdentity(header.NodeId))
	if err != nil {
		return getStatus(err)
	}
	*out = fuse.StatfsOut{Files: reportedInodeCount, Bsize: usageBlockSize, Frsize: usageBlockSize, NameLen: volume.MaxNameSize}
	if tenant == nil {
		out.Ffree = reportedInodeCount - handler.inodes.CountInodes(handler.ctx)
		out.Blocks, out.Bfree = usage.TotalSize/usageBlockSize, usage.AvailableSize/usageBlockSize
	} else {
		setTenantUsage(out, tenant, usage.AvailableSize)
	}
	out.Bavail = min(out.Bfree, usage.AvailableSize/usageBlockSize)
	return fuse.OK
}

// setTenantUsage makes the totals minus the free counts the tenant's usage, also above its quota.
func setTenantUsage(out *fuse.StatfsOut, tenant *client.TenantUsage, availableSize uint64) {
	usedBlockCount := (tenant.UsedSize + usageBlockSize - 1) / usageBlockSize
	if out.Blocks = usedBlockCount + availableSize/usageBlockSize; tenant.Quota.Size != 0 {
		out.Blocks = max((tenant.Quota.Size+usageBlockSize-1)/usageBlockSize, usedBlockCount)
	}
	if tenant.Quota.FileCount != 0 {
		out.Files = max(tenant.Quota.FileCount, tenant.UsedFileCount)
	}
	out.Bfree, out.Ffree = out.Blocks-usedBlockCount, out.Files-tenant.UsedFileCount
}
