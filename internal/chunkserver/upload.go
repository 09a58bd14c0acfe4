package chunkserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunkstore"
	"github.com/kivane/kivo/internal/pki"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// acknowledgementCount is the number of regions that must sync a chunk.
const acknowledgementCount = 2

// admitChunk returns an empty record once budget has room for it, and the function that releases both.
func (replica *replica) admitChunk(
	ctx context.Context, budget byteBudget, reference chunk.Reference,
) (record *chunkstore.Record, release func(), err error) {
	endArrival, _ := replica.arrivals.begin(reference.ID)
	if err := budget.acquire(ctx, reference.Size); err != nil {
		endArrival()
		return nil, nil, err
	}
	record = chunkstore.NewRecord(reference)
	return record, func() {
		record.Free()
		budget.release(reference.Size)
		endArrival()
	}, nil
}

// storeUpload returns nil if this node acknowledges the chunk.
func (replica *replica) storeUpload(record *chunkstore.Record, reference chunk.Reference, placementVersion uint64) error {
	start := time.Now()
	if err := replica.store.Put(record, chunkstore.PurposeUpload); err != nil {
		return err
	}
	replica.metrics.writeSeconds.Observe(time.Since(start).Seconds())
	replica.metrics.writtenBytes.Add(float64(reference.Size))
	return replica.checkAcknowledgement(reference.ID, placementVersion)
}

// servePut stores a chunk that another node forwards.
func (replica *replica) servePut(incoming *incomingChunk) error {
	reference, placementVersion := incoming.reference, incoming.header.PlacementVersion
	if _, err := replica.checkAssignment(reference.Group, placementVersion); err != nil {
		return err
	}
	record, release, err := replica.admitChunk(incoming.stream.Context(), replica.putBudget, reference)
	if err != nil {
		return err
	}
	defer release()
	if err := incoming.receive(record, func() {}); err != nil {
		return err
	}
	return replica.storeUpload(record, reference, placementVersion)
}

// serveUpload forwards a client's chunk to the group's nodes as it arrives, and
// returns at the second acknowledgement.
func (replica *replica) serveUpload(incoming *incomingChunk) error {
	ctx, reference := incoming.stream.Context(), incoming.reference
	if err := replica.authorizeUpload(ctx, incoming); err != nil {
		return err
	}
	placement, forwards, err := replica.planForwards(reference)
	if err != nil {
		return err
	}
	defer forwards.abandon(replica.metrics)
	record, release, err := replica.admitChunk(ctx, replica.uploadBudget, reference)
	if err != nil {
		return err
	}
	if chunk.GetSizeClass(reference.Size) == chunk.Bulk {
		_ = incoming.stream.SendHeader(nil) // Admits the other frames. If it fails, so does their receipt.
	}
	results := make(chan copyResult, volume.RegionCount)
	for _, forward := range forwards {
		replica.startForward(forward, record, placement.Version(), results)
	}
	if err := incoming.receive(record, func() { forwards.publish(record.FilledSize()) }); err != nil {
		release()
		return err
	}
	replica.users.Go(func() {
		defer release()
		results <- copyResult{replica.ctx, replica.storeUpload(record, reference, placement.Version())}
	})
	if err := waitForAcknowledgements(ctx, results, len(forwards)+1); err != nil {
		return err
	}
	forwards.detach()
	return nil
}

func (replica *replica) authorizeUpload(ctx context.Context, incoming *incomingChunk) error {
	if transport.PeerIdentity(ctx).Role == pki.RoleNode {
		return nil
	}
	token := incoming.header.Token
	if token == nil || volume.SessionID(token.Session) != incoming.reference.Session {
		return fmt.Errorf("%w: chunk %v needs the token of session %d", chunk.ErrUnauthorized, incoming.reference.ID, incoming.reference.Session)
	}
	return replica.config.Authorize(ctx, token)
}

// copyResult is one node's answer. A nil err is an acknowledgement for as long as linkCtx lasts.
type copyResult struct {
	linkCtx context.Context
	err     error
}

func waitForAcknowledgements(ctx context.Context, results <-chan copyResult, pendingCount int) error {
	var failures []error
	var acknowledgements []copyResult
	for ; len(acknowledgements) < acknowledgementCount; pendingCount-- {
		if len(acknowledgements)+pendingCount < acknowledgementCount {
			return fmt.Errorf("fewer than %d regions acknowledged: %w", acknowledgementCount, errors.Join(failures...))
		}
		select {
		case result := <-results:
			if result.err != nil {
				failures = append(failures, result.err)
			} else {
				acknowledgements = append(acknowledgements, result)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		acknowledgements = slices.DeleteFunc(acknowledgements, func(result copyResult) bool {
			if result.linkCtx.Err() != nil {
				failures = append(failures, errAcknowledgerLost)
			}
			return result.linkCtx.Err() != nil
		})
	}
	return nil
}

var errAcknowledgerLost = errors.New("a node restarted or was cut off after it acknowledged")
