package transport

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/cluster/pki"
)

const historySeparator = "/"

// formatFingerprintHeader appends the history, so that a build that knows no histories also refuses the call.
func formatFingerprintHeader(cluster *config.Cluster) string {
	if cluster.History == "" {
		return cluster.Fingerprint()
	}
	return cluster.Fingerprint() + historySeparator + cluster.History
}

// checkFingerprintHeader keeps every Raft message, cluster map, chunk and report within one cluster and one history.
func (server *Server) checkFingerprintHeader(ctx context.Context) error {
	fingerprint, history, _ := strings.Cut(getHeader(ctx, fingerprintHeader), historySeparator)
	switch {
	case fingerprint != server.fingerprint:
		return status.Errorf(codes.FailedPrecondition,
			"the caller's cluster file (fingerprint %q) differs from this node's (%q) in more than addresses", fingerprint, server.fingerprint)
	case history == server.history:
		return nil
	// A client that has run since before the first restore is judged by the log positions that it presents.
	case history == "" && PeerIdentity(ctx).Role == pki.RoleClient:
		return nil
	}
	// With Unavailable, callers treat the node as down and try the others.
	return status.Errorf(codes.Unavailable,
		"the node has history %q, and the caller's cluster file has history %q: one of them has missed a restore", server.history, history)
}
