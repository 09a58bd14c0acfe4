package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/pki"
)

const (
	// maxStreamsPerConnection bounds concurrent calls. Callers wait above it.
	maxStreamsPerConnection = 4096
	maxHeaderSize           = 16 << 10
)

// Server is a gRPC server that checks the protocol version, the cluster file
// and the caller's role before each call.
type Server struct {
	grpc        *grpc.Server
	fingerprint string
	// roles and callCosts are indexed by service name, and streams by full method name. They are immutable once Serve is called.
	roles     map[string][]pki.Role
	callCosts map[string]int
	streams   map[string]streamMethod
	guard     Guard
	// ctx ends at Stop. goroutines are those of the dedicated streams.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewServer returns a server with no services.
func NewServer(endpoint Endpoint) *Server {
	server := &Server{
		fingerprint: endpoint.Cluster.Fingerprint(),
		roles:       map[string][]pki.Role{}, callCosts: map[string]int{}, streams: map[string]streamMethod{},
	}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	server.grpc = grpc.NewServer(
		grpc.Creds(dispatchingTLS{rotatingTLS{credentials: endpoint.Credentials}, server}),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.WriteBufferSize(ioBufferSize),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxSendMsgSize(MaxMessageSize),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.ConnectionTimeout(2*handshakeTimeout), // Behind a proxy, a connection is accepted before the client starts its TLS handshake.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: serverKeepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: clientKeepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
		grpc.UnaryInterceptor(server.interceptUnary),
		grpc.StreamInterceptor(server.interceptStream),
	)
	return server
}

// Allow returns a registrar whose services accept only callers with one of roles.
func (server *Server) Allow(roles ...pki.Role) grpc.ServiceRegistrar { return registrar{server, roles} }

// Guard returns a gRPC status unless identity, whose role is allowed, may call the method with this full name.
type Guard func(ctx context.Context, identity pki.Identity, method string) error

// SetGuard makes each call pass guard. It must precede Serve.
func (server *Server) SetGuard(guard Guard) { server.guard = guard }

type registrar struct {
	server *Server
	roles  []pki.Role
}

func (registrar registrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	registrar.server.roles[service.ServiceName] = registrar.roles
	for _, stream := range service.Streams {
		registrar.server.streams["/"+service.ServiceName+"/"+stream.StreamName] = streamMethod{implementation, stream.Handler}
	}
	registrar.server.grpc.RegisterService(service, implementation)
}

// Serve accepts connections until Stop is called, and then returns nil.
func (server *Server) Serve(listener net.Listener) error {
	if err := server.grpc.Serve(listener); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Stop closes all connections, which cancels every call, and waits for the handlers to return.
func (server *Server) Stop() {
	server.cancel()
	server.grpc.Stop()
	server.goroutines.Wait()
}

func (server *Server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := server.authorizeCall(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

func (server *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if err := server.authorizeCall(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	return handler(service, stream)
}

func (server *Server) authorizeCall(ctx context.Context, method string) error {
	if version := getHeader(ctx, protocolHeader); version != ProtocolVersion {
		return status.Errorf(codes.FailedPrecondition, "caller uses protocol version %q, but this node supports version %s", version, ProtocolVersion)
	}
	if fingerprint := getHeader(ctx, fingerprintHeader); fingerprint != server.fingerprint {
		return status.Errorf(codes.FailedPrecondition,
			"the caller's cluster file (fingerprint %q) differs from this node's (%q) in more than addresses", fingerprint, server.fingerprint)
	}
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	if err := server.admitCall(ctx, service); err != nil {
		return err
	}
	if err := RequireRole(ctx, server.roles[service]...); err != nil || server.guard == nil {
		return err
	}
	return server.guard(ctx, PeerIdentity(ctx), method)
}

func getHeader(ctx context.Context, name string) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, name), ",")
}
