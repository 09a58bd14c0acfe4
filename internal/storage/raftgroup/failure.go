package raftgroup

import (
	"fmt"
	"runtime/debug"
)

// A panic of a state machine stops its replica, and the node's other groups go on. Exiting would let one
// entry stop the whole volume, because the other replicas apply it too. The log and the stored state stay
// as they were, and the replica tries again at the node's next start.

// maxPanicTextLength bounds Failure.Reason, in characters.
const maxPanicTextLength = 200

// Failure describes the panic that stopped a replica.
type Failure struct {
	// Index is that of the entry being applied, or outside Apply of the last applied one.
	Index  uint64 `json:"index"`
	Reason string `json:"reason"`
}

// reportPanic takes the result of recover, while the stack still leads to the panic.
func (applier *Applier) reportPanic(value any, result *ApplyResult) {
	if result.IsAborted = value != nil; value == nil || applier.store.IsStoreFailure(value) {
		return
	}
	failure := &Failure{Index: applier.applied.Index, Reason: fmt.Sprintf("%.*s", maxPanicTextLength, fmt.Sprint(value))}
	for offset, entry := range applier.entries {
		if offset == 0 || entry.IsStarted {
			failure.Index = entry.Index
		}
	}
	applier.handle.logger.Error("apply panicked; the replica is stopped until the node restarts",
		"index", failure.Index, "panic", value, "stack", string(debug.Stack()))
	result.Failure = failure
}
