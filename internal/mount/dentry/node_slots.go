package dentry

import (
	"encoding/binary"
	"hash/fnv"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// nodeSlotTable is the part of a [NameHistory] that lasts as long as the kernel's nodes, also across daemons. It has no lock.
type nodeSlotTable struct {
	shared    *supervisor.HandleTable
	byInode   map[client.Inode]*supervisor.NodeSlot
	freeSlots []*supervisor.NodeSlot
	// isIncomplete is set if a previous daemon has run out of shared slots.
	isIncomplete bool
}

// adoptNodeSlots returns the slots of previous daemons.
func adoptNodeSlots(shared *supervisor.HandleTable) nodeSlotTable {
	slots := shared.GetNodeSlots()
	table := nodeSlotTable{shared: shared, byInode: make(map[client.Inode]*supervisor.NodeSlot)}
	table.isIncomplete = len(slots) == supervisor.MaxNodeSlotCount
	for index := range slots {
		if slot := &slots[index]; slot.Inode.Load() == 0 || table.isIncomplete {
			table.freeSlot(slot)
		} else {
			table.byInode[client.Inode(slot.Inode.Load())] = slot
		}
	}
	return table
}

// hashName is nonzero, and equal in all daemons.
func hashName(name client.Name) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(name.Directory)), name.Name...))
	return max(hash.Sum64(), 1)
}

func (table *nodeSlotTable) addSlot(inode client.Inode) (slot *supervisor.NodeSlot) {
	if count := len(table.freeSlots); count > 0 {
		slot, table.freeSlots = table.freeSlots[count-1], table.freeSlots[:count-1]
	} else if index, isAdded := table.shared.AddNodeSlot(); isAdded {
		slot = &table.shared.GetNodeSlots()[index]
	} else {
		slot = new(supervisor.NodeSlot)
	}
	*slot = supervisor.NodeSlot{}
	slot.Inode.Store(uint64(inode))
	table.byInode[inode] = slot
	return slot
}

func (table *nodeSlotTable) freeSlot(slot *supervisor.NodeSlot) {
	delete(table.byInode, client.Inode(slot.Inode.Swap(0)))
	table.freeSlots = append(table.freeSlots, slot)
}
