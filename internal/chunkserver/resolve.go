package chunkserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// refusalArrivalTimeout is how long a refusal waits for a chunk that is being received.
	refusalArrivalTimeout = 2 * time.Second
	// resolveStepTimeout keeps a node with a stuck disk from delaying a decision that two others can make.
	resolveStepTimeout = 5 * time.Second
	// refusalRetention outlasts every attempt of the refused upload.
	refusalRetention = 6 * chunk.UploadTimeout
)

// ResolveUpload decides an upload that its client has not confirmed. true means
// that two regions have synced the chunk. false means that no client has been
// or will be told so. After an error it is undecided, and the caller tries again.
func (server *Server) ResolveUpload(ctx context.Context, message *metapb.ChunkReference) (isDurable bool, err error) {
	reference, err := chunk.ParseReference(message)
	if err != nil {
		return false, err
	}
	return useReplica(server, func(replica *replica) (bool, error) {
		current, err := replica.getStanding(reference.Group)
		if err != nil {
			return false, err
		}
		resolution := &resolution{replica: replica, reference: message, placement: current.placement}
		return resolution.decide(ctx)
	})
}

// resolution is one attempt to decide an upload. Its arrays are indexed by region.
type resolution struct {
	replica   *replica
	reference *metapb.ChunkReference
	placement chunk.Placement
	isPresent [volume.RegionCount]bool
	// refusalEpochs holds the epoch of each store that refused in the last round, or 0.
	refusalEpochs [volume.RegionCount]uint64
}

func (resolution *resolution) decide(ctx context.Context) (isDurable bool, err error) {
	// Looking first spares a slow upload a needless refusal.
	failures := resolution.callNodes(ctx, resolution.locate)
	if resolution.countCopies() == 0 {
		failures = resolution.callNodes(ctx, resolution.refuse)
	}
	if resolution.countCopies() == 0 {
		// A refusal outlives its disk only if the other one exists when the
		// replacement imports refusals. The same epochs in a second round prove that both existed at once.
		firstEpochs, refusalCount := resolution.refusalEpochs, 0
		failures = resolution.callNodes(ctx, resolution.refuse)
		for region, epoch := range resolution.refusalEpochs {
			if epoch != 0 && epoch == firstEpochs[region] {
				refusalCount++
			}
		}
		if resolution.countCopies() == 0 && refusalCount >= acknowledgementCount {
			resolution.replica.metrics.refusedUploads.Inc()
			return false, nil
		}
	}
	if resolution.countCopies() == 1 {
		source := resolution.placement.Nodes[slices.Index(resolution.isPresent[:], true)]
		failures = resolution.callNodes(ctx, func(ctx context.Context, region int, connection grpc.ClientConnInterface) error {
			request := &chunkpb.RestoreRequest{Reference: resolution.reference, SourceNode: uint32(source)}
			_, err := chunkpb.NewReplicationClient(connection).Restore(ctx, request)
			resolution.isPresent[region] = err == nil
			return err
		})
	}
	if resolution.countCopies() >= acknowledgementCount {
		return true, nil
	}
	return false, fmt.Errorf("%w: upload is undecided: %s", chunk.ErrUnavailable, fmt.Sprint(failures))
}

func (resolution *resolution) countCopies() (count int) {
	for _, isPresent := range resolution.isPresent {
		if isPresent {
			count++
		}
	}
	return count
}

// callNodes runs call in parallel for the nodes that are not known to have a copy, and joins the failures.
func (resolution *resolution) callNodes(ctx context.Context, call func(context.Context, int, grpc.ClientConnInterface) error) error {
	ctx, cancel := context.WithTimeout(ctx, resolveStepTimeout)
	defer cancel()
	var failures [volume.RegionCount]error
	var calls sync.WaitGroup
	for region, node := range resolution.placement.Nodes {
		resolution.refusalEpochs[region] = 0
		if !resolution.isPresent[region] {
			calls.Go(func() {
				failures[region] = resolution.replica.callNode(ctx, node, func(ctx context.Context) error {
					return call(ctx, region, resolution.replica.config.Pool.Get(node, transport.ClassMetadata))
				})
			})
		}
	}
	calls.Wait()
	return errors.Join(failures[:]...)
}

func (resolution *resolution) locate(ctx context.Context, region int, connection grpc.ClientConnInterface) error {
	request := &chunkpb.ReferenceList{References: []*metapb.ChunkReference{resolution.reference}}
	reply, err := chunkpb.NewChunksClient(connection).Locate(ctx, request)
	resolution.isPresent[region] = slices.Contains(reply.GetIsPresent(), true)
	return err
}

func (resolution *resolution) refuse(ctx context.Context, region int, connection grpc.ClientConnInterface) error {
	request := &chunkpb.RefuseRequest{Reference: resolution.reference, PlacementVersion: resolution.placement.Version()}
	reply, err := chunkpb.NewReplicationClient(connection).Refuse(ctx, request)
	resolution.isPresent[region], resolution.refusalEpochs[region] = reply.GetIsPresent(), reply.GetEpoch()
	return err
}

func (replica *replica) serveRefuse(ctx context.Context, request *chunkpb.RefuseRequest) (*chunkpb.RefuseReply, error) {
	reference, err := chunk.ParseReference(request.Reference)
	if err != nil {
		return nil, err
	}
	current, err := replica.checkAssignment(reference.Group, request.PlacementVersion)
	if err != nil {
		return nil, err
	}
	if !current.canDeny {
		return nil, replica.makeUnknownError(reference.ID)
	}
	replica.arrivals.wait(ctx, reference.ID, refusalArrivalTimeout)
	isPresent, err := replica.store.Refuse(reference.ID)
	if err != nil {
		return nil, err
	}
	// As for an acknowledgement, a node that takes over the group either imports the refusal or makes this check fail.
	if _, err := replica.checkAssignment(reference.Group, request.PlacementVersion); err != nil {
		return nil, err
	}
	return &chunkpb.RefuseReply{IsPresent: isPresent, Epoch: replica.store.Epoch()}, nil
}
