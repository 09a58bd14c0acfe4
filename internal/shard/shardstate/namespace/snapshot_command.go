package namespace

import (
	"bytes"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/storage/kv"
)

const (
	// freezeRenewalCount is the length of a freeze without a seal: about 1 s while three regions renew their leases.
	freezeRenewalCount = 12
	// maxDeletionRowCount bounds the patches and retained items that one DeletionStep visits.
	maxDeletionRowCount = 1024
)

// ApplySnapshotCommand executes a command of the control leader. ctx.Snapshots must not be nil.
func ApplySnapshotCommand(ctx *Context, store kv.Writer, command *metapb.SnapshotCommand) (*metapb.SnapshotResult, syscall.Errno) {
	if !ctx.Version.HasSnapshots() || command.GetKind() != nil && !command.GetId().IsValid() {
		return nil, syscall.EINVAL
	}
	m, result := newMutation(ctx, store), &metapb.SnapshotResult{}
	var errno syscall.Errno
	switch kind := command.GetKind().(type) {
	case *metapb.SnapshotCommand_Freeze:
		errno = m.applyFreeze(command.Id, result)
	case *metapb.SnapshotCommand_Seal:
		errno = m.applySeal(command.Id, kind.Seal)
	case *metapb.SnapshotCommand_DeletionStep:
		result.IsDeleted = m.applyDeletionStep(command.Id.Number)
	}
	m.saveUsage()
	if command.GetKind() == nil || command.GetSeal() != nil {
		result.Snapshots = m.Snapshots.describeSnapshots(store, command.GetId())
	}
	result.HighestNumber = m.Snapshots.stored.HighestNumber
	return result, errno
}

// isFrozenFor reports whether the freeze of the snapshot with this number lasts.
func (catalog *Catalog) isFrozenFor(number uint64) bool {
	return catalog.IsFrozen() && catalog.stored.HighestNumber == number
}

// AgeFreeze follows each renewal of a region lease, and ends a freeze whose seal is overdue.
func (catalog *Catalog) AgeFreeze(store kv.Writer) {
	if catalog.IsFrozen() {
		catalog.stored.FreezeRenewalCount--
		catalog.save(store)
	}
}

// applyFreeze freezes once for each number, so the transactions that it reports are those at the seal.
func (m *mutation) applyFreeze(id *metapb.SnapshotID, result *metapb.SnapshotResult) syscall.Errno {
	if catalog := m.Snapshots; id.Number > catalog.stored.HighestNumber {
		catalog.stored.HighestNumber, catalog.stored.FreezeRenewalCount = id.Number, freezeRenewalCount
		catalog.save(m.store)
	} else if !catalog.isFrozenFor(id.Number) {
		return syscall.ESTALE
	}
	m.store.Scan(makeKey(tableIntents), makeKey(tableIntents+1), func(key, value []byte) bool {
		record := &metapb.TransactionRecord{}
		transaction := &metapb.TransactionID{Session: getKeyNumber(key, 0), Number: getKeyNumber(key, 1)}
		if kv.Decode(key, value, record); record.State == metapb.TransactionState_TRANSACTION_STATE_COMMITTED {
			result.CommittedTransactions = append(result.CommittedTransactions, transaction)
		} else if !record.Transaction.IsReservation {
			intent := &metapb.ReportedIntent{Id: transaction}
			for _, shard := range posix.GetParticipants(record.Transaction) {
				intent.Participants = append(intent.Participants, uint32(shard))
			}
			result.Intents = append(result.Intents, intent)
		}
		return true
	})
	return 0
}

func (m *mutation) applySeal(id *metapb.SnapshotID, seal *metapb.Seal) syscall.Errno {
	catalog := m.Snapshots
	if catalog.findSnapshot(id) != nil {
		return 0
	}
	if !catalog.isFrozenFor(id.Number) {
		return syscall.ESTALE
	}
	patcher, isCommitted := m.newPatchMutation(id.Number), map[[2]uint64]bool{}
	for _, transaction := range seal.GetCommittedTransactions() {
		intent, key := m.loadTransaction(transaction), [2]uint64{transaction.GetSession(), transaction.GetNumber()}
		if intent.GetState() == metapb.TransactionState_TRANSACTION_STATE_PREPARED && !intent.Transaction.IsReservation &&
			!isCommitted[key] {
			isCommitted[key] = true
			patcher.commitIntent(intent)
		}
	}
	kept := &metapb.KeptSnapshot{
		Id: id, SealIndex: m.Index, InodeCount: m.usage.InodeCount + patcher.usage.InodeCount, ByteCount: m.usage.ByteCount,
	}
	catalog.stored.Snapshots = append(catalog.stored.Snapshots, kept)
	catalog.stored.Epoch, catalog.stored.FreezeRenewalCount = id.Number+1, 0
	catalog.save(m.store)
	return 0
}

// applyDeletionStep reports whether nothing of the snapshot is left. From its first step on, the snapshot retains nothing.
func (m *mutation) applyDeletionStep(number uint64) (isDeleted bool) {
	catalog := &m.Snapshots.stored
	defer m.Snapshots.save(m.store)
	if number >= catalog.HighestNumber {
		catalog.HighestNumber, catalog.FreezeRenewalCount = number, 0
	}
	if index := slices.IndexFunc(catalog.Snapshots, func(kept *metapb.KeptSnapshot) bool { return kept.Id.Number == number }); index >= 0 {
		catalog.Snapshots = slices.Delete(catalog.Snapshots, index, index+1)
		catalog.Deletions = append(catalog.Deletions, &metapb.SnapshotDeletion{Number: number, Cursor: makeKey(tableRetained, number+1)})
	}
	index := slices.IndexFunc(catalog.Deletions, func(deletion *metapb.SnapshotDeletion) bool { return deletion.Number == number })
	if index < 0 {
		return true
	}
	if !m.deletePatches(number) || !m.releaseRetainedItems(catalog.Deletions[index]) {
		return false
	}
	catalog.Deletions = slices.Delete(catalog.Deletions, index, index+1)
	return true
}

// loadRows returns copies of up to limit rows of [start, end).
func loadRows(store kv.Reader, start, end []byte, limit int) (keys, values [][]byte) {
	store.Scan(start, end, func(key, value []byte) bool {
		keys, values = append(keys, bytes.Clone(key)), append(values, bytes.Clone(value))
		return len(keys) < limit
	})
	return keys, values
}

// deletePatches reports whether it has deleted the last patch of a snapshot.
func (m *mutation) deletePatches(number uint64) (isFinished bool) {
	keys, _ := loadRows(m.store, makeKey(tablePatches, number), makeKey(tablePatches, number+1), maxDeletionRowCount)
	for _, key := range keys {
		m.store.Delete(key)
	}
	return len(keys) < maxDeletionRowCount
}

// releaseRetainedItems frees the next items that no kept snapshot needs, and reports whether the
// deletion has visited all. The next kept snapshot needs every item that died after it and that the deleted one needed.
func (m *mutation) releaseRetainedItems(deletion *metapb.SnapshotDeletion) (isFinished bool) {
	end := makeKey(tableRetained + 1)
	if later := m.Snapshots.listSnapshotsFrom(getKeyNumber(deletion.Cursor, 0)); len(later) > 0 {
		end = makeKey(tableRetained, later[0].Id.Number+1)
	}
	retainedKeys, values := loadRows(m.store, deletion.Cursor, end, maxDeletionRowCount)
	for index, retainedKey := range retainedKeys {
		item := &metapb.RetainedItem{}
		kv.Decode(retainedKey, values[index], item)
		deletion.Cursor = append(slices.Clip(retainedKey), 0)
		death, key := splitRetainedKey(retainedKey)
		if m.Snapshots.isCovered(item.Birth, death) {
			continue
		}
		m.store.Delete(retainedKey)
		m.changeRetainedSize(death, -int64(item.Size))
		if item.Chunk != nil {
			m.enqueueGarbage(item.Chunk)
		} else {
			m.store.Delete(makeHistoryKey(key, death))
		}
	}
	return len(retainedKeys) < maxDeletionRowCount
}
