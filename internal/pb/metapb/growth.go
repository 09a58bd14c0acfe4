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
