package transport

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/pb/meshpb"
)

const (
	// A warm-up sends padding in steps that double from firstPaddingSize, one
	// per round trip as slow start does, so other traffic waits for at most one step.
	firstPaddingSize = 16 << 10
	minPaddingSize   = 512 << 10
	maxPaddingSize   = 2 << 20
	// paddingBudget is shared by the last steps of one class on a node. Where that
	// leaves a bulk connection less than minPaddingSize, bulk connections open on first use.
	paddingBudget    = 64 << 20
	warmupRetryDelay = 500 * time.Millisecond
)

func (peer *meshPeer) needsWarmup() bool {
	return peer.mesh.pool.endpoint.NeedsWarmup && peer.region != peer.mesh.region
}

// startWarmups keeps the connections to a node of another region open, and opens
// the congestion window of each new one. Otherwise the first save of each larger
// size would pay for the handshakes and for slow start.
func (peer *meshPeer) startWarmups(ctx context.Context, goroutines *sync.WaitGroup) {
	pool := peer.mesh.pool
	if !peer.needsWarmup() {
		return
	}
	start := func(key connectionKey, paddingSize int, turn chan struct{}) {
		goroutines.Go(func() {
			for ctx.Err() == nil {
				warmUpConnection(ctx, pool.getConnection(key), paddingSize, turn)
				select {
				case <-time.After(warmupRetryDelay):
				case <-ctx.Done():
				}
			}
		})
	}
	peerBudget := paddingBudget / len(*peer.mesh.peers.Load())
	start(connectionKey{peer.node, ClassMetadata, 0}, firstPaddingSize, make(chan struct{}, 1))
	start(connectionKey{peer.node, ClassSmallChunks, 0}, max(minPaddingSize, min(maxPaddingSize, peerBudget/2)), make(chan struct{}, 1))
	bulkPaddingSize := min(maxPaddingSize, peerBudget/(MediumConnectionCount+BulkConnectionCount))
	if bulkPaddingSize < minPaddingSize {
		return
	}
	bulkTurn := make(chan struct{}, 1)
	for index := range uint32(MediumConnectionCount) {
		start(connectionKey{peer.node, ClassMediumChunks, index}, bulkPaddingSize, bulkTurn)
	}
	for index := range uint32(BulkConnectionCount) {
		start(connectionKey{peer.node, ClassBulk, index}, bulkPaddingSize, bulkTurn)
	}
}

// warmUpConnection sends padding while it holds turn, and returns when the
// connection fails. The mesh links report failures, so it drops the error.
func warmUpConnection(ctx context.Context, connection grpc.ClientConnInterface, paddingSize int, turn chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := meshpb.NewMeshClient(connection).Link(ctx)
	if err != nil {
		return
	}
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return
	}
	for size := firstPaddingSize; size <= paddingSize && err == nil; size *= 2 {
		if err = stream.Send(&meshpb.Batch{PingTime: 1, Padding: make([]byte, size)}); err == nil {
			_, err = stream.Recv()
		}
	}
	<-turn
	if err == nil {
		_, _ = stream.Recv()
	}
}
