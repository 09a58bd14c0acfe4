package namespace

import (
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// tenantCheck is the checker's state for tenants. A snapshot has none.
type tenantCheck struct {
	*Tenants
	// sums has the counters that the inodes yield.
	sums map[uint64]*metapb.TenantRow
}

// getActiveLabel returns the label of attributes, which may be nil, or 0 unless that tenant is active.
func (tenants *Tenants) getActiveLabel(attributes *metapb.Attributes) uint64 {
	if label := attributes.GetTenant(); tenants.IsActive(volume.TenantID(label)) {
		return label
	}
	return 0
}

// checkLabel checks the label of record against its local entries, and adds record to the sums.
func (c *checker) checkLabel(record *inodeRecord, links []link) {
	if c.tenants.IsEmpty() {
		return
	}
	attributes := record.Attributes
	for _, link := range links {
		directory, _ := GetAttributes(c.store, link.directory)
		if expected := c.tenants.getActiveLabel(directory); expected != 0 && attributes.Tenant != expected {
			c.report(record.id(), "its tenant is %016x, but that of directory %d is %016x", attributes.Tenant, link.directory, expected)
		}
	}
	if c.tenants.GetRow(attributes.Tenant) == nil {
		return
	}
	sum := c.tenants.sums[attributes.Tenant]
	if sum == nil {
		sum = &metapb.TenantRow{}
		c.tenants.sums[attributes.Tenant] = sum
	}
	if sum.InodeCount++; record.fileType() == syscall.S_IFREG {
		sum.ByteCount += record.getChargeableSize()
	}
}

// checkTenantRows follows checkLabel of every inode.
func (c *checker) checkTenantRows() {
	for _, row := range c.tenants.ListRows(0) {
		id := row.Settings.Id
		if sum := c.tenants.sums[id]; sum.GetInodeCount() != row.InodeCount || sum.GetByteCount() != row.ByteCount {
			c.report(0, "in shard %d, tenant %016x counts %d inodes and %d bytes, expected %d and %d",
				c.shard, id, row.InodeCount, row.ByteCount, sum.GetInodeCount(), sum.GetByteCount())
		}
		if cursorCount := c.countRows(makeKey(tableAssignmentCursors, id)); row.Settings.IsActive && cursorCount > 0 {
			c.report(0, "in shard %d, the active tenant %016x has %d unlisted directories", c.shard, id, cursorCount)
		}
	}
}
