package dentry

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"slices"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// nameSlotTable is the part of a [History] that lasts as long as the kernel's nodes, also across daemons. It has no lock.
type nameSlotTable struct {
	shared *supervisor.HandleTable
	// byInode holds the slot of each node, followed by those of its barriers.
	byInode   map[client.Inode][]*supervisor.NameSlot
	freeSlots []*supervisor.NameSlot
	// isIncomplete is set if a previous daemon has run out of shared slots.
	isIncomplete bool
}

// adoptNameSlots returns the slots of previous daemons, and their highest sequence.
func adoptNameSlots(shared *supervisor.HandleTable) (table nameSlotTable, lastSequence uint64) {
	slots := shared.GetNameSlots()
	table = nameSlotTable{shared: shared, byInode: make(map[client.Inode][]*supervisor.NameSlot), isIncomplete: len(slots) == supervisor.MaxNameSlotCount}
	for index := range slots {
		slot := &slots[index]
		switch inode := client.Inode(slot.Inode.Load()); {
		case inode == 0 || table.isIncomplete:
			table.freeSlot(slot)
		case slot.NameHash.Load() == 0:
			table.byInode[inode] = slices.Insert(table.byInode[inode], 0, slot)
		default:
			table.byInode[inode] = append(table.byInode[inode], slot)
		}
		lastSequence = max(lastSequence, slot.Sequence.Load())
	}
	return table, lastSequence
}

// hashName is nonzero, and equal in all daemons.
func hashName(name client.Name) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(name.Directory)), name.Name...))
	return max(hash.Sum64(), 1)
}

// findSlot returns nil if there is none. nameHash 0 selects the slot of the node.
func (table *nameSlotTable) findSlot(inode client.Inode, nameHash uint64) *supervisor.NameSlot {
	for _, slot := range table.byInode[inode] {
		if slot.NameHash.Load() == nameHash {
			return slot
		}
	}
	return nil
}

// addSlot must add the slot of a node before those of its barriers.
func (table *nameSlotTable) addSlot(inode client.Inode, nameHash uint64) (slot *supervisor.NameSlot) {
	if count := len(table.freeSlots); count > 0 {
		slot, table.freeSlots = table.freeSlots[count-1], table.freeSlots[:count-1]
	} else if index, isAdded := table.shared.AddNameSlot(); isAdded {
		slot = &table.shared.GetNameSlots()[index]
	} else {
		slot = new(supervisor.NameSlot)
	}
	*slot = supervisor.NameSlot{}
	slot.NameHash.Store(nameHash)
	slot.Inode.Store(uint64(inode))
	table.byInode[inode] = append(table.byInode[inode], slot)
	return slot
}

func (table *nameSlotTable) freeSlot(slot *supervisor.NameSlot) {
	slot.Inode.Store(0)
	table.freeSlots = append(table.freeSlots, slot)
}

func (table *nameSlotTable) getBarrier(name client.Name, inode client.Inode) uint64 {
	if slot := table.findSlot(inode, hashName(name)); slot != nil {
		return slot.Sequence.Load()
	}
	return 0
}

// raiseBarrier ignores a node that the kernel has forgotten.
func (table *nameSlotTable) raiseBarrier(name client.Name, inode client.Inode, sequence uint64) {
	if table.byInode[inode] == nil {
		return
	}
	nameHash := hashName(name)
	slot := table.findSlot(inode, nameHash)
	if slot == nil {
		slot = table.addSlot(inode, nameHash)
	}
	slot.Sequence.Store(max(slot.Sequence.Load(), sequence))
}

// limitBarriers removes the lowest barriers of a known node until it has at most maxCount.
func (table *nameSlotTable) limitBarriers(inode client.Inode, maxCount int) {
	slots := table.byInode[inode]
	if len(slots) <= 1+maxCount {
		return
	}
	slices.SortFunc(slots[1:], func(a, b *supervisor.NameSlot) int { return cmp.Compare(b.Sequence.Load(), a.Sequence.Load()) })
	for _, slot := range slots[1+maxCount:] {
		table.freeSlot(slot)
	}
	table.byInode[inode] = slots[:1+maxCount]
}

// removeNode frees the slot of the node last, so that no daemon inherits a barrier without it.
func (table *nameSlotTable) removeNode(inode client.Inode) {
	for _, slot := range slices.Backward(table.byInode[inode]) {
		table.freeSlot(slot)
	}
	delete(table.byInode, inode)
}
