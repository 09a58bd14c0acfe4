package server

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// tenantShards implements tenancy.Shards. It resolves the shard host at each call, because that starts later.
type tenantShards struct{ node *Node }

func (shards tenantShards) ExecuteTenantCommand(
	ctx context.Context, id volume.ShardID, command *metapb.TenantCommand,
) (*metapb.TenantResult, error) {
	result, err := executeUnfrozen(ctx, shards.node.shards, id, &metapb.Command{Kind: &metapb.Command_Tenant{Tenant: command}})
	if err == nil && result.Errno != 0 {
		err = syscall.Errno(result.Errno)
	}
	return result.GetTenant(), err
}

func (shards tenantShards) ListTenantRows(ctx context.Context, id volume.ShardID, afterIndex uint64) ([]*metapb.TenantRow, error) {
	return shards.node.shards.ListTenantRows(ctx, id, afterIndex)
}

func (shards tenantShards) GetPaths(ctx context.Context, inodes []volume.InodeID) []string {
	return shards.node.shards.GetPaths(ctx, inodes)
}

// mayReadChunk reports whether the tenant that calls with ctx has shown a ticket for chunk.
func (node *Node) mayReadChunk(ctx context.Context, chunk *metapb.ChunkReference) bool {
	return node.control.GetSigner(ctx).HasTicket(chunk)
}
