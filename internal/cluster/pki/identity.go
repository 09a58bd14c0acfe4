// Package pki issues and loads the certificates that authenticate nodes, clients and administrators.
package pki

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/kivane/kivo/internal/volume"
)

// Role decides which services the holder of a certificate may call.
type Role string

// The roles of certificates.
const (
	RoleNode   Role = "node"
	RoleClient Role = "client"
	RoleAdmin  Role = "admin"
)

const uriScheme = "kivo"

// Identity is the subject of a certificate. Name is the common name; the other
// fields but the last two are in the URI name: kivo://CLUSTER/ROLE, kivo://CLUSTER/node/ID, or for a restricted client
// kivo://CLUSTER/client/TENANT/{ro,rw}. Builds that enforce no restriction refuse the last form.
type Identity struct {
	ClusterID string
	Role      Role
	Name      string
	Node      volume.NodeID // 0 unless Role is RoleNode.
	// Tenant and IsReadOnly restrict a certificate of RoleClient.
	Tenant     volume.TenantID
	IsReadOnly bool
	// CertificateID is what a revocation names, and what renewals keep. Authority.Issue starts a new one if it is empty.
	CertificateID string
	// HasImplicitID is set if CertificateID is only the end of the serial number, as in a first certificate of version 4 and in
	// all of earlier versions. Other renewals of the certificate may then have other IDs.
	HasImplicitID bool
}

// certificateIDLength counts hexadecimal digits.
const certificateIDLength = 16

var (
	certificateIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)
	restrictionPattern   = regexp.MustCompile(`^([0-9a-f]{16})/(ro|rw)$`)
)

// CheckCertificateID returns an error unless id has the form of Identity.CertificateID.
func CheckCertificateID(id string) error {
	if !certificateIDPattern.MatchString(id) {
		return fmt.Errorf("certificate ID %q is invalid: expected %d lowercase hexadecimal digits", id, certificateIDLength)
	}
	return nil
}

func getCertificateID(certificate *x509.Certificate) string {
	serial := fmt.Sprintf("%0*x", certificateIDLength, certificate.SerialNumber)
	return cmp.Or(certificate.Subject.SerialNumber, serial[len(serial)-certificateIDLength:])
}

// GetScope returns what the holder may do with files. That is nothing for the zero Identity.
func (identity Identity) GetScope() volume.Scope {
	hasRole := identity.Role != ""
	return volume.Scope{CanRead: hasRole, CanWrite: hasRole && !identity.IsReadOnly, Tenant: identity.Tenant}
}

func (identity Identity) String() string { return fmt.Sprintf("%s %q", identity.Role, identity.Name) }

// FormatServerName returns the DNS name in the certificate of a node. Callers
// verify this name instead of the host, so a node can change its address.
func FormatServerName(clusterID string, node volume.NodeID) string {
	return fmt.Sprintf("node-%d.%s.kivo", node, clusterID)
}

func (identity Identity) formatURI() *url.URL {
	path := "/" + string(identity.Role)
	if identity.Role == RoleNode {
		path += fmt.Sprintf("/%d", identity.Node)
	}
	if identity.IsReadOnly {
		path += fmt.Sprintf("/%016x/ro", identity.Tenant)
	} else if identity.Tenant != 0 {
		path += fmt.Sprintf("/%016x/rw", identity.Tenant)
	}
	return &url.URL{Scheme: uriScheme, Host: identity.ClusterID, Path: path}
}

// ParseIdentity returns the identity in certificate. It does not verify the signature.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	name := certificate.Subject.CommonName
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != uriScheme {
		return Identity{}, fmt.Errorf("certificate %q has no single %s:// URI name", name, uriScheme)
	}
	uri := certificate.URIs[0]
	role, suffix, hasSuffix := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	identity := Identity{
		ClusterID: uri.Host, Role: Role(role), Name: name,
		CertificateID: getCertificateID(certificate), HasImplicitID: certificate.Subject.SerialNumber == "",
	}
	switch identity.Role {
	case RoleNode:
		if node, err := strconv.ParseUint(suffix, 10, 32); err == nil && node != 0 {
			identity.Node = volume.NodeID(node)
			return identity, nil
		}
	case RoleClient, RoleAdmin:
		if !hasSuffix {
			return identity, nil
		}
		if match := restrictionPattern.FindStringSubmatch(suffix); match != nil && identity.Role == RoleClient {
			tenant, err := strconv.ParseUint(match[1], 16, 64)
			identity.Tenant, identity.IsReadOnly = volume.TenantID(tenant), match[2] == "ro"
			if !identity.GetScope().IsUnrestricted() {
				return identity, err
			}
		}
	}
	return Identity{}, fmt.Errorf("certificate %q has the invalid role %q", name, uri.Path)
}
