package chunklink

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/pb/chunkpb"
	"github.com/kivane/kivo/internal/transport"
)

const (
	// maxMessageSize bounds the error message of a result, in bytes.
	maxMessageSize = 1 << 10
	// A stream ends if its sender leaves results unread whose weight exceeds what any window allows.
	resultQueueSize = 2 * maxWindowSize
)

type result struct {
	message *chunkpb.TransferResult
	payload mem.Buffer // May be nil.
}

// getWeight scales the message so that a batch of maxBatchSize has a head well within the codec's limit.
func (result result) getWeight() int {
	const fieldSize, scale = 32, 2 * maxBatchSize / chunk.MaxFrameHeadSize
	return scale*(fieldSize+len(result.message.Message)) + int(result.message.PayloadSize)
}

// Incoming is a received request.
type Incoming struct {
	Header    *chunkpb.TransferHeader
	Reference chunk.Reference

	receiver     *receiver
	sequence     uint64
	serviceStart time.Time
}

// BeginService marks the end of the chunk's wait for memory. The sender's window shrinks with that wait, and not with what follows.
func (incoming *Incoming) BeginService() { incoming.serviceStart = time.Now() }

// Answer sends the result without blocking. A nil err acknowledges the chunk.
func (incoming *Incoming) Answer(err error) {
	message := &chunkpb.TransferResult{}
	if err != nil {
		text := err.Error()
		message.Code, message.Message = chunk.EncodeError(err), strings.ToValidUTF8(text[:min(len(text), maxMessageSize)], "?")
	}
	incoming.sendResult(result{message: message})
}

// AnswerRead is Answer for a successful read. It frees content.
func (incoming *Incoming) AnswerRead(content mem.Buffer) {
	incoming.sendResult(result{message: &chunkpb.TransferResult{PayloadSize: uint32(content.Len())}, payload: content})
}

// sendResult leaves the payloads of a failed stream to the garbage collector.
func (incoming *Incoming) sendResult(result result) {
	result.message.Sequence = incoming.sequence
	if !incoming.serviceStart.IsZero() {
		result.message.ServiceMicroseconds = uint64(time.Since(incoming.serviceStart).Microseconds())
	}
	send := incoming.receiver.results.TrySendNow
	if incoming.receiver.handler.AnswersInBatches {
		send = incoming.receiver.results.TrySend
	}
	if err := send(result); err != nil {
		incoming.receiver.cancel(err)
	}
}

// Handler serves the requests of one stream.
type Handler struct {
	// HasData means that the requests are uploads.
	HasData bool
	// AnswersInBatches means that one goroutine answers several requests in a row. Otherwise each answer may be written at once.
	AnswersInBatches bool
	// Handle is called for one request at a time, and holds up the stream while it blocks. For an upload it
	// reads at most Reference.Size bytes from data. It has the request answered once, then or later.
	Handle func(ctx context.Context, incoming *Incoming, data io.Reader)
	// Budget, unless nil, covers each batch from before its first byte is read until Handle has returned for its last request.
	Budget Budget
	// GetHealthDigest returns the value for chunkpb.TransferResults.
	GetHealthDigest func() uint64
}

type receiver struct {
	handler      Handler
	results      *transport.Sender[result]
	cancel       context.CancelCauseFunc
	nextSequence uint64
	// lastChunkSize is 0 before the first chunk. It tells the size class of the stream.
	lastChunkSize int
}

// Serve is the receiving end of a Link's stream. It returns when the stream fails or
// ctx ends. The caller then ends the call, which ends the goroutines that Serve added to workers.
func Serve(ctx context.Context, call grpc.ServerStream, workers *sync.WaitGroup, handler Handler) error {
	callCtx, cancel := context.WithCancelCause(call.Context())
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })()
	limits := transport.SenderLimits{QueueSize: resultQueueSize, BatchSize: maxBatchSize}
	receiver := &receiver{handler: handler, results: transport.NewSender(limits, result.getWeight), cancel: cancel}
	receiver.results.AllowInline(call.Context())
	workers.Go(func() { cancel(receiver.receiveBatches(callCtx, call)) })
	workers.Go(func() {
		cancel(receiver.results.Run(callCtx, func(results []result) error { return sendResults(call, results, handler.GetHealthDigest()) }))
	})
	<-callCtx.Done()
	return context.Cause(callCtx)
}

func sendResults(call grpc.ServerStream, results []result, healthDigest uint64) error {
	message := &chunkpb.TransferResults{Results: make([]*chunkpb.TransferResult, len(results)), HealthDigest: healthDigest}
	var payload mem.BufferSlice
	for index, result := range results {
		if message.Results[index] = result.message; result.payload != nil {
			payload = append(payload, result.payload)
		}
	}
	defer payload.Free()
	return call.SendMsg(&chunk.Frame{Message: message, Payload: payload})
}

func (receiver *receiver) receiveBatches(ctx context.Context, call grpc.ServerStream) (err error) {
	for err == nil && ctx.Err() == nil {
		err = receiver.receiveBatch(ctx, call)
	}
	return err
}

func (receiver *receiver) receiveBatch(ctx context.Context, call grpc.ServerStream) error {
	var batch chunkpb.TransferBatch
	frame := &budgetedFrame{Frame: chunk.Frame{Message: &batch}, ctx: ctx, budget: receiver.handler.Budget, lastChunkSize: receiver.lastChunkSize}
	defer frame.release()
	var target any = frame
	if frame.budget == nil {
		target = &frame.Frame
	}
	if err := call.RecvMsg(target); err != nil {
		return err
	}
	if frame.refusal == nil {
		return receiver.handleBatch(ctx, &batch, frame.Payload)
	}
	for _, header := range batch.Headers {
		receiver.newIncoming(header).Answer(frame.refusal)
	}
	return nil
}

func (receiver *receiver) newIncoming(header *chunkpb.TransferHeader) *Incoming {
	receiver.nextSequence++
	return &Incoming{Header: header, receiver: receiver, sequence: receiver.nextSequence - 1}
}

func (receiver *receiver) handleBatch(ctx context.Context, batch *chunkpb.TransferBatch, payload mem.BufferSlice) error {
	data := payload.Reader()
	defer data.Close()
	for _, header := range batch.Headers {
		incoming, size := receiver.newIncoming(header), int(header.PaddingSize)
		if size == 0 {
			var err error
			if incoming.Reference, err = chunk.ParseReference(header.Reference); err != nil {
				return err
			}
			if receiver.handler.HasData {
				size, receiver.lastChunkSize = incoming.Reference.Size, incoming.Reference.Size
			}
		}
		sizeAfter := data.Remaining() - size
		switch {
		case sizeAfter < 0:
			return fmt.Errorf("%w: batch has %d bytes left for a chunk of size %d", chunk.ErrInvalid, data.Remaining(), size)
		case header.PaddingSize != 0:
			incoming.Answer(nil)
		default:
			receiver.handler.Handle(ctx, incoming, data)
		}
		skipTo(data, sizeAfter)
	}
	return nil
}
