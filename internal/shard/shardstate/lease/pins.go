package lease

import (
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// maxHolderPinCount bounds the pins of one client in one shard. It exceeds the open files that a mount can have.
const maxHolderPinCount = 2 << 20

// Pin marks a sublease whose file is in use. Its client would request it again at once, so it is never evicted, and counts
// toward no limit of the other subleases. A pin ends with its sublease, or when the client acknowledges its ID.
type Pin struct {
	ID uint64
	// grant is 0 if the sublease was refused.
	grant GrantID
}

// Pin subleases key to holder if it can, and replaces an earlier pin of that sublease. scope is as for Grant.
// Outstanding recalls do not refuse it, because the client may acknowledge them only after it.
func (table *Subleases) Pin(holder *Holder, key volume.Key, scope volume.InodeID) Pin {
	pin := Pin{ID: holder.client.NextID()}
	if holder.isDisconnected || len(holder.pins) >= maxHolderPinCount {
		return pin
	}
	if pin.grant = table.GetGrant(holder, key); pin.grant == 0 {
		pin.grant = table.add(holder, key, scope)
	}
	index := table.keys.byKey.Get(key)
	table.unpin(holder, index)
	delete(holder.grants, index)
	if holder.pins == nil {
		holder.pins, holder.pinIndexes = map[slotIndex]Pin{}, map[uint64]slotIndex{}
	}
	holder.pins[index], holder.pinIndexes[pin.ID] = pin, index
	table.pinCount++
	if table.keys.slots[index].pinCount++; table.keys.slots[index].pinCount == 1 {
		table.pinnedKeyCount++
		table.newPinnedKeys[index] = struct{}{}
	}
	return pin
}

// unpin does nothing unless holder has pinned index.
func (table *Subleases) unpin(holder *Holder, index slotIndex) {
	pin, isPinned := holder.pins[index]
	if !isPinned {
		return
	}
	delete(holder.pins, index)
	delete(holder.pinIndexes, pin.ID)
	holder.grants[index] = pin.grant
	table.pinCount--
	if table.keys.slots[index].pinCount--; table.keys.slots[index].pinCount == 0 {
		table.pinnedKeyCount--
		delete(table.newPinnedKeys, index)
	}
}

// IsPinOutstanding reports whether the sublease of pin, or a later recall of key, makes each change of key wait for holder.
func (table *Subleases) IsPinOutstanding(holder *Holder, key volume.Key, pin Pin) bool {
	isLater := func(recall *Recall) bool { return recall.holder == holder && recall.ID > pin.ID }
	return pin.grant != 0 && (table.GetGrant(holder, key) == pin.grant || slices.ContainsFunc(table.recallsByKey.Get(key), isLater))
}

// IsPinned reports whether any client has pinned key.
func (table *Subleases) IsPinned(key volume.Key) bool {
	return table.keys.slots[table.keys.byKey.Get(key)].pinCount > 0
}

// GetPinnedKeyCount returns the number of keys for which IsPinned is true.
func (table *Subleases) GetPinnedKeyCount() int { return table.pinnedKeyCount }

// TakeNewPinnedKeys returns up to maxCount pinned keys that no call has returned since their pin, or nil if there are under minCount.
func (table *Subleases) TakeNewPinnedKeys(minCount, maxCount int) (keys []volume.Key) {
	if len(table.newPinnedKeys) < minCount {
		return nil
	}
	for index := range table.newPinnedKeys {
		delete(table.newPinnedKeys, index)
		if keys = append(keys, table.keys.slots[index].key); len(keys) == maxCount {
			break
		}
	}
	return sortKeys(keys)
}
