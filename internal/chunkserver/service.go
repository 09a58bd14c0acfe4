package chunkserver

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunkstore"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/volume"
)

// readArrivalTimeout is how long a read waits for a chunk that is being received, rather than go to another region.
const readArrivalTimeout = 100 * time.Millisecond

// serveCall runs a call on the replica and converts its error to a status.
func serveCall[Reply any](server *Server, serve func(*replica) (Reply, error)) (Reply, error) {
	reply, err := useReplica(server, serve)
	return reply, chunk.ToStatus(err)
}

type chunksService struct {
	chunkpb.UnimplementedChunksServer
	server *Server
}

func (service chunksService) Upload(stream chunkpb.Chunks_UploadServer) error {
	_, err := serveCall(service.server, func(replica *replica) (any, error) {
		return nil, replica.serveChunks(stream, newUploader(stream.Context(), replica).startUpload)
	})
	return err
}

func (service chunksService) Read(stream chunkpb.Chunks_ReadServer) error {
	var request chunkpb.ReadRequest
	frame := chunk.Frame{Message: &request}
	if err := stream.RecvMsg(&frame); err != nil {
		return err
	}
	frame.Payload.Free()
	_, err := serveCall(service.server, func(replica *replica) (any, error) { return nil, replica.serveRead(stream, &request) })
	return err
}

func (replica *replica) serveRead(stream grpc.ServerStream, request *chunkpb.ReadRequest) error {
	reference, err := chunk.ParseReference(request.Reference)
	if err != nil {
		return err
	}
	span, err := reference.AlignRange(request.Offset, request.Length)
	if err != nil {
		return err
	}
	// The standing comes first: one gained after the lookup says nothing about its result.
	current, err := replica.getStanding(reference.Group)
	if err != nil {
		return err
	}
	replica.arrivals.wait(stream.Context(), reference.ID, readArrivalTimeout)
	if err := replica.readBudget.acquire(stream.Context(), span.Size()); err != nil {
		return err
	}
	defer replica.readBudget.release(span.Size())
	content, err := replica.store.Read(reference, span)
	// Denials count only under one placement: a replaced node lacks what its successor acknowledged.
	if errors.Is(err, chunk.ErrNotFound) && (!current.canDeny || current.placement.Version() != request.PlacementVersion) {
		if state, _ := replica.store.GetState(reference.ID); state != chunkstore.StateDeleted {
			return replica.makeUnknownError(reference.ID)
		}
	}
	if err != nil {
		return err
	}
	defer content.Free()
	replica.metrics.readBytes.Add(float64(span.Size()))
	return stream.SendMsg(&chunk.Frame{Payload: mem.BufferSlice{content}})
}

func (service chunksService) Locate(_ context.Context, request *chunkpb.ReferenceList) (*chunkpb.LocateReply, error) {
	return serveCall(service.server, func(replica *replica) (*chunkpb.LocateReply, error) {
		references, err := chunk.ParseReferences(request.References)
		if err != nil {
			return nil, err
		}
		reply := &chunkpb.LocateReply{IsPresent: make([]bool, len(references))}
		for index, reference := range references {
			state, err := replica.store.GetState(reference.ID)
			if err != nil {
				return nil, err
			}
			reply.IsPresent[index] = state == chunkstore.StateStored
		}
		return reply, nil
	})
}

func (service chunksService) GetHealth(context.Context, *chunkpb.HealthRequest) (*chunkpb.Health, error) {
	return serveCall(service.server, func(replica *replica) (*chunkpb.Health, error) {
		replica.state.Lock()
		defer replica.state.Unlock()
		return replica.getHealthLocked(), nil
	})
}

type replicationService struct {
	chunkpb.UnimplementedReplicationServer
	server *Server
}

func (service replicationService) Put(stream chunkpb.Replication_PutServer) error {
	_, err := serveCall(service.server, func(replica *replica) (any, error) { return nil, replica.serveChunks(stream, replica.startPut) })
	return err
}

func (service replicationService) Refuse(ctx context.Context, request *chunkpb.RefuseRequest) (*chunkpb.RefuseReply, error) {
	return serveCall(service.server, func(replica *replica) (*chunkpb.RefuseReply, error) { return replica.serveRefuse(ctx, request) })
}

func (service replicationService) Restore(ctx context.Context, request *chunkpb.RestoreRequest) (*chunkpb.RestoreReply, error) {
	return serveCall(service.server, func(replica *replica) (*chunkpb.RestoreReply, error) {
		reference, err := chunk.ParseReference(request.Reference)
		if err != nil {
			return nil, err
		}
		return &chunkpb.RestoreReply{}, replica.fetchChunk(ctx, reference, volume.NodeID(request.SourceNode))
	})
}

func (service replicationService) Delete(_ context.Context, request *chunkpb.ReferenceList) (*chunkpb.DeleteReply, error) {
	return serveCall(service.server, func(replica *replica) (*chunkpb.DeleteReply, error) {
		references, err := chunk.ParseReferences(request.References)
		if err == nil {
			err = replica.deleteLocally(references)
		}
		if err == nil {
			err = replica.store.Sync()
		}
		return &chunkpb.DeleteReply{}, err
	})
}

func (service replicationService) ListChanges(_ context.Context, request *chunkpb.ChangesRequest) (*chunkpb.ChangesReply, error) {
	return serveCall(service.server, func(replica *replica) (*chunkpb.ChangesReply, error) { return replica.serveChanges(request) })
}

func (service replicationService) GetReport(_ context.Context, request *chunkpb.ReportRequest) (*chunkpb.NodeReport, error) {
	return serveCall(service.server, func(replica *replica) (*chunkpb.NodeReport, error) { return replica.serveReport(request), nil })
}
