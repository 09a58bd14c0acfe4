package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/url"
	"time"
)

const (
	// AuthorityValidity is the lifetime of a certificate authority.
	AuthorityValidity = 20 * 365 * 24 * time.Hour
	// DefaultValidity is the default lifetime of an issued certificate.
	DefaultValidity = 5 * 365 * 24 * time.Hour
	// backdating makes a new certificate valid on hosts whose wall clocks are behind.
	backdating = 48 * time.Hour
)

// KeyPair is a certificate and its private key, both PEM-encoded.
type KeyPair struct {
	Certificate []byte
	Key         []byte
}

// Authority signs the certificates of one cluster.
type Authority struct {
	KeyPair
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// NewAuthority creates a self-signed certificate authority.
func NewAuthority(clusterID string) (*Authority, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Kivo cluster " + clusterID},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	pair, err := createKeyPair(template, AuthorityValidity, nil)
	if err != nil {
		return nil, err
	}
	return ParseAuthority(pair)
}

// ParseAuthority returns the authority whose certificate is the first in pair.
func ParseAuthority(pair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	if !parsed.Leaf.IsCA {
		return nil, fmt.Errorf("certificate %q is not a certificate authority", parsed.Leaf.Subject.CommonName)
	}
	return &Authority{KeyPair: pair, certificate: parsed.Leaf, key: parsed.PrivateKey}, nil
}

// Issue creates a key and a certificate for identity. Only node certificates can authenticate a server.
func (authority *Authority) Issue(identity Identity, validity time.Duration) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name},
		URIs:        []*url.URL{identity.formatURI()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role == RoleNode {
		template.DNSNames = []string{FormatServerName(identity.ClusterID, identity.Node)}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return createKeyPair(template, validity, authority)
}

// IssueCredentials returns credentials for identity that exist only in memory.
func (authority *Authority) IssueCredentials(identity Identity) (*Credentials, error) {
	pair, err := authority.Issue(identity, DefaultValidity)
	if err != nil {
		return nil, err
	}
	return newCredentials(identity.ClusterID, func() ([]byte, KeyPair, error) { return authority.Certificate, pair, nil })
}

// createKeyPair signs template with issuer, or with the new key if issuer is nil.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
