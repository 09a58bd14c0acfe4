package pki

import (
	"crypto/x509"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// PeerCheckInterval is the longest time between two checks of an established connection.
const PeerCheckInterval = 10 * time.Second

// PeerWatch verifies the certificate of an established connection again whenever the credential files change or it expires.
type PeerWatch struct {
	credentials *Credentials
	peer        *x509.Certificate
	identity    Identity
	onUntrusted func()
	// verifiedWith is the material that last accepted peer. Only check uses it, and its calls do not overlap.
	verifiedWith *material

	mu    sync.Mutex
	timer *time.Timer // nil after Stop.
}

// WatchPeer calls onUntrusted once, at most PeerCheckInterval after a handshake would have begun to refuse peer.
// The first delay is random, so that a retired authority does not close all connections at the same moment.
func (credentials *Credentials) WatchPeer(peer *x509.Certificate, onUntrusted func()) *PeerWatch {
	watch := &PeerWatch{credentials: credentials, peer: peer, onUntrusted: onUntrusted}
	watch.identity, _ = ParseIdentity(peer) // The handshake refuses a peer without an identity.
	credentials.mu.Lock()
	credentials.watches[watch] = struct{}{}
	credentials.mu.Unlock()
	watch.mu.Lock()
	defer watch.mu.Unlock()
	watch.timer = time.AfterFunc(rand.N(PeerCheckInterval), watch.check)
	return watch
}

// ClosePeers ends each watch whose peer isRefused selects, and calls its onUntrusted.
func (credentials *Credentials) ClosePeers(isRefused func(Identity) bool) {
	credentials.mu.Lock()
	watches := slices.Collect(maps.Keys(credentials.watches))
	credentials.mu.Unlock()
	for _, watch := range watches {
		if isRefused(watch.identity) {
			watch.Stop()
			watch.onUntrusted()
		}
	}
}

// Stop ends the checks. It may be called more than once.
func (watch *PeerWatch) Stop() {
	watch.credentials.mu.Lock()
	delete(watch.credentials.watches, watch)
	watch.credentials.mu.Unlock()
	watch.mu.Lock()
	defer watch.mu.Unlock()
	if watch.timer != nil {
		watch.timer.Stop()
		watch.timer = nil
	}
}

func (watch *PeerWatch) check() {
	if current := watch.credentials.reload(); current != watch.verifiedWith || time.Now().After(watch.peer.NotAfter) {
		options := x509.VerifyOptions{Roots: current.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
		if _, err := watch.peer.Verify(options); err != nil {
			slog.Info("closing a connection whose certificate is no longer valid", "peer", watch.peer.Subject.CommonName, "error", err)
			watch.Stop()
			watch.onUntrusted()
			return
		}
		watch.verifiedWith = current
	}
	watch.mu.Lock()
	defer watch.mu.Unlock()
	if watch.timer != nil {
		watch.timer.Reset(PeerCheckInterval)
	}
}
