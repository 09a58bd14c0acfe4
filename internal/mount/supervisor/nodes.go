package supervisor

import "sync/atomic"

const (
	// MaxAliasCount bounds the additional node IDs that the kernel holds at once.
	MaxAliasCount = 1 << 20
	// MaxNodeSlotCount bounds the nodes that a daemon passes on to the next. The kernel needs about 20 GB for as many.
	MaxNodeSlotCount = 1 << 25
	// parentHintBits sizes the hash table of parents. A collision loses the older hint.
	parentHintBits = 16
)

// nodeLayout is the part of the shared table that lets a new daemon interpret the nodes that the kernel already holds.
type nodeLayout struct {
	position positionLayout
	// aliasCount is the number of alias slots that have ever been used.
	aliasCount atomic.Uint32
	aliases    [MaxAliasCount]AliasSlot
	// referenceSlotCount is the number of reference slots that have ever been used.
	referenceSlotCount atomic.Uint32
	references         [MaxHandleCount]ReferenceSlot
	// nodeCount is the number of node slots that have ever been used.
	nodeCount atomic.Uint32
	slots     [MaxNodeSlotCount]NodeSlot
	parents   [1 << parentHintBits]struct{ directory, parent atomic.Uint64 }
}

// AliasSlot maps a node ID that is not an inode number to its inode.
type AliasSlot struct {
	// NodeID is 0 in a free slot.
	NodeID atomic.Uint64
	Inode  atomic.Uint64
	// FileType holds the S_IFMT bits of the inode.
	FileType atomic.Uint32
}

// GetAliasSlots returns the alias slots that have ever been used.
func (table *HandleTable) GetAliasSlots() []AliasSlot {
	return table.layout.nodes.aliases[:table.layout.nodes.aliasCount.Load()]
}

// AddAliasSlot is AddSlot for aliases.
func (table *HandleTable) AddAliasSlot() (int, bool) {
	return addIndex(&table.layout.nodes.aliasCount, MaxAliasCount)
}

// NodeSlot describes a node of the kernel.
type NodeSlot struct {
	// Inode is 0 in a free slot.
	Inode atomic.Uint64
	// SettledNameHash identifies a name to which no rename can have this node as its source, or is 0.
	SettledNameHash atomic.Uint64
	// LookupCount is an upper bound of the kernel's references to the node.
	LookupCount atomic.Uint64
	// HasConflictingNames is set in a directory with a name whose node the kernel has also had under another.
	HasConflictingNames atomic.Bool
}

// GetNodeSlots returns the node slots that have ever been used.
func (table *HandleTable) GetNodeSlots() []NodeSlot {
	return table.layout.nodes.slots[:table.layout.nodes.nodeCount.Load()]
}

// AddNodeSlot is AddSlot for nodes.
func (table *HandleTable) AddNodeSlot() (int, bool) {
	return addIndex(&table.layout.nodes.nodeCount, MaxNodeSlotCount)
}

// ReferenceSlot names an inode that a program may be using without an open file.
type ReferenceSlot struct {
	// Inode is 0 in a free slot.
	Inode atomic.Uint64
	// DirectoryHandle is 0 for a node that is retained until FORGET.
	DirectoryHandle atomic.Uint64
}

// GetReferenceSlots returns the reference slots that have ever been used.
func (table *HandleTable) GetReferenceSlots() []ReferenceSlot {
	return table.layout.nodes.references[:table.layout.nodes.referenceSlotCount.Load()]
}

// AddReferenceSlot is AddSlot for references.
func (table *HandleTable) AddReferenceSlot() (int, bool) {
	return addIndex(&table.layout.nodes.referenceSlotCount, MaxHandleCount)
}

func getHintIndex(directory uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return directory * goldenRatio >> (64 - parentHintBits)
}

// SetParentHint records under which node the kernel has a directory. Calls must not be concurrent with those of GetParentHint.
func (table *HandleTable) SetParentHint(directory, parent uint64) {
	hint := &table.layout.nodes.parents[getHintIndex(directory)]
	hint.directory.Store(0)
	hint.parent.Store(parent)
	hint.directory.Store(directory)
}

// GetParentHint returns the last parent that was set for directory, or 0.
func (table *HandleTable) GetParentHint(directory uint64) uint64 {
	if hint := &table.layout.nodes.parents[getHintIndex(directory)]; hint.directory.Load() == directory {
		return hint.parent.Load()
	}
	return 0
}
