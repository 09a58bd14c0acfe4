package namespace

import (
	"bytes"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// maxAssignmentRowCount bounds the directories and entries that the scans of one command visit, and the cursors that a removal deletes.
const maxAssignmentRowCount = 1024

// ApplyTenantCommand executes a command of the control leader. ctx.Tenants must not be nil.
func ApplyTenantCommand(ctx *Context, store kv.Writer, command *metapb.TenantCommand) (*metapb.TenantResult, syscall.Errno) {
	if !ctx.Version.HasAccessControl() || command.GetFence() == nil {
		return nil, syscall.EINVAL
	}
	last, fence := &metapb.TenantFence{}, command.Fence
	kv.GetMessage(store, makeKey(tableTenantFence), last)
	if fence.Epoch < last.Epoch || fence.Epoch == last.Epoch && (fence.Nonce != last.Nonce || fence.Sequence < last.Sequence) {
		return &metapb.TenantResult{Epoch: last.Epoch}, syscall.ESTALE
	}
	if ctx.Snapshots.IsFrozen() && len(command.Steps) > 0 {
		return nil, syscall.EAGAIN
	}
	kv.SetMessage(store, makeKey(tableTenantFence), fence)
	m, result := newMutation(ctx, store), &metapb.TenantResult{Epoch: fence.Epoch}
	for _, settings := range command.Settings {
		if settings.GetId() != 0 {
			result.Rows = append(result.Rows, m.applyTenantSettings(settings.CloneVT()))
		}
	}
	for _, id := range command.Removals {
		if row := m.removeTenant(id); row != nil {
			result.Rows = append(result.Rows, row)
		}
	}
	for _, step := range command.Steps {
		result.Assignments = append(result.Assignments, m.applyAssignmentStep(step, max(maxAssignmentRowCount/len(command.Steps), 2)))
	}
	if command.ListsRows {
		result.Rows = m.Tenants.ListRows(0)
	}
	return result, 0
}

func (m *mutation) applyTenantSettings(settings *metapb.TenantSettings) *metapb.TenantRow {
	row := m.editTenantRow(settings.Id, m.Tenants.GetRow(settings.Id))
	row.Settings, row.ByteDemand, row.InodeDemand = settings, 0, 0
	m.saveTenantRow(row)
	return row
}

// removeTenant returns the row if cursors are left for another command.
func (m *mutation) removeTenant(id uint64) *metapb.TenantRow {
	keys, _ := m.loadAssignmentCursors(id, maxAssignmentRowCount)
	for _, key := range keys {
		m.store.Delete(key)
	}
	if len(keys) < maxAssignmentRowCount {
		delete(m.Tenants.rows, id)
		m.store.Delete(makeKey(tableTenants, id))
	}
	return m.Tenants.GetRow(id)
}

func (m *mutation) loadAssignmentCursors(tenant uint64, limit int) (keys, values [][]byte) {
	prefix := makeKey(tableAssignmentCursors, tenant)
	return loadRows(m.store, prefix, kv.GetPrefixEnd(prefix), limit)
}

// assignment labels an existing tree while it is in use, in one pass from the top down.
//
// A directory gets its label before it is listed, and new inodes inherit that. checkLabels refuses to move an unlabelled inode
// into, out of or within a labelled directory, and a labelled one into an unlabelled directory. So no inode evades the pass.
// A client that meets such a refusal labels the inodes that it needs with applyLabelInode.
type assignment struct {
	*mutation
	tenant uint64
	result *metapb.AssignmentResult
}

func (m *mutation) applyAssignmentStep(step *metapb.AssignmentStep, rowBudget int) *metapb.AssignmentResult {
	current := assignment{m, step.GetTenant(), &metapb.AssignmentResult{}}
	if !m.Tenants.isChanging(current.tenant) {
		return current.result
	}
	for _, inode := range step.Inodes {
		current.labelInode(volume.InodeID(inode))
	}
	for _, page := range step.FinishedPages {
		current.advanceCursor(page)
	}
	if step.Scans {
		current.scanDirectories(rowBudget)
		current.result.RequestedLabelCount = m.Tenants.GetRow(current.tenant).RequestedLabelCount
	}
	return current.result
}

// applyLabelInode does now what the scan of the parent would do later. The parent keeps its label, and no intent moves the inode,
// so the inode is in the tenant's tree, and checkLabels keeps it there. The certificate of a tenant is not trusted about the parent.
func (m *mutation) applyLabelInode(request *metapb.LabelInode, result *metapb.NamespaceResult) syscall.Errno {
	if m.Tenant != 0 {
		return syscall.EPERM
	}
	record, errno := m.loadOperand(request.Inode)
	if errno != 0 {
		return errno
	}
	if errno := m.checkClaims(nil, newExclusiveClaim(volume.InodeKey(record.id()))); errno != 0 {
		return errno
	}
	label := m.Tenants.resolveLabel(record.Attributes.Tenant)
	if label != 0 && label == request.Tenant {
		return 0
	}
	isEntry := request.Parent != 0 && record.Attributes.Parent == request.Parent && record.Attributes.LinkCount > 0
	if label != 0 || !isEntry || !m.Tenants.isChanging(request.Tenant) {
		return syscall.EAGAIN
	}
	if IsForeign(m.store, volume.TenantID(request.Tenant), request.Parent) {
		return syscall.EAGAIN
	}
	row := m.editTenantRow(request.Tenant, m.Tenants.GetRow(request.Tenant))
	row.RequestedLabelCount++
	m.saveTenantRow(row)
	assignment{m, request.Tenant, &metapb.AssignmentResult{}}.labelInode(record.id())
	result.Inodes = append(result.Inodes, loadInode(m.store, record.id()).Attributes)
	return 0
}

func (a assignment) labelInode(inode volume.InodeID) {
	record := loadInode(a.store, inode)
	if record != nil && record.Attributes.Tenant == a.tenant {
		return
	}
	isRoot := a.Tenants.GetRow(a.tenant).Settings.Root == uint64(inode)
	switch {
	case (record == nil || isRoot) && IsBlocked(a.store, volume.InodeKey(inode)):
		a.result.UndecidedInodes = append(a.result.UndecidedInodes, uint64(inode))
	case isRoot && checkDirectory(record) != 0:
		a.result.IsRootMissing = true
	case record == nil:
	case a.Tenants.resolveLabel(record.Attributes.Tenant) != 0:
		a.result.ConflictingInode, a.result.ConflictingTenant = uint64(inode), record.Attributes.Tenant
	default:
		a.Observer.BeforeChange(volume.InodeKey(inode))
		record.Attributes.Tenant, record.Attributes.Version, record.ChargedSize = a.tenant, a.Index, 0
		a.addTenantUsage(a.tenant, 0, 1)
		a.saveInode(record)
		if posix.IsDirectory(record.fileType()) {
			kv.SetMessage(a.store, makeKey(tableAssignmentCursors, a.tenant, uint64(inode)), &metapb.AssignmentCursor{Index: a.Index})
		}
	}
}

func (a assignment) advanceCursor(page *metapb.AssignmentPage) {
	key, cursor := makeKey(tableAssignmentCursors, a.tenant, page.GetDirectory()), &metapb.AssignmentCursor{}
	switch isFound := kv.GetMessage(a.store, key, cursor); {
	case !isFound:
	case page.IsEnd:
		a.store.Delete(key)
	case bytes.Compare(page.LastName, cursor.AfterName) > 0:
		cursor.AfterName = page.LastName
		kv.SetMessage(a.store, key, cursor)
	}
}

// scanDirectories reads one page of each labelled directory, including those that it labels, until rowBudget is used.
func (a assignment) scanDirectories(rowBudget int) {
	isVisited := map[volume.InodeID]bool{}
	for hasProgress := true; hasProgress; {
		keys, values := a.loadAssignmentCursors(a.tenant, len(isVisited)+max(rowBudget, 1))
		a.result.IsFinished, hasProgress = len(keys) == 0, false
		for index, key := range keys {
			if directory := volume.InodeID(getKeyNumber(key, 1)); !isVisited[directory] && rowBudget > 0 {
				cursor := &metapb.AssignmentCursor{}
				kv.Decode(key, values[index], cursor)
				isVisited[directory], hasProgress = true, true
				rowBudget -= 1 + a.scanPage(directory, cursor, rowBudget)
			}
		}
	}
}

// scanPage labels the local inodes of the next entries, and returns their number. The cursor stays until the remote ones have labels.
func (a assignment) scanPage(directory volume.InodeID, cursor *metapb.AssignmentCursor, limit int) (entryCount int) {
	// An intent from before the label can still move an unlabelled inode.
	if index, isBlocked := GetBlockingIndex(a.store, volume.ListingKey(directory)); isBlocked && index < cursor.Index {
		return 0
	}
	entries, isEnd, errno := ReadDirectory(a.store, directory, string(cursor.AfterName), limit)
	page := &metapb.AssignmentPage{Directory: uint64(directory), IsEnd: isEnd || errno != 0}
	for _, entry := range entries {
		if page.LastName = entry.Name; a.isLocal(volume.InodeID(entry.Inode)) {
			a.labelInode(volume.InodeID(entry.Inode))
		} else {
			page.RemoteInodes = append(page.RemoteInodes, entry.Inode)
		}
	}
	// The cursor also stays at a conflict, so that a lost result cannot hide it.
	if len(page.RemoteInodes) > 0 {
		a.result.Pages = append(a.result.Pages, page)
	} else if a.result.ConflictingInode == 0 {
		a.advanceCursor(page)
	}
	return len(entries)
}
