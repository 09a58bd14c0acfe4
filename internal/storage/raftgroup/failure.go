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

// reportPanic takes the result of recover on the applier's goroutine, whose stack still leads to the panic.
func (applier *applier) reportPanic(value any) {
	host, group := applier.host, applier.handle.id
	if value == nil || host.store.isReportedFailure(value) {
		return
	}
	failure := &Failure{Index: applier.applied.Index, Reason: fmt.Sprintf("%.*s", maxPanicTextLength, fmt.Sprint(value))}
	for offset, entry := range applier.entries {
		if offset == 0 || entry.IsStarted {
			failure.Index = entry.Index
		}
	}
	host.config.Logger.Error("apply panicked; the replica is stopped until the node restarts",
		"group", group.String(), "index", failure.Index, "panic", value, "stack", string(debug.Stack()))
	host.events.push(func() {
		if slot := host.slotsByID[group]; slot.replica != nil && slot.replica.applier == applier {
			host.stopReplica(slot)
			slot.failure = failure
		}
	})
}
