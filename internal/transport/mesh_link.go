package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/pb/meshpb"
	"github.com/kivane/kivo/internal/process/wait"
)

// A new normal link to another region opens its congestion window with padding. The
// steps double, one per round trip as in slow start, so messages wait for at most one step.
const firstPaddingSize, lastPaddingSize = 16 << 10, 512 << 10

var linkLimits = SenderLimits{QueueSize: 32 << 20, BatchSize: 256 << 10}

// urgentFlushInterval is the SenderLimits.MinInterval of urgent links. Each shard reports
// its progress after each batch of entries, and the interval lets all shards share one frame.
const urgentFlushInterval = 2 * time.Millisecond

// meshLink is the outgoing stream of one urgency to one node.
type meshLink struct {
	peer   *meshPeer
	limits SenderLimits
	// sender belongs to the current attempt to open the stream. Its queue is
	// discarded with the stream. A nil item represents a ping.
	sender atomic.Pointer[Sender[*meshpb.Message]]
	// relay is the link that carries this link's messages instead, or nil.
	relay atomic.Pointer[meshLink]
	// lastPongTime is a Mesh.readClock value, or 0 before the first pong.
	lastPongTime atomic.Int64
	lastError    atomic.Pointer[error]
	// paddingSize is the padding of the next ping, while the link warms up.
	paddingSize atomic.Int64

	// sequenceMu makes messages enter the queues in sequence order.
	sequenceMu   sync.Mutex
	lastSequence uint64
}

func newMeshLink(peer *meshPeer, minFlushInterval time.Duration) *meshLink {
	link := &meshLink{peer: peer, limits: linkLimits}
	link.limits.MinInterval = minFlushInterval
	link.resetQueue()
	return link
}

func (link *meshLink) resetQueue() {
	link.sender.Store(NewSender(link.limits, func(message *meshpb.Message) int { return len(message.GetPayload()) }))
}

func (link *meshLink) enqueue(message *meshpb.Message) bool {
	err := link.sender.Load().TrySend(message)
	if err != nil && message != nil {
		link.peer.mesh.metrics.droppedMessages.Inc()
	}
	return err == nil
}

func (link *meshLink) needsWarmup() bool {
	mesh := link.peer.mesh
	return mesh.pool.endpoint.NeedsWarmup && link == link.peer.normal && link.peer.region != mesh.region
}

func (link *meshLink) run(ctx context.Context) {
	backoff := wait.Backoff{Min: reconnectBackoff.BaseDelay, Max: reconnectBackoff.MaxDelay}
	for {
		lastPongTime := link.lastPongTime.Load()
		err := link.runStream(ctx)
		link.lastError.Store(&err)
		link.sender.Load().Close()
		if link.lastPongTime.Load() != lastPongTime {
			backoff.Reset()
		}
		if wait.Sleep(ctx, backoff.Next()) != nil {
			return
		}
		link.resetQueue()
	}
}

func (link *meshLink) runStream(ctx context.Context) error {
	mesh := link.peer.mesh
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		stream, err := meshpb.NewMeshClient(mesh.pool.Get(link.peer.node, ClassMetadata)).Link(ctx, Dedicated{})
		if err != nil {
			return err
		}
		link.lastError.Store(nil)
		link.enqueue(nil)
		group.Go(func() error {
			// A failed Send ends the stream, and Recv returns the cause.
			_ = link.sendBatches(ctx, stream)
			return nil
		})
		for paddingSize := firstPaddingSize; ; {
			pong, err := stream.Recv()
			if err != nil {
				return err
			}
			link.peer.recordPong(link, pong)
			if link.needsWarmup() && paddingSize <= lastPaddingSize {
				link.paddingSize.Store(int64(paddingSize))
				link.enqueue(nil)
				paddingSize *= 2
			}
		}
	})
	return group.Wait()
}

func (link *meshLink) sendBatches(ctx context.Context, stream meshpb.Mesh_LinkClient) error {
	mesh := link.peer.mesh
	batch := &meshpb.Batch{}
	sender := link.sender.Load()
	sender.AllowInline(stream.Context())
	return sender.Run(ctx, func(messages []*meshpb.Message) error {
		payloadSize := 0
		for _, message := range messages {
			if message == nil {
				batch.PingTime = int64(mesh.readClock())
				batch.Padding = append(batch.Padding, make([]byte, link.paddingSize.Swap(0))...)
			} else {
				batch.Messages = append(batch.Messages, message)
				payloadSize += len(message.GetPayload())
			}
		}
		mesh.metrics.sentMessages.Add(float64(len(batch.Messages)))
		mesh.metrics.sentBytes.Add(float64(payloadSize))
		err := stream.Send(batch)
		clear(batch.Messages)
		batch.Messages, batch.PingTime, batch.Padding = batch.Messages[:0], 0, nil
		return err
	})
}
