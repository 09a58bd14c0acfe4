package simulation

import "time"

// Outcome is the result of one seed, which the program prints as JSON.
type Outcome struct {
	// TraceHash covers every step of the scheduler, every byte on the network and every result of an operation.
	TraceHash  uint64
	Violations []string
	// Counts holds the number of faults and operations of each kind, and the shards' counters.
	Counts      map[string]int
	VirtualTime time.Duration
}

// StalledCutCommandCounter is the key in Outcome.Counts of the snapshot commands that reached a shard late.
const StalledCutCommandCounter = "stalled command of a cut"
