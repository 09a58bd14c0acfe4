package chunklink

import (
	"cmp"
	"context"

	"github.com/kivane/kivo/internal/chunk"
)

// Budget bounds the memory of the batches that streams have received, by size class. The other bytes wait in their senders and sockets.
type Budget interface {
	// Acquire waits for size bytes. Its error answers each request of the batch.
	Acquire(ctx context.Context, class chunk.SizeClass, size int) error
	Release(class chunk.SizeClass, size int)
	HasWaiters(class chunk.SizeClass) bool
}

// budgetedFrame is a transport.MessageAdmitter for one batch.
type budgetedFrame struct {
	chunk.Frame
	ctx           context.Context
	budget        Budget
	lastChunkSize int

	class        chunk.SizeClass
	acquiredSize int
	isAcquired   bool
	// refusal is the error of Acquire. The payload is then incomplete.
	refusal error
}

func (frame *budgetedFrame) AdmitMessage(size int) int {
	// A batch of small chunks can have the size of a medium one.
	frame.class = chunk.GetSizeClass(cmp.Or(frame.lastChunkSize, size-chunk.MaxPayloadOffset))
	if frame.refusal = frame.budget.Acquire(frame.ctx, frame.class, size); frame.refusal != nil {
		return min(size, chunk.MaxPayloadOffset)
	}
	frame.acquiredSize, frame.isAcquired = size, true
	return size
}

func (frame *budgetedFrame) IsMemoryContended() bool {
	return frame.isAcquired && frame.budget.HasWaiters(frame.class)
}

func (frame *budgetedFrame) release() {
	frame.Payload.Free()
	if frame.isAcquired {
		frame.budget.Release(frame.class, frame.acquiredSize)
	}
}
