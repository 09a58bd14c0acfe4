package transport

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/streampb"
)

// dedicatedProtocol is the ALPN name of connections that carry one stream.
const dedicatedProtocol = "kivo-stream/1"

// bulkSendTimeout is how long the server of a dedicated stream of ClassBulk may stop reading, as it does
// while it waits for memory. Keepalive frames detect a dead server sooner.
const bulkSendTimeout = 30 * time.Second

// Dedicated is a call option that gives a stream its own connection, without
// HTTP/2. A message is then one system call in the goroutine that sends or
// receives it, where gRPC wakes another goroutine on each side. Opening costs a
// TCP and a TLS handshake, so it suits long-lived streams.
//
// Stubs, handlers and codecs are those of gRPC. TCP provides the flow control.
// The deadline and the metadata of the context do not reach the server, and
// there are no headers or trailers. See journal/message-cost.md.
type Dedicated struct{ grpc.EmptyCallOption }

var errNoMetadata = status.Error(codes.Unimplemented, "a dedicated stream has no headers")

// pooledConnection adds the Dedicated option to a gRPC connection.
type pooledConnection struct {
	*grpc.ClientConn
	pool *Pool
	key  connectionKey
}

func (connection *pooledConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	isDedicated, open := false, streampb.Open{Method: method, Codec: codecName, Headers: connection.pool.headers}
	for _, option := range options {
		switch option := option.(type) {
		case Dedicated:
			isDedicated = true
		case grpc.ContentSubtypeCallOption:
			open.Codec = option.ContentSubtype
		}
	}
	if !isDedicated {
		return connection.ClientConn.NewStream(ctx, description, method, options...)
	}
	if !description.ServerStreams {
		return nil, status.Errorf(codes.Unimplemented, "method %s has a single reply, which a dedicated stream does not support", method)
	}
	frames, err := connection.pool.dialDedicated(ctx, connection.key)
	if err != nil {
		return nil, toStatusError(err)
	}
	// RecvMsg reports a failure.
	_ = frames.sendValue(frameOpen, codec{}, &open)
	return &dedicatedClientStream{frames: frames, codec: encoding.GetCodecV2(open.Codec)}, nil
}

// dialDedicated returns a connection that closes with ctx or the pool. Each handshake is one round trip, and has its own timeout.
func (pool *Pool) dialDedicated(ctx context.Context, key connectionKey) (*frameConnection, error) {
	dialCtx, cancelDial := context.WithCancel(ctx)
	defer cancelDial()
	defer context.AfterFunc(pool.ctx, cancelDial)()
	tcpCtx, cancelTCP := context.WithTimeout(dialCtx, handshakeTimeout)
	defer cancelTCP()
	dialer := pool.newNodeDialer(key.node, dedicatedProtocol)
	socket, err := dialer.dialNode(tcpCtx, "")
	if err != nil {
		return nil, pool.describeDialError(ctx, err)
	}
	if key.class == ClassBulk {
		setSendTimeout(socket, bulkSendTimeout)
	}
	tlsCtx, cancelTLS := context.WithTimeout(dialCtx, handshakeTimeout)
	defer cancelTLS()
	secured, _, err := dialer.ClientHandshake(tlsCtx, "", socket)
	if err != nil {
		socket.Close()
		return nil, pool.describeDialError(ctx, err)
	}
	pool.mu.RLock()
	defer pool.mu.RUnlock()
	if pool.connections == nil {
		socket.Close()
		secured.Close()
		return nil, errPoolClosed
	}
	frames := newFrameConnection(ctx, socket, secured, &pool.goroutines)
	stopWatching := context.AfterFunc(pool.ctx, func() { frames.cancel(errPoolClosed) })
	context.AfterFunc(frames.ctx, func() { stopWatching() })
	return frames, nil
}

// describeDialError keeps the handshake timeout apart from the end of the caller's context.
func (pool *Pool) describeDialError(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case pool.ctx.Err() != nil:
		return errPoolClosed
	}
	return status.Errorf(codes.Unavailable, "connect: %v", err)
}

// dedicatedClientStream implements grpc.ClientStream.
type dedicatedClientStream struct {
	frames *frameConnection
	codec  encoding.CodecV2
	// result is what ended the stream. It belongs to the receiver.
	result error
}

func (stream *dedicatedClientStream) Context() context.Context { return stream.frames.ctx }

func (*dedicatedClientStream) Header() (metadata.MD, error) { return nil, errNoMetadata }

func (*dedicatedClientStream) Trailer() metadata.MD { return nil }

func (stream *dedicatedClientStream) SendMsg(message any) error {
	return stream.frames.sendValue(frameMessage, stream.codec, message)
}

// CloseSend never fails, as in gRPC.
func (stream *dedicatedClientStream) CloseSend() error {
	_ = stream.frames.sendValue(frameEnd, codec{}, &streampb.End{})
	return nil
}

func (stream *dedicatedClientStream) RecvMsg(message any) error {
	if stream.result == nil {
		if stream.result = stream.frames.receiveValue(frameMessage, stream.codec, message); stream.result != nil {
			stream.frames.cancel(io.EOF)
		}
	}
	return stream.result
}
