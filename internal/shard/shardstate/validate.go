package shardstate

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// isWellFormed checks the fields of entry that apply uses as indexes and keys. Only a faulty node
// proposes an entry that fails. The namespace and the lock table check the operations that clients send.
func isWellFormed(entry *metapb.LogEntry) bool {
	if entry.Region >= volume.RegionCount || entry.GetClientRegion() >= volume.RegionCount {
		return false
	}
	switch kind := entry.Kind.(type) {
	case *metapb.LogEntry_Operation:
		return !isInvalidSession(kind.Operation.Session) && kind.Operation.LowWatermark <= kind.Operation.Sequence
	case *metapb.LogEntry_Command:
		return !slices.ContainsFunc(slices.Concat(kind.Command.GetFence().GetSessions(), kind.Command.GetPurge().GetSessions()), isInvalidSession)
	case *metapb.LogEntry_Acquire:
		return !slices.ContainsFunc(kind.Acquire.Keys, isInvalidKey)
	case *metapb.LogEntry_Relinquish:
		return !slices.ContainsFunc(kind.Relinquish.Keys, isInvalidKey) && !slices.ContainsFunc(kind.Relinquish.KeptKeys, isInvalidKey)
	case *metapb.LogEntry_AcquireWriteRight:
		_, isKnown := metapb.WriteMode_name[int32(kind.AcquireWriteRight.Mode)]
		return isKnown
	case *metapb.LogEntry_Renew:
		return kind.Renew.Progress != nil && kind.Renew.Progress.Region < volume.RegionCount
	case *metapb.LogEntry_Expire:
		return kind.Expire.Region < volume.RegionCount && kind.Expire.Successor < volume.RegionCount
	}
	return true
}

func isInvalidSession(session uint64) bool {
	return session == 0 || !volume.SessionID(session).IsClient()
}

func isInvalidKey(key *metapb.Key) bool {
	if key.GetKind() == uint32(volume.KindName) {
		return len(key.Name) > volume.MaxNameSize
	}
	return key.GetKind() > uint32(volume.KindSubtree) || len(key.GetName()) > 0
}

// refuseMalformed returns the outcome of an entry that is not well formed.
func refuseMalformed(entry *metapb.LogEntry) Outcome {
	outcome := Outcome{Disposition: Refused}
	if entry.GetCommand() != nil {
		outcome.Command = &metapb.CommandResult{Errno: uint32(syscall.EINVAL)}
	}
	return outcome
}
