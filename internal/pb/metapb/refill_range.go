package metapb

// GetOverlap returns how much of the growth of a file from size to finalSize lies within refill, which may be nil.
func (refill *RefillRange) GetOverlap(size, finalSize uint64) uint64 {
	start, end := max(size, refill.GetStart()), min(finalSize, refill.GetEnd())
	return end - min(start, end)
}
