package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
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

// ParseAuthority returns the authority of pair.Key. During a rotation, pair.Certificate lists other authorities too.
func ParseAuthority(pair KeyPair) (*Authority, error) {
	for block, rest := pem.Decode(pair.Certificate); block != nil; block, rest = pem.Decode(rest) {
		if parsed, err := tls.X509KeyPair(pem.EncodeToMemory(block), pair.Key); err == nil && parsed.Leaf.IsCA {
			return &Authority{KeyPair: pair, certificate: parsed.Leaf, key: parsed.PrivateKey}, nil
		}
	}
	return nil, errors.New("the authority's key matches none of the authority certificates")
}

// EncodeCertificate returns the PEM certificate of this authority alone.
func (authority *Authority) EncodeCertificate() []byte {
	return encodeCertificate(authority.certificate.Raw)
}

// HasSigned reports whether this authority issued certificate.
func (authority *Authority) HasSigned(certificate *x509.Certificate) bool {
	return certificate.CheckSignatureFrom(authority.certificate) == nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// Issue creates a key and a certificate for identity. Only node certificates can authenticate a server.
func (authority *Authority) Issue(identity Identity, validity time.Duration) (KeyPair, error) {
	if identity.CertificateID == "" {
		id := make([]byte, certificateIDLength/2)
		_, _ = rand.Read(id) // crypto/rand.Read never fails.
		identity.CertificateID = hex.EncodeToString(id)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name, SerialNumber: identity.CertificateID},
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
		Certificate: encodeCertificate(certificateDER),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
