package shard

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

// addWritePhases tells the client where the time of its Write went, if that has applied.
func (current *call) addWritePhases(response *metapb.Response, now time.Time) {
	if current.applyTime.IsZero() || current.GetOperation().GetNamespace().GetWrite() == nil {
		return
	}
	getMicroseconds := func(start, end time.Time) uint64 { return uint64(max(0, end.Sub(start).Microseconds())) }
	response.QueueMicroseconds = getMicroseconds(current.startTime, current.proposalTime)
	response.CommitMicroseconds = getMicroseconds(current.proposalTime, current.applyTime)
	response.ReleaseMicroseconds = getMicroseconds(current.applyTime, now)
}

// isNameShared reports whether several regions held a name of changes.
func isNameShared(changes []shardstate.Change) bool {
	return slices.ContainsFunc(changes, func(change shardstate.Change) bool {
		return change.Key.Kind == volume.KindName && change.Holders.Count() > 1
	})
}
