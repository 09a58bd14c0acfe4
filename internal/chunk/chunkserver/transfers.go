package chunkserver

import (
	"context"
	"fmt"
	"io"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/pb/chunkpb"
)

// transferHandler serves the requests for single chunks: uploads, forwarded puts, reads and refusals.
type transferHandler struct {
	*openStore
	view     *clusterView
	garbage  *garbageTracker
	reporter *reporter
	// Uploads that this node forwards wait for its peers' puts, so the two must not share a budget.
	uploadBudget, putBudget, readBudget byteBudget
	// receiveBudget covers the batches of uploads until they are copied into uploadBudget. The batches of puts are bounded by the peers' streams.
	receiveBudget byteBudget
	readers       *workerPool
}

func newTransferHandler(view *clusterView, garbage *garbageTracker, reporter *reporter) *transferHandler {
	return &transferHandler{
		openStore: view.openStore, view: view, garbage: garbage, reporter: reporter,
		uploadBudget: newByteBudget(), putBudget: newByteBudget(), readBudget: newByteBudget(), receiveBudget: newByteBudget(),
		readers: newWorkerPool(view.ctx, &view.users),
	}
}

// serveStream completes handler so that it passes each request of stream to start,
// which returns an error or has the request answered later.
func (transfers *transferHandler) serveStream(
	ctx context.Context, stream grpc.ServerStream, handler chunklink.Handler,
	start func(context.Context, *chunklink.Incoming, io.Reader) error,
) error {
	handler.GetHealthDigest = transfers.reporter.healthDigest.Load
	handler.Handle = func(ctx context.Context, incoming *chunklink.Incoming, data io.Reader) {
		if err := start(ctx, incoming, data); err != nil {
			incoming.Answer(transfers.qualifyNoSpace(err, incoming.Header))
		}
	}
	return chunklink.Serve(ctx, stream, &transfers.users, handler)
}

// checkAcknowledgement decides whether a chunk that has just been stored counts
// towards its upload. It must follow the write: a node that takes over the
// group, or a refusal, then either finds the chunk or makes this check fail.
func (transfers *transferHandler) checkAcknowledgement(id chunk.ID, placementVersion uint64) error {
	switch current, err := transfers.view.checkAssignment(id.Group, placementVersion); {
	case err != nil:
		return err
	case transfers.store.IsRefused(id):
		return fmt.Errorf("%w: recovery rolled back the upload of %v", chunk.ErrRefused, id)
	case !current.canAcknowledge:
		return fmt.Errorf("%w: node %d has not completed the handshake with the peers of group %d", chunk.ErrUnavailable, transfers.config.Node, id.Group)
	}
	return nil
}

func (transfers *transferHandler) makeUnknownError(id chunk.ID) error {
	return fmt.Errorf("%w: node %d lacks %v and has not caught up with its group, or has another placement of it", chunk.ErrUnavailable, transfers.config.Node, id)
}

func (transfers *transferHandler) serveRefuse(ctx context.Context, request *chunkpb.RefuseRequest) (*chunkpb.RefuseReply, error) {
	reference, err := chunk.ParseReference(request.Reference)
	if err != nil {
		return nil, err
	}
	current, err := transfers.view.checkAssignment(reference.Group, request.PlacementVersion)
	if err != nil {
		return nil, err
	}
	if !current.canDeny {
		return nil, transfers.makeUnknownError(reference.ID)
	}
	transfers.inFlight.wait(ctx, reference.ID, refusalArrivalTimeout)
	isPresent, err := transfers.store.Refuse(reference.ID)
	if err != nil {
		return nil, err
	}
	// As for an acknowledgement, a node that takes over the group either imports the refusal or makes this check fail.
	if _, err := transfers.view.checkAssignment(reference.Group, request.PlacementVersion); err != nil {
		return nil, err
	}
	return &chunkpb.RefuseReply{IsPresent: isPresent, Epoch: transfers.store.Epoch()}, nil
}
