// Package chunklink sends chunks to a node, and reads chunks from it, over long-lived streams.
//
// A stream carries batches of requests one way and batches of results the other, so
// under load a chunk costs a fraction of a message. Each size class has its own streams and window.
package chunklink

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/volume"
)

// A further stream is used once each open one has streamShare unanswered bytes.
// Few streams keep their congestion windows open, and several are not limited by one socket buffer.
const streamShare = 2 << 20

var maxStreamCounts = [chunk.SizeClassCount]int{1, 4, 8}

// Config configures a Link.
type Config struct {
	Node volume.NodeID
	Pool chunk.Connections
	// Method is the full name of Chunks.Upload, Chunks.Read or Replication.Put.
	Method string
	// QueueTimeout, unless 0, fails a chunk that has waited this long for the window.
	QueueTimeout time.Duration
	// IdleTimeout, unless 0, closes a stream that has been unused for this long.
	IdleTimeout time.Duration
	// NeedsWarmup makes a new stream open its congestion window with padding.
	NeedsWarmup bool
	// IsBackground makes the window shrink before those of other links do.
	IsBackground bool
	// SmallStreamCount, unless 0, replaces the limit on the streams of small chunks.
	SmallStreamCount int
	// OnResults, unless nil, sees each message of results.
	OnResults func(*chunkpb.TransferResults)
}

// Request is one attempt to send or read a chunk.
type Request struct {
	Header *chunkpb.TransferHeader
	// Data is what an upload sends, and the link frees it.
	Data mem.Buffer
	// A read has no Data. Its result has ReplySize bytes, which are passed to ReadReply before Done gets its error.
	ReplySize int
	ReadReply func(io.Reader) error
	// Abandoned, once closed, keeps a chunk that still waits for the window from being sent.
	Abandoned <-chan struct{}
	// Done is called once, with nil if the node acknowledged the chunk. It must not block.
	Done func(error)

	size                int
	queueTime, sendTime time.Time
}

// NewReadRequest returns the request for the unverified table of a chunk, followed by the bytes of span.
func NewReadRequest(reference chunk.Reference, span chunk.Span, placementVersion uint64, readReply func(io.Reader) error) *Request {
	header := &chunkpb.TransferHeader{
		Reference: reference.ToMessage(), Offset: uint32(span.Start), Length: uint32(span.Size()), PlacementVersion: placementVersion,
	}
	return &Request{Header: header, ReplySize: chunk.TableSize(reference.Size) + span.Size(), ReadReply: readReply}
}

func (request *Request) fail(err error) {
	if request.Data != nil {
		request.Data.Free()
	}
	request.Done(err)
}

func (request *Request) isAbandoned() bool {
	select {
	case <-request.Abandoned:
		return true
	default:
		return false
	}
}

// Link is safe for concurrent use.
type Link struct {
	config   Config
	ctx      context.Context
	workers  sync.WaitGroup
	channels [chunk.SizeClassCount]channel
}

// channel is the state of one size class.
type channel struct {
	link  *Link
	class chunk.SizeClass

	// mu also guards the requests of the streams.
	mu             sync.Mutex
	queue          []*Request // Wait for the window, oldest first.
	streams        []*stream
	preparedCount  int // Streams to keep open without demand.
	window         window
	inFlightSize   int // Bytes sent and not answered.
	backlogSize    int // chunk.GetMemoryWeight of the requests in queue and in flight.
	lastResultTime time.Time
}

// New returns a link with no open stream. The end of ctx fails all its requests, and all later ones.
func New(ctx context.Context, config Config) *Link {
	link := &Link{config: config, ctx: ctx}
	for class := range chunk.SizeClassCount {
		link.channels[class] = channel{link: link, class: class, window: newWindow(class, config.IsBackground)}
	}
	return link
}

// Wait returns once the link's context has ended and every request is done.
func (link *Link) Wait() {
	<-link.ctx.Done()
	for class := range link.channels {
		link.channels[class].failQueue(link.makeClosedError()) // After this, no stream starts.
	}
	link.workers.Wait()
}

func (link *Link) makeClosedError() error {
	return fmt.Errorf("%w: the link to node %d is down", chunk.ErrUnavailable, link.config.Node)
}

// Send queues request without blocking. The caller bounds the backlog.
func (link *Link) Send(request *Request) {
	request.size, request.queueTime = int(request.Header.Length), time.Now()
	if request.Data != nil {
		request.size = request.Data.Len()
	}
	channel := &link.channels[chunk.GetSizeClass(request.size)]
	channel.mu.Lock()
	if channel.class == chunk.Small && len(channel.streams) > 0 {
		sender := channel.streams[0].sender
		sender.Hold()
		defer sender.ReleaseSingle()
	}
	channel.queue = append(channel.queue, request)
	channel.backlogSize += chunk.GetMemoryWeight(request.size)
	dropped := channel.dispatchLocked(request.queueTime)
	channel.mu.Unlock()
	link.failDropped(dropped)
}

// Call sends request, whose Done and Abandoned it sets, and waits for the result. If ctx ends first, ReadReply may still be called.
func (link *Link) Call(ctx context.Context, request *Request) error {
	result := make(chan error, 1)
	request.Abandoned, request.Done = ctx.Done(), func(err error) { result <- err }
	link.Send(request)
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", chunk.ErrUnavailable, ctx.Err())
	}
}

// Prepare opens streams ahead, so that no chunk waits for handshakes or slow start. The caller spreads its
// chunks over linkCount links, and each gets at least one stream per class and its share of the most that two links use.
func (link *Link) Prepare(linkCount int) {
	for class := range link.channels {
		channel := &link.channels[class]
		channel.mu.Lock()
		channel.preparedCount = min(max(2*maxStreamCounts[class]/linkCount, 1), maxStreamCounts[class])
		channel.addStreamLocked(channel.preparedCount)
		channel.mu.Unlock()
	}
}

// addStreamLocked starts a stream if there are fewer than count. They open one at a time, so that their warm-ups do not add up.
func (channel *channel) addStreamLocked(count int) {
	isOpening := slices.ContainsFunc(channel.streams, func(stream *stream) bool { return !stream.isReady })
	if len(channel.streams) < count && !isOpening && channel.link.ctx.Err() == nil {
		channel.startStreamLocked()
	}
}

// GetBacklogSize returns the memory weight, in bytes, of the unanswered requests of class.
func (link *Link) GetBacklogSize(class chunk.SizeClass) int {
	channel := &link.channels[class]
	channel.mu.Lock()
	defer channel.mu.Unlock()
	return channel.backlogSize
}

// HasResultSince reports whether the node has answered any request since start.
func (link *Link) HasResultSince(start time.Time) (hasResult bool) {
	for class := range link.channels {
		channel := &link.channels[class]
		channel.mu.Lock()
		hasResult = hasResult || channel.lastResultTime.After(start)
		channel.mu.Unlock()
	}
	return hasResult
}

// GetMaxDelay returns the largest GetDelay of any class.
func (link *Link) GetMaxDelay() (delay time.Duration) {
	for class := range chunk.SizeClassCount {
		delay = max(delay, link.GetDelay(class))
	}
	return delay
}

// GetDelay returns how much longer the oldest unanswered request of class has taken than it would on an idle link.
func (link *Link) GetDelay(class chunk.SizeClass) (delay time.Duration) {
	channel := &link.channels[class]
	channel.mu.Lock()
	defer channel.mu.Unlock()
	// Requests leave the queue in order, and only wait while older ones are in flight.
	for _, stream := range channel.streams {
		if stream.isReady && len(stream.requests) > 0 {
			delay = max(delay, time.Since(stream.requests[0].queueTime)-channel.window.minTransitTime)
		}
	}
	return delay
}

// dispatchLocked passes requests to streams while the window has capacity. It returns those that are no longer worth sending.
func (channel *channel) dispatchLocked(now time.Time) (dropped []*Request) {
	link := channel.link
	for len(channel.queue) > 0 && (channel.inFlightSize < channel.window.size || link.ctx.Err() != nil) {
		request := channel.queue[0]
		channel.queue[0], channel.queue = nil, channel.queue[1:]
		isExpired := link.config.QueueTimeout != 0 && now.Sub(request.queueTime) > link.config.QueueTimeout
		if isExpired || request.isAbandoned() || link.ctx.Err() != nil {
			channel.backlogSize -= chunk.GetMemoryWeight(request.size)
			dropped = append(dropped, request)
			continue
		}
		channel.chooseStreamLocked().addLocked(request, now)
	}
	return dropped
}

// chooseStreamLocked passes over a stream that is still being opened, unless there is no other.
func (channel *channel) chooseStreamLocked() *stream {
	if len(channel.streams) == 0 {
		return channel.startStreamLocked()
	}
	leastBusy := channel.streams[0]
	for _, stream := range channel.streams {
		switch {
		case !stream.isReady:
		case stream.inFlightSize < streamShare:
			return stream
		case stream.inFlightSize < leastBusy.inFlightSize:
			leastBusy = stream
		}
	}
	maxCount := maxStreamCounts[channel.class]
	if channel.class == chunk.Small {
		maxCount = cmp.Or(channel.link.config.SmallStreamCount, maxCount)
	}
	channel.addStreamLocked(maxCount)
	return leastBusy
}

func (channel *channel) failQueue(err error) {
	channel.mu.Lock()
	queue := channel.queue
	channel.queue = nil
	for _, request := range queue {
		channel.backlogSize -= chunk.GetMemoryWeight(request.size)
	}
	channel.mu.Unlock()
	failRequests(queue, err)
}

func (link *Link) failDropped(requests []*Request) {
	switch {
	case len(requests) == 0:
	case link.ctx.Err() != nil:
		failRequests(requests, link.makeClosedError())
	default:
		failRequests(requests, fmt.Errorf("%w: the chunk waited too long to be sent to node %d", chunk.ErrUnavailable, link.config.Node))
	}
}

func failRequests(requests []*Request, err error) {
	for _, request := range requests {
		request.fail(err)
	}
}
