package rafthost

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// Keys of the state database are the group ID, one of these bytes, and the machine's key.
const (
	appliedStateTag = iota
	machineKeyTag
)

func getAppliedStateKey(group raftgroup.GroupID) []byte { return []byte{byte(group), appliedStateTag} }

func getStateSpan(group raftgroup.GroupID) pebble.KeyRange {
	return pebble.KeyRange{Start: []byte{byte(group)}, End: []byte{byte(group) + 1}}
}

func (store *storage) getMachineKeyspace(group raftgroup.GroupID) kv.Keyspace {
	return kv.Keyspace{Prefix: []byte{byte(group), machineKeyTag}, OnFailure: store.reportFailure}
}

// readAppliedState returns the applied state of group, which is empty if there
// is none. With isDurableOnly it returns the one that a crash would leave.
func (store *storage) readAppliedState(group raftgroup.GroupID, isDurableOnly bool) *raftgrouppb.AppliedState {
	iterator, err := store.state.NewIter(&pebble.IterOptions{
		LowerBound: getAppliedStateKey(group), UpperBound: []byte{byte(group), machineKeyTag},
		OnlyReadGuaranteedDurable: isDurableOnly,
	})
	store.check(err)
	defer func() { store.check(iterator.Close()) }()
	applied := &raftgrouppb.AppliedState{}
	if iterator.First() {
		store.CheckDecoding(applied.UnmarshalVT(iterator.Value()))
	}
	return applied
}

// ReadAppliedState implements raftgroup.Store.
func (store *storage) ReadAppliedState(group raftgroup.GroupID) *raftgrouppb.AppliedState {
	return store.readAppliedState(group, false)
}

// DeleteState implements raftgroup.Store.
func (store *storage) DeleteState(group raftgroup.GroupID) {
	span := getStateSpan(group)
	store.check(store.state.DeleteRange(span.Start, span.End, pebble.NoSync))
}

// exciseState durably removes the state of group, and frees its tables without a compaction.
func (store *storage) exciseState(group raftgroup.GroupID) error {
	return store.state.Excise(context.Background(), getStateSpan(group))
}

// estimateStateSize returns the bytes of the tables of group, which include deleted keys.
func (store *storage) estimateStateSize(group raftgroup.GroupID) uint64 {
	size, err := store.state.EstimateDiskUsage([]byte{byte(group)}, []byte{byte(group), 0xff})
	store.check(err)
	return size
}

// stateView implements Snapshot.
type stateView struct {
	*kv.View
	applied *raftgrouppb.AppliedState
}

func (store *storage) newStateView(group raftgroup.GroupID) *stateView {
	groupView := kv.Keyspace{Prefix: []byte{byte(group)}, OnFailure: store.reportFailure}.NewView(store.state)
	view := &stateView{View: groupView, applied: &raftgrouppb.AppliedState{}}
	encoded, _ := groupView.Get([]byte{appliedStateTag})
	store.CheckDecoding(view.applied.UnmarshalVT(encoded))
	groupView.Narrow(machineKeyTag)
	return view
}

func (view *stateView) GetIndex() uint64 { return view.applied.Index }

// stateBatch implements Batch.
type stateBatch struct {
	store    *storage
	keyspace kv.Keyspace
	// batch and writer are nil until they are needed, which they never are for a machine that defers.
	batch      *pebble.Batch
	writer     kv.Writer
	group      raftgroup.GroupID
	applied    *raftgrouppb.AppliedState
	isFinished bool
}

func (store *storage) newStateBatch(group raftgroup.GroupID, keyspace kv.Keyspace, applied *raftgrouppb.AppliedState) *stateBatch {
	return &stateBatch{store: store, keyspace: keyspace, group: group, applied: applied}
}

func (batch *stateBatch) openWriter() kv.Writer {
	if batch.writer == nil {
		batch.batch = batch.store.state.NewIndexedBatch()
		batch.writer = batch.keyspace.NewWriter(batch.batch)
	}
	return batch.writer
}

func (batch *stateBatch) Get(key []byte) ([]byte, bool) { return batch.openWriter().Get(key) }
func (batch *stateBatch) Set(key, value []byte)         { batch.openWriter().Set(key, value) }
func (batch *stateBatch) Delete(key []byte)             { batch.openWriter().Delete(key) }

func (batch *stateBatch) Scan(start, end []byte, visit func(key, value []byte) bool) {
	batch.openWriter().Scan(start, end, visit)
}

func (batch *stateBatch) Commit() {
	batch.finish()
	batch.openWriter()
	batch.store.commitState(batch.batch, batch.group, encodeAppliedState(batch.applied))
}

func (batch *stateBatch) Defer() raftgroup.Checkpoint {
	batch.finish()
	store, group, applied := batch.store, batch.group, encodeAppliedState(batch.applied)
	return func(write func(kv.Writer)) {
		deferred := store.state.NewBatch()
		write(store.getMachineKeyspace(group).NewWriter(deferred))
		store.commitState(deferred, group, applied)
		store.check(deferred.Close())
	}
}

func (batch *stateBatch) finish() {
	if batch.isFinished {
		panic("rafthost: a Batch was committed or deferred twice")
	}
	batch.isFinished = true
}

func (batch *stateBatch) close() {
	if batch.batch != nil {
		batch.store.check(batch.batch.Close())
	}
}

func (store *storage) commitState(batch *pebble.Batch, group raftgroup.GroupID, encodedAppliedState []byte) {
	store.check(batch.Set(getAppliedStateKey(group), encodedAppliedState, nil))
	store.unflushedSize.Add(int64(batch.Len()))
	store.check(batch.Commit(pebble.NoSync))
}

// CreateStates implements raftgroup.Store.
func (store *storage) CreateStates(states map[raftgroup.GroupID]*raftgrouppb.AppliedState) {
	for group, applied := range states {
		store.DeleteState(group)
		store.check(store.state.Set(getAppliedStateKey(group), encodeAppliedState(applied), pebble.NoSync))
	}
	store.check(store.state.Flush())
}

func encodeAppliedState(applied *raftgrouppb.AppliedState) []byte {
	encoded, _ := applied.MarshalVT() // Only a string field can make it fail.
	return encoded
}

// flushState makes the state durable. It returns early if ctx ends or the disk fails.
func (store *storage) flushState(ctx context.Context) {
	flushed, err := store.state.AsyncFlush()
	store.check(err)
	select {
	case <-flushed:
	case <-store.failed:
	case <-ctx.Done():
	}
}
