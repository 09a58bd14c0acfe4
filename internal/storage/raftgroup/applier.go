package raftgroup

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// maxApplyBatchCount bounds the entries of one Apply call, and so how long a machine holds its lock.
const maxApplyBatchCount = 256

// applyTask is one unit of work for an applier. Exactly one of entry, role and snapshot is set.
type applyTask struct {
	entry *raftpb.Entry
	// configuration is the result of entry, if that is a configuration change.
	configuration *raftgrouppb.Configuration
	role          *Role
	snapshot      *stagedSnapshot
}

// applier drives one state machine on its own goroutine. Raft's limit on
// unacknowledged committed entries bounds its queue.
type applier struct {
	host     *Host
	handle   *groupHandle
	keyspace kv.Keyspace
	tasks    *queue[applyTask]
	// appliedIndex is 0 until the machine has been restored.
	appliedIndex atomic.Uint64
	// observer is set while the machine is restored and implements AppendObserver.
	observer atomic.Pointer[AppendObserver]
	// onDrained, if set, is run on the event loop when the queue next drains.
	onDrained atomic.Pointer[func()]
	// stopped is closed once the machine is closed.
	stopped chan struct{}

	// The remaining fields belong to the goroutine.
	machine StateMachine
	applied *raftgrouppb.AppliedState
	role    Role
	// entries is the next batch, and callOffsets maps this node's Execute calls to its elements.
	entries     []Entry
	callOffsets map[uint64]int
	// isFlushDue means that the stored state must contain the next batch: a checksum
	// is taken at its last entry, or a snapshot must carry its configuration.
	isFlushDue bool
}

func newApplier(handle *groupHandle, applied *raftgrouppb.AppliedState) *applier {
	return &applier{
		host: handle.host, handle: handle, keyspace: handle.host.store.getMachineKeyspace(handle.id),
		tasks: newQueue[applyTask](), stopped: make(chan struct{}), applied: applied.CloneVT(), callOffsets: make(map[uint64]int),
	}
}

func (applier *applier) run(factory Factory) {
	defer close(applier.stopped)
	applier.machine = factory(applier.handle)
	applier.runTasks()
	applier.machine.Close()
}

func (applier *applier) runTasks() {
	defer func() { applier.reportPanic(recover()) }()
	if applier.applied.Index > 0 {
		applier.restoreMachine()
	}
	var tasks []applyTask
	for {
		select {
		case <-applier.handle.closed:
			return
		case <-applier.tasks.ready:
		}
		tasks = applier.tasks.takeAll(tasks)
		for _, task := range tasks {
			if applier.handle.isClosed() {
				return
			}
			applier.runTask(task)
		}
		applier.applyEntries()
		if callback := applier.onDrained.Swap(nil); callback != nil {
			applier.host.events.push(*callback)
		}
	}
}

func (applier *applier) runTask(task applyTask) {
	if task.entry != nil {
		applier.addEntry(task.entry, task.configuration)
		return
	}
	applier.applyEntries()
	if task.snapshot != nil {
		applier.installSnapshot(task.snapshot)
		return
	}
	applier.role = *task.role
	if applier.applied.Index > 0 {
		applier.machine.OnRoleChange(applier.role)
	}
}

func (applier *applier) addEntry(entry *raftpb.Entry, configuration *raftgrouppb.Configuration) {
	frame := getEntryFrame(entry)
	if frame.kind == entryKindCall && frame.call.nonce == applier.handle.nonce {
		if _, isDuplicate := applier.callOffsets[frame.call.sequence]; !isDuplicate {
			applier.callOffsets[frame.call.sequence] = len(applier.entries)
		}
	}
	applier.entries = append(applier.entries, Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: frame.data})
	applier.applied.Index, applier.applied.Term = entry.GetIndex(), entry.GetTerm()
	if configuration != nil {
		applier.applied.Configuration, applier.isFlushDue = configuration, true
	}
	if frame.kind == entryKindChecksum {
		applier.isFlushDue = true
		applier.applyEntries()
		applier.host.startChecksum(applier.handle)
	} else if len(applier.entries) == maxApplyBatchCount {
		applier.applyEntries()
	}
}

func (applier *applier) applyEntries() {
	if len(applier.entries) == 0 {
		return
	}
	start := time.Now()
	batch := applier.host.store.newStateBatch(applier.handle.id, applier.keyspace, applier.applied)
	defer batch.close()
	applier.machine.Apply(slices.Clip(applier.entries), batch)
	if !batch.isFinished {
		panic("raftgroup: StateMachine.Apply returned without calling Batch.Commit or Batch.Defer")
	}
	if flusher, isFlusher := applier.machine.(Flusher); isFlusher && applier.isFlushDue {
		flusher.Flush()
	}
	applier.isFlushDue = false
	applier.appliedIndex.Store(applier.applied.Index)
	applier.host.metrics.applyDuration.Observe(time.Since(start).Seconds())
	applier.host.metrics.appliedEntries.Add(float64(len(applier.entries)))

	for sequence, offset := range applier.callOffsets {
		if call := applier.handle.takeCall(sequence); call != nil {
			call <- applier.entries[offset]
		}
	}
	clear(applier.callOffsets)
	clear(applier.entries)
	applier.entries = applier.entries[:0]
}

func (applier *applier) restoreMachine() {
	applier.machine.Restore(applier.handle.reader, applier.applied.Index)
	applier.machine.OnRoleChange(applier.role)
	if observer, isObserver := applier.machine.(AppendObserver); isObserver {
		applier.observer.Store(&observer)
	}
	applier.appliedIndex.Store(applier.applied.Index)
}

// installSnapshot replaces the state, its applied index included, in one durable step.
func (applier *applier) installSnapshot(snapshot *stagedSnapshot) {
	applier.observer.Store(nil)
	if applier.applied.Index > 0 {
		applier.machine.Suspend()
	}
	store := applier.host.store
	// An ingestion that overlaps a memtable blocks the commits of all groups until that memtable is flushed.
	store.flushState(applier.host.ctx)
	_, err := store.state.IngestAndExcise(context.Background(), snapshot.paths, nil, nil, getStateSpan(applier.handle.id))
	store.check(err)
	applier.applied = snapshot.applied.CloneVT()
	applier.restoreMachine()
	applier.host.events.push(snapshot.onIngested)
}
