package lease

import (
	"cmp"
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// These functions sort in place what was collected from a map, so that the iteration order reaches no message.
// Only the sample that an eviction takes from a full table depends on that order.

func sortKeys(keys []volume.Key) []volume.Key {
	slices.SortFunc(keys, volume.CompareKeys)
	return keys
}

func sortHolders(holders []*Holder) []*Holder {
	slices.SortFunc(holders, func(left, right *Holder) int { return cmp.Compare(left.id, right.id) })
	return holders
}

func sortLeases(leases []*WriteLease) []*WriteLease {
	slices.SortFunc(leases, func(left, right *WriteLease) int { return cmp.Compare(left.Token, right.Token) })
	return leases
}
