package shard

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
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
	byKey lease.KeyMap[readBarrier]
	// last is the newest read barrier. All entries of its term up to its index have their barriers.
	last readBarrier
}

func (table *readBarrierTable) prune(appliedIndex, appliedTerm uint64) {
	table.byKey.DeleteFunc(func(entry *readBarrier) bool { return !entry.isOutstanding(appliedIndex, appliedTerm) })
}

// appendedEntry is an entry that this replica has appended as leader.
type appendedEntry struct {
	readBarrier
	*metapb.LogEntry
	keys []volume.Key
	// data is the encoding of LogEntry.
	data []byte
}

// Appended is a batch of entries that the replica has appended as leader.
type Appended []appendedEntry

// DecodeAppended prepares entries for Append. It needs no replica, so it can run concurrently with one.
func DecodeAppended(id volume.ShardID, entries []raftgroup.Entry) Appended {
	appended := make(Appended, len(entries))
	for position, entry := range entries {
		decoded := decodeEntry(entry)
		appended[position] = appendedEntry{readBarrier{entry.Index, entry.Term}, decoded, getBarrierKeys(id, decoded.GetOperation()), entry.Data}
	}
	return appended
}

// SplitAfter returns the entries before the first whose index is above index, and the others.
func (entries Appended) SplitAfter(index uint64) (head, tail Appended) {
	count := 0
	for count < len(entries) && entries[count].index <= index {
		count++
	}
	return entries[:count:count], entries[count:]
}

// Append confirms entries early. It must get every entry that the replica appends as leader, in log order.
func (replica *Replica) Append(entries Appended, now time.Time) {
	replica.now = now
	for _, entry := range entries {
		replica.addReadBarriers(entry, now)
		replica.schedule.add(triggerConfirmation)
	}
}

func (replica *Replica) addReadBarriers(entry appendedEntry, now time.Time) {
	replica.readBarriers.last = entry.readBarrier
	if entry.index <= replica.appliedIndex {
		return
	}
	for _, key := range entry.keys {
		*replica.readBarriers.byKey.FindOrAdd(key) = entry.readBarrier
	}
	if len(entry.keys) > 0 {
		replica.subleases.Recall(entry.keys, newCause(entry.index, entry.GetOperation()), now)
	}
	replica.addRightBarrier(entry, now)
	if replica.state == nil {
		return
	}
	replica.progress.observeAppended(entry, func(key volume.Key) bool {
		if key.Kind == volume.KindInode && entry.GetOperation().GetNamespace().GetWrite().GetCreate() != nil {
			return false // Finding out that a new inode is absent would read the store.
		}
		chain, isFound := replica.state.GetChain(replica.store, key.Inode)
		return isFound && replica.state.GetHolders(key, chain).Has(replica.Region)
	})
}

// usesReadBarriers reports whether the leader sets read barriers on the keys that operation names. That
// depends on the operation alone, so every replica knows what an early confirmation covers.
func usesReadBarriers(operation *metapb.Operation) bool {
	change := operation.GetNamespace()
	// A confirmation or an update of writers changes no key, and a batch is not worth the work on every replica.
	return change != nil && change.GetConfirmUpload() == nil && !change.GetWrite().IsWriterUpdate() && change.GetBatch() == nil
}

// isSubtreeKey selects the keys that get no read barrier: one on a subtree would not stop reads of the keys below it.
func isSubtreeKey(key volume.Key) bool { return key.Kind == volume.KindSubtree }

// getBarrierKeys returns the keys on which the leader sets read barriers for operation, which may be nil.
func getBarrierKeys(id volume.ShardID, operation *metapb.Operation) []volume.Key {
	if !usesReadBarriers(operation) {
		return nil
	}
	return slices.DeleteFunc(namespace.PredictKeys(id, operation.GetNamespace()), isSubtreeKey)
}

// hasBarrierOn reports whether getBarrierKeys contains key for the entry's operation.
func (entry *appliedEntry) hasBarrierOn(key volume.Key) bool {
	return usesReadBarriers(entry.GetOperation()) && !isSubtreeKey(key) && slices.Contains(entry.getPredictedKeys(), key)
}

// getReadBarrier returns the last entry that has set a read barrier on key and may still apply.
func (replica *Replica) getReadBarrier(key volume.Key) (entry readBarrier, hasBarrier bool) {
	entry = replica.readBarriers.byKey.Get(key)
	return entry, entry.isOutstanding(replica.appliedIndex, replica.appliedTerm)
}
