package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/streampb"
)

// A frame is its kind (1 byte), the size of its body (4 bytes, big-endian) and the body.
type frameKind byte

const (
	frameOpen frameKind = iota + 1
	frameMessage
	frameEnd
	frameKeepalive
)

const (
	frameHeaderSize = 5
	// A side that has sent nothing for a keepalive period sends a keepalive frame.
	// A side that has waited for silentPeriodLimit periods without a byte closes the connection.
	frameKeepalivePeriod = 2 * time.Second
	silentPeriodLimit    = 5
)

var errPeerSilent = fmt.Errorf("the peer sent nothing for %s", silentPeriodLimit*frameKeepalivePeriod)

// frameConnection exchanges frames in the calling goroutine. It closes when its context ends.
type frameConnection struct {
	secured  net.Conn
	batching batchingConnection // Below secured.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	// The locks are channels, because they are held while the network blocks.
	readLock, writeLock chan struct{}
	// isWriteInline is set while writeLock is held for the next message. It belongs to the sender of messages.
	isWriteInline bool
	// readHeader is guarded by readLock.
	readHeader [frameHeaderSize]byte
	// hasRead and hasWritten record progress in the current keepalive period.
	hasRead, hasWritten atomic.Bool
	// isAwaitingAdmission is set while the holder of readLock does not read, so that the peer does not count as silent.
	isAwaitingAdmission atomic.Bool
}

// newFrameConnection owns secured and the socket below it. Its goroutine joins goroutines.
func newFrameConnection(ctx context.Context, socket, secured net.Conn, goroutines *sync.WaitGroup) *frameConnection {
	connection := &frameConnection{
		secured: secured, batching: secured.(watchedConnection).Conn.(batchingConnection),
		readLock: make(chan struct{}, 1), writeLock: make(chan struct{}, 1),
	}
	if _, canTryWrite := socket.(tryWriter); canTryWrite {
		ctx = context.WithValue(ctx, inlineWriterKey{}, connection)
	} else {
		ctx = context.WithValue(ctx, inlineWriterKey{}, nil) // ctx may be that of another stream.
	}
	connection.ctx, connection.cancel = context.WithCancelCause(ctx)
	goroutines.Go(func() {
		var keepalives sync.WaitGroup
		connection.watchPeer(&keepalives)
		// Closing the socket first keeps TLS from waiting for a peer that does not read.
		socket.Close()
		secured.Close()
		keepalives.Wait()
		// Waits for the goroutine of writeInline.
		connection.writeLock <- struct{}{}
		<-connection.writeLock
	})
	return connection
}

// watchPeer counts periods and not time, so that a paused process does not declare its peer dead.
func (connection *frameConnection) watchPeer(keepalives *sync.WaitGroup) {
	ticker := time.NewTicker(frameKeepalivePeriod)
	defer ticker.Stop()
	for silentCount := 0; silentCount < silentPeriodLimit; silentCount++ {
		select {
		case <-connection.ctx.Done():
			return
		case <-ticker.C:
		}
		if connection.hasRead.Swap(false) || len(connection.readLock) == 0 || connection.isAwaitingAdmission.Load() {
			silentCount = -1
		}
		if !connection.hasWritten.Swap(false) && len(connection.writeLock) == 0 {
			keepalives.Go(func() {
				if err := connection.writeFrame(frameKeepalive, make([]byte, frameHeaderSize)); err != nil {
					connection.cancel(err)
				}
			})
		}
	}
	connection.cancel(errPeerSilent)
}

// Read implements io.Reader for the holder of readLock.
func (connection *frameConnection) Read(buffer []byte) (int, error) {
	size, err := connection.secured.Read(buffer)
	connection.hasRead.Store(true)
	return size, err
}

// writeFrame fills in the header of frame. It makes one system call, and blocks while the socket's buffer is full.
func (connection *frameConnection) writeFrame(kind frameKind, frame []byte) error {
	frame[0] = byte(kind)
	binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-frameHeaderSize))
	if kind == frameMessage && connection.isWriteInline {
		return connection.writeInline(frame)
	}
	connection.writeLock <- struct{}{}
	defer func() { <-connection.writeLock }()
	connection.hasWritten.Store(true)
	_, err := connection.secured.Write(frame)
	return err
}

// sendValue encodes value as one frame. Errors of the connection are io.EOF, as in gRPC: the receiver reports their cause.
func (connection *frameConnection) sendValue(kind frameKind, codec encoding.CodecV2, value any) error {
	frame, err := encodeFrame(codec, value)
	if err != nil {
		return connection.fail(status.Errorf(codes.Internal, "encode message: %v", err))
	}
	defer bufferPool.Put(frame)
	if size := len(*frame) - frameHeaderSize; size > MaxMessageSize {
		return connection.fail(status.Errorf(codes.ResourceExhausted, "message has %d bytes, limit is %d", size, MaxMessageSize))
	}
	if connection.ctx.Err() != nil || connection.writeFrame(kind, *frame) != nil {
		return io.EOF
	}
	return nil
}

// getDefaultMessage returns value if valueCodec is the default one, whose messages are coded inside their frame's buffer.
// Otherwise it returns nil.
func getDefaultMessage(valueCodec encoding.CodecV2, value any) vtMessage {
	if _, isDefault := valueCodec.(codec); !isDefault {
		return nil
	}
	message, _ := value.(vtMessage)
	return message
}

// encodeFrame returns a buffer of bufferPool with space for a header, followed by value.
func encodeFrame(codec encoding.CodecV2, value any) (*[]byte, error) {
	if message := getDefaultMessage(codec, value); message != nil {
		frame := bufferPool.Get(frameHeaderSize + message.SizeVT())
		_, err := message.MarshalToSizedBufferVT((*frame)[frameHeaderSize:])
		return frame, err
	}
	body, err := codec.Marshal(value)
	if err != nil {
		return nil, err
	}
	defer body.Free()
	frame := bufferPool.Get(frameHeaderSize + body.Len())
	body.CopyTo((*frame)[frameHeaderSize:])
	return frame, nil
}

// decodeBody decodes and frees body, a buffer of bufferPool.
func decodeBody(codec encoding.CodecV2, body *[]byte, value any) error {
	if message := getDefaultMessage(codec, value); message != nil {
		defer bufferPool.Put(body)
		return message.UnmarshalVT(*body)
	}
	buffer := mem.NewBuffer(body, bufferPool)
	defer buffer.Free()
	return codec.Unmarshal(mem.BufferSlice{buffer}, value)
}

// receiveValue decodes the next frame, which must be of expectedKind, into value.
// If the peer ends its direction instead, it returns io.EOF or the peer's status.
func (connection *frameConnection) receiveValue(expectedKind frameKind, codec encoding.CodecV2, value any) error {
	kind, body, err := connection.receiveFrame(value)
	if err != nil {
		return connection.fail(err)
	}
	switch kind {
	case expectedKind:
		if err := decodeBody(codec, body, value); err != nil {
			return connection.fail(status.Errorf(codes.Internal, "decode message: %v", err))
		}
		return nil
	case frameEnd:
		end := &streampb.End{}
		if err := end.UnmarshalVT(*body); err != nil {
			return connection.fail(status.Errorf(codes.Internal, "decode status: %v", err))
		}
		if codes.Code(end.Code) == codes.OK {
			return io.EOF
		}
		return status.Error(codes.Code(end.Code), string(end.Message))
	default:
		return connection.fail(status.Errorf(codes.Internal, "frame has kind %d, expected %d", kind, expectedKind))
	}
}

// receiveFrame returns the next frame, which is meant for value. Its body is a buffer of bufferPool.
func (connection *frameConnection) receiveFrame(value any) (frameKind, *[]byte, error) {
	connection.readLock <- struct{}{}
	defer func() { <-connection.readLock }()
	kind, size, err := readFrameHeader(connection, &connection.readHeader)
	if err != nil {
		return 0, nil, err
	}
	var body *[]byte
	if admitter, isAdmitter := value.(MessageAdmitter); isAdmitter && kind == frameMessage {
		body, err = connection.readAdmittedBody(admitter, size)
	} else {
		body, err = readFrameBody(connection, size)
	}
	return kind, body, err
}

// readFrameHeader returns the kind and the body's size of the next frame that is not a keepalive.
func readFrameHeader(reader io.Reader, header *[frameHeaderSize]byte) (frameKind, int, error) {
	for {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return 0, 0, err
		}
		kind, size := frameKind(header[0]), binary.BigEndian.Uint32(header[1:])
		if size > MaxMessageSize || kind != frameMessage && size > maxHeaderSize {
			return 0, 0, status.Errorf(codes.ResourceExhausted,
				"frame of kind %d has %d bytes, limit is %d for a message and otherwise %d", kind, size, MaxMessageSize, maxHeaderSize)
		}
		if kind != frameKeepalive || size != 0 {
			return kind, int(size), nil
		}
	}
}

// readFrameBody returns a buffer of bufferPool.
func readFrameBody(reader io.Reader, size int) (*[]byte, error) {
	body := bufferPool.Get(size)
	if _, err := io.ReadFull(reader, *body); err != nil {
		return nil, err
	}
	return body, nil
}

// fail closes the connection because of err, and returns the first cause as a gRPC status.
func (connection *frameConnection) fail(err error) error {
	connection.cancel(err)
	return toStatusError(context.Cause(connection.ctx))
}

func toStatusError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return status.Errorf(codes.Unavailable, "connection failed: %v", err)
}
