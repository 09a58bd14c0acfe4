package chunklink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/transport"
)

const (
	// maxBatchSize bounds the chunk.GetMemoryWeight of a message with several chunks, and so their number.
	maxBatchSize = 512 << 10
	// watchInterval is the resolution of a stream's timeouts.
	watchInterval    = chunk.TransferTimeout / 6
	firstPaddingSize = 16 << 10
)

// padding is the last step of a warm-up.
var padding [streamShare]byte

var errIdle = errors.New("stream is idle")

// stream is one call. The chunks on it are numbered from 0 in the order of sending.
type stream struct {
	channel *channel
	sender  *transport.Sender[*Request]

	// channel.mu guards the rest.
	requests      []*Request // From the oldest unanswered one on. Answered ones are nil.
	firstSequence uint64     // Of requests[0].
	inFlightSize  int
	lastSendTime  time.Time
	isReady       bool // Connected and warmed up.
}

func (channel *channel) startStreamLocked() *stream {
	// The window bounds the queue.
	limits := transport.SenderLimits{QueueSize: math.MaxInt, BatchSize: maxBatchSize}
	started := &stream{channel: channel, sender: transport.NewSender(limits, func(request *Request) int { return chunk.GetMemoryWeight(request.size) })}
	channel.streams, started.lastSendTime = append(channel.streams, started), time.Now()
	channel.link.workers.Go(func() { started.close(started.run()) })
	return started
}

func (stream *stream) addLocked(request *Request, now time.Time) {
	stream.requests = append(stream.requests, request)
	stream.inFlightSize += request.size
	stream.channel.inFlightSize += request.size
	request.sendTime, stream.lastSendTime = now, now
	_ = stream.sender.TrySend(request) // Fails only if the stream has ended, and close then fails the request.
}

func (stream *stream) run() error {
	config := &stream.channel.link.config
	tasks, ctx := errgroup.WithContext(stream.channel.link.ctx)
	tasks.Go(func() error { return stream.watchTimeouts(ctx) })
	tasks.Go(func() error {
		description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
		connection := config.Pool.Get(config.Node, transport.ClassBulk)
		call, err := connection.NewStream(ctx, description, config.Method, chunk.UseFrames(), transport.Dedicated{})
		if err != nil {
			return chunk.FromStatus(err)
		}
		stream.sender.AllowInline(call.Context())
		tasks.Go(func() error {
			// After io.EOF the status comes from RecvMsg.
			if err := stream.sender.Run(ctx, func(batch []*Request) error { return sendBatch(call, batch) }); !errors.Is(err, io.EOF) {
				return chunk.FromStatus(err)
			}
			return nil
		})
		tasks.Go(func() error { return stream.warmUp(ctx) })
		return stream.receiveResults(call)
	})
	return tasks.Wait()
}

// warmUp doubles the padding with each round trip, as slow start does, so a chunk waits for at most one step.
func (stream *stream) warmUp(ctx context.Context) error {
	channel := stream.channel
	for size := firstPaddingSize; size <= len(padding) && channel.link.config.NeedsWarmup; size *= 2 {
		answered := make(chan struct{})
		request := &Request{
			Header: &chunkpb.TransferHeader{PaddingSize: uint32(size)}, Data: mem.SliceBuffer(padding[:size]), Done: func(error) { close(answered) },
			size: size, queueTime: time.Now(),
		}
		channel.mu.Lock()
		channel.backlogSize += chunk.GetMemoryWeight(size)
		stream.addLocked(request, request.queueTime)
		channel.mu.Unlock()
		select {
		case <-answered:
		case <-ctx.Done():
			return nil
		}
	}
	channel.mu.Lock()
	defer channel.mu.Unlock()
	stream.isReady = true
	channel.addStreamLocked(channel.preparedCount)
	return nil
}

func sendBatch(call grpc.ClientStream, requests []*Request) error {
	batch := &chunkpb.TransferBatch{Headers: make([]*chunkpb.TransferHeader, len(requests))}
	payload := make(mem.BufferSlice, 0, len(requests))
	for index, request := range requests {
		if batch.Headers[index] = request.Header; request.Data != nil {
			payload, request.Data = append(payload, request.Data), nil
		}
	}
	defer payload.Free()
	return call.SendMsg(&chunk.Frame{Message: batch, Payload: payload})
}

func (stream *stream) receiveResults(call grpc.ClientStream) (err error) {
	for err == nil {
		var results chunkpb.TransferResults
		frame := chunk.Frame{Message: &results}
		if err = chunk.FromStatus(call.RecvMsg(&frame)); err == nil {
			err = stream.handleResults(&results, frame.Payload)
			frame.Payload.Free()
		}
	}
	return err
}

func (stream *stream) handleResults(results *chunkpb.TransferResults, payload mem.BufferSlice) error {
	link, data := stream.channel.link, payload.Reader()
	defer data.Close()
	if link.config.OnResults != nil {
		link.config.OnResults(results)
	}
	answered, dropped := stream.takeAnswered(results.Results)
	for index, request := range answered {
		request.Done(request.readResult(results.Results[index], data))
	}
	link.failDropped(dropped)
	if len(answered) < len(results.Results) {
		return fmt.Errorf("%w: result for sequence %d, which is not in flight", chunk.ErrUnavailable, results.Results[len(answered)].Sequence)
	}
	return nil
}

// readResult returns the outcome of the request, and advances data past the result's payload.
func (request *Request) readResult(result *chunkpb.TransferResult, data *mem.Reader) error {
	size := min(int(result.PayloadSize), data.Remaining())
	defer skipTo(data, data.Remaining()-size)
	switch err := chunk.DecodeError(result.Code, result.Message); {
	case err != nil || request.ReadReply == nil:
		return err
	case size != request.ReplySize:
		return fmt.Errorf("%w: reply has %d bytes, expected %d", chunk.ErrCorrupt, size, request.ReplySize)
	}
	return request.ReadReply(data)
}

// skipTo discards bytes of data until remainingSize are left.
func skipTo(data *mem.Reader, remainingSize int) {
	_, _ = data.Discard(data.Remaining() - remainingSize) // Fails only beyond the end.
}

// takeAnswered removes the requests of results, up to the first unknown one, and refills the window.
func (stream *stream) takeAnswered(results []*chunkpb.TransferResult) (answered, dropped []*Request) {
	channel, now := stream.channel, time.Now()
	answered = make([]*Request, 0, len(results))
	channel.mu.Lock()
	defer channel.mu.Unlock()
	channel.lastResultTime = now
	for _, result := range results {
		index := result.Sequence - stream.firstSequence
		if index >= uint64(len(stream.requests)) || stream.requests[index] == nil {
			break
		}
		request := stream.requests[index]
		answered, stream.requests[index] = append(answered, request), nil
		transitTime := now.Sub(request.sendTime) - time.Duration(result.ServiceMicroseconds)*time.Microsecond
		channel.window.recordTransit(request.size, transitTime, channel.backlogSize)
		stream.releaseLocked(request)
	}
	for len(stream.requests) > 0 && stream.requests[0] == nil {
		stream.requests, stream.firstSequence = stream.requests[1:], stream.firstSequence+1
	}
	return answered, channel.dispatchLocked(now)
}

func (stream *stream) releaseLocked(request *Request) {
	stream.inFlightSize -= request.size
	stream.channel.inFlightSize -= request.size
	stream.channel.backlogSize -= chunk.GetMemoryWeight(request.size)
}

func (stream *stream) watchTimeouts(ctx context.Context) (err error) {
	for err == nil && wait.Sleep(ctx, watchInterval) == nil {
		err = stream.checkTimeouts()
	}
	return err
}

func (stream *stream) checkTimeouts() error {
	stream.channel.mu.Lock()
	defer stream.channel.mu.Unlock()
	switch idleTimeout := stream.channel.link.config.IdleTimeout; {
	case len(stream.requests) > 0 && time.Since(stream.requests[0].sendTime) >= chunk.TransferTimeout-watchInterval:
		return fmt.Errorf("%w: a chunk had no answer for %v", chunk.ErrUnavailable, time.Since(stream.requests[0].sendTime))
	case len(stream.requests) == 0 && idleTimeout != 0 && time.Since(stream.lastSendTime) >= idleTimeout:
		stream.detachLocked()
		return errIdle
	}
	return nil
}

// detachLocked keeps further requests from the stream.
func (stream *stream) detachLocked() {
	if index := slices.Index(stream.channel.streams, stream); index >= 0 {
		stream.channel.streams = slices.Delete(stream.channel.streams, index, index+1)
	}
}

// close fails the stream's requests once its goroutines have ended. The waiting ones would fail too.
func (stream *stream) close(cause error) {
	channel := stream.channel
	channel.mu.Lock()
	stream.detachLocked()
	requests := slices.DeleteFunc(stream.requests, func(request *Request) bool { return request == nil })
	for _, request := range requests {
		stream.releaseLocked(request)
	}
	channel.mu.Unlock()
	if len(requests) == 0 {
		return
	}
	failRequests(requests, cause)
	channel.failQueue(cause)
}
