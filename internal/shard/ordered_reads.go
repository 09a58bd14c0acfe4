package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// maxSharedReadCount bounds the reads that share one entry, and so the time that they add to its apply.
const maxSharedReadCount = 64

// readBatch holds the ordered reads since the last Advance. Any entry that is proposed after a read has arrived
// orders it, so they share one. None waits for others: batches grow only when the replica is behind its requests.
type readBatch struct {
	acquire *metapb.Acquire
	reads   []orderedRead
}

type orderedRead struct {
	*read
	restart func(*read, time.Time)
}

// hasRoom reports whether the batch can take one more read, which needs acquire.
func (batch *readBatch) hasRoom(acquire *metapb.Acquire) bool {
	return len(batch.reads) < maxSharedReadCount && len(batch.acquire.GetKeys())+len(acquire.Keys) <= maxAcquireKeyCount
}

// add takes ownership of acquire. Apply ignores a key that it has just granted, so equal keys are not merged.
func (batch *readBatch) add(current orderedRead, acquire *metapb.Acquire) {
	if batch.reads = append(batch.reads, current); batch.acquire == nil {
		batch.acquire = acquire
		return
	}
	batch.acquire.Keys = append(batch.acquire.Keys, acquire.Keys...)
	batch.acquire.PinnedKeys = append(batch.acquire.PinnedKeys, acquire.PinnedKeys...)
	batch.acquire.IfPresent = append(batch.acquire.IfPresent, acquire.IfPresent...)
	batch.acquire.Retentions = append(batch.acquire.Retentions, acquire.Retentions...)
}

func (batch readBatch) isAbandoned() bool {
	for _, current := range batch.reads {
		if !current.attachment.isAbandoned() {
			return false
		}
	}
	return true
}

// orderRead sends acquire through the log, and calls restart in the state right after it.
func (replica *Replica) orderRead(current *read, acquire *metapb.Acquire, restart func(*read, time.Time), now time.Time) {
	replica.admit(current.call, baseWork+getKeysWork(acquire.Keys)+getKeysWork(acquire.PinnedKeys), func(now time.Time) {
		replica.Metrics.orderedReads.Inc()
		if !replica.orderedReads.hasRoom(acquire) {
			replica.proposeOrderedReads(now)
		}
		replica.orderedReads.add(orderedRead{current, restart}, acquire)
	}, now)
}

func (replica *Replica) proposeOrderedReads(now time.Time) {
	if len(replica.orderedReads.reads) == 0 {
		return
	}
	batch := replica.orderedReads
	replica.orderedReads = readBatch{}
	batch.acquire.PinnedKeyCount = uint32(replica.getPinnedLeaseCount())
	replica.proposeWithConfirmations(&metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: batch.acquire}}, &proposal{
		// Each read costs this replica as much as an entry.
		work:        baseWork * (len(batch.reads) - 1),
		isAbandoned: batch.isAbandoned,
		onApplied: func(entry *appliedEntry) {
			for _, current := range batch.reads {
				current.isOrdered = true
				current.restart(current.read, entry.now)
			}
		},
	}, now)
}
