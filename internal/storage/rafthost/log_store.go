package rafthost

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// The key of an entry is this tag, the group ID and the index.
const entryTag = raftgroup.EntryTag

func getEntryKey(group raftgroup.GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 10), entryTag, byte(group)), index)
}

// ReadValue implements raftgroup.Store.
func (store *storage) ReadValue(key []byte, decode func(value []byte) error) bool {
	value, closer, err := store.log.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	store.check(err)
	defer func() { store.check(closer.Close()) }()
	store.CheckDecoding(decode(value))
	return true
}

// GetLogExtent implements raftgroup.Store.
func (store *storage) GetLogExtent(group raftgroup.GroupID, truncatedIndex uint64) (lastIndex, size uint64) {
	bounds := &pebble.IterOptions{LowerBound: getEntryKey(group, truncatedIndex+1), UpperBound: getEntryKey(group, math.MaxUint64)}
	iterator, err := store.log.NewIter(bounds)
	store.check(err)
	defer func() { store.check(iterator.Close()) }()
	if !iterator.Last() {
		return truncatedIndex, 0
	}
	size, err = store.log.EstimateDiskUsage(bounds.LowerBound, bounds.UpperBound)
	store.check(err)
	return store.decodeEntry(iterator).GetIndex(), size
}

// ScanEntries implements raftgroup.Store.
func (store *storage) ScanEntries(group raftgroup.GroupID, start, end uint64, visit func(*raftpb.Entry) bool) {
	iterator, err := store.log.NewIter(&pebble.IterOptions{LowerBound: getEntryKey(group, start), UpperBound: getEntryKey(group, end)})
	store.check(err)
	defer func() { store.check(iterator.Close()) }()
	iterator.First()
	for index := start; index < end; index++ {
		store.check(iterator.Error())
		if !iterator.Valid() || !slices.Equal(iterator.Key(), getEntryKey(group, index)) {
			store.CheckDecoding(fmt.Errorf("log of %s lacks index %d", group, index))
		}
		if !visit(store.decodeEntry(iterator)) {
			return
		}
		iterator.Next()
	}
}

func (store *storage) decodeEntry(iterator *pebble.Iterator) *raftpb.Entry {
	wire := &raftgrouppb.RaftEntry{}
	store.CheckDecoding(wire.UnmarshalVT(iterator.Value()))
	return raftgroup.FromWireEntry(wire)
}

// logBatch implements raftgroup.LogBatch.
type logBatch struct {
	store *storage
	batch *pebble.Batch
}

func (batch logBatch) Set(key, value []byte) { batch.store.check(batch.batch.Set(key, value, nil)) }
func (batch logBatch) Delete(key []byte)     { batch.store.check(batch.batch.Delete(key, nil)) }

func (batch logBatch) SetEntries(group raftgroup.GroupID, entries []*raftpb.Entry) {
	key := getEntryKey(group, 0)
	var wire raftgrouppb.RaftEntry
	for _, entry := range entries {
		operation := batch.batch.SetDeferred(len(key), raftgroup.ToWireEntry(&wire, entry).SizeVT())
		binary.BigEndian.PutUint64(key[2:], wire.Index)
		copy(operation.Key, key)
		_, err := wire.MarshalToSizedBufferVT(operation.Value)
		batch.store.check(errors.Join(err, operation.Finish()))
	}
}

func (batch logBatch) DeleteEntries(group raftgroup.GroupID, start, end uint64) {
	batch.store.check(batch.batch.DeleteRange(getEntryKey(group, start), getEntryKey(group, end), nil))
}

// WriteLog implements raftgroup.Store.
func (store *storage) WriteLog(encode func(raftgroup.LogBatch)) {
	batch := logBatch{store, store.log.NewBatch()}
	encode(batch)
	store.unflushedSize.Add(int64(batch.batch.Len()))
	store.check(batch.batch.Commit(pebble.Sync))
	store.check(batch.batch.Close())
}
