package main

import (
	"fmt"
	"maps"
	"slices"
)

// record is one append to a log.
type record struct {
	Value uint32
	// LockedLength is 1 plus the number of records that the writer read under the lock, or 0 if it took none.
	LockedLength uint32
}

// checkLogs applies checkLog to the operations of each name.
func checkLogs(history []*operation) error {
	histories := map[int][]*operation{}
	for _, current := range history {
		histories[current.name] = append(histories[current.name], current)
	}
	for _, name := range slices.Sorted(maps.Keys(histories)) {
		if err := checkLog(histories[name]); err != nil {
			return err
		}
	}
	return nil
}

// checkLog fails unless the appends and reads of history are linearizable, and each locked append follows exactly what its writer had read.
func checkLog(history []*operation) error {
	var longest []record
	for _, read := range history {
		if len(read.records) > len(longest) {
			longest = read.records
		}
	}
	// positions holds twice the length of the log after each operation, plus 1 for a read. It orders the linearization.
	positions := map[*operation]int{}
	for index, stored := range longest {
		position := slices.IndexFunc(history, func(current *operation) bool { return current.kind == kindAppend && current.value == stored.Value })
		switch {
		case position < 0 || positions[history[position]] != 0:
			return fmt.Errorf("record %d has value %d, which was not appended, or only once", index, stored.Value)
		case stored.LockedLength != 0 && int(stored.LockedLength) != index+1:
			return fmt.Errorf("the lock had two holders: %v landed at index %d, after reading %d records", history[position], index, stored.LockedLength-1)
		}
		positions[history[position]] = 2 * (index + 1)
	}
	for _, current := range history {
		switch {
		case current.end == never:
		case current.isRead() && !slices.Equal(current.records, longest[:len(current.records)]):
			return fmt.Errorf("%v returned records %v, which are no prefix of %v", current, current.records, longest)
		case current.isRead():
			positions[current] = 2*len(current.records) + 1
		case positions[current] == 0:
			positions[current] = 2 * (len(longest) + 1)
		}
	}
	for _, later := range history {
		for _, earlier := range history {
			if positions[later] != 0 && earlier.end < later.start && positions[earlier] > positions[later] {
				return fmt.Errorf("%v misses the effect of %v", later, earlier)
			}
		}
	}
	return nil
}
