package metapb

import "slices"

// IsGrowing reports whether the operation may add a name, an inode, an extent or an extended attribute.
// Renames, removals, truncations and attribute changes do not, so they can be used to free space.
func (operation *NamespaceOperation) IsGrowing() bool {
	switch kind := operation.GetKind().(type) {
	case *NamespaceOperation_Write:
		return kind.Write.GetCreate() != nil || len(kind.Write.GetExtents())+len(kind.Write.GetAppends()) > 0
	case *NamespaceOperation_SetXattr:
		return !kind.SetXattr.GetIsRemoval()
	case *NamespaceOperation_Transaction:
		steps := kind.Transaction.GetEntries()
		return slices.ContainsFunc(steps, func(step *EntryStep) bool { return step.GetExpectedInode() == 0 && step.GetInode() != 0 }) &&
			!slices.ContainsFunc(steps, func(step *EntryStep) bool { return step.GetExpectedInode() != 0 && step.GetInode() == 0 })
	case *NamespaceOperation_Batch:
		return slices.ContainsFunc(kind.Batch.GetOperations(), (*NamespaceOperation).IsGrowing)
	}
	return false
}

// MayAddHistory reports whether the operation starts a change of rows that a snapshot may keep. That takes space even if it removes them.
// What only finishes an earlier change, or records lost writes, does not count: its number is bounded, and it must not fail.
func (operation *NamespaceOperation) MayAddHistory() bool {
	switch kind := operation.GetKind().(type) {
	case *NamespaceOperation_Write:
		write := kind.Write
		return !write.GetMarksLostWrites() && write.GetLostCreate() == nil &&
			(write.GetAttributes() != nil || write.GetAllocation() != nil || write != nil && write.TruncateSize != nil)
	case *NamespaceOperation_SetXattr, *NamespaceOperation_Transaction:
		return true
	case *NamespaceOperation_Batch:
		return slices.ContainsFunc(kind.Batch.GetOperations(), (*NamespaceOperation).MayAddHistory)
	}
	return false
}
