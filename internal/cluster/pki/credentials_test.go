package pki

import (
	"crypto/x509"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAuthorityIsRetiredDespiteInvalidKeyPair(t *testing.T) {
	const clusterID = "0123456789abcdef"
	kept, err := NewAuthority(clusterID)
	require.NoError(t, err)
	retired, err := NewAuthority(clusterID)
	require.NoError(t, err)
	issuePair := func(authority *Authority, role Role) KeyPair {
		pair, err := authority.Issue(Identity{ClusterID: clusterID, Role: role, Name: "test"}, time.Hour)
		require.NoError(t, err)
		return pair
	}
	initial, expected := issuePair(kept, RoleClient), x509.NewCertPool()
	require.True(t, expected.AppendCertsFromPEM(kept.EncodeCertificate()))
	for name, invalid := range map[string]struct {
		pair KeyPair
		err  error
	}{
		"mismatched_key": {pair: KeyPair{initial.Certificate, issuePair(kept, RoleClient).Key}},
		"unreadable_key": {err: os.ErrPermission},
		"other_role":     {pair: issuePair(kept, RoleAdmin)},
		"retired_issuer": {pair: issuePair(retired, RoleClient)},
	} {
		t.Run(name, func(t *testing.T) {
			credentials, err := newCredentials(clusterID, func() ([]byte, KeyPair, error) {
				return slices.Concat(kept.EncodeCertificate(), retired.EncodeCertificate()), initial, nil
			})
			require.NoError(t, err)
			credentials.read = func() ([]byte, KeyPair, error) { return kept.EncodeCertificate(), invalid.pair, invalid.err }
			credentials.loadTime = time.Time{}
			require.True(t, expected.Equal(credentials.NewServerConfig().ClientCAs))
			require.Equal(t, initial, credentials.current.pair)
		})
	}
}
