package transport

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"
	"slices"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/volume"
)

// rotatingTLS performs each handshake with the current content of the credential files.
type rotatingTLS struct {
	credentials *pki.Credentials
	target      volume.NodeID // 0 on a server.
	// protocol is what a client asks for with ALPN. gRPC adds HTTP/2 after it.
	protocol string
}

// peerInfo is the result of a server handshake.
type peerInfo struct {
	credentials.AuthInfo
	identity    pki.Identity
	callLimiter *rate.Limiter
}

func (rotating rotatingTLS) ClientHandshake(ctx context.Context, _ string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	tlsConfig := rotating.credentials.NewClientConfig(rotating.target)
	tlsConfig.NextProtos = []string{rotating.protocol}
	return rotating.secure(connection, func(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
		return credentials.NewTLS(tlsConfig).ClientHandshake(ctx, tlsConfig.ServerName, connection)
	})
}

// secure runs handshake, and closes the connection if the peer's certificate is later retired or expires.
func (rotating rotatingTLS) secure(
	connection net.Conn, handshake func(net.Conn) (net.Conn, credentials.AuthInfo, error),
) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := batchRecords(connection, handshake)
	if err != nil {
		return nil, nil, err
	}
	// Closing below TLS cannot block on a peer that does not read.
	watch := rotating.credentials.WatchPeer(getPeerCertificate(info), func() { connection.Close() })
	return watchedConnection{secured, watch}, info, nil
}

func getPeerCertificate(info credentials.AuthInfo) *x509.Certificate {
	return info.(credentials.TLSInfo).State.PeerCertificates[0]
}

type watchedConnection struct {
	net.Conn
	watch *pki.PeerWatch
}

func (connection watchedConnection) Close() error {
	connection.watch.Stop()
	return connection.Conn.Close()
}

func (rotating rotatingTLS) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	tlsConfig := rotating.credentials.NewServerConfig()
	tlsConfig.NextProtos = []string{dedicatedProtocol}
	secured, info, err := rotating.secure(connection, credentials.NewTLS(tlsConfig).ServerHandshake)
	if err != nil {
		return nil, nil, err
	}
	identity, err := pki.ParseIdentity(getPeerCertificate(info))
	if clusterID := rotating.credentials.Identity().ClusterID; err == nil && identity.ClusterID != clusterID {
		err = fmt.Errorf("%s belongs to cluster %s, not to cluster %s", identity, identity.ClusterID, clusterID)
	}
	if err != nil {
		secured.Close()
		return nil, nil, err
	}
	return secured, peerInfo{info, identity, newCallLimiter(identity)}, nil
}

func (rotatingTLS) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (rotating rotatingTLS) Clone() credentials.TransportCredentials { return rotating }

func (rotatingTLS) OverrideServerName(string) error { return nil }

// callHeaders adds constant headers to every call.
type callHeaders map[string]string

func (headers callHeaders) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return headers, nil
}

func (callHeaders) RequireTransportSecurity() bool { return true }

// PeerIdentity returns the authenticated caller of the call that ctx belongs
// to. Outside a call on a Server it returns the zero Identity, which has no role.
func PeerIdentity(ctx context.Context) pki.Identity {
	caller, isCall := peer.FromContext(ctx)
	if !isCall {
		return pki.Identity{}
	}
	info, _ := caller.AuthInfo.(peerInfo)
	return info.identity
}

// RequireRole returns a PermissionDenied error unless the caller has one of roles.
func RequireRole(ctx context.Context, roles ...pki.Role) error {
	if identity := PeerIdentity(ctx); !slices.Contains(roles, identity.Role) {
		return status.Errorf(codes.PermissionDenied, "the certificate of %s does not permit this call: it requires a role in %v", identity, roles)
	}
	return nil
}
