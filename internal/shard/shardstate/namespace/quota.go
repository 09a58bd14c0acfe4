package namespace

import (
	"cmp"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// An operation whose caller still waits must fit the shard's ceiling. One whose call has returned must not fail, so the
// client buffers only within a WriteAllowance, and apply admits it above the ceiling. That excess is the overdraft.
const (
	// An allowance is at most 1/allowanceDivisor of the limit, but that bound lies between these sizes, in bytes.
	allowanceDivisor                     = 32
	minAllowanceBound, maxAllowanceBound = 1 << 20, 128 << 20
	// A replica accepts a create before its commit only while the ceiling admits minInodeHeadroom more.
	minInodeHeadroom = 128
	// An operation of a tenant's certificate waits while it would raise a shard's overdraft above these. It never fails for that,
	// since the shard cannot tell a client that ignores its allowance from very many that have used theirs.
	maxByteOverdraft, maxInodeOverdraft = 32 * maxAllowanceBound, 1 << 16
)

func getAllowanceBound(limit uint64) uint64 {
	return min(max(limit/allowanceDivisor, minAllowanceBound), maxAllowanceBound)
}

// GetWriteAllowance returns the allowance for a file, or for a new file in a directory. It is nil outside tenants.
// A tenant without a limit on bytes has one too, which bounds the overshoot of its first limit.
func (tenants *Tenants) GetWriteAllowance(store kv.Reader, session volume.SessionID, inode volume.InodeID) *metapb.WriteAllowance {
	if tenants.IsEmpty() {
		return nil
	}
	record := readInode(store, inode)
	if record == nil {
		return nil
	}
	attributes := record.Attributes
	row := tenants.GetRow(attributes.Tenant)
	if row == nil {
		return nil
	}
	size := uint64(maxAllowanceBound)
	if share := row.Settings.Bytes; share != nil {
		size = min(share.Ceiling-min(share.Ceiling, row.ByteCount), getAllowanceBound(share.Limit))
	}
	return &metapb.WriteAllowance{
		Tenant: attributes.Tenant, Size: size, FileSize: attributes.Size, HasReservation: hasReservation(record.Reservations, uint64(session)),
	}
}

// ListLoweredLimits returns the tenants whose allowances command is about to lower: it activates them, or sets or lowers their
// limit on bytes. command may be nil.
func (tenants *Tenants) ListLoweredLimits(command *metapb.TenantCommand) (ids []uint64) {
	for _, settings := range command.GetSettings() {
		current := tenants.GetRow(settings.GetId()).GetSettings()
		isLowered := settings.GetBytes() != nil && (current.GetBytes() == nil || settings.Bytes.Limit < current.Bytes.Limit)
		if isLowered || settings.GetIsActive() && !current.GetIsActive() {
			ids = append(ids, settings.Id)
		}
	}
	return ids
}

// HasInodeHeadroom reports whether a create with label may be accepted, while up to pendingCount others are not applied yet.
func (tenants *Tenants) HasInodeHeadroom(label uint64, pendingCount int) bool {
	row := tenants.GetRow(label)
	share := row.GetSettings().GetInodes()
	return share == nil || row.InodeCount+uint64(pendingCount)+minInodeHeadroom <= share.Ceiling
}

// growth is an upper bound on what an operation adds to the usage of a label.
type growth struct {
	label                 uint64
	byteCount, inodeCount uint64
	// refillByteCount is the part of byteCount that is subject only to the limit of the overdraft.
	refillByteCount uint64
	// isAccepted is set if the client's call has returned.
	isAccepted bool
	// mayCreate is also set if inodeCount is 0 because the name exists, since the operation may replace that.
	mayCreate bool
}

// checkQuota fails an operation that exceeds a limit with EDQUOT, and blocks one that only exceeds a ceiling or an outdated maximum.
// An operation whose call has returned is subject only to the limits of the overdraft.
func (m *mutation) checkQuota(operation *metapb.NamespaceOperation) syscall.Errno {
	if m.Tenants.IsEmpty() {
		return 0
	}
	added := m.estimateGrowth(operation)
	row := m.Tenants.GetRow(added.label)
	if row == nil {
		return 0
	}
	byteErrno, inodeErrno := m.checkGrowth(row, added)
	if byteErrno == 0 && inodeErrno == 0 {
		return 0
	}
	row = m.editTenantRow(added.label, row)
	row.ByteDemand, row.InodeDemand = getDemands(row, added, byteErrno, inodeErrno)
	m.saveTenantRow(row)
	if byteErrno == syscall.EDQUOT || inodeErrno == syscall.EDQUOT {
		return syscall.EDQUOT
	}
	m.isAwaitingCeiling = true
	return errBlocked
}

// checkGrowth returns 0, errBlocked or EDQUOT for each limit of row. It changes nothing.
func (m *mutation) checkGrowth(row *metapb.TenantRow, added growth) (byteErrno, inodeErrno syscall.Errno) {
	if !added.isAccepted {
		byteErrno = m.checkShare(row, row.Settings.Bytes, row.ByteCount, added.byteCount-added.refillByteCount)
		inodeErrno = m.checkShare(row, row.Settings.Inodes, row.InodeCount, added.inodeCount)
	}
	if m.Tenant != 0 && byteErrno == 0 && added.byteCount > 0 {
		byteErrno = checkOverdraft(row.Settings.Bytes, row.ByteCount+added.byteCount, maxByteOverdraft)
	}
	if m.Tenant != 0 && inodeErrno == 0 && added.mayCreate {
		// Each intent may create an inode, and its resolution cannot wait.
		inodeErrno = checkOverdraft(row.Settings.Inodes, row.InodeCount+m.usage.QueueLengths[metapb.Queue_QUEUE_INTENTS]+1, maxInodeOverdraft)
	}
	return byteErrno, inodeErrno
}

// getDemands returns the demands of row after checkGrowth has returned these errnos.
// A refusal is a demand too, since the maximum may be outdated. The smallest demand is the likeliest to fit.
func getDemands(row *metapb.TenantRow, added growth, byteErrno, inodeErrno syscall.Errno) (byteDemand, inodeDemand uint64) {
	byteDemand, inodeDemand = row.ByteDemand, row.InodeDemand
	// A refill that needs no share can still be blocked by the overdraft.
	if needed := cmp.Or(added.byteCount-added.refillByteCount, added.byteCount); byteErrno != 0 && (byteDemand == 0 || needed < byteDemand) {
		byteDemand = needed
	}
	if inodeErrno != 0 {
		inodeDemand = 1
	}
	return byteDemand, inodeDemand
}

// checkShare checks the growth of usage by added against share, which is one of row's and may be nil.
func (m *mutation) checkShare(row *metapb.TenantRow, share *metapb.QuotaShare, usage, added uint64) syscall.Errno {
	isMaximumCurrent := !m.Version.RefusesByCurrentUsage() || m.FirstBlockedIndex != 0 && row.Settings.ObservedIndex >= m.FirstBlockedIndex
	switch total := usage + added; {
	case share == nil || added == 0 || total <= share.Ceiling:
		return 0
	case total <= share.Maximum:
		return errBlocked
	case !isMaximumCurrent && (total <= share.Limit || m.hasReservations()):
		// Another shard may have freed space, or the end of a reservation, which no call awaits, may be on its way.
		return errBlocked
	}
	return syscall.EDQUOT
}

func checkOverdraft(share *metapb.QuotaShare, total, maxOverdraft uint64) syscall.Errno {
	if share != nil && total > share.Ceiling+maxOverdraft {
		return errBlocked
	}
	return 0
}

func (m *mutation) estimateGrowth(operation *metapb.NamespaceOperation) growth {
	if transaction := operation.GetTransaction(); m.isLocal(volume.InodeID(transaction.GetNewInode().GetInode())) && len(transaction.Entries) > 0 {
		step := transaction.Entries[0]
		if m.isLocal(volume.InodeID(step.GetDirectory())) {
			return m.estimateNewInode(step.Directory, step.Name)
		}
		return growth{label: transaction.Tenant, inodeCount: 1, mayCreate: true}
	}
	write := operation.GetWrite()
	var added growth
	var size, chargedSize uint64
	var reservations []*metapb.SizeReservation
	if create := write.GetCreate(); create != nil {
		added = m.estimateNewInode(create.Directory, create.Name)
		added.isAccepted = m.AcceptanceIndex != 0
	} else if write != nil && (changesContent(write) || write.Writer.GetReservedAppendSize() > 0) {
		if file := readInode(m.store, m.selectOperand(write.Inode)); file != nil {
			added, size, chargedSize = growth{label: file.Attributes.Tenant, isAccepted: write.Fence.GetIsBuffered()}, file.Attributes.Size, file.ChargedSize
			reservations = m.planReservations(file, write, getFinalSize(size, write))
		}
	}
	// A larger file fails with EFBIG.
	if finalSize := getFinalSize(size, write); finalSize <= volume.MaxFileSize {
		added.byteCount = max(getReservedSize(finalSize, reservations), chargedSize) - chargedSize
	}
	if m.Version.HasRefillRanges() {
		added.refillByteCount = write.GetRefill().GetOverlap(chargedSize, chargedSize+added.byteCount)
	}
	return added
}

// freeExcess returns NamespaceResult.freed_excess_size for write, which is about to apply to file and leave reservations.
// It takes that much out of the shard's share at once, so that no other file uses it before the next division.
func (m *mutation) freeExcess(file *inodeRecord, write *metapb.Write, reservations []*metapb.SizeReservation) uint64 {
	if !write.ReportsFreedExcess || !m.Version.HasRefillRanges() {
		return 0
	}
	row := m.Tenants.GetRow(file.Attributes.Tenant)
	share := row.GetSettings().GetBytes()
	if share == nil {
		return 0
	}
	size, finalSize := getReservedSize(file.Attributes.Size, file.Reservations), getReservedSize(getFinalSize(file.Attributes.Size, write), reservations)
	// While a Write is pending, the charged size still includes what earlier truncations have freed.
	usage := row.ByteCount - file.ChargedSize + min(size, file.ChargedSize)
	freedSize := min(size-min(size, finalSize), usage-min(usage, share.Maximum-min(share.Maximum, share.Excess)))
	if lowering := min(freedSize, share.Excess, share.Maximum); lowering > 0 {
		row = m.editTenantRow(file.Attributes.Tenant, row)
		row.Settings = row.Settings.CloneVT()
		share = row.Settings.Bytes
		share.Excess, share.Maximum, share.Ceiling = share.Excess-lowering, share.Maximum-lowering, min(share.Ceiling, share.Maximum-lowering)
		m.saveTenantRow(row)
	}
	return freedSize
}

// estimateNewInode counts no inode at the ceiling if the name exists, so that the operation fails or binds as it does without a quota.
func (m *mutation) estimateNewInode(directory uint64, name []byte) growth {
	attributes, _ := GetAttributes(m.store, volume.InodeID(directory))
	added := growth{label: attributes.GetTenant(), mayCreate: true}
	row := m.Tenants.GetRow(added.label)
	if share := row.GetSettings().GetInodes(); share != nil && (row.InodeCount < share.Ceiling || loadEntry(m.store, volume.InodeID(directory), string(name)).Inode == 0) {
		added.inodeCount = 1
	}
	return added
}

// getFinalSize returns the size of a file of size bytes after write, which may be nil.
func getFinalSize(size uint64, write *metapb.Write) uint64 {
	if write != nil && write.TruncateSize != nil {
		size = *write.TruncateSize
	}
	if !write.GetAllocation().GetKeepsSize() {
		size = max(size, write.GetAllocation().GetEnd())
	}
	for _, extent := range write.GetExtents() {
		size = max(size, extent.GetOffset()+uint64(extent.GetLength()))
	}
	for _, extent := range write.GetAppends() {
		size += uint64(extent.GetLength())
	}
	return size
}
