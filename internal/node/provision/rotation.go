package provision

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kivane/kivo/internal/cluster/pki"
)

// AddAuthority creates the authority that signs from now on, and adds it to
// every ca.crt. Certificates of the earlier authorities stay valid.
func (directory *Directory) AddAuthority() error {
	next, err := pki.NewAuthority(directory.Cluster.ID)
	if err != nil {
		return err
	}
	next.Certificate = slices.Concat(next.Certificate, directory.authority.Certificate)
	directory.authority = next
	// The key is replaced last, so an interruption leaves the previous authority signing.
	if err := directory.forEachBundle(directory.writeTrust); err != nil {
		return err
	}
	return replaceFile(filepath.Join(directory.Path, authorityKeyName), next.Key, 0o600)
}

// RenewCertificates replaces every key and certificate with new ones of the same identity.
func (directory *Directory) RenewCertificates() error {
	return directory.forEachBundle(func(bundle string) error {
		certificate, err := readCertificate(bundle)
		if err != nil {
			return err
		}
		identity, err := pki.ParseIdentity(certificate)
		if err != nil {
			return err
		}
		return directory.writeCertificate(bundle, identity)
	})
}

// RetireAuthorities removes all but the signing authority from every ca.crt,
// which revokes their certificates. It fails if the directory still has one of those.
func (directory *Directory) RetireAuthorities() error {
	if err := directory.forEachBundle(func(bundle string) error {
		certificate, err := readCertificate(bundle)
		if err == nil && !directory.authority.HasSigned(certificate) {
			err = errors.New("certificate is from an earlier authority; run `kivo cert renew` first")
		}
		return err
	}); err != nil {
		return err
	}
	directory.authority.Certificate = directory.authority.EncodeCertificate()
	return directory.forEachBundle(directory.writeTrust)
}

// forEachBundle visits the cluster directory and the directory of each node and client.
func (directory *Directory) forEachBundle(visit func(bundle string) error) error {
	nodes, nodesError := directory.findFiles(GetNodePath(".", "*"))
	clients, clientsError := directory.findFiles(GetClientPath(".", "*"))
	if err := errors.Join(nodesError, clientsError); err != nil {
		return err
	}
	for _, path := range slices.Concat([]string{AdminFileName}, nodes, clients) {
		bundle := filepath.Join(directory.Path, filepath.Dir(path))
		if err := visit(bundle); err != nil {
			return fmt.Errorf("%s: %w", bundle, err)
		}
	}
	return nil
}

func readCertificate(bundle string) (*x509.Certificate, error) {
	content, err := os.ReadFile(filepath.Join(bundle, certificateName))
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, errors.New(certificateName + " contains no PEM certificate")
	}
	return x509.ParseCertificate(block.Bytes)
}
