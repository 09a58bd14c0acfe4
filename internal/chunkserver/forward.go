package chunkserver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunkstore"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/wait"
)

// forward sends one chunk to one peer. Its context does not depend on the
// client's, because the third copy follows after the client has its answer.
type forward struct {
	peer           *peer
	reference      chunk.Reference
	linkCtx, ctx   context.Context
	cancel         context.CancelFunc
	validSize      atomic.Int64
	progressSignal chan struct{}

	mu         sync.Mutex
	isFinished bool
	// isDetached means that the forward is charged to peer.lateBudget and may outlive the upload.
	isDetached bool
}

type forwardSet []*forward

// planForwards returns a forward for each other node of the group whose link is
// up. It leaves out a peer that has fallen behind, unless that peer is needed;
// repair then brings it the chunk. It fails if the upload cannot succeed or cannot get three copies for lack of space.
func (replica *replica) planForwards(reference chunk.Reference) (chunk.Placement, forwardSet, error) {
	replica.state.Lock()
	defer replica.state.Unlock()
	group, err := replica.getGroupLocked(reference.Group)
	if err != nil {
		return chunk.Placement{}, nil, err
	}
	if !group.placement.IsAssigned(replica.config.Node) {
		return chunk.Placement{}, nil, fmt.Errorf("%w: node %d is not assigned to group %d", chunk.ErrUnavailable, replica.config.Node, group.id)
	}
	var peers []*peer
	for _, node := range group.placement.Nodes {
		if peer := replica.state.peers[node]; peer != nil && peer.isDirect() {
			peers = append(peers, peer)
		} else if node != replica.config.Node {
			continue
		}
		if usage := replica.getUsageLocked(node); usage != nil && usage.Free < uint64(reference.Size) {
			return chunk.Placement{}, nil, fmt.Errorf("%w: node %d has %d bytes free, and %v has %d",
				chunk.ErrNoSpace, node, usage.Free, reference.ID, reference.Size)
		}
	}
	if 1+len(peers) < acknowledgementCount {
		return chunk.Placement{}, nil, fmt.Errorf("%w: node %d reaches fewer than %d regions of group %d",
			chunk.ErrUnavailable, replica.config.Node, acknowledgementCount, reference.Group)
	}
	if 1+len(peers) > acknowledgementCount {
		if index := slices.IndexFunc(peers, func(peer *peer) bool { return !peer.lateBudget.hasRoom(reference.Size) }); index >= 0 {
			peers = slices.Delete(peers, index, index+1)
			replica.metrics.skippedForwards.Inc()
		}
	}
	forwards := make(forwardSet, len(peers))
	for index, peer := range peers {
		forwards[index] = &forward{peer: peer, reference: reference, linkCtx: peer.linkCtx, progressSignal: make(chan struct{}, 1)}
		forwards[index].ctx, forwards[index].cancel = context.WithCancel(peer.linkCtx)
	}
	return group.placement, forwards, nil
}

func (replica *replica) startForward(forward *forward, record *chunkstore.Record, placementVersion uint64, results chan<- copyResult) {
	size := forward.reference.Size
	transfer := chunk.Transfer{
		Method:      chunkpb.Replication_Put_FullMethodName,
		Header:      &chunkpb.UploadFrame{Reference: forward.reference.ToMessage(), PlacementVersion: placementVersion},
		Data:        record.SliceData(0, size),
		WaitForData: forward.waitForData,
	}
	replica.users.Go(func() {
		defer transfer.Data.Free()
		err := transfer.Send(forward.ctx, replica.config.Pool.Get(forward.peer.id, chunk.GetTrafficClass(size)))
		forward.finish()
		if err != nil {
			err = fmt.Errorf("node %d: %w", forward.peer.id, err)
		}
		results <- copyResult{forward.linkCtx, err}
	})
}

func (forward *forward) waitForData(ctx context.Context, sentSize int) (int, error) {
	for {
		if validSize := int(forward.validSize.Load()); validSize > sentSize {
			return validSize, nil
		}
		select {
		case <-forward.progressSignal:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (forward *forward) finish() {
	forward.cancel()
	forward.mu.Lock()
	defer forward.mu.Unlock()
	forward.isFinished = true
	if forward.isDetached {
		forward.peer.lateBudget.release(forward.reference.Size)
	}
}

// publish lets the forwards send the first validSize bytes.
func (forwards forwardSet) publish(validSize int) {
	for _, forward := range forwards {
		forward.validSize.Store(int64(validSize))
		wait.Notify(forward.progressSignal)
	}
}

// detach lets each running forward outlive the upload, if its peer's budget has room.
func (forwards forwardSet) detach() {
	for _, forward := range forwards {
		forward.mu.Lock()
		forward.isDetached = !forward.isFinished && forward.peer.lateBudget.tryAcquire(forward.reference.Size)
		forward.mu.Unlock()
	}
}

// abandon cancels the forwards that are running and not detached.
func (forwards forwardSet) abandon(metrics *metrics) {
	for _, forward := range forwards {
		forward.mu.Lock()
		if !forward.isFinished && !forward.isDetached {
			forward.cancel()
			metrics.skippedForwards.Inc()
		}
		forward.mu.Unlock()
	}
}
