package supervisor

import (
	"sync/atomic"

	"github.com/kivane/kivo/internal/volume"
)

// MaxNamePrefixCount bounds the name prefixes that a daemon passes on to the next.
const MaxNamePrefixCount = 1 << 16

type namePrefixLayout struct {
	// count is the number of slots that have ever been used.
	count atomic.Uint32
	slots [MaxNamePrefixCount]NamePrefixSlot
}

// NamePrefixSlot holds the start of a name, to which the offsets of an open directory refer by Number.
type NamePrefixSlot struct {
	// DirectoryHandle is 0 in a free slot. It is written after the other fields.
	DirectoryHandle atomic.Uint64
	Number          uint64
	Size            uint8
	Bytes           [volume.MaxNameSize]byte
}

// GetNamePrefixSlots returns the name prefix slots that have ever been used.
func (table *HandleTable) GetNamePrefixSlots() []NamePrefixSlot {
	return table.layout.namePrefixes.slots[:table.layout.namePrefixes.count.Load()]
}

// AddNamePrefixSlot is AddSlot for name prefixes.
func (table *HandleTable) AddNamePrefixSlot() (int, bool) {
	return addIndex(&table.layout.namePrefixes.count, MaxNamePrefixCount)
}
