package volume

// tokenCounterBits reserves capacity for the tokens that one replica issues between two entries.
const tokenCounterBits = 20

// GetFirstWriteToken returns the lowest token of a write lease that a replica grants after applying the entry at index.
func GetFirstWriteToken(index uint64) uint64 { return index << tokenCounterBits }
