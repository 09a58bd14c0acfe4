package shardstate

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// PredictCreate returns the inode that the create in operation would make now, or nil if it would fail or be blocked. It changes nothing.
func (state *State) PredictCreate(store kv.Writer, operation *metapb.Operation, now time.Time) *metapb.Attributes {
	context := &namespace.Context{
		Shard: state.shard, Version: state.Version, Time: now, Presence: state.presence,
		Session: volume.SessionID(operation.Session), Sequence: operation.Sequence,
		Tenants: state.Tenants, Tenant: volume.TenantID(operation.Tenant),
	}
	return namespace.PredictCreate(context, store, operation.GetNamespace().GetWrite())
}

// HasStoredRight reports whether the right to inode differs from the default, by which its owner has it exclusively.
func (state *State) HasStoredRight(inode volume.InodeID) bool {
	_, isStored := state.writeRights.Get(inode)
	return isStored
}

// IsShared reports whether chain starts in a shared subtree, where every region may add names.
func (state *State) IsShared(chain Chain) bool {
	_, record := state.Records.Find(chain)
	return record.Reason == metapb.Reason_REASON_SHARED
}
