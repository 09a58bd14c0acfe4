package namespace

import (
	"encoding/binary"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// ListQueue returns items with log indexes in [startIndex, endIndex), oldest
// first. It stops after limit items and the others that share the last one's index.
//
// Completed items leave tombstones in the store until it compacts them. A
// caller that polls should pass the oldest index that can still be present.
func ListQueue(store kv.Reader, queue metapb.Queue, startIndex, endIndex uint64, limit int) []*metapb.QueueItem {
	if startIndex >= endIndex {
		return nil
	}
	var items []*metapb.QueueItem
	store.Scan(makeKey(tableQueues, uint64(queue), startIndex), makeKey(tableQueues, uint64(queue), endIndex), func(key, value []byte) bool {
		item := &metapb.QueueItem{}
		kv.Decode(key, value, item)
		if len(items) >= max(limit, 1) && item.Index != items[len(items)-1].Index {
			return false
		}
		items = append(items, item)
		return true
	})
	return items
}

// makeQueueKey depends only on the fields that identify item within its queue.
func makeQueueKey(item *metapb.QueueItem) []byte {
	var identity []uint64
	switch item.GetQueue() {
	case metapb.Queue_QUEUE_INTENTS, metapb.Queue_QUEUE_OUTCOMES:
		identity = []uint64{item.GetTransaction().GetSession(), item.GetTransaction().GetNumber()}
	case metapb.Queue_QUEUE_GARBAGE:
		for _, chunk := range item.Chunks {
			identity = append(identity, chunk.GetSession(), chunk.GetCounter())
		}
	default:
		identity = []uint64{item.Inode, item.Sequence, item.Range.GetLayer(), item.Range.GetStart()}
	}
	key := makeKey(tableQueues, uint64(item.GetQueue()), item.GetIndex())
	for _, number := range identity {
		key = binary.AppendUvarint(key, number)
	}
	return key
}

// enqueue adds item under the current log index. No item with its identity may be present.
func (m *mutation) enqueue(item *metapb.QueueItem) {
	item.Index = m.Index
	kv.SetMessage(m.store, makeQueueKey(item), item)
	m.editUsage().QueueLengths[item.Queue]++
	m.countErasure(item, 1)
}

// dequeue removes an item that is present.
func (m *mutation) dequeue(item *metapb.QueueItem) {
	kv.Delete(m.store, makeQueueKey(item))
	m.editUsage().QueueLengths[item.Queue]--
	m.countErasure(item, -1)
}

// loadQueueItem returns the stored item with the identity of item, or nil.
func (m *mutation) loadQueueItem(item *metapb.QueueItem) *metapb.QueueItem {
	stored := &metapb.QueueItem{}
	if !kv.GetMessage(m.store, makeQueueKey(item), stored) {
		return nil
	}
	return stored
}
