// Package pki issues and loads the certificates that authenticate nodes, clients and administrators.
package pki

import (
	"crypto/x509"
	"fmt"
	"net/url"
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
// fields are in the URI name kivo://CLUSTER/ROLE, or kivo://CLUSTER/node/ID.
type Identity struct {
	ClusterID string
	Role      Role
	Name      string
	Node      volume.NodeID // 0 unless Role is RoleNode.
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
	return &url.URL{Scheme: uriScheme, Host: identity.ClusterID, Path: path}
}

// ParseIdentity returns the identity in certificate. It does not verify the signature.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	name := certificate.Subject.CommonName
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != uriScheme {
		return Identity{}, fmt.Errorf("certificate %q has no single %s:// URI name", name, uriScheme)
	}
	uri := certificate.URIs[0]
	role, nodeText, hasNode := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	identity := Identity{ClusterID: uri.Host, Role: Role(role), Name: name}
	switch identity.Role {
	case RoleNode:
		if node, err := strconv.ParseUint(nodeText, 10, 32); err == nil && node != 0 {
			identity.Node = volume.NodeID(node)
			return identity, nil
		}
	case RoleClient, RoleAdmin:
		if !hasNode {
			return identity, nil
		}
	}
	return Identity{}, fmt.Errorf("certificate %q has the invalid role %q", name, uri.Path)
}
