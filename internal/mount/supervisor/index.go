package supervisor

import "syscall"

// AllocateIndex takes a free index of a shared table, or adds one.
func AllocateIndex(freeIndexes *[]int, addIndex func() (int, bool)) (int, error) {
	if count := len(*freeIndexes); count > 0 {
		index := (*freeIndexes)[count-1]
		*freeIndexes = (*freeIndexes)[:count-1]
		return index, nil
	}
	if index, isAdded := addIndex(); isAdded {
		return index, nil
	}
	return 0, syscall.ENFILE
}
