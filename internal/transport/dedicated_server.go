package transport

import (
	"context"
	"io"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/streampb"
)

// lingerTimeout is how long a connection outlives its handler, for the caller to read the status.
const lingerTimeout = time.Second

// streamMethod is a registered streaming method.
type streamMethod struct {
	implementation any
	handler        grpc.StreamHandler
}

// dispatchingTLS takes the connections of dedicated streams away from gRPC.
type dispatchingTLS struct {
	rotatingTLS
	server *Server
}

func (dispatching dispatchingTLS) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := dispatching.rotatingTLS.ServerHandshake(socket)
	if err != nil || info.(peerInfo).AuthInfo.(credentials.TLSInfo).State.NegotiatedProtocol != dedicatedProtocol {
		return secured, info, err
	}
	server := dispatching.server
	ctx := peer.NewContext(server.ctx, &peer.Peer{Addr: socket.RemoteAddr(), LocalAddr: socket.LocalAddr(), AuthInfo: info})
	frames := newFrameConnection(ctx, socket, secured, &server.goroutines)
	server.goroutines.Go(func() { endCall(frames, server.serveDedicated(frames)) })
	return nil, nil, credentials.ErrConnDispatched
}

func (server *Server) serveDedicated(frames *frameConnection) error {
	open := &streampb.Open{}
	openTimer := time.AfterFunc(handshakeTimeout, func() { frames.cancel(context.DeadlineExceeded) })
	err := frames.receiveValue(frameOpen, codec{}, open)
	if openTimer.Stop(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(metadata.NewIncomingContext(frames.ctx, metadata.New(open.Headers)))
	defer cancel()
	method, isKnown := server.streams[open.Method]
	stream := &dedicatedServerStream{frames: frames, ctx: ctx, codec: encoding.GetCodecV2(open.Codec)}
	if !isKnown || stream.codec == nil {
		return status.Errorf(codes.Unimplemented, "streaming method %q with codec %q is unknown", open.Method, open.Codec)
	}
	if err := server.authorizeCall(ctx, open.Method); err != nil {
		return err
	}
	return method.handler(method.implementation, stream)
}

// endCall sends the status and reads until the caller closes. Closing with
// unread data would reset the connection, which can discard the status.
func endCall(frames *frameConnection, result error) {
	defer frames.cancel(context.Canceled)
	defer time.AfterFunc(lingerTimeout, func() { frames.cancel(context.Canceled) }).Stop()
	outcome := status.New(codes.OK, "")
	if result != nil {
		var isStatus bool
		if outcome, isStatus = status.FromError(result); !isStatus {
			outcome = status.FromContextError(result)
		}
	}
	message := outcome.Message()
	end := &streampb.End{Code: uint32(outcome.Code()), Message: []byte(message[:min(len(message), maxHeaderSize/2)])}
	if frames.sendValue(frameEnd, codec{}, end) == nil {
		frames.readLock <- struct{}{}
		_, _ = io.Copy(io.Discard, frames)
		<-frames.readLock
	}
}

// dedicatedServerStream implements grpc.ServerStream. Its calls fail once the handler has returned.
type dedicatedServerStream struct {
	frames *frameConnection
	ctx    context.Context
	codec  encoding.CodecV2
	// result is what ended the caller's direction. It belongs to the receiver.
	result error
}

func (stream *dedicatedServerStream) Context() context.Context { return stream.ctx }

func (*dedicatedServerStream) SetHeader(metadata.MD) error { return errNoMetadata }

func (*dedicatedServerStream) SendHeader(metadata.MD) error { return errNoMetadata }

func (*dedicatedServerStream) SetTrailer(metadata.MD) {}

func (stream *dedicatedServerStream) SendMsg(message any) error {
	if err := stream.ctx.Err(); err != nil {
		return toStatusError(err)
	}
	if err := stream.frames.sendValue(frameMessage, stream.codec, message); err != nil {
		return stream.frames.fail(err)
	}
	return nil
}

func (stream *dedicatedServerStream) RecvMsg(message any) error {
	if stream.result == nil && stream.ctx.Err() == nil {
		stream.result = stream.frames.receiveValue(frameMessage, stream.codec, message)
	}
	if stream.result == nil && stream.ctx.Err() != nil {
		stream.result = toStatusError(stream.ctx.Err())
	}
	return stream.result
}
