package client

import "github.com/kivane/kivo/internal/volume"

// IsNameLeased reports whether a lease covers name, present or absent. It never waits.
//
// Deprecated: Use Entry.NameValidUntil of a lookup.
func (inodes *InodeClient) IsNameLeased(directory Inode, name string) bool {
	view, _ := inodes.cache.GetName(volume.NameKey(volume.InodeID(directory), name))
	return view.IsLeased()
}

// GetLeasedPermissions returns the attributes of a directory for which GetAttributes would need a request only because
// its times and link count may be outdated. A lease covers the mode, owner and group. ValidUntil is zero. It never waits.
//
// Deprecated: Use GetPermissions.
func (inodes *InodeClient) GetLeasedPermissions(directory Inode) (Attributes, bool) {
	id := volume.InodeID(directory)
	view, _ := inodes.cache.GetInode(id)
	if !view.IsLeased() || !view.LacksTimes() || inodes.writes.HasChanges(id) || inodes.transactions.HasUnresolved(id) {
		return Attributes{}, false
	}
	inodes.metadata.RecordOutdatedUse(id)
	return decodeLeasedAttributes(view.Attributes, view), true
}

// HoldsLocks reports whether an owner holds, or has lost, a flock or a record lock that it last set through this handle.
//
// Deprecated: Use ListLockRanges.
func (handle *Handle) HoldsLocks() bool {
	return len(handle.listHoldings(advisoryLockKinds...)) > 0
}
