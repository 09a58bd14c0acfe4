package transport

import (
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/pki"
)

// MaxCallRate is the most calls per second, and in one burst, on a connection of a client or an administrator.
// Requests within a stream are limited by the number that may be unanswered.
const MaxCallRate = 100_000

// newCallLimiter returns nil for a node, whose calls carry the work of many clients.
func newCallLimiter(identity pki.Identity) *rate.Limiter {
	if identity.Role == pki.RoleNode {
		return nil
	}
	return rate.NewLimiter(MaxCallRate, MaxCallRate)
}

// LimitCallRate lowers MaxCallRate for a service whose calls are expensive. It must precede Serve.
func (server *Server) LimitCallRate(service string, callsPerSecond int) {
	server.callCosts[service] = MaxCallRate / callsPerSecond
}

// admitCall refuses with Unavailable, which every caller retries after a delay.
func (server *Server) admitCall(ctx context.Context, service string) error {
	caller, _ := peer.FromContext(ctx)
	cost := max(server.callCosts[service], 1)
	if limiter := caller.AuthInfo.(peerInfo).callLimiter; limiter != nil && !limiter.AllowN(time.Now(), cost) {
		return status.Errorf(codes.Unavailable, "the connection exceeds the limit of %d calls per second to %s", MaxCallRate/cost, service)
	}
	return nil
}
