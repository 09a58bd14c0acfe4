package chunkserver

import (
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunkstore"
	"github.com/kivane/kivo/internal/pb/chunkpb"
)

// frameTimeout frees the memory of a chunk whose sender was paused or cut off midway.
const frameTimeout = 5 * time.Second

var errSenderStalled = fmt.Errorf("%w: no frame arrived for %v", chunk.ErrUnavailable, frameTimeout)

// incomingChunk is an upload stream whose first frame has been read.
type incomingChunk struct {
	stream    grpc.ServerStream
	header    chunkpb.UploadFrame
	reference chunk.Reference
	frame     chunk.Frame // Its payload has not been consumed.
	// stallTimer runs while a later frame is awaited. It is nil if there is none.
	stallTimer *time.Timer
}

// serveIncoming reads the first frame of stream, calls serve, and acknowledges the chunk if that succeeds.
func (server *Server) serveIncoming(stream grpc.ServerStream, serve func(*replica, *incomingChunk) error) error {
	incoming := &incomingChunk{stream: stream}
	incoming.frame.Message = &incoming.header
	err := stream.RecvMsg(&incoming.frame)
	if err != nil {
		return err
	}
	_, err = useReplica(server, func(replica *replica) (any, error) {
		if incoming.reference, err = chunk.ParseReference(incoming.header.Reference); err != nil {
			return nil, err
		}
		return nil, incoming.runWatched(replica, serve)
	})
	if err != nil {
		return err
	}
	return stream.SendMsg(&chunk.Frame{})
}

// runWatched returns without waiting for serve if the sender stalls. Only the
// return of the handler interrupts a receive, and serve then ends by itself.
func (incoming *incomingChunk) runWatched(replica *replica, serve func(*replica, *incomingChunk) error) error {
	run := func() error {
		defer func() { incoming.frame.Payload.Free() }()
		return serve(replica, incoming)
	}
	if incoming.isSingleFrame() {
		return run()
	}
	incoming.stallTimer = time.NewTimer(frameTimeout)
	incoming.stallTimer.Stop()
	result := make(chan error, 1)
	replica.users.Go(func() { result <- run() })
	select {
	case err := <-result:
		return err
	case <-incoming.stallTimer.C:
		return errSenderStalled
	}
}

// isSingleFrame is valid until receive is called.
func (incoming *incomingChunk) isSingleFrame() bool {
	return incoming.frame.Payload.Len() >= incoming.reference.Size
}

// receive fills record and calls onProgress after each frame. The last call follows verification.
func (incoming *incomingChunk) receive(record *chunkstore.Record, onProgress func()) error {
	for {
		if incoming.frame.Payload.Len() == 0 {
			return fmt.Errorf("%w: frame of %v has no payload", chunk.ErrInvalid, incoming.reference.ID)
		}
		if err := record.Append(incoming.frame.Payload); err != nil {
			return err
		}
		onProgress()
		if record.IsFull() {
			return nil
		}
		incoming.frame.Payload.Free()
		incoming.frame = chunk.Frame{}
		incoming.stallTimer.Reset(frameTimeout)
		err := incoming.stream.RecvMsg(&incoming.frame)
		incoming.stallTimer.Stop()
		if err != nil {
			return fmt.Errorf("receive %v after %d bytes: %w", incoming.reference.ID, record.FilledSize(), err)
		}
	}
}
