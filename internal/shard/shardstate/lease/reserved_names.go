package lease

import (
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// MaxReservedNameCount bounds the names that one replica reports as reserved. The leases of further ones block transfers.
const MaxReservedNameCount = 64

// A granted lease on a name excludes only other users of that name. So a region confirms the loss of the directory's
// right without waiting for it, and reports the name as reserved instead: in that confirmation, and in every later
// report until the lease has ended or followed its create. No other region grants a lease on a reserved name.

// reserveName makes lease block no transfer, if it is a granted lease on a name, and reports whether it did.
func (table *WriteLeases) reserveName(lease *WriteLease) bool {
	// After a snapshot the create may have applied, and the lease would have to cover its file.
	if lease.Key.Kind != volume.KindName || !lease.IsGranted || slices.Contains(lease.blockedIndexes, AllIndexes) {
		return false
	}
	if !slices.Contains(table.reserving, lease) {
		if len(table.reserving) == MaxReservedNameCount {
			return false
		}
		table.reserving = append(table.reserving, lease)
	}
	table.unblock(lease)
	return true
}

func (table *WriteLeases) endReservation(lease *WriteLease) {
	if index := slices.Index(table.reserving, lease); index >= 0 {
		table.reserving, table.isUnblocked = slices.Delete(table.reserving, index, index+1), true
	}
}

// ListReservedNames returns the names that each report must list.
func (table *WriteLeases) ListReservedNames() (names []volume.Key) {
	for _, lease := range table.reserving {
		names = append(names, lease.Key)
	}
	return names
}
