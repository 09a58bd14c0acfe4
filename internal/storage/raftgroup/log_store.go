package raftgroup

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/volume"
)

// The first byte of a key of the log database. entryTag must stay the highest.
const (
	clusterMapTag    = 'c'
	diskRecordTag    = 'd'
	peerPositionTag  = 'p' // followed by the node ID
	replicaRecordTag = 'r' // followed by the group ID
	syncCountTag     = 's'
	witnessRecordTag = 'w' // followed by the node ID
	entryTag         = 'x' // followed by the group ID and the index
)

func getPeerKey(tag byte, node volume.NodeID) []byte {
	return binary.BigEndian.AppendUint32([]byte{tag}, uint32(node))
}

func getReplicaRecordKey(group GroupID) []byte { return []byte{replicaRecordTag, byte(group)} }

func getEntryKey(group GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 10), entryTag, byte(group)), index)
}

type storedRecord interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(encoded []byte) error
}

// readLogValue passes the value of key to decode, and reports whether it exists.
func (store *storage) readLogValue(key []byte, decode func(value []byte) error) bool {
	value, closer, err := store.log.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	}
	store.check(err)
	defer func() { store.check(closer.Close()) }()
	store.checkDecoding(decode(value))
	return true
}

func (store *storage) readLogRecord(key []byte, record storedRecord) bool {
	return store.readLogValue(key, record.UnmarshalVT)
}

func (store *storage) readSyncCount() (syncCount uint64) {
	store.readLogValue([]byte{syncCountTag}, func(value []byte) (err error) {
		_, err = binary.Decode(value, binary.BigEndian, &syncCount)
		return err
	})
	return syncCount
}

// logBatch is one synced write to the log database.
type logBatch struct {
	store *storage
	batch *pebble.Batch
}

func (batch logBatch) setRecord(key []byte, record storedRecord) {
	batch.store.check(batch.batch.Set(key, mustMarshal(record), nil))
}

func (batch logBatch) setEntries(group GroupID, entries []*raftpb.Entry) {
	key := getEntryKey(group, 0)
	var wire raftgrouppb.RaftEntry
	for _, entry := range entries {
		operation := batch.batch.SetDeferred(len(key), toWireEntry(&wire, entry).SizeVT())
		binary.BigEndian.PutUint64(key[2:], wire.Index)
		copy(operation.Key, key)
		_, err := wire.MarshalToSizedBufferVT(operation.Value)
		batch.store.check(errors.Join(err, operation.Finish()))
	}
}

// deleteEntries deletes the entries in [start, end).
func (batch logBatch) deleteEntries(group GroupID, start, end uint64) {
	batch.store.check(batch.batch.DeleteRange(getEntryKey(group, start), getEntryKey(group, end), nil))
}

// writeLog commits and syncs the changes that encode makes.
func (store *storage) writeLog(encode func(logBatch)) {
	batch := logBatch{store, store.log.NewBatch()}
	encode(batch)
	store.check(batch.batch.Commit(pebble.Sync))
	store.check(batch.batch.Close())
}

// logWrite is a change to the log database. Writes become durable in the order of submission.
type logWrite struct {
	// encode runs on the writer's goroutine, so it must read only immutable data. It may be nil.
	encode func(logBatch)
	// onDurable runs on the event loop. It may be nil.
	onDurable func()
	// isBookkeeping exempts the write from the sync count. Otherwise two nodes
	// would keep recording each other's sync counts for ever.
	isBookkeeping bool
}

// A busy node syncs at most maxSyncRate times per second, which saves CPU time
// and disk operations without a measurable delay. See journal/message-cost.md.
const maxSyncRate, syncBurstCount = 1000, 4

// runLogWriter commits all queued writes of all groups with one sync, while
// the next ones accumulate. An idle node therefore never waits for a timer.
func (host *Host) runLogWriter(ctx context.Context, syncCount uint64) {
	var writes []logWrite
	limiter := rate.NewLimiter(maxSyncRate, syncBurstCount)
	for {
		select {
		case <-ctx.Done():
			return
		case <-host.logWrites.ready:
		}
		if limiter.Wait(ctx) != nil {
			return
		}
		if writes = host.logWrites.takeAll(writes); len(writes) == 0 {
			continue
		}
		start := time.Now()
		if host.config.beforeLogWrite != nil {
			host.config.beforeLogWrite()
		}
		var callbacks []func()
		host.store.writeLog(func(batch logBatch) {
			isCounted := false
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
				syncCount++
				host.store.check(batch.batch.Set([]byte{syncCountTag}, binary.BigEndian.AppendUint64(nil, syncCount), nil))
			}
		})
		host.metrics.syncDuration.Observe(time.Since(start).Seconds())
		host.syncCount.Store(syncCount)
		host.events.push(callbacks...)
	}
}
