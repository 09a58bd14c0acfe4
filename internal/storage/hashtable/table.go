// Package hashtable is a hash table for lookups that usually miss the processor's caches.
//
// A built-in map reaches a key through four dependent loads, and a string key through five. A Table is
// one array of hashes and small values, so a lookup of an absent key usually reads one cache line.
package hashtable

import "iter"

const (
	minSlotCount = 8
	// A table of at most maxIdleSlotCount slots never shrinks, so one that is filled and emptied in turn allocates nothing.
	maxIdleSlotCount = 1024
	// usedBit is set in the hash of each slot that has a value.
	usedBit = 1 << 31
)

// Table is a set of values, which refer to keys that the caller stores and hashes. The zero Table is empty.
type Table[Value comparable] struct {
	// slots has a power of two as its length, and is at most half full. Collisions are resolved by linear probing.
	slots []slot[Value]
	count int
}

type slot[Value comparable] struct {
	hash  uint32
	value Value
}

// Len returns the number of values.
func (table *Table[Value]) Len() int { return table.count }

// Find returns the value that was inserted with hash and satisfies isMatch.
func (table *Table[Value]) Find(hash uint32, isMatch func(Value) bool) (value Value, isFound bool) {
	if table.count == 0 {
		return value, false
	}
	hash |= usedBit
	mask := uint32(len(table.slots) - 1)
	for index := hash & mask; table.slots[index].hash != 0; index = (index + 1) & mask {
		if current := &table.slots[index]; current.hash == hash && isMatch(current.value) {
			return current.value, true
		}
	}
	return value, false
}

// Insert adds value, whose key must be absent.
func (table *Table[Value]) Insert(hash uint32, value Value) {
	if table.count++; 2*table.count > len(table.slots) {
		table.resize(max(2*len(table.slots), minSlotCount))
	}
	table.fillSlot(slot[Value]{hash | usedBit, value})
}

// Replace makes the key of previous, which must be present with hash, refer to next.
func (table *Table[Value]) Replace(hash uint32, previous, next Value) {
	table.slots[table.findSlot(hash, previous)].value = next
}

// Remove deletes value, which must be present with hash.
func (table *Table[Value]) Remove(hash uint32, value Value) {
	mask, free := uint32(len(table.slots)-1), table.findSlot(hash, value)
	// A later value of the run moves into the free slot if its probe sequence passes that.
	for index := (free + 1) & mask; table.slots[index].hash != 0; index = (index + 1) & mask {
		if (index-table.slots[index].hash)&mask >= (index-free)&mask {
			table.slots[free], free = table.slots[index], index
		}
	}
	table.slots[free] = slot[Value]{}
	if table.count--; len(table.slots) > maxIdleSlotCount && 16*table.count < len(table.slots) {
		table.resize(len(table.slots) / 2)
	}
}

// All iterates over the values in no particular order. The table must not change meanwhile.
func (table *Table[Value]) All() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for _, current := range table.slots {
			if current.hash != 0 && !yield(current.value) {
				return
			}
		}
	}
}

func (table *Table[Value]) findSlot(hash uint32, value Value) uint32 {
	mask := uint32(len(table.slots) - 1)
	for index := hash & mask; table.slots[index].hash != 0; index = (index + 1) & mask {
		if table.slots[index].value == value {
			return index
		}
	}
	panic("hashtable: the value is not present with this hash")
}

func (table *Table[Value]) fillSlot(added slot[Value]) {
	mask := uint32(len(table.slots) - 1)
	index := added.hash & mask
	for table.slots[index].hash != 0 {
		index = (index + 1) & mask
	}
	table.slots[index] = added
}

func (table *Table[Value]) resize(slotCount int) {
	previous := table.slots
	table.slots = make([]slot[Value], slotCount)
	for _, current := range previous {
		if current.hash != 0 {
			table.fillSlot(current)
		}
	}
}
