package lease

import (
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// slotIndex names a subleased key until its last holder is removed. 0 is no key.
type slotIndex uint32

// slot is the holders of one key, and the directory that the key was found under.
type slot struct {
	key     volume.Key
	list    slotList
	holders []holderID
	// pinCount is the number of holders that have pinned the key.
	pinCount int
	// previous and next link the slots of one list.
	previous, next slotIndex
	// releasedValue is 0 if it is unknown.
	releasedValue uint64
}

// slotList names one of the two lists of a scope's slots. KeySearch explains hasOwnLease.
type slotList struct {
	scope       volume.InodeID
	hasOwnLease bool
}

// keyTable stores each subleased key once, however many clients hold it.
type keyTable struct {
	slots       []slot
	freeIndexes []slotIndex
	byKey       KeyMap[slotIndex]
	// byScope holds the first slot of each list.
	byScope     map[slotList]slotIndex
	lastSampled int
}

func newKeyTable() keyTable {
	return keyTable{slots: make([]slot, 1), byScope: map[slotList]slotIndex{}}
}

func (table *keyTable) getHolders(key volume.Key) []holderID {
	return table.slots[table.byKey.Get(key)].holders
}

// addHolder adds a holder that key does not have yet.
func (table *keyTable) addHolder(key volume.Key, scope volume.InodeID, holder holderID) slotIndex {
	index := table.byKey.FindOrAdd(key)
	if *index == 0 {
		*index = table.allocateSlot()
		table.slots[*index].key = key
		table.linkSlot(*index, slotList{scope: scope})
	}
	table.slots[*index].holders = append(table.slots[*index].holders, holder)
	return *index
}

func (table *keyTable) linkSlot(index slotIndex, list slotList) {
	entry := &table.slots[index]
	entry.list, entry.previous, entry.next, table.byScope[list] = list, 0, table.byScope[list], index
	if entry.next != 0 {
		table.slots[entry.next].previous = index
	}
}

func (table *keyTable) unlinkSlot(index slotIndex) {
	entry := &table.slots[index]
	if entry.next != 0 {
		table.slots[entry.next].previous = entry.previous
	}
	switch {
	case entry.previous != 0:
		table.slots[entry.previous].next = entry.next
	case entry.next != 0:
		table.byScope[entry.list] = entry.next
	default:
		delete(table.byScope, entry.list)
	}
}

func (table *keyTable) allocateSlot() (index slotIndex) {
	if last := len(table.freeIndexes) - 1; last >= 0 {
		index, table.freeIndexes = table.freeIndexes[last], table.freeIndexes[:last]
		return index
	}
	table.slots = append(table.slots, slot{})
	return slotIndex(len(table.slots) - 1)
}

func (table *keyTable) removeHolder(index slotIndex, holder holderID) {
	entry := &table.slots[index]
	last := len(entry.holders) - 1
	entry.holders[slices.Index(entry.holders, holder)] = entry.holders[last]
	if entry.holders = entry.holders[:last]; last > 0 {
		return
	}
	table.byKey.Delete(entry.key)
	table.unlinkSlot(index)
	// Most keys have few holders, so the slot's next key can use the same array.
	const maxReusedHolderCount = 4
	if cap(entry.holders) > maxReusedHolderCount {
		entry.holders = nil
	}
	*entry, table.freeIndexes = slot{holders: entry.holders}, append(table.freeIndexes, index)
}

// sampleHolder returns the holder of some sublease for which isEvictable is true, so holders are chosen in proportion to their keys.
// There must be such a sublease.
func (table *keyTable) sampleHolder(isEvictable func(holderID, slotIndex) bool) holderID {
	// A stride that is prime and above the number of slots visits every one, and skips the neighbours that one listing filled.
	const stride = 2654435761
	for {
		table.lastSampled = (table.lastSampled + stride) % len(table.slots)
		holders := table.slots[table.lastSampled].holders
		for offset := range holders {
			if holder := holders[(table.lastSampled+offset)%len(holders)]; isEvictable(holder, slotIndex(table.lastSampled)) {
				return holder
			}
		}
	}
}
