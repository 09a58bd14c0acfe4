package metapb

import "slices"

// ApplyDifference returns a copy of base in which each of changes replaces the element of its name, or removes it unless isPresent.
// Both inputs and the result are in the order of compareNames.
func ApplyDifference[Entry any](base, changes []Entry, compareNames func(left, right Entry) int, isPresent func(Entry) bool) []Entry {
	merged := make([]Entry, 0, len(base)+len(changes))
	for _, change := range changes {
		index, isReplaced := slices.BinarySearchFunc(base, change, compareNames)
		merged, base = append(merged, base[:index]...), base[index:]
		if isReplaced {
			base = base[1:]
		}
		if isPresent(change) {
			merged = append(merged, change)
		}
	}
	return append(merged, base...)
}
