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
	// resultSize bounds an encoded result without its message, and maxMessageSize the message, in bytes.
	resultSize     = 32
	maxMessageSize = 1 << 10
	// A stream ends if its sender leaves more than resultQueueSize bytes of results unread.
	resultQueueSize = 8 << 20
)

// Incoming is a received chunk.
type Incoming struct {
	Header    *chunkpb.UploadHeader
	Reference chunk.Reference

	receiver     *receiver
	sequence     uint64
	serviceStart time.Time
}

// BeginService marks the end of the chunk's wait for memory. The sender's window shrinks with that wait, and not with what follows.
func (incoming *Incoming) BeginService() { incoming.serviceStart = time.Now() }

// Answer sends the result without blocking. A nil err acknowledges the chunk.
func (incoming *Incoming) Answer(err error) {
	result := &chunkpb.UploadResult{Sequence: incoming.sequence}
	if !incoming.serviceStart.IsZero() {
		result.ServiceMicroseconds = uint64(time.Since(incoming.serviceStart).Microseconds())
	}
	if err != nil {
		message := err.Error()
		result.Code, result.Message = chunk.EncodeError(err), strings.ToValidUTF8(message[:min(len(message), maxMessageSize)], "?")
	}
	if err := incoming.receiver.results.TrySend(result); err != nil {
		incoming.receiver.cancel(err)
	}
}

// Handler serves the chunks of one stream.
type Handler struct {
	// Handle is called for one chunk at a time, and holds up the stream while it blocks. It
	// reads at most Reference.Size bytes from data, and has Answer called once, then or later.
	Handle func(ctx context.Context, incoming *Incoming, data io.Reader)
	// GetHealthDigest returns the value for chunkpb.UploadResults.
	GetHealthDigest func() uint64
}

type receiver struct {
	handler      Handler
	results      *transport.Sender[*chunkpb.UploadResult]
	cancel       context.CancelCauseFunc
	nextSequence uint64
}

// Serve is the receiving end of a Link's stream. It returns when the stream fails or
// ctx ends. The caller then ends the call, which ends the goroutines that Serve added to workers.
func Serve(ctx context.Context, call grpc.ServerStream, workers *sync.WaitGroup, handler Handler) error {
	callCtx, cancel := context.WithCancelCause(call.Context())
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })()
	limits := transport.SenderLimits{QueueSize: resultQueueSize, BatchSize: chunk.MaxFrameHeadSize / 2}
	getSize := func(result *chunkpb.UploadResult) int { return resultSize + len(result.Message) }
	receiver := &receiver{handler: handler, results: transport.NewSender(limits, getSize), cancel: cancel}
	workers.Go(func() { cancel(receiver.receiveBatches(callCtx, call)) })
	workers.Go(func() {
		cancel(receiver.results.Run(callCtx, func(results []*chunkpb.UploadResult) error {
			return call.SendMsg(&chunk.Frame{Message: &chunkpb.UploadResults{Results: results, HealthDigest: handler.GetHealthDigest()}})
		}))
	})
	<-callCtx.Done()
	return context.Cause(callCtx)
}

func (receiver *receiver) receiveBatches(ctx context.Context, call grpc.ServerStream) (err error) {
	for err == nil && ctx.Err() == nil {
		var batch chunkpb.UploadBatch
		frame := chunk.Frame{Message: &batch}
		if err = call.RecvMsg(&frame); err == nil {
			err = receiver.handleBatch(ctx, &batch, frame.Payload)
			frame.Payload.Free()
		}
	}
	return err
}

func (receiver *receiver) handleBatch(ctx context.Context, batch *chunkpb.UploadBatch, payload mem.BufferSlice) error {
	data := payload.Reader()
	defer data.Close()
	for _, header := range batch.Headers {
		incoming, size := &Incoming{Header: header, receiver: receiver, sequence: receiver.nextSequence}, int(header.PaddingSize)
		receiver.nextSequence++
		if size == 0 {
			var err error
			if incoming.Reference, err = chunk.ParseReference(header.Reference); err != nil {
				return err
			}
			size = incoming.Reference.Size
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
		if _, err := data.Discard(data.Remaining() - sizeAfter); err != nil {
			return err
		}
	}
	return nil
}
