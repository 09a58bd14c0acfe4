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

// fence is an entry that this replica appended as leader and confirmed before it applied.
type fence struct{ index, term uint64 }

// isOutstanding reports whether the entry may still apply. Once a later term has applied, it cannot.
func (entry fence) isOutstanding(appliedIndex, appliedTerm uint64) bool {
	return entry.index > appliedIndex && entry.term >= appliedTerm
}

// fenceTable implements early confirmation. A follower commits its own proposal
// half a round trip before the leader does, so a confirmation sent at apply would
// cost it a second round trip. The leader instead stops serving the entry's keys
// when it appends the entry, and confirms then.
type fenceTable struct {
	// byKey holds the last fence of each key.
	byKey map[volume.Key]fence
	// last is the newest fence. All entries of its term up to its index are fenced.
	last fence
}

func (table *fenceTable) prune(appliedIndex, appliedTerm uint64) {
	maps.DeleteFunc(table.byKey, func(_ volume.Key, entry fence) bool { return !entry.isOutstanding(appliedIndex, appliedTerm) })
}

// appendedEntry is an entry that this replica has appended as leader.
type appendedEntry struct {
	fence
	*metapb.LogEntry
	keys []volume.Key
}

func (replica *Replica) decodeAppended(entries []raftgroup.Entry) []appendedEntry {
	appended := make([]appendedEntry, len(entries))
	for position, entry := range entries {
		decoded := decodeEntry(entry)
		appended[position] = appendedEntry{fence{entry.Index, entry.Term}, decoded, replica.getFencedKeys(decoded.GetOperation())}
	}
	return appended
}

func (replica *Replica) fenceEntry(entry appendedEntry, now time.Time) {
	replica.fences.last = entry.fence
	if entry.index <= replica.appliedIndex {
		return
	}
	for _, key := range entry.keys {
		replica.fences.byKey[key] = entry.fence
	}
	if len(entry.keys) > 0 {
		replica.subleases.Recall(entry.keys, newCause(entry.index, entry.GetOperation()), now)
	}
	replica.fenceRight(entry, now)
	replica.observeAppended(entry)
}

// isFenceable reports whether the leader fences the keys that operation names. That
// depends on the operation alone, so every replica knows what an early confirmation covers.
func isFenceable(operation *metapb.Operation) bool {
	change := operation.GetNamespace()
	// A confirmation changes no key, and a batch is not worth the work on every replica.
	return change != nil && change.GetConfirmUpload() == nil && change.GetBatch() == nil
}

// isSubtreeKey selects the keys that are never fenced: a fence on a subtree would not stop reads of the keys below it.
func isSubtreeKey(key volume.Key) bool { return key.Kind == volume.KindSubtree }

// getFencedKeys returns the keys that the leader fences for operation, which may be nil.
func (replica *Replica) getFencedKeys(operation *metapb.Operation) []volume.Key {
	if !isFenceable(operation) {
		return nil
	}
	return slices.DeleteFunc(namespace.PredictKeys(replica.id, operation.GetNamespace()), isSubtreeKey)
}

// isFencedBy reports whether getFencedKeys contains key for the entry's operation.
func (replica *Replica) isFencedBy(entry *appliedEntry, key volume.Key) bool {
	return isFenceable(entry.GetOperation()) && !isSubtreeKey(key) && slices.Contains(entry.getPredictedKeys(replica.id), key)
}

// getFence returns the last entry that has fenced key and may still apply.
func (replica *Replica) getFence(key volume.Key) (entry fence, isFenced bool) {
	entry = replica.fences.byKey[key]
	return entry, entry.isOutstanding(replica.appliedIndex, replica.appliedTerm)
}
