package supervisor

import "sync/atomic"

// positionLayout holds the position in the volume's history to which the kernel's node IDs belong.
type positionLayout struct {
	epoch, index atomic.Uint64
}

// LoadPosition returns the arguments of the last StorePosition, or zeros.
func (table *HandleTable) LoadPosition() (epoch, index uint64) {
	return table.layout.nodes.position.epoch.Load(), table.layout.nodes.position.index.Load()
}

// StorePosition takes ascending positions. If the daemon dies in between, the new epoch has the previous index, which the same histories contain.
func (table *HandleTable) StorePosition(epoch, index uint64) {
	table.layout.nodes.position.epoch.Store(epoch)
	table.layout.nodes.position.index.Store(index)
}
