package pki

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnyNodeConfigAcceptsOnlyNodesOfTheCluster(t *testing.T) {
	const clusterID, otherClusterID = "0123456789abcdef", "fedcba9876543210"
	trusted, err := NewAuthority(clusterID)
	require.NoError(t, err)
	untrusted, err := NewAuthority(clusterID)
	require.NoError(t, err)
	otherCluster, err := NewAuthority(otherClusterID)
	require.NoError(t, err)
	credentials, err := newCredentials(clusterID, func() ([]byte, KeyPair, error) {
		pair, err := trusted.Issue(Identity{ClusterID: clusterID, Role: RoleClient, Name: "caller"}, time.Hour)
		return append(trusted.EncodeCertificate(), otherCluster.EncodeCertificate()...), pair, err
	})
	require.NoError(t, err)
	verifyPeer := func(authority *Authority, identity Identity) error {
		identity.Name = "peer"
		pair, err := authority.Issue(identity, time.Hour)
		require.NoError(t, err)
		certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
		require.NoError(t, err)
		return credentials.NewAnyNodeConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}})
	}
	node := Identity{ClusterID: clusterID, Role: RoleNode, Node: 77}
	require.NoError(t, verifyPeer(trusted, node))
	require.ErrorContains(t, verifyPeer(untrusted, node), "unknown authority")
	require.ErrorContains(t, verifyPeer(otherCluster, Identity{ClusterID: otherClusterID, Role: RoleNode, Node: 77}), "is valid for")
	for _, role := range []Role{RoleClient, RoleAdmin} {
		require.ErrorContains(t, verifyPeer(trusted, Identity{ClusterID: clusterID, Role: role}), "expected that of a node")
	}
}
