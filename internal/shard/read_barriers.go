package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

// readBarrier is an entry that this replica appended as leader and confirmed before it applied.
type readBarrier struct{ index, term uint64 }

// isOutstanding reports whether the entry may still apply. Once a later term has applied, it cannot.
func (entry readBarrier) isOutstanding(appliedIndex, appliedTerm uint64) bool {
	return entry.index > appliedIndex && entry.term >= appliedTerm
}

// readBarrierTable implements early confirmation. A follower commits its own proposal
// half a round trip before the leader does, so a confirmation sent at apply would
// cost it a second round trip. The leader instead stops serving the entry's keys
// when it appends the entry, and confirms then.
type readBarrierTable struct {
	// byKey holds the last read barrier of each key.
	byKey map[volume.Key]readBarrier
	// last is the newest read barrier. All entries of its term up to its index have their barriers.
	last readBarrier
}

func (table *readBarrierTable) prune(appliedIndex, appliedTerm uint64) {
	maps.DeleteFunc(table.byKey, func(_ volume.Key, entry readBarrier) bool { return !entry.isOutstanding(appliedIndex, appliedTerm) })
}

// appendedEntry is an entry that this replica has appended as leader.
type appendedEntry struct {
	readBarrier
	*metapb.LogEntry
	keys []volume.Key
}

func (replica *Replica) decodeAppended(entries []raftgroup.Entry) []appendedEntry {
	appended := make([]appendedEntry, len(entries))
	for position, entry := range entries {
		decoded := decodeEntry(entry)
		appended[position] = appendedEntry{readBarrier{entry.Index, entry.Term}, decoded, replica.getBarrierKeys(decoded.GetOperation())}
	}
	return appended
}

func (replica *Replica) addReadBarriers(entry appendedEntry, now time.Time) {
	replica.readBarriers.last = entry.readBarrier
	if entry.index <= replica.appliedIndex {
		return
	}
	for _, key := range entry.keys {
		replica.readBarriers.byKey[key] = entry.readBarrier
	}
	if len(entry.keys) > 0 {
		replica.subleases.Recall(entry.keys, newCause(entry.index, entry.GetOperation()), now)
	}
	replica.addRightBarrier(entry, now)
	replica.observeAppended(entry)
}

// usesReadBarriers reports whether the leader sets read barriers on the keys that operation names. That
// depends on the operation alone, so every replica knows what an early confirmation covers.
func usesReadBarriers(operation *metapb.Operation) bool {
	change := operation.GetNamespace()
	// A confirmation changes no key, and a batch is not worth the work on every replica.
	return change != nil && change.GetConfirmUpload() == nil && change.GetBatch() == nil
}

// isSubtreeKey selects the keys that get no read barrier: one on a subtree would not stop reads of the keys below it.
func isSubtreeKey(key volume.Key) bool { return key.Kind == volume.KindSubtree }

// getBarrierKeys returns the keys on which the leader sets read barriers for operation, which may be nil.
func (replica *Replica) getBarrierKeys(operation *metapb.Operation) []volume.Key {
	if !usesReadBarriers(operation) {
		return nil
	}
	return slices.DeleteFunc(namespace.PredictKeys(replica.id, operation.GetNamespace()), isSubtreeKey)
}

// hasBarrierOn reports whether getBarrierKeys contains key for the entry's operation.
func (replica *Replica) hasBarrierOn(entry *appliedEntry, key volume.Key) bool {
	return usesReadBarriers(entry.GetOperation()) && !isSubtreeKey(key) && slices.Contains(entry.getPredictedKeys(replica.id), key)
}

// getReadBarrier returns the last entry that has set a read barrier on key and may still apply.
func (replica *Replica) getReadBarrier(key volume.Key) (entry readBarrier, hasBarrier bool) {
	entry = replica.readBarriers.byKey[key]
	return entry, entry.isOutstanding(replica.appliedIndex, replica.appliedTerm)
}
