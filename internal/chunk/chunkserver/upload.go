package chunkserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunklink"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/cluster/clustermap"
	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// acknowledgementCount is the number of regions that must sync a chunk.
const acknowledgementCount = 2

// isSafelyStored reports whether copies on nodes survive the loss of any two nodes that share no shard.
// Two copies that do not are accepted only if the group's third node has failed.
func (server *Server) isSafelyStored(nodes []volume.NodeID) bool {
	return len(nodes) > acknowledgementCount ||
		len(nodes) == acknowledgementCount && clustermap.HasCommonShard(server.config.ClusterMap.Get(), nodes[0], nodes[1])
}

// admitChunk waits until budget has capacity for the chunk, and then copies and verifies it. The caller releases the budget unless it fails.
func admitChunk(ctx context.Context, budget byteBudget, incoming *chunklink.Incoming, data io.Reader) (*chunkstore.Record, error) {
	if err := budget.acquire(ctx, incoming.Reference.Size); err != nil {
		return nil, err
	}
	incoming.BeginService()
	record, err := chunkstore.ReadRecord(incoming.Reference, data)
	if err != nil {
		budget.release(incoming.Reference.Size)
	}
	return record, err
}

// storeUpload returns an error, or later calls done, with nil if this node acknowledges the chunk.
func (transfers *transferHandler) storeUpload(record *chunkstore.Record, header *chunkpb.TransferHeader, done func(error)) error {
	reference, start := record.Reference(), time.Now()
	endArrival, _ := transfers.inFlight.begin(reference.ID)
	purpose := chunkstore.PurposeUpload
	if mayUseReserve(reference, header) {
		purpose = chunkstore.PurposeRepair
	}
	err := transfers.store.StartPut(record, purpose, func(err error) {
		endArrival()
		if err == nil {
			transfers.metrics.writeSeconds.Observe(time.Since(start).Seconds())
			transfers.metrics.writtenBytes.Add(float64(reference.Size))
			err = transfers.checkAcknowledgement(reference.ID, header.PlacementVersion)
		}
		done(err)
	})
	if err != nil {
		endArrival()
	}
	return err
}

// startPut stores a chunk that another node forwards.
func (transfers *transferHandler) startPut(ctx context.Context, incoming *chunklink.Incoming, data io.Reader) error {
	reference, placementVersion := incoming.Reference, incoming.Header.PlacementVersion
	if _, err := transfers.view.checkAssignment(reference.Group, placementVersion); err != nil {
		return err
	}
	record, err := admitChunk(ctx, transfers.putBudget, incoming, data)
	if err != nil {
		return err
	}
	defer record.Free()
	err = transfers.storeUpload(record, incoming.Header, func(err error) {
		transfers.putBudget.release(reference.Size)
		incoming.Answer(err)
	})
	if err != nil {
		transfers.putBudget.release(reference.Size)
	}
	return err
}

// uploader is the caller of one Upload stream.
type uploader struct {
	transfers *transferHandler
	isNode    bool
	// token is the last one that was found valid.
	token *metapb.SessionToken
}

func newUploader(ctx context.Context, transfers *transferHandler) *uploader {
	return &uploader{transfers: transfers, isNode: transport.PeerIdentity(ctx).Role == pki.RoleNode}
}

func (uploader *uploader) authorize(ctx context.Context, token *metapb.SessionToken, id chunk.ID) error {
	switch {
	case uploader.isNode:
		return nil
	case token == nil || volume.SessionID(token.Session) != id.Session:
		return fmt.Errorf("%w: chunk %v needs the token of session %d", chunk.ErrUnauthorized, id, id.Session)
	case uploader.token != nil && token.Session == uploader.token.Session && bytes.Equal(token.Secret, uploader.token.Secret):
		return nil
	}
	err := uploader.transfers.config.Authorize(ctx, token)
	if err == nil {
		uploader.token = token
	}
	return err
}

// startUpload sends a client's chunk to the group's nodes, and has a quorum answer it.
func (uploader *uploader) startUpload(ctx context.Context, incoming *chunklink.Incoming, data io.Reader) error {
	transfers, reference := uploader.transfers, incoming.Reference
	if err := transfers.checkStartup(reference.Group); err != nil {
		return err
	}
	if err := uploader.authorize(ctx, incoming.Header.Token, reference.ID); err != nil {
		return err
	}
	if err := transfers.waitForPeers(ctx, reference, incoming.Header); err != nil {
		return err
	}
	record, err := admitChunk(ctx, transfers.uploadBudget, incoming, data)
	if err != nil {
		return err
	}
	defer record.Free()
	plan, err := transfers.planCopies(reference, incoming.Header)
	if err != nil {
		transfers.uploadBudget.release(reference.Size)
		return err
	}
	quorum := &quorum{transfers: transfers, incoming: incoming, pendingTargets: slices.Clone(plan.targets)}
	header := &chunkpb.TransferHeader{Reference: incoming.Header.Reference, PlacementVersion: plan.placementVersion, IsDeferrable: incoming.Header.IsDeferrable}
	for _, target := range plan.targets {
		done := func(err error) { quorum.recordResult(target, err) }
		if target.link != nil {
			target.link.Send(&chunklink.Request{Header: header, Data: record.ShareData(), Done: done})
		} else if err := transfers.storeUpload(record, header, done); err != nil {
			done(err)
		}
	}
	return nil
}

// quorum collects the results for the copies of one upload. It answers once the chunk is safely stored,
// or has two copies while the third node has failed: it is unreachable, hung, or silent for maxPacingDelay.
type quorum struct {
	transfers *transferHandler
	incoming  *chunklink.Incoming

	mu             sync.Mutex
	pendingTargets []copyTarget
	// acknowledgements holds the nodes that acknowledged. Each counts until its linkCtx ends.
	acknowledgements []copyTarget
	failures         []error
	// thirdCopyTimer is nil until only the third copy is awaited. It sets isThirdCopyOverdue.
	thirdCopyTimer     *time.Timer
	isThirdCopyOverdue bool
	isDecided          bool
}

var errAcknowledgerLost = errors.New("a node restarted or was cut off after it acknowledged")

func (quorum *quorum) recordResult(target copyTarget, err error) {
	quorum.recordEvent(func() {
		quorum.pendingTargets = slices.DeleteFunc(quorum.pendingTargets, func(pending copyTarget) bool { return pending.node == target.node })
		if err != nil {
			quorum.failures = append(quorum.failures, fmt.Errorf("node %d: %w", target.node, err))
		} else {
			quorum.acknowledgements = append(quorum.acknowledgements, target)
		}
	})
}

// recordEvent calls update with mu held unless the upload is decided, and answers if that decides it.
func (quorum *quorum) recordEvent(update func()) {
	quorum.mu.Lock()
	if quorum.isDecided {
		quorum.mu.Unlock()
		return
	}
	update()
	isDecided, outcome := quorum.decideLocked()
	if quorum.isDecided = isDecided; isDecided && quorum.thirdCopyTimer != nil {
		quorum.thirdCopyTimer.Stop()
	}
	quorum.mu.Unlock()
	if isDecided {
		quorum.transfers.uploadBudget.release(quorum.incoming.Reference.Size)
		quorum.incoming.Answer(quorum.transfers.qualifyNoSpace(outcome, quorum.incoming.Header))
	}
}

func (quorum *quorum) decideLocked() (isDecided bool, outcome error) {
	nodes := make([]volume.NodeID, 0, volume.RegionCount)
	quorum.acknowledgements = slices.DeleteFunc(quorum.acknowledgements, func(target copyTarget) bool {
		isLost := target.linkCtx.Err() != nil
		if isLost {
			quorum.failures = append(quorum.failures, errAcknowledgerLost)
		} else {
			nodes = append(nodes, target.node)
		}
		return isLost
	})
	switch {
	case len(nodes)+len(quorum.pendingTargets) < acknowledgementCount:
		return true, fmt.Errorf("fewer than %d regions acknowledged: %w", acknowledgementCount, errors.Join(quorum.failures...))
	case len(nodes) < acknowledgementCount:
	case quorum.transfers.isSafelyStored(nodes), len(quorum.pendingTargets) == 0, quorum.pendingTargets[0].isDiskHung, quorum.isThirdCopyOverdue:
		return true, nil
	case quorum.thirdCopyTimer == nil:
		quorum.thirdCopyTimer = time.AfterFunc(maxPacingDelay, func() { quorum.recordEvent(func() { quorum.isThirdCopyOverdue = true }) })
	}
	return false, nil
}
