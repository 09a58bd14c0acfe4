package server

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/shard/bulkread"
	"github.com/kivane/kivo/internal/shard/maintenance"
	"github.com/kivane/kivo/internal/shard/shardserver"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// frozenRetryInterval is the time between the attempts of a command in a shard that is frozen for a snapshot.
const frozenRetryInterval = 50 * time.Millisecond

type maintenanceArea struct {
	inspection *fsck.Server
}

func (node *Node) startMaintenance() error {
	shards := maintenanceShards{node.shards}
	node.inspection = &fsck.Server{Replicas: shards}
	fsckpb.RegisterInspectionServer(node.Services.Allow(pki.RoleAdmin, pki.RoleNode), node.inspection)
	metapb.RegisterBulkReadServer(node.Services.Allow(pki.RoleClient, pki.RoleAdmin),
		&bulkread.Server{View: node.inspection.ViewCurrent, GetSigner: node.control.GetSigner})
	node.chunks.StartSweep(node.sweepChunks)
	node.startAudit(shards)
	node.Go(func(ctx context.Context) error {
		node.openOrphans.Run(ctx, node.control.CollectOpenInodes)
		return nil
	})
	node.Go(func(ctx context.Context) error {
		maintenance.Run(ctx, maintenance.Config{
			ShardCount: node.Config.Cluster.ShardCount, Shards: shards, Chunks: node.chunks, Logger: node.Logger, Registerer: node.Metrics,
			IsShardFull: node.isShardFull,
			CollectOpenInodes: func(ctx context.Context, candidates []volume.InodeID) (func(volume.InodeID) bool, error) {
				isOpen, err := node.control.CollectOpenInodes(ctx, candidates)
				return func(inode volume.InodeID) bool { return isOpen[inode] }, err
			},
		})
		return nil
	})
	return nil
}

// probeShard asks the replica in this node's region.
func (node *Node) probeShard(ctx context.Context, request *fsckpb.ProbeRequest) (*fsckpb.ProbeResponse, error) {
	replicaNode := clustermap.GetShardNode(node.ClusterMap.Get(), volume.ShardID(request.Shard), node.Region)
	if replicaNode == node.ID {
		return node.inspection.Probe(ctx, request)
	}
	return fsckpb.NewInspectionClient(node.Pool.Get(replicaNode, transport.ClassMetadata)).Probe(ctx, request)
}

// sweepChunks reports which chunks are garbage. The region's replica of the shard rules out most of them first.
func (node *Node) sweepChunks(ctx context.Context, id volume.ShardID, chunks []*metapb.ChunkReference) (isGarbage []bool, err error) {
	if shardCount := node.Config.Cluster.ShardCount; int(id) >= shardCount {
		return nil, fmt.Errorf("%d chunks belong to shard %d, but the volume has %d shards", len(chunks), id, shardCount)
	}
	request := &fsckpb.ProbeRequest{Shard: uint32(id), AllowsStale: true, Chunks: chunks}
	response, err := node.probeShard(ctx, request)
	if err != nil {
		return nil, err
	}
	return maintenance.RejectUnreferenced(ctx, maintenanceShards{node.shards}, id, chunks, response.IsChunkReferenced)
}

// confirmGarbage is like sweepChunks, but asks only the shard's log, because the region's replica may lag.
func (node *Node) confirmGarbage(ctx context.Context, id volume.ShardID, chunks []*metapb.ChunkReference) (isGarbage []bool, err error) {
	return maintenance.RejectUnreferenced(ctx, maintenanceShards{node.shards}, id, chunks, make([]bool, len(chunks)))
}

// maintenanceShards implements maintenance.Shards.
type maintenanceShards struct{ host *shardserver.Host }

func (shards maintenanceShards) IsLeader(id volume.ShardID) bool {
	replica := shards.host.GetReplica(id)
	return replica != nil && replica.IsLeader()
}

// View reads a snapshot, so that a scan never delays apply.
func (shards maintenanceShards) View(id volume.ShardID, read func(kv.Reader)) error {
	replica := shards.host.GetReplica(id)
	if replica == nil {
		return shard.ErrUnavailable
	}
	snapshot, err := replica.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	read(snapshot)
	return nil
}

func (shards maintenanceShards) ViewInMemory(id volume.ShardID, read func(kv.Reader)) error {
	replica := shards.host.GetReplica(id)
	if replica == nil {
		return shard.ErrUnavailable
	}
	return replica.View(read)
}

func (shards maintenanceShards) Barrier(ctx context.Context, id volume.ShardID) error {
	replica := shards.host.GetReplica(id)
	if replica == nil {
		return shard.ErrUnavailable
	}
	return replica.Barrier(ctx)
}

func (shards maintenanceShards) Execute(ctx context.Context, id volume.ShardID, command *metapb.NamespaceCommand) (*metapb.NamespaceCommandResult, error) {
	result, err := executeUnfrozen(ctx, shards.host, id, &metapb.Command{Kind: &metapb.Command_Namespace{Namespace: command}})
	if err == nil && result.GetErrno() != 0 {
		return nil, fmt.Errorf("shard %d refused the command: %w", id, syscall.Errno(result.Errno))
	}
	return result.GetNamespace(), err
}

// executeUnfrozen repeats command while the shard is frozen for a snapshot.
func executeUnfrozen(ctx context.Context, host *shardserver.Host, id volume.ShardID, command *metapb.Command) (*metapb.CommandResult, error) {
	result, err := host.Execute(ctx, id, command)
	for syscall.Errno(result.GetErrno()) == syscall.EAGAIN && wait.Sleep(ctx, frozenRetryInterval) == nil {
		result, err = host.Execute(ctx, id, command)
	}
	return result, err
}
