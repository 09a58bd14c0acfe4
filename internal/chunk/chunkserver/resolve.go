package chunkserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// refusalArrivalTimeout is how long a refusal waits for a chunk that is being received.
	refusalArrivalTimeout = 2 * time.Second
	resolveStepTimeout    = 5 * time.Second
	// stragglerTimeout is how long an attempt waits, over all its rounds, for the third node once two have answered.
	// That node may have the only copy. The timeout lets its refusal wait for a chunk that is being received.
	stragglerTimeout = refusalArrivalTimeout + 500*time.Millisecond
	// refusalRetention is longer than every attempt of the refused upload.
	refusalRetention = 6 * chunk.UploadTimeout
)

// ResolveUpload decides an upload that its client has not confirmed. true means
// that two regions have synced the chunk. false means that no client has been
// or will be notified of that. After an error it is undecided, and the caller tries again.
func (server *Server) ResolveUpload(ctx context.Context, message *metapb.ChunkReference) (isDurable bool, err error) {
	reference, err := chunk.ParseReference(message)
	if err != nil {
		return false, err
	}
	placement, err := chunk.GetPlacement(server.config.ClusterMap.Get(), reference.Group)
	if err != nil {
		return false, nil //nolint:nilerr // No store acknowledges a chunk of a group that does not exist.
	}
	resolution := &resolution{server: server, reference: message, placement: placement, stragglerBudget: stragglerTimeout}
	return resolution.decide(ctx)
}

// resolution is one attempt to decide an upload. Its arrays are indexed by region.
type resolution struct {
	server    *Server
	reference *metapb.ChunkReference
	placement chunk.Placement
	isPresent [volume.RegionCount]bool
	// refusalEpochs holds the epoch of each store that refused in the last round, or 0.
	refusalEpochs [volume.RegionCount]uint64
	// stragglerBudget is what is left of stragglerTimeout.
	stragglerBudget time.Duration
}

func (resolution *resolution) decide(ctx context.Context) (isDurable bool, err error) {
	// Looking first avoids a needless refusal of a slow upload.
	failures := resolution.callNodes(ctx, resolution.locate)
	isRefused := false
	if resolution.countCopies() == 0 {
		isRefused, failures = resolution.collectRefusals(ctx)
	}
	if resolution.countCopies() > 0 && !resolution.isSafelyStored() {
		source := resolution.placement.Nodes[slices.Index(resolution.isPresent[:], true)]
		failures = resolution.callNodes(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) (*chunkpb.RefuseReply, error) {
			request := &chunkpb.RestoreRequest{Reference: resolution.reference, SourceNode: uint32(source)}
			_, err := chunkpb.NewReplicationClient(connection).Restore(ctx, request)
			return &chunkpb.RefuseReply{IsPresent: err == nil}, err
		})
		// One copy is no acknowledgement, so an upload that no second store has space for can be refused too.
		if resolution.countCopies() == 1 && errors.Is(failures, chunk.ErrNoSpace) {
			isRefused, _ = resolution.collectRefusals(ctx)
		}
	}
	if isRefused {
		resolution.server.metrics.refusedUploads.Inc()
		return false, nil
	}
	if resolution.countCopies() >= acknowledgementCount {
		return true, nil
	}
	return false, fmt.Errorf("%w: upload is undecided: %s", chunk.ErrUnavailable, fmt.Sprint(failures))
}

// collectRefusals reports whether two stores have promised never to acknowledge the chunk. It gives up if it finds another copy.
func (resolution *resolution) collectRefusals(ctx context.Context) (isRefused bool, failures error) {
	copyCount := resolution.countCopies()
	if failures = resolution.callNodes(ctx, resolution.refuse); resolution.countCopies() > copyCount {
		return false, failures
	}
	// A refusal outlives its disk only if the other one exists when the
	// replacement imports refusals. The same epochs in a second round prove that both existed at once.
	firstEpochs, refusalCount := resolution.refusalEpochs, 0
	failures = resolution.callNodes(ctx, resolution.refuse)
	for region, epoch := range resolution.refusalEpochs {
		if epoch != 0 && epoch == firstEpochs[region] {
			refusalCount++
		}
	}
	return resolution.countCopies() == copyCount && refusalCount >= acknowledgementCount, failures
}

func (resolution *resolution) listHolders() (nodes []volume.NodeID) {
	for region, isPresent := range resolution.isPresent {
		if isPresent {
			nodes = append(nodes, resolution.placement.Nodes[region])
		}
	}
	return nodes
}

func (resolution *resolution) countCopies() int { return len(resolution.listHolders()) }

func (resolution *resolution) isSafelyStored() bool {
	return resolution.server.isSafelyStored(resolution.listHolders())
}

// nodeCall is one round's question to one node. Its reply has an epoch only if the node refused.
type nodeCall func(context.Context, grpc.ClientConnInterface) (*chunkpb.RefuseReply, error)

// callNodes runs call in parallel for the nodes that are not known to have a copy, and joins the failures.
// It returns as soon as the chunk is safely stored, or when the third node has used up stragglerBudget.
func (resolution *resolution) callNodes(ctx context.Context, call nodeCall) (failures error) {
	ctx, cancel := context.WithTimeout(ctx, resolveStepTimeout)
	defer cancel()
	type answer struct {
		region int
		reply  *chunkpb.RefuseReply
		err    error
	}
	answers, pendingCount := make(chan answer, volume.RegionCount), 0
	for region, node := range resolution.placement.Nodes {
		if resolution.refusalEpochs[region] = 0; resolution.isPresent[region] {
			continue
		}
		pendingCount++
		go func() {
			answer := answer{region: region}
			answer.err = resolution.server.client.CallNode(ctx, node, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
				answer.reply, err = call(ctx, connection)
				return chunk.FromStatus(err)
			})
			answers <- answer
		}()
	}
	for absentCount := 0; pendingCount > 0 && !resolution.isSafelyStored(); pendingCount-- {
		start, isStraggler := time.Now(), absentCount+resolution.countCopies() >= acknowledgementCount
		if isStraggler {
			defer time.AfterFunc(resolution.stragglerBudget, cancel).Stop()
		}
		answer := <-answers
		if isStraggler {
			resolution.stragglerBudget -= time.Since(start)
		}
		if answer.err == nil && !answer.reply.IsPresent {
			absentCount++
		}
		resolution.isPresent[answer.region], resolution.refusalEpochs[answer.region] = answer.reply.GetIsPresent(), answer.reply.GetEpoch()
		failures = errors.Join(failures, answer.err)
	}
	return failures
}

func (resolution *resolution) locate(ctx context.Context, connection grpc.ClientConnInterface) (*chunkpb.RefuseReply, error) {
	request := &chunkpb.ReferenceList{References: []*metapb.ChunkReference{resolution.reference}}
	reply, err := chunkpb.NewChunksClient(connection).Locate(ctx, request)
	return &chunkpb.RefuseReply{IsPresent: slices.Contains(reply.GetIsPresent(), true)}, err
}

func (resolution *resolution) refuse(ctx context.Context, connection grpc.ClientConnInterface) (*chunkpb.RefuseReply, error) {
	request := &chunkpb.RefuseRequest{Reference: resolution.reference, PlacementVersion: resolution.placement.Version()}
	return chunkpb.NewReplicationClient(connection).Refuse(ctx, request)
}
