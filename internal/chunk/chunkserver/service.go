package chunkserver

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// verificationConcurrency bounds the concurrent disk reads of one Verify call.
const verificationConcurrency = 32

// After verificationDuration, Verify starts no further read and answers for a prefix of its request, so that a slow disk makes progress.
const verificationDuration = chunk.TransferTimeout / 6

// serveCall runs a call on the replica and converts its error to a status.
func serveCall[Reply any](server *Server, serve func(*replica) (Reply, error)) (Reply, error) {
	reply, err := useReplica(server, serve)
	return reply, chunk.ToStatus(err)
}

// serveDiskCall is serveCall for a call that a hang of access would block.
func serveDiskCall[Reply any](server *Server, access disk.Access, serve func(*replica) (Reply, error)) (Reply, error) {
	reply, err := useDisk(server, access, serve)
	return reply, chunk.ToStatus(err)
}

type chunksService struct {
	chunkpb.UnimplementedChunksServer
	server *Server
}

func (service chunksService) Upload(stream chunkpb.Chunks_UploadServer) error {
	_, err := serveCall(service.server, func(replica *replica) (any, error) {
		uploader := newUploader(stream.Context(), replica.transfers)
		handler := chunklink.Handler{HasData: true, Budget: replica.transfers.receiveBudget}
		return nil, replica.transfers.serveStream(replica.ctx, stream, handler, uploader.startUpload)
	})
	return err
}

func (service chunksService) Read(stream chunkpb.Chunks_ReadServer) error {
	_, err := serveCall(service.server, func(replica *replica) (any, error) {
		// Ending the stream fails the reads that the disk holds, so that their senders turn to another region.
		ctx, cancel := replica.cancelAtNextHang(replica.ctx)
		defer cancel(nil)
		return nil, replica.transfers.serveStream(ctx, stream, chunklink.Handler{}, replica.transfers.selectReadHandler(stream.Context()))
	})
	return err
}

func (service chunksService) Locate(_ context.Context, request *chunkpb.ReferenceList) (*chunkpb.LocateReply, error) {
	return serveDiskCall(service.server, disk.Reads, func(replica *replica) (*chunkpb.LocateReply, error) {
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
		return replica.reporter.getHealth(), nil
	})
}

type replicationService struct {
	chunkpb.UnimplementedReplicationServer
	server *Server
}

func (service replicationService) Put(stream chunkpb.Replication_PutServer) error {
	_, err := serveCall(service.server, func(replica *replica) (any, error) {
		handler := chunklink.Handler{HasData: true, AnswersInBatches: true}
		return nil, replica.transfers.serveStream(replica.ctx, stream, handler, replica.transfers.startPut)
	})
	return err
}

func (service replicationService) Refuse(ctx context.Context, request *chunkpb.RefuseRequest) (*chunkpb.RefuseReply, error) {
	return serveDiskCall(service.server, anyAccess, func(replica *replica) (*chunkpb.RefuseReply, error) {
		if err := service.server.checkHistory(transport.PeerIdentity(ctx).Node); err != nil {
			return nil, err
		}
		return replica.transfers.serveRefuse(ctx, request)
	})
}

func (service replicationService) Restore(ctx context.Context, request *chunkpb.RestoreRequest) (*chunkpb.RestoreReply, error) {
	return serveDiskCall(service.server, anyAccess, func(replica *replica) (*chunkpb.RestoreReply, error) {
		reference, err := chunk.ParseReference(request.Reference)
		if err != nil {
			return nil, err
		}
		return &chunkpb.RestoreReply{}, replica.repairer.fetchChunk(ctx, reference, volume.NodeID(request.SourceNode), chunkstore.PurposeRecovery)
	})
}

func (service replicationService) Delete(ctx context.Context, request *chunkpb.ReferenceList) (*chunkpb.DeleteReply, error) {
	return serveDiskCall(service.server, anyAccess, func(replica *replica) (*chunkpb.DeleteReply, error) {
		references, err := chunk.ParseReferences(request.References)
		if err == nil {
			err = service.server.checkDeleter(transport.PeerIdentity(ctx).Node, references)
		}
		if err == nil {
			err = replica.deleteLocally(references)
		}
		if err == nil {
			err = replica.store.Sync()
		}
		return &chunkpb.DeleteReply{}, err
	})
}

func (service replicationService) Verify(ctx context.Context, request *chunkpb.ReferenceList) (*chunkpb.LocateReply, error) {
	return serveDiskCall(service.server, disk.Reads, func(replica *replica) (*chunkpb.LocateReply, error) {
		references, err := chunk.ParseReferences(request.References)
		if err != nil {
			return nil, err
		}
		reply := &chunkpb.LocateReply{IsPresent: make([]bool, len(references))}
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(verificationConcurrency)
		count := 0
		for start := time.Now(); count < len(references) && (count == 0 || time.Since(start) < verificationDuration); count++ {
			index := count
			reads.Go(func() (err error) {
				if err = context.Cause(ctx); err == nil {
					reply.IsPresent[index], err = replica.store.VerifyChunk(references[index])
				}
				return err
			})
		}
		err = reads.Wait()
		reply.IsPresent = reply.IsPresent[:count]
		return reply, err
	})
}

func (service replicationService) ListChanges(ctx context.Context, request *chunkpb.ChangesRequest) (*chunkpb.ChangesReply, error) {
	if target := volume.NodeID(request.TargetNode); target != 0 {
		return serveCall(service.server, func(replica *replica) (*chunkpb.ChangesReply, error) {
			return replica.view.listChanges(ctx, target, target, request)
		})
	}
	return serveDiskCall(service.server, anyAccess, func(replica *replica) (*chunkpb.ChangesReply, error) { return replica.changes.serveChanges(request) })
}

func (service replicationService) GetReport(_ context.Context, request *chunkpb.ReportRequest) (*chunkpb.NodeReport, error) {
	return serveCall(service.server, func(replica *replica) (*chunkpb.NodeReport, error) { return replica.reporter.serveReport(request), nil })
}
