package namespace

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/shard/shardstate/changelog"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// A transaction with several participants is committed exactly when each has
// prepared it. There is no coordinator record: any process can learn the outcome by
// querying all participants, because each answer is final.
//
//   - A participant that has not prepared logs a refusal, and then never prepares.
//   - A participant that has committed remembers it until all others have resolved.
//   - A participant that has discarded its intent answers like one that never prepared.

func (m *mutation) applyTransaction(transaction *metapb.Transaction, result *metapb.NamespaceResult) syscall.Errno {
	if errno := checkTransactionFormat(transaction, m.Version); errno != 0 {
		return errno
	}
	participants := posix.GetParticipants(transaction)
	if !slices.Contains(participants, m.Shard) {
		return syscall.EINVAL
	}
	result.Inode = transaction.NewInode.GetInode()
	if transaction.IsReservation {
		return m.reserveNames(transaction, result)
	}
	staged := &stage{mutation: m, transaction: transaction, claimant: &metapb.Claimant{Reservation: transaction.Reservation}}
	if len(participants) > 1 {
		return m.prepare(staged, result)
	}
	errno := staged.build(result)
	if errno == 0 {
		staged.flush()
	}
	return errno
}

func (m *mutation) prepare(staged *stage, result *metapb.NamespaceResult) syscall.Errno {
	transaction := staged.transaction
	if errno := m.checkNewIntent(transaction.Id); errno != 0 {
		return errno
	}
	staged.claimant.Preparing, staged.claimant.IsOrdered = transaction.Id, transaction.IsOrdered
	if errno := staged.build(result); errno != 0 {
		result.IsNameReserved = m.checker.isReserved
		return errno
	}
	m.announceChanges(staged.claims...)
	m.addIntent(transaction, staged.claims)
	staged.recordPrepare()
	return 0
}

func (m *mutation) checkNewIntent(id *metapb.TransactionID) syscall.Errno {
	if id == nil || m.loadTransaction(id) != nil {
		return syscall.EINVAL
	}
	// Fencing the session in the ID must end all prepares of the transaction.
	if id.Session != uint64(m.Session) {
		return syscall.EIO
	}
	if _, isRefused := kv.Get(m.store, makeTransactionKey(tableRefusals, id)); isRefused {
		return syscall.EAGAIN
	}
	return 0
}

func (m *mutation) addIntent(transaction *metapb.Transaction, claims []claim) {
	intent := &metapb.TransactionRecord{State: metapb.TransactionState_TRANSACTION_STATE_PREPARED, Transaction: transaction, Index: m.Index, Time: m.now}
	for _, claim := range claims {
		m.lockKey(transaction, claim)
		intent.Claims = append(intent.Claims, claim.encode())
	}
	m.saveIntent(intent)
}

func (m *mutation) saveIntent(intent *metapb.TransactionRecord) {
	kv.SetMessage(m.store, makeTransactionKey(tableIntents, intent.Transaction.Id), intent)
	m.enqueue(newTransactionItem(metapb.Queue_QUEUE_INTENTS, intent.Transaction))
}

func newTransactionItem(queue metapb.Queue, transaction *metapb.Transaction) *metapb.QueueItem {
	item := &metapb.QueueItem{Queue: queue, Transaction: transaction.Id}
	for _, shard := range posix.GetParticipants(transaction) {
		item.Participants = append(item.Participants, uint32(shard))
	}
	return item
}

// loadTransaction returns the intent or the committed outcome, or nil.
func (m *mutation) loadTransaction(id *metapb.TransactionID) *metapb.TransactionRecord {
	record := &metapb.TransactionRecord{}
	if !kv.GetMessage(m.store, makeTransactionKey(tableIntents, id), record) {
		return nil
	}
	return record
}

// applyKeepAlive moves intents to the end of their queue, by which recovery tells their age.
func (m *mutation) applyKeepAlive(keepAlive *metapb.KeepAlive) {
	for _, number := range keepAlive.Numbers {
		id := &metapb.TransactionID{Session: uint64(m.Session), Number: number}
		intent := m.loadTransaction(id)
		if intent.GetState() != metapb.TransactionState_TRANSACTION_STATE_PREPARED {
			continue
		}
		m.dequeue(&metapb.QueueItem{Queue: metapb.Queue_QUEUE_INTENTS, Index: intent.Index, Transaction: id})
		intent.Index = m.Index
		m.saveIntent(intent)
	}
}

// applyClientResolution also drops the refusal: a client resolves a transaction
// only after each of its prepares has a result, so none can apply later.
func (m *mutation) applyClientResolution(resolution *metapb.Resolution) syscall.Errno {
	if resolution.Id.GetSession() != uint64(m.Session) {
		return syscall.EPERM
	}
	m.resolve(resolution)
	if !resolution.IsCommitted {
		kv.Delete(m.store, makeTransactionKey(tableRefusals, resolution.Id))
	}
	return 0
}

func (m *mutation) resolve(resolution *metapb.Resolution) {
	id := resolution.GetId()
	intent := m.loadTransaction(id)
	if intent.GetState() != metapb.TransactionState_TRANSACTION_STATE_PREPARED {
		return
	}
	claims := decodeClaims(intent.Claims)
	if resolution.IsCommitted && !intent.Transaction.IsReservation {
		m.commitIntent(intent)
	} else {
		m.announceChanges(claims...)
		kv.Delete(m.store, makeTransactionKey(tableIntents, id))
		m.ChangeLog.ResolveIntent(m.Index, getIntentID(id), changelog.StatusAborted)
	}
	for _, claim := range claims {
		m.unlockKey(id, claim.key)
	}
	m.dequeue(&metapb.QueueItem{Queue: metapb.Queue_QUEUE_INTENTS, Index: intent.Index, Transaction: id})
}

func (m *mutation) commitIntent(intent *metapb.TransactionRecord) {
	// Inodes get the times that the prepare reported to the client.
	entryTime := m.now
	m.now = intent.Time
	staged := &stage{mutation: m, transaction: intent.Transaction, isResolving: true}
	if errno := staged.build(&metapb.NamespaceResult{}); errno != 0 {
		panicCorrupt("transaction %v no longer applies despite its locks: %v", intent.Transaction.Id, errno)
	}
	m.now = entryTime
	// Other names of a directory may have changed since the prepare, and its times must not go back.
	for _, directory := range staged.directories {
		m.touchContent(directory)
	}
	staged.flush()
	outcome := &metapb.TransactionRecord{State: metapb.TransactionState_TRANSACTION_STATE_COMMITTED}
	kv.SetMessage(m.store, makeTransactionKey(tableIntents, intent.Transaction.Id), outcome)
	m.enqueue(newTransactionItem(metapb.Queue_QUEUE_OUTCOMES, intent.Transaction))
}

// query announces the keys of an intent again, so that its answer is not
// released before the prepare is. Otherwise recovery could make one half of a
// rename visible while some client still caches the other half.
func (m *mutation) query(id *metapb.TransactionID) metapb.TransactionState {
	if record := m.loadTransaction(id); record != nil {
		m.announceChanges(decodeClaims(record.GetClaims())...)
		return record.State
	}
	if !m.IsFenced(volume.SessionID(id.GetSession())) {
		kv.Set(m.store, makeTransactionKey(tableRefusals, id), nil)
	}
	return metapb.TransactionState_TRANSACTION_STATE_ABORTED
}

// PurgeSession deletes the records that only guard against a session's late
// operations. The session must be fenced. Recovery decides its intents and uploads.
func PurgeSession(store kv.Writer, session volume.SessionID) {
	deletePrefix(store, makeKey(tableRefusals, uint64(session)))
	deletePrefix(store, makeKey(tableRollbacks, uint64(session)))
	kv.Delete(store, makeKey(tableSweepLowWatermarks, uint64(session)))
}
