package raftgroup

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// Store is a Node's synchronous access to the disk, which holds a synced log store and a state store.
// While replicas run and keep up, it is not used. Its methods panic when the disk fails.
type Store interface {
	// ReadValue passes the value of a key of the log store to decode, and reports whether it exists.
	ReadValue(key []byte, decode func(value []byte) error) bool
	// GetLogExtent returns the last index and the estimated size of the entries after
	// truncatedIndex. If there are none, lastIndex is truncatedIndex.
	GetLogExtent(group GroupID, truncatedIndex uint64) (lastIndex, size uint64)
	// ScanEntries visits the entries in [start, end), which must all exist, until visit returns false.
	ScanEntries(group GroupID, start, end uint64, visit func(*raftpb.Entry) bool)
	// WriteLog returns once the changes that encode makes are durable.
	WriteLog(encode func(LogBatch))

	// ReadAppliedState returns a copy of the applied state of group, which is empty if there is none.
	ReadAppliedState(group GroupID) *raftgrouppb.AppliedState
	// CreateStates durably replaces the state of each group by an empty one at its applied state.
	CreateStates(states map[GroupID]*raftgrouppb.AppliedState)
	// DeleteState removes the state of group. A crash may undo it.
	DeleteState(group GroupID)

	// CheckDecoding fails the store as corrupt, unless err is nil.
	CheckDecoding(err error)
}

// LogBatch is one atomic write to the log store.
type LogBatch interface {
	Set(key, value []byte)
	Delete(key []byte)
	SetEntries(group GroupID, entries []*raftpb.Entry)
	// DeleteEntries deletes the entries in [start, end).
	DeleteEntries(group GroupID, start, end uint64)
}

// The first byte of a key of the log store.
const (
	clusterMapTag      = 'c'
	diskRecordTag      = 'd'
	recentPositionsTag = 'h'
	peerPositionTag    = 'p' // followed by the node ID
	replicaRecordTag   = 'r' // followed by the group ID
	syncCountTag       = 's'
	witnessRecordTag   = 'w' // followed by the node ID
	// BatchTag is reserved for the Store's numbers of batches.
	BatchTag = 'b'
	// EntryTag is reserved for the Store's keys of entries, and must stay the highest.
	EntryTag = 'x'
)

func getPeerKey(tag byte, node volume.NodeID) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, uint32(node))
}

func getReplicaRecordKey(group GroupID) []byte { return []byte{replicaRecordTag, byte(group)} }

type storedRecord interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(encoded []byte) error
}

func readRecord(store Store, key []byte, record storedRecord) bool {
	return store.ReadValue(key, record.UnmarshalVT)
}

func setRecord(batch LogBatch, key []byte, record storedRecord) { batch.Set(key, mustMarshal(record)) }

// encodeRecord returns the write that stores record, which must be immutable.
func encodeRecord(key []byte, record storedRecord) func(LogBatch) {
	return func(batch LogBatch) { setRecord(batch, key, record) }
}

func readSyncCount(store Store) (syncCount uint64) {
	store.ReadValue([]byte{syncCountTag}, func(value []byte) (err error) {
		_, err = binary.Decode(value, binary.BigEndian, &syncCount)
		return err
	})
	return syncCount
}

// LogWrite is a change to the log store.
type LogWrite struct {
	// encode runs on the LogWriter's goroutine, so it must read only immutable data. It may be nil.
	encode func(LogBatch)
	// onDurable runs in Node.FinishWrites. It may be nil.
	onDurable func()
	// isBookkeeping exempts the write from the sync count. Otherwise two nodes
	// would keep recording each other's sync counts for ever.
	isBookkeeping bool
}

func (shared *sharedState) submitWrite(write LogWrite) {
	shared.output.Writes = append(shared.output.Writes, write)
	shared.diskLatency.startedCount++
}

// LogWriter encodes a Node's writes, and counts their syncs. It may run on another goroutine than the Node.
type LogWriter struct{ syncCount uint64 }

// LogCommit identifies the writes of one batch.
type LogCommit struct {
	syncCount, writeCount uint64
	callbacks             []func()
}

// NewLogWriter must be called once, before Start.
func (node *Node) NewLogWriter() *LogWriter { return &LogWriter{syncCount: node.shared.disk.syncCount} }

// Encode adds the next writes to batch. Batches must become durable in the order of the calls.
func (writer *LogWriter) Encode(batch LogBatch, writes []LogWrite) LogCommit {
	callbacks, isCounted := make([]func(), 0, len(writes)), false
	for _, write := range writes {
		if write.encode != nil {
			write.encode(batch)
			isCounted = isCounted || !write.isBookkeeping
		}
		if write.onDurable != nil {
			callbacks = append(callbacks, write.onDurable)
		}
	}
	if isCounted {
		writer.syncCount++
		batch.Set([]byte{syncCountTag}, binary.BigEndian.AppendUint64(nil, writer.syncCount))
	}
	return LogCommit{syncCount: writer.syncCount, writeCount: uint64(len(writes)), callbacks: callbacks}
}

// FinishWrites reports that the batch of commit is durable. Batches must be reported in order.
func (node *Node) FinishWrites(now time.Time, commit LogCommit) {
	node.shared.now, node.shared.disk.syncCount = now, commit.syncCount
	node.shared.diskLatency.finishedCount += commit.writeCount
	for _, callback := range commit.callbacks {
		callback()
	}
}
