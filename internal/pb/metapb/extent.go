package metapb

// GetEnd returns the offset of the first byte after extent.
func (extent *Extent) GetEnd() uint64 { return extent.GetOffset() + uint64(extent.GetLength()) }
