package chunkserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/transport"
)

// readArrivalTimeout is how long a read waits for a chunk that is being stored, rather than go to another region.
const readArrivalTimeout = 100 * time.Millisecond

// WatchAbsentChunks makes the server call report, which must not block, for each chunk that it denies to a reader.
func (server *Server) WatchAbsentChunks(report func(*metapb.ChunkReference)) {
	server.reportAbsence.Store(&report)
}

// selectReadHandler returns startRead for the caller of callCtx, behind a check of its certificate, and of each ticket if it is a tenant.
func (transfers *transferHandler) selectReadHandler(callCtx context.Context) func(context.Context, *chunklink.Incoming, io.Reader) error {
	identity := transport.PeerIdentity(callCtx)
	return func(ctx context.Context, incoming *chunklink.Incoming, data io.Reader) error {
		if !transfers.config.MayRead(identity) {
			return fmt.Errorf("%w: the node cannot confirm that the certificate of %s is valid", chunk.ErrUnavailable, identity)
		}
		if hasTicket := transfers.config.HasTicket; identity.Tenant != 0 && (hasTicket == nil || !hasTicket(callCtx, incoming.Header.Reference)) {
			return fmt.Errorf("%w: the tenant has no ticket for chunk %v", chunk.ErrUnauthorized, incoming.Reference.ID)
		}
		return transfers.startRead(ctx, incoming, data)
	}
}

// startRead reads in another goroutine, so that one disk access does not hold up the stream.
func (transfers *transferHandler) startRead(ctx context.Context, incoming *chunklink.Incoming, _ io.Reader) error {
	span, err := incoming.Reference.AlignRange(incoming.Header.Offset, incoming.Header.Length)
	if err != nil {
		return err
	}
	if transfers.isHung(disk.Reads) {
		return errDiskHung
	}
	if err := transfers.readBudget.acquire(ctx, span.Size()); err != nil {
		return err
	}
	incoming.BeginService()
	transfers.readers.startJob(func() {
		defer transfers.readBudget.release(span.Size())
		content, err := transfers.readSpan(ctx, incoming.Reference, span, incoming.Header.PlacementVersion)
		if err != nil {
			if report := transfers.reportAbsence.Load(); report != nil && errors.Is(err, chunk.ErrNotFound) {
				(*report)(incoming.Reference.ToMessage())
			}
			incoming.Answer(err)
			return
		}
		transfers.metrics.readBytes.Add(float64(span.Size()))
		incoming.AnswerRead(content)
	})
	return nil
}

func (transfers *transferHandler) readSpan(ctx context.Context, reference chunk.Reference, span chunk.Span, placementVersion uint64) (mem.Buffer, error) {
	// The readiness comes first: one gained after the lookup says nothing about its result.
	current, err := transfers.view.getReadiness(reference.Group)
	if err != nil {
		return nil, err
	}
	transfers.inFlight.wait(ctx, reference.ID, readArrivalTimeout)
	content, err := transfers.store.Read(reference, span)
	// Denials count only under one placement: a replaced node lacks what its successor acknowledged.
	if errors.Is(err, chunk.ErrNotFound) && (!current.canDeny || current.placement.Version() != placementVersion) {
		if state, _ := transfers.store.GetState(reference.ID); state != chunkstore.StateDeleted {
			return nil, transfers.makeUnknownError(reference.ID)
		}
	}
	return content, err
}
