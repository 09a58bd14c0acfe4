package namespace

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// The tables of tenants, from cluster version 4 on. journal/tenants.md has the design.
//
// Access to an inode depends only on its own label. Every entry of an active tenant's directory names an inode with the tenant's
// label, and the label of an active tenant never changes. A label without a row counts as 0, so a deletion visits no inode.
const (
	tableTenants           = kv.TenantBase + iota // tenant → TenantRow
	tableTenantFence                              // → TenantFence of the last TenantCommand
	tableAssignmentCursors                        // tenant, directory → AssignmentCursor
	tableReservations                             // session, inode → SizeReservation with only the session
)

// Tenants is a shard's tenant rows, in memory. It belongs to one store. A nil Tenants has none.
type Tenants struct {
	// rows are replaced, never modified.
	rows map[uint64]*metapb.TenantRow
}

// LoadTenants reads the rows of store.
func LoadTenants(store kv.Reader) *Tenants {
	tenants := &Tenants{rows: map[uint64]*metapb.TenantRow{}}
	store.Scan(makeKey(tableTenants), makeKey(tableTenants+1), func(key, value []byte) bool {
		row := &metapb.TenantRow{}
		kv.Decode(key, value, row)
		tenants.rows[getKeyNumber(key, 0)] = row
		return true
	})
	return tenants
}

// IsEmpty reports whether every label counts as 0.
func (tenants *Tenants) IsEmpty() bool { return tenants == nil || len(tenants.rows) == 0 }

// GetRow returns the row of a label, which the caller must not modify, or nil.
func (tenants *Tenants) GetRow(label uint64) *metapb.TenantRow {
	if tenants == nil || label == 0 {
		return nil
	}
	return tenants.rows[label]
}

// IsActive reports whether the shard serves the certificates of tenant.
func (tenants *Tenants) IsActive(tenant volume.TenantID) bool {
	return tenants.GetRow(uint64(tenant)).GetSettings().GetIsActive()
}

// ListRows returns the rows that have changed after the log index afterIndex, in order of tenant.
func (tenants *Tenants) ListRows(afterIndex uint64) (rows []*metapb.TenantRow) {
	for _, row := range tenants.rows {
		if row.Index > afterIndex {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(left, right *metapb.TenantRow) int { return cmp.Compare(left.Settings.Id, right.Settings.Id) })
	return rows
}

// resolveLabel returns label, or 0 if its tenant has been deleted.
func (tenants *Tenants) resolveLabel(label uint64) uint64 {
	return tenants.GetRow(label).GetSettings().GetId()
}

// isRoot reports whether attributes, which may be nil, are those of a tenant's root.
func (tenants *Tenants) isRoot(attributes *metapb.Attributes) bool {
	row := tenants.GetRow(attributes.GetTenant())
	return row != nil && row.Settings.Root == attributes.Inode
}

// isChanging reports whether the tenant of label is being created or deleted.
func (tenants *Tenants) isChanging(label uint64) bool {
	row := tenants.GetRow(label)
	return row != nil && !row.Settings.IsActive
}

// editTenantRow replaces row, which may be nil, by a copy. The caller may modify that until the entry has applied.
func (m *mutation) editTenantRow(id uint64, row *metapb.TenantRow) *metapb.TenantRow {
	edited := &metapb.TenantRow{}
	if row != nil {
		copyMessage(edited, row)
	}
	edited.Index, m.Tenants.rows[id] = m.Index, edited
	return edited
}

func (m *mutation) saveTenantRow(row *metapb.TenantRow) {
	kv.Put(m.store, makeKey(tableTenants, row.Settings.Id), row)
}

// addTenantUsage changes the counters of a label, unless that counts as 0.
func (m *mutation) addTenantUsage(label uint64, byteDelta, inodeDelta int64) {
	if row := m.Tenants.GetRow(label); row != nil && (byteDelta != 0 || inodeDelta != 0) {
		row = m.editTenantRow(label, row)
		row.ByteCount, row.InodeCount = row.ByteCount+uint64(byteDelta), row.InodeCount+uint64(inodeDelta)
		m.saveTenantRow(row)
	}
}

// chargeSize makes the usage of record's tenant follow the size of a regular file. The caller saves record.
func (m *mutation) chargeSize(record *inodeRecord) {
	if attributes := record.Attributes; attributes.Tenant != 0 && record.fileType() == syscall.S_IFREG {
		size := record.getChargeableSize()
		m.addTenantUsage(attributes.Tenant, int64(size-record.ChargedSize), 0)
		record.ChargedSize = size
	}
}

// getChargeableSize does not fall while a Write is pending, because a rollback would restore the size without a check.
func (record *inodeRecord) getChargeableSize() uint64 {
	size := getReservedSize(record.Attributes.Size, record.Reservations)
	if len(record.PendingWrites) > 0 {
		return max(size, record.ChargedSize)
	}
	return size
}

// IsForeign reports whether the shard stores inode, and a certificate of tenant must not use it. Tenant 0 may use any.
func IsForeign(store kv.Reader, tenant volume.TenantID, inode uint64) bool {
	if tenant == 0 || inode == 0 {
		return false
	}
	record := readInode(store, volume.InodeID(inode))
	return record != nil && record.Attributes.Tenant != uint64(tenant)
}

// checkScope fails the operation of a tenant's certificate that names a foreign inode, as if that inode did not exist.
func (m *mutation) checkScope(operation *metapb.NamespaceOperation) syscall.Errno {
	if m.Tenant == 0 {
		return 0
	}
	if !m.Tenants.IsActive(m.Tenant) {
		return syscall.EACCES
	}
	isForeign := func(inode uint64) bool {
		return m.isLocal(volume.InodeID(inode)) && IsForeign(m.store, m.Tenant, inode)
	}
	if isForeign(m.Predecessor.GetInode()) || operation.HasOperand(isForeign) {
		return syscall.ESTALE
	}
	return 0
}

// checkRemoteLinks refuses the entries that the shard of their inode would always refuse. The client of a tenant could ignore that vote.
func (s *stage) checkRemoteLinks() syscall.Errno {
	if s.Tenant == 0 || s.isResolving {
		return 0
	}
	for _, change := range posix.DeriveLinkChanges(s.steps) {
		switch {
		case change.To == 0 || s.isLocal(change.Inode) || uint64(change.Inode) == s.transaction.NewInode.GetInode():
		case uint64(change.Inode) == s.Tenants.GetRow(uint64(s.Tenant)).Settings.Root:
			return syscall.EBUSY
		case change.From == 0 && posix.IsDirectory(change.FileType):
			return syscall.EPERM
		}
	}
	return 0
}

// checkLabels keeps a transaction from joining two tenants. Each participant compares its own inodes with one label, and so trusts
// no other. The resolution does not repeat it: the assignment of an existing tree lists a directory only after its older intents.
func (s *stage) checkLabels(changes []posix.LinkChange, result *metapb.NamespaceResult) syscall.Errno {
	if s.isResolving || s.Tenants.IsEmpty() || len(s.steps) == 0 {
		return 0
	}
	expected := s.Tenants.resolveLabel(s.transaction.Tenant)
	if s.claimant.Preparing == nil {
		expected = s.Tenants.resolveLabel(s.getAttributes(s.steps[0].Directory).GetTenant())
	}
	refuse := func(actual uint64) syscall.Errno {
		result.TenantConflict = &metapb.TenantConflict{IsTransient: s.Tenants.isChanging(expected) || s.Tenants.isChanging(actual)}
		for _, label := range []uint64{actual, expected} {
			if s.Version.HasRequestedLabels() && s.Tenants.isChanging(label) {
				result.TenantConflict.ChangingTenant = label
			}
		}
		return syscall.EXDEV
	}
	for index, step := range s.steps {
		directory := s.getAttributes(step.Directory)
		if actual := s.Tenants.resolveLabel(directory.GetTenant()); directory != nil && !posix.IsCheckOnly(step) && actual != expected {
			errno := refuse(actual)
			if index == 0 {
				result.TenantConflict.DirectoryTenant = &actual
			}
			return errno
		}
	}
	for _, change := range changes {
		attributes := s.getAttributes(uint64(change.Inode))
		actual := s.Tenants.resolveLabel(attributes.GetTenant())
		if s.Tenants.isRoot(attributes) {
			if change.To == 0 || s.Tenant != 0 {
				return syscall.EBUSY
			}
			actual = 0 // The entry of a root belongs to no tenant.
		}
		if attributes != nil && change.To != 0 && actual != expected {
			return refuse(actual)
		}
	}
	// A tenant could otherwise give its new inode another label, in a shard that has none of the transaction's directories.
	if s.Tenant != 0 && s.claimant.Preparing != nil && expected != uint64(s.Tenant) {
		result.TenantConflict = &metapb.TenantConflict{DirectoryTenant: new(uint64(s.Tenant))}
		return syscall.EXDEV
	}
	return 0
}
