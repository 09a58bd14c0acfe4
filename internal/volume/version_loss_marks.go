package volume

// HasOrderedLossMarks reports whether a mark of lost writes is ordered by the token of its write lease.
// Nothing but that mark then keeps a file from gaining a name.
func (version ClusterVersion) HasOrderedLossMarks() bool { return version >= ClusterVersion4 }
