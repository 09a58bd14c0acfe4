package chunklink

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

// testNode serves streams that deliver byteRate bytes per second, from a buffer without a limit.
type testNode struct {
	grpc.ClientConnInterface
	byteRate    int // 0 is unlimited.
	handle      func(*Incoming, io.Reader)
	servesReads bool
	workers     sync.WaitGroup

	mu           sync.Mutex
	streamCount  int
	lastWaitTime time.Duration // Of a message in the buffer.
}

type testMessage struct {
	frame    chunk.Frame
	sendTime time.Time
}

// testStream is one end of a call.
type testStream struct {
	grpc.ClientStream
	ctx                context.Context
	node               *testNode
	incoming, outgoing chan testMessage
}

type testServerStream struct {
	grpc.ServerStream
	end *testStream
}

func (stream testServerStream) Context() context.Context { return stream.end.ctx }
func (stream testServerStream) SendMsg(value any) error  { return stream.end.SendMsg(value) }
func (stream testServerStream) RecvMsg(value any) error  { return stream.end.RecvMsg(value) }

func (node *testNode) Get(volume.NodeID, transport.Class) grpc.ClientConnInterface { return node }

func (node *testNode) NewStream(ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	node.mu.Lock()
	defer node.mu.Unlock()
	node.streamCount++
	batches, results := make(chan testMessage, 1<<12), make(chan testMessage, 1<<12)
	node.workers.Go(func() {
		_ = Serve(ctx, testServerStream{end: &testStream{ctx: ctx, node: node, incoming: batches, outgoing: results}}, &node.workers, Handler{
			HasData:         !node.servesReads,
			Handle:          func(_ context.Context, incoming *Incoming, data io.Reader) { node.handle(incoming, data) },
			GetHealthDigest: func() uint64 { return 0 },
		})
	})
	return &testStream{ctx: ctx, node: node, incoming: results, outgoing: batches}, nil
}

func (stream *testStream) Context() context.Context { return stream.ctx }

func (stream *testStream) SendMsg(value any) error {
	frame := value.(*chunk.Frame)
	encoded := make([]byte, frame.Message.SizeVT())
	_, err := frame.Message.MarshalToSizedBufferVT(encoded)
	if len(encoded) > chunk.MaxFrameHeadSize {
		return fmt.Errorf("message has %d bytes", len(encoded))
	}
	stream.outgoing <- testMessage{chunk.Frame{Payload: append(mem.BufferSlice{mem.SliceBuffer(encoded)}, frame.Payload...)}, time.Now()}
	return err
}

func (stream *testStream) RecvMsg(value any) error {
	select {
	case message := <-stream.incoming:
		frame, node := value.(*chunk.Frame), stream.node
		if frame.Payload = message.frame.Payload[1:]; len(frame.Payload) > 0 {
			node.mu.Lock()
			node.lastWaitTime = time.Since(message.sendTime)
			node.mu.Unlock()
		}
		if node.byteRate != 0 {
			time.Sleep(time.Duration(frame.Payload.Len()) * time.Second / time.Duration(node.byteRate))
		}
		return frame.Message.UnmarshalVT(message.frame.Payload[0].ReadOnlyData())
	case <-stream.ctx.Done():
		return stream.ctx.Err()
	}
}

func runWithLink(t *testing.T, node *testNode, test func(t *testing.T, link *Link, closeLink func())) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		link := New(ctx, Config{Pool: node, IdleTimeout: time.Minute})
		test(t, link, cancel)
		cancel()
		link.Wait()
		node.workers.Wait()
		for class := range chunk.SizeClassCount {
			require.Zero(t, link.GetBacklogSize(class))
		}
	})
}

// sendChunk returns the channel that receives the result.
func sendChunk(link *Link, counter int, data []byte) <-chan error {
	result := make(chan error, 1)
	header := &chunkpb.TransferHeader{Reference: &metapb.ChunkReference{Counter: uint64(counter), Size: uint32(len(data))}}
	link.Send(&Request{Header: header, Data: mem.SliceBuffer(data), Done: func(err error) { result <- err }})
	return result
}

func sendChunks(link *Link, count, size int) (results []<-chan error) {
	data := make([]byte, size)
	for counter := range count {
		results = append(results, sendChunk(link, counter, data))
	}
	return results
}

func acknowledge(incoming *Incoming, _ io.Reader) { incoming.Answer(nil) }

func TestResultsInAnyOrderReachTheirRequests(t *testing.T) {
	node := &testNode{}
	node.handle = func(incoming *Incoming, data io.Reader) {
		counter := incoming.Reference.Counter
		err := chunk.ErrRefused // The data stays unread.
		if counter%3 != 0 {
			content := make([]byte, incoming.Reference.Size)
			_, err = io.ReadFull(data, content)
			assert.Equal(t, fmt.Sprint(counter), string(content))
		}
		time.AfterFunc(time.Duration(counter*7919%100)*time.Millisecond, func() { incoming.Answer(err) })
	}
	runWithLink(t, node, func(t *testing.T, link *Link, _ func()) {
		var results []<-chan error
		for counter := range 2000 {
			results = append(results, sendChunk(link, counter, fmt.Append(nil, counter)))
		}
		for counter, result := range results {
			if counter%3 == 0 {
				require.ErrorIs(t, <-result, chunk.ErrRefused)
			} else {
				require.NoError(t, <-result)
			}
		}
		require.Equal(t, 1, node.streamCount)
	})
}

func TestEachReadGetsItsOwnPartOfABatch(t *testing.T) {
	node := &testNode{servesReads: true, handle: func(incoming *Incoming, _ io.Reader) {
		switch content := fmt.Appendf(nil, "table:  %04d", incoming.Reference.Counter); incoming.Reference.Counter % 4 {
		case 0:
			incoming.Answer(chunk.ErrNotFound)
		case 1:
			incoming.AnswerRead(mem.SliceBuffer(content[1:]))
		default:
			incoming.AnswerRead(mem.SliceBuffer(content))
		}
	}}
	runWithLink(t, node, func(t *testing.T, link *Link, _ func()) {
		var reads sync.WaitGroup
		for counter := range uint64(2000) {
			reads.Go(func() {
				reference, content := chunk.Reference{ID: chunk.ID{Counter: counter}, Size: 4}, make([]byte, 12)
				err := link.Call(t.Context(), NewReadRequest(reference, reference.FullSpan(), 1, func(reply io.Reader) error {
					_, err := io.ReadFull(reply, content)
					return err
				}))
				if assert.ErrorIs(t, err, []error{chunk.ErrNotFound, chunk.ErrCorrupt, nil, nil}[counter%4]) && err == nil {
					assert.Equal(t, fmt.Sprintf("table:  %04d", counter), string(content))
				}
			})
		}
		reads.Wait()
	})
}

func TestOverloadQueuesAtTheSenderAndKeepsThePathBusy(t *testing.T) {
	const count, size, byteRate = 1000, 128 << 10, 16 << 20
	node := &testNode{byteRate: byteRate, handle: acknowledge}
	runWithLink(t, node, func(t *testing.T, link *Link, _ func()) {
		start, results := time.Now(), sendChunks(link, count, size)
		require.NoError(t, <-results[count/2])
		require.InEpsilon(t, time.Since(start), link.GetMaxDelay(), 0.1)
		for _, result := range results[count/2+1:] {
			require.NoError(t, <-result)
		}
		require.InEpsilon(t, float64(count*size)/byteRate, time.Since(start).Seconds(), 0.01)
		require.InEpsilon(t, targetQueueTime, node.lastWaitTime, 0.5)
	})
}

func TestUnusedWindowFollowsDelayAtOnceAndRecovers(t *testing.T) {
	const size = 300 << 10
	window := newWindow(chunk.Medium, false)
	window.recordTransit(size, time.Millisecond, size)
	window.recordTransit(size, 4*targetQueueTime, 3*size)
	require.Equal(t, 3*size-size/2, window.size)
	for range 100 {
		window.recordTransit(size, time.Millisecond, size)
	}
	require.InDelta(t, initialWindowSizes[chunk.Medium], window.size, size)
}

func TestWindowGrowsPastASlowDisk(t *testing.T) {
	node := &testNode{handle: func(incoming *Incoming, _ io.Reader) {
		incoming.BeginService()
		time.AfterFunc(time.Second, func() { incoming.Answer(nil) })
	}}
	runWithLink(t, node, func(t *testing.T, link *Link, _ func()) {
		// Five rounds of a window that doubles from 8 MiB carry this much.
		start := time.Now()
		for _, result := range sendChunks(link, 200, 1<<20) {
			require.NoError(t, <-result)
		}
		require.LessOrEqual(t, time.Since(start), 5*time.Second)
		require.Equal(t, maxStreamCounts[chunk.Medium], node.streamCount)
	})
}

func TestSilentNodeAndClosedLinkFailSentAndWaitingChunks(t *testing.T) {
	runWithLink(t, &testNode{handle: func(*Incoming, io.Reader) {}}, func(t *testing.T, link *Link, closeLink func()) {
		start := time.Now()
		for _, result := range sendChunks(link, 100, chunk.MaxSmallSize) {
			require.ErrorIs(t, <-result, chunk.ErrUnavailable)
		}
		require.LessOrEqual(t, time.Since(start), chunk.TransferTimeout)

		start, results := time.Now(), sendChunks(link, 100, chunk.MaxSmallSize)
		closeLink()
		for _, result := range append(results, sendChunk(link, 0, []byte("late"))) {
			require.ErrorIs(t, <-result, chunk.ErrUnavailable)
		}
		require.Zero(t, time.Since(start))
	})
}

func TestOnlyABulkLoadOfSmallChunksOpensFurtherStreams(t *testing.T) {
	const chunkSize = 16 << 10
	node := &testNode{handle: func(incoming *Incoming, _ io.Reader) {
		incoming.BeginService()
		time.AfterFunc(100*time.Millisecond, func() { incoming.Answer(nil) })
	}}
	runWithLink(t, node, func(t *testing.T, link *Link, _ func()) {
		link.config.SmallStreamCount = 3
		for _, step := range []struct{ chunkCount, expectedStreamCount int }{{streamShare / chunkSize, 1}, {32 * streamShare / chunkSize, 3}} {
			for _, result := range sendChunks(link, step.chunkCount, chunkSize) {
				require.NoError(t, <-result)
			}
			require.Equal(t, step.expectedStreamCount, node.streamCount)
		}
	})
}

func TestIdleStreamIsClosedAndReopened(t *testing.T) {
	node := &testNode{handle: acknowledge}
	runWithLink(t, node, func(t *testing.T, link *Link, _ func()) {
		for _, pause := range []time.Duration{0, 30 * time.Second, 2 * time.Minute} {
			require.NoError(t, wait.Sleep(t.Context(), pause))
			require.NoError(t, <-sendChunk(link, 0, []byte("data")))
		}
		require.Equal(t, 2, node.streamCount)
	})
}

func TestWarmupSendsOnlyPaddingAndLetsChunksThrough(t *testing.T) {
	var handledCount atomic.Int32
	node := &testNode{byteRate: 4 << 20, handle: func(incoming *Incoming, _ io.Reader) {
		handledCount.Add(1)
		incoming.Answer(nil)
	}}
	runWithLink(t, node, func(t *testing.T, link *Link, _ func()) {
		link.config.NeedsWarmup = true
		link.Prepare(6)
		synctest.Wait()
		start := time.Now()
		require.NoError(t, <-sendChunk(link, 0, []byte("data")))
		require.Less(t, time.Since(start), 10*time.Millisecond)
		require.Positive(t, link.GetBacklogSize(chunk.Bulk))
		time.Sleep(3 * time.Second)
		require.Zero(t, link.GetBacklogSize(chunk.Bulk))
		require.Equal(t, 1+1+2, node.streamCount)
		require.EqualValues(t, 1, handledCount.Load())
	})
}

func FuzzBatchDecoding(f *testing.F) {
	f.Add([]byte("\x0a\x04\x0a\x02\x20\x03"), []byte("abc"))
	f.Add([]byte("\x0a\x04\x0a\x02\x20\x03\x0a\x00"), []byte("ab"))
	f.Fuzz(func(t *testing.T, message, payload []byte) {
		var batch chunkpb.TransferBatch
		if batch.UnmarshalVT(message) != nil {
			return
		}
		results := transport.NewSender(transport.SenderLimits{}, result.getWeight)
		receiver := &receiver{handler: Handler{HasData: true}, results: results, cancel: func(error) {}}
		receiver.handler.Handle = func(_ context.Context, incoming *Incoming, data io.Reader) {
			offset := 0
			for _, header := range batch.Headers[:incoming.sequence] {
				offset += int(cmp.Or(header.PaddingSize, header.Reference.GetSize()))
			}
			content := make([]byte, (incoming.Reference.Size+1)/2)
			_, err := io.ReadFull(data, content)
			require.NoError(t, err)
			require.Equal(t, payload[offset:][:len(content)], content)
		}
		if err := receiver.handleBatch(t.Context(), &batch, mem.BufferSlice{mem.SliceBuffer(payload)}); err != nil {
			require.ErrorIs(t, err, chunk.ErrInvalid)
		}
	})
}
