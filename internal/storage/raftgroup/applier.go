package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// MaxApplyBatchCount bounds the entries of one Apply call, and so how long a machine holds its lock.
const MaxApplyBatchCount = 256

// ApplyTask is one unit of work for the Applier of Handle. Raft's limit on
// unacknowledged committed entries bounds the tasks that are outstanding.
type ApplyTask struct {
	Handle *Handle
	// A task has a role, a snapshot, or any number of entries.
	entries []*raftpb.Entry
	// configuration is the result of the last of entries, if that is a configuration change.
	configuration *raftgrouppb.Configuration
	role          *Role
	snapshot      *StagedSnapshot
	// isAwaited makes the result of the run non-empty, so that the Node dispatches further entries.
	isAwaited bool
}

// MachineStore is an Applier's access to the state of its group.
type MachineStore interface {
	// GetReader returns the live state.
	GetReader() kv.Reader
	// ApplyBatch calls machine.Apply with a Batch that stores applied. It must not retain applied.
	ApplyBatch(machine StateMachine, entries []Entry, applied *raftgrouppb.AppliedState)
	// InstallSnapshot replaces the state, its applied state included, in one durable step.
	InstallSnapshot(snapshot *StagedSnapshot)
	// StartChecksum may hash the state as it is stored now, for Node.PublishChecksum.
	StartChecksum()
	// FinishCall reports an applied entry of Handle.ProposeCall. A call that was resent is reported for each of its entries.
	FinishCall(sequence uint64, entry Entry)
	// IsStoreFailure reports whether a panic's value follows from a failure of the disk, which stops the node.
	IsStoreFailure(value any) bool
}

// ApplyResult is what the Node must learn from one run of an Applier.
type ApplyResult struct {
	// Failure is set after a panic of the state machine. IsAborted is set then, and after a
	// failure of the disk. The Applier must not run again, and the machine must be closed.
	Failure   *Failure
	IsAborted bool

	isAwaited         bool
	installedSnapshot *StagedSnapshot
}

// IsEmpty reports whether Node.FinishApply may be omitted.
func (result ApplyResult) IsEmpty() bool { return result == ApplyResult{} }

// Applier drives the state machine of one replica. It may run on another goroutine than the Node.
type Applier struct {
	handle  *Handle
	machine StateMachine
	store   MachineStore
	applied *raftgrouppb.AppliedState
	role    Role
	// entries is the next batch, and calls lists this replica's calls in it.
	entries []Entry
	calls   []batchedCall
	// isFlushDue means that the stored state must contain the next batch: a checksum
	// is taken at its last entry, or a snapshot must carry its configuration.
	isFlushDue bool
}

type batchedCall struct {
	sequence uint64
	offset   int
}

// NewApplier takes a handle of Output.StartedReplicas.
func NewApplier(handle *Handle, machine StateMachine, store MachineStore) *Applier {
	return &Applier{handle: handle, machine: machine, store: store, applied: handle.initialState.CloneVT(), role: handle.initialRole}
}

// Restore loads the stored state, if the replica has one. It must precede Run.
func (applier *Applier) Restore() (result ApplyResult) {
	defer func() { applier.reportPanic(recover(), &result) }()
	if applier.applied.Index > 0 {
		applier.restoreMachine()
	}
	return result
}

// Run executes the next tasks of its handle. It skips those that remain when the replica stops.
func (applier *Applier) Run(tasks []ApplyTask) (result ApplyResult) {
	defer func() { applier.reportPanic(recover(), &result) }()
	for _, task := range tasks {
		switch {
		case applier.handle.isClosed():
			return result
		case task.snapshot != nil:
			applier.installSnapshot(task.snapshot)
			result.installedSnapshot = task.snapshot
		case task.role != nil:
			applier.changeRole(*task.role)
		default:
			applier.addEntries(task.entries, task.configuration)
			result.isAwaited = result.isAwaited || task.isAwaited
		}
	}
	applier.applyEntries()
	return result
}

func (applier *Applier) changeRole(role Role) {
	applier.applyEntries()
	if applier.role = role; applier.applied.Index > 0 {
		applier.machine.OnRoleChange(role)
	}
}

func (applier *Applier) addEntries(entries []*raftpb.Entry, configuration *raftgrouppb.Configuration) {
	for offset, entry := range entries {
		if applier.handle.isClosed() {
			return
		}
		if configuration != nil && offset == len(entries)-1 {
			applier.applied.Configuration, applier.isFlushDue = configuration, true
		}
		applier.addEntry(entry)
	}
}

func (applier *Applier) addEntry(entry *raftpb.Entry) {
	frame := getEntryFrame(entry)
	if frame.kind == entryKindCall && frame.call.nonce == applier.handle.nonce {
		applier.calls = append(applier.calls, batchedCall{frame.call.sequence, len(applier.entries)})
	}
	// One leader appended the entries of a term in order. An entry of another term may have replaced one in the initial log.
	precedesStart := entry.GetTerm() == applier.handle.initialLastTerm && entry.GetIndex() <= applier.handle.initialLastIndex
	applier.entries = append(applier.entries, Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: frame.data, PrecedesStart: precedesStart})
	applier.applied.Index, applier.applied.Term = entry.GetIndex(), entry.GetTerm()
	if frame.kind == entryKindChecksum {
		applier.isFlushDue = true
		applier.applyEntries()
		applier.store.StartChecksum()
	} else if len(applier.entries) == MaxApplyBatchCount {
		applier.applyEntries()
	}
}

func (applier *Applier) applyEntries() {
	if len(applier.entries) == 0 {
		return
	}
	applier.store.ApplyBatch(applier.machine, slices.Clip(applier.entries), applier.applied)
	if flusher, isFlusher := applier.machine.(Flusher); isFlusher && applier.isFlushDue {
		flusher.Flush()
	}
	applier.isFlushDue = false
	applier.handle.appliedIndex.Store(applier.applied.Index)
	for _, call := range applier.calls {
		applier.store.FinishCall(call.sequence, applier.entries[call.offset])
	}
	applier.calls, applier.entries = applier.calls[:0], clearSlice(applier.entries)
}

func (applier *Applier) restoreMachine() {
	applier.machine.Restore(applier.store.GetReader(), applier.applied.Index)
	applier.machine.OnRoleChange(applier.role)
	if observer, isObserver := applier.machine.(AppendObserver); isObserver {
		applier.handle.observer.Store(&observer)
	}
	applier.handle.appliedIndex.Store(applier.applied.Index)
}

func (applier *Applier) installSnapshot(snapshot *StagedSnapshot) {
	applier.applyEntries()
	applier.handle.observer.Store(nil)
	if applier.applied.Index > 0 {
		applier.machine.Suspend()
	}
	applier.store.InstallSnapshot(snapshot)
	applier.applied = snapshot.Applied.CloneVT()
	applier.restoreMachine()
}

// FinishApply takes a result of the Applier of handle.
func (node *Node) FinishApply(handle *Handle, result ApplyResult) {
	replica := handle.replica
	if replica.isStopped {
		return
	}
	replica.isDirty = replica.isDirty || result.isAwaited
	if result.installedSnapshot != nil && replica.isStateLost() {
		if result.Failure == nil {
			replica.slot.restartWithState()
		}
	} else if result.installedSnapshot != nil {
		replica.resetLogToSnapshot()
	}
	if result.Failure != nil {
		replica.slot.stopReplica()
		replica.slot.failure = result.Failure
	}
}
