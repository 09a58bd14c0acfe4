package shardserver

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// refuseGrowthIfFull replaces an operation that would need space on a full node by one that fails with ENOSPC.
// The refusal goes through the log, because request may repeat an operation that has already applied.
func (host *Host) refuseGrowthIfFull(request *metapb.Request) {
	operation, id := request.GetOperation().GetNamespace(), volume.ShardID(request.Shard)
	if operation.IsGrowing() && host.IsShardFull(id, disk.PurposeGrowth) ||
		operation.MayAddHistory() && host.IsShardFull(id, disk.PurposeHistory) && host.hasSnapshots(id) {
		operation.Kind = &metapb.NamespaceOperation_NoSpace{NoSpace: &metapb.NoSpace{}}
	}
}

// hasSnapshots is false if the node's replica of the shard has no state, in which case it serves no operation.
func (host *Host) hasSnapshots(id volume.ShardID) (hasSnapshots bool) {
	if replica := host.GetReplica(id); replica != nil {
		_ = replica.View(func(store kv.Reader) { hasSnapshots = namespace.HasSnapshots(store) })
	}
	return hasSnapshots
}
