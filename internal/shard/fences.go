package shard

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/namespace"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/raftgroup"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/wait"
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

// inbox receives from callers that must not wait for the replica's mutex.
type inbox struct {
	mutex    sync.Mutex
	appended []raftgroup.Entry
	progress [volume.RegionCount]*metapb.Progress
	signal   chan struct{}
}

func (box *inbox) update(change func()) {
	box.mutex.Lock()
	change()
	box.mutex.Unlock()
	box.wake()
}

func (box *inbox) wake() {
	wait.Notify(box.signal)
}

// OnAppend implements raftgroup.AppendObserver.
func (replica *Replica) OnAppend(entries []raftgroup.Entry) {
	replica.inbox.update(func() { replica.inbox.appended = append(replica.inbox.appended, entries...) })
}

// ReceiveProgress accepts the progress of another region's replica, without blocking.
func (replica *Replica) ReceiveProgress(progress *metapb.Progress) {
	if progress.Region >= volume.RegionCount {
		return
	}
	replica.inbox.update(func() {
		if isNewer(progress, replica.inbox.progress[progress.Region]) {
			replica.inbox.progress[progress.Region] = progress
		}
	})
}

func (replica *Replica) processInbox() {
	box := &replica.inbox
	box.mutex.Lock()
	appended, reports := box.appended, box.progress
	box.appended, box.progress = nil, [volume.RegionCount]*metapb.Progress{}
	box.mutex.Unlock()

	operations, fencedKeys := make([]*metapb.Operation, len(appended)), make([][]volume.Key, len(appended))
	for position, entry := range appended {
		operations[position] = decodeEntry(entry).GetOperation()
		fencedKeys[position] = replica.getFencedKeys(operations[position])
	}

	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	now := time.Now()
	for position, entry := range appended {
		replica.fences.last = fence{entry.Index, entry.Term}
		if keys := fencedKeys[position]; len(keys) > 0 && entry.Index > replica.appliedIndex {
			for _, key := range keys {
				replica.fences.byKey[key] = replica.fences.last
			}
			replica.subleases.Recall(keys, newCause(entry.Index, operations[position]), now)
			replica.release.isProgressAwaited = true
		}
	}
	for _, progress := range reports {
		if progress != nil {
			replica.mergeProgress(progress)
		}
	}
	if replica.state != nil {
		replica.flushProgress()
		replica.finishReleased()
	}
}

// getFencedKeys returns the keys that the leader fences for operation, which may be nil.
// It depends on the operation alone, so every replica knows what an early confirmation covers.
func (replica *Replica) getFencedKeys(operation *metapb.Operation) []volume.Key {
	change := operation.GetNamespace()
	// A confirmation changes no key, and a batch is not worth the work on every replica.
	if change == nil || change.GetConfirmUpload() != nil || change.GetBatch() != nil {
		return nil
	}
	// A fence on a subtree would not stop reads of the keys below it.
	return slices.DeleteFunc(namespace.PredictKeys(replica.id, change), func(key volume.Key) bool { return key.Kind == volume.KindSubtree })
}

// getFence returns the last entry that has fenced key and may still apply.
func (replica *Replica) getFence(key volume.Key) (entry fence, isFenced bool) {
	entry = replica.fences.byKey[key]
	return entry, entry.isOutstanding(replica.appliedIndex, replica.appliedTerm)
}
