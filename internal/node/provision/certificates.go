package provision

import (
	"time"

	"github.com/kivane/kivo/internal/cluster/pki"
)

// Certificate describes the current certificate of one directory.
type Certificate struct {
	pki.Identity
	Expiry time.Time
}

// ListCertificates returns the certificates of the administrator, the nodes and the clients.
func (directory *Directory) ListCertificates() (certificates []Certificate, _ error) {
	err := directory.forEachBundle(func(bundle string) error {
		certificate, err := readCertificate(bundle)
		if err != nil {
			return err
		}
		identity, err := pki.ParseIdentity(certificate)
		certificates = append(certificates, Certificate{identity, certificate.NotAfter})
		return err
	})
	return certificates, err
}
