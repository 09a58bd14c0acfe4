package shardserver

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// refuseGrowthIfFull replaces an operation that would need space on a full node by one that fails with ENOSPC.
// The refusal goes through the log, because request may repeat an operation that has already applied.
func (host *Host) refuseGrowthIfFull(request *metapb.Request) {
	if operation := request.GetOperation().GetNamespace(); operation.IsGrowing() && host.IsShardFull(volume.ShardID(request.Shard)) {
		operation.Kind = &metapb.NamespaceOperation_NoSpace{NoSpace: &metapb.NoSpace{}}
	}
}
