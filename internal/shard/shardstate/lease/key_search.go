package lease

import (
	"slices"

	"github.com/kivane/kivo/internal/volume"
)

// KeySearch selects the subleased keys that the loss of a listing or a subtree affects.
//
// A name or an inode on which the region has a lease of its own is not among them, and in a directory that is retained and
// returned again and again most keys have one. A search moves such a key to a list that later searches skip. It may stay
// there while it is subleased, because every entry that ends its own lease lists it as a change, which recalls all its subleases.
type KeySearch struct {
	IsMatch func(volume.Key) bool
	// HasOwnLease reports whether the region leases exactly this key.
	HasOwnLease func(volume.Key) bool
	// MayMatchOwnLease reports whether a name or an inode of scope can satisfy both functions.
	MayMatchOwnLease func(scope volume.InodeID) bool
}

// FindKeys returns the subleased keys that search selects, in the scopes that satisfy isScopeMatch.
func (table *Subleases) FindKeys(isScopeMatch func(volume.InodeID) bool, search KeySearch) []volume.Key {
	var scopes []volume.InodeID
	for list := range table.keys.byScope {
		if isScopeMatch(list.scope) {
			scopes = append(scopes, list.scope)
		}
	}
	slices.Sort(scopes)
	var keys []volume.Key
	for _, scope := range slices.Compact(scopes) {
		keys = append(keys, table.FindKeysInScope(scope, search)...)
	}
	return sortKeys(keys)
}

// FindKeysInScope returns the subleased keys of scope that search selects.
func (table *Subleases) FindKeysInScope(scope volume.InodeID, search KeySearch) []volume.Key {
	var keys []volume.Key
	slots := table.keys.slots
	for next := table.keys.byScope[slotList{scope: scope}]; next != 0; {
		index, key := next, slots[next].key
		next = slots[index].next
		if (key.Kind == volume.KindName || key.Kind == volume.KindInode) && search.HasOwnLease(key) {
			table.keys.unlinkSlot(index)
			table.keys.linkSlot(index, slotList{scope: scope, hasOwnLease: true})
		} else if search.IsMatch(key) {
			keys = append(keys, key)
		}
	}
	if search.MayMatchOwnLease(scope) {
		for index := table.keys.byScope[slotList{scope: scope, hasOwnLease: true}]; index != 0; index = slots[index].next {
			if key := slots[index].key; search.IsMatch(key) {
				keys = append(keys, key)
			}
		}
	}
	return sortKeys(keys)
}
