package pki

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/cluster/config"
	"github.com/kivane/kivo/internal/volume"
)

// reloadInterval limits how often handshakes read the credential files.
const reloadInterval = time.Second

// Credentials are a process's certificate, key and trusted authorities. Each
// new connection uses the current content of their files, so replacing the
// files rotates them. WatchPeer applies them to established connections.
type Credentials struct {
	identity Identity
	read     readFunc

	mu       sync.Mutex
	current  *material // The last valid content.
	loadTime time.Time
	// loggedFailure is the failure of the last reload, or empty.
	loggedFailure string
	// watches holds those of the established connections.
	watches map[*PeerWatch]struct{}
}

// readFunc returns the files that it could read, also with an error.
type readFunc func() (authorities []byte, pair KeyPair, err error)

type material struct {
	// The PEM files that the other fields were parsed from.
	authorityFile []byte
	pair          KeyPair

	authorities *x509.CertPool
	certificate tls.Certificate
	identity    Identity
}

// LoadCredentials reads files and checks that they are valid for the cluster.
func LoadCredentials(clusterID string, files config.TLS) (*Credentials, error) {
	credentials, err := newCredentials(clusterID, func() ([]byte, KeyPair, error) {
		authorities, authorityError := os.ReadFile(files.CA)
		certificate, certificateError := os.ReadFile(files.Certificate)
		key, keyError := os.ReadFile(files.Key)
		return authorities, KeyPair{certificate, key}, cmp.Or(authorityError, certificateError, keyError)
	})
	if err != nil {
		return nil, fmt.Errorf("load certificate %s: %w", files.Certificate, err)
	}
	return credentials, nil
}

func newCredentials(clusterID string, read readFunc) (*Credentials, error) {
	authorities, pair, err := read()
	if err != nil {
		return nil, err
	}
	current, err := loadMaterial(clusterID, authorities, pair, nil)
	if err != nil {
		return nil, err
	}
	return &Credentials{identity: current.identity, read: read, current: current, loadTime: time.Now(), watches: map[*PeerWatch]struct{}{}}, nil
}

// loadMaterial returns previous if the files are unchanged.
func loadMaterial(clusterID string, authorities []byte, pair KeyPair, previous *material) (_ *material, err error) {
	if previous != nil && bytes.Equal(authorities, previous.authorityFile) &&
		bytes.Equal(pair.Certificate, previous.pair.Certificate) && bytes.Equal(pair.Key, previous.pair.Key) {
		return previous, nil
	}
	loaded := &material{authorityFile: authorities, pair: pair, authorities: x509.NewCertPool()}
	if !loaded.authorities.AppendCertsFromPEM(authorities) {
		return nil, errors.New("tls.ca contains no PEM certificate")
	}
	if loaded.certificate, err = tls.X509KeyPair(pair.Certificate, pair.Key); err != nil {
		return nil, err
	}
	if loaded.identity, err = ParseIdentity(loaded.certificate.Leaf); err != nil {
		return nil, err
	}
	if loaded.identity.ClusterID != clusterID {
		return nil, fmt.Errorf("certificate belongs to cluster %s, not to cluster %s", loaded.identity.ClusterID, clusterID)
	}
	options := x509.VerifyOptions{Roots: loaded.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := loaded.certificate.Leaf.Verify(options); err != nil {
		return nil, fmt.Errorf("verify against tls.ca: %w", err)
	}
	return loaded, nil
}

// replaceAuthorities returns a copy that trusts authorityFile, or the receiver if that file is unchanged or has no certificate.
func (current *material) replaceAuthorities(authorityFile []byte) *material {
	replaced := *current
	replaced.authorityFile, replaced.authorities = authorityFile, x509.NewCertPool()
	if bytes.Equal(authorityFile, current.authorityFile) || !replaced.authorities.AppendCertsFromPEM(authorityFile) {
		return current
	}
	return &replaced
}

// Identity returns the subject of the certificate. Rotation cannot change its role, node or scope.
func (credentials *Credentials) Identity() Identity { return credentials.identity }

// Expiry returns the end of the validity of the current certificate.
func (credentials *Credentials) Expiry() time.Time {
	return credentials.reload().certificate.Leaf.NotAfter
}

// reload keeps the previous key pair while the files are invalid, as they are between the replacement of the key
// and that of the certificate. The authorities follow their own file regardless, so that no revocation depends on the pair.
func (credentials *Credentials) reload() *material {
	credentials.mu.Lock()
	defer credentials.mu.Unlock()
	if time.Since(credentials.loadTime) < reloadInterval {
		return credentials.current
	}
	credentials.loadTime = time.Now()
	var loaded *material
	authorities, pair, err := credentials.read()
	if err == nil {
		loaded, err = loadMaterial(credentials.identity.ClusterID, authorities, pair, credentials.current)
	}
	if err == nil && (loaded.identity.Role != credentials.identity.Role || loaded.identity.Node != credentials.identity.Node ||
		loaded.identity.GetScope() != credentials.identity.GetScope()) {
		err = fmt.Errorf("new certificate is for %s, not for %s with the same scope", loaded.identity, credentials.identity)
	}
	if err == nil {
		credentials.current, credentials.loggedFailure = loaded, ""
		return loaded
	}
	credentials.current = credentials.current.replaceAuthorities(authorities)
	if err.Error() != credentials.loggedFailure {
		slog.Warn("credential files are invalid; using the previous certificate", "error", err)
		credentials.loggedFailure = err.Error()
	}
	return credentials.current
}

// NewClientConfig returns the TLS configuration for one connection to node.
func (credentials *Credentials) NewClientConfig(node volume.NodeID) *tls.Config {
	current := credentials.reload()
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    current.authorities,
		ServerName: FormatServerName(credentials.identity.ClusterID, node),
		// Certificates would be withheld from a server that trusts another
		// authority, and the resulting alert would not name the cause.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &current.certificate, nil },
		// Small records only help clients that render partial responses.
		DynamicRecordSizingDisabled: true,
	}
}

// NewAnyNodeConfig is NewClientConfig for a connection to whichever node of the cluster accepts it.
func (credentials *Credentials) NewAnyNodeConfig() *tls.Config {
	tlsConfig := credentials.NewClientConfig(0)
	// The expected name depends on the peer's node ID, so VerifyConnection replaces the built-in verification.
	tlsConfig.ServerName, tlsConfig.InsecureSkipVerify = "", true
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		certificate := state.PeerCertificates[0]
		identity, err := ParseIdentity(certificate)
		if err != nil {
			return err
		}
		if identity.Role != RoleNode {
			return fmt.Errorf("the peer has the certificate of %s: expected that of a node", identity)
		}
		serverName := FormatServerName(credentials.identity.ClusterID, identity.Node)
		_, err = certificate.Verify(x509.VerifyOptions{Roots: tlsConfig.RootCAs, DNSName: serverName})
		return err
	}
	return tlsConfig
}

// NewServerConfig returns the TLS configuration for one accepted connection.
func (credentials *Credentials) NewServerConfig() *tls.Config {
	current := credentials.reload()
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{current.certificate},
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ClientCAs:                   current.authorities,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}
