package fsck

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/snapshotread"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// Replicas is a node's access to its shard replicas.
type Replicas interface {
	// View reads a snapshot of shard, which may be stale.
	View(shard volume.ShardID, read func(kv.Reader)) error
	// Barrier waits until the replica has applied all changes that preceded the call.
	Barrier(ctx context.Context, shard volume.ShardID) error
}

// Server implements fsckpb.InspectionServer.
type Server struct {
	fsckpb.UnimplementedInspectionServer
	Replicas Replicas
}

func (server *Server) view(ctx context.Context, shard volume.ShardID, allowsStale bool, read func(kv.Reader)) (err error) {
	if !allowsStale {
		err = server.Replicas.Barrier(ctx, shard)
	}
	if err == nil {
		err = server.Replicas.View(shard, read)
	}
	if err != nil {
		return status.Errorf(codes.Unavailable, "shard %d: %v", shard, err)
	}
	return nil
}

// ViewCurrent reads a snapshot of shard that includes all preceding changes. Its error is a gRPC status.
func (server *Server) ViewCurrent(ctx context.Context, shard volume.ShardID, read func(kv.Reader)) error {
	return server.view(ctx, shard, false, read)
}

// ScanShard implements fsckpb.InspectionServer.
func (server *Server) ScanShard(request *fsckpb.ScanRequest, stream grpc.ServerStreamingServer[fsckpb.Findings]) error {
	shard := volume.ShardID(request.Shard)
	var checkErr error
	err := server.ViewCurrent(stream.Context(), shard, func(store kv.Reader) {
		if request.Snapshot == nil {
			checkErr = namespace.CheckShard(store, shard, stream.Send)
		} else {
			checkErr = snapshotread.ConvertError(shard, namespace.CheckSnapshot(store, request.Snapshot, shard, stream.Send))
		}
	})
	return cmp.Or(err, checkErr)
}

// ListChunks implements fsckpb.InspectionServer.
func (server *Server) ListChunks(request *fsckpb.ChunksRequest, stream grpc.ServerStreamingServer[fsckpb.ChunkList]) error {
	isRequested, list := make(map[uint32]bool), &fsckpb.ChunkList{}
	for _, group := range request.PlacementGroups {
		isRequested[group] = true
	}
	var sendErr error
	err := server.ViewCurrent(stream.Context(), volume.ShardID(request.Shard), func(store kv.Reader) {
		namespace.VisitReferencedChunks(store, func(chunk *metapb.ChunkReference) bool {
			if isRequested[chunk.PlacementGroup] {
				list.Chunks = append(list.Chunks, chunk)
			}
			if len(list.Chunks) == MaxProbeItemCount {
				sendErr, list = stream.Send(list), &fsckpb.ChunkList{}
			}
			return sendErr == nil && stream.Context().Err() == nil
		})
	})
	if err := cmp.Or(err, sendErr, stream.Context().Err()); err != nil {
		return err
	}
	return stream.Send(list)
}

// Probe implements fsckpb.InspectionServer.
func (server *Server) Probe(ctx context.Context, request *fsckpb.ProbeRequest) (response *fsckpb.ProbeResponse, err error) {
	if count := max(len(request.Inodes), len(request.Entries), len(request.Chunks)); count > MaxProbeItemCount {
		return nil, status.Errorf(codes.InvalidArgument, "the probe has %d items of one kind, limit %d", count, MaxProbeItemCount)
	}
	shard := volume.ShardID(request.Shard)
	var snapshotErr error
	err = server.view(ctx, shard, request.AllowsStale, func(store kv.Reader) {
		if request.Snapshot == nil {
			response = AnswerProbe(store, request)
		} else {
			response, snapshotErr = AnswerSnapshotProbe(store, request)
		}
	})
	return response, cmp.Or(err, snapshotread.ConvertError(shard, snapshotErr))
}
