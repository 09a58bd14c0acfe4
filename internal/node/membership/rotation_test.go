package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/testing/testcluster"
)

func TestAuthorityRotationUnderLoad(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		load := startWorkload(t, cluster)
		for _, step := range []func() error{
			cluster.Directory.AddAuthority, cluster.Directory.RenewCertificates, cluster.Directory.RetireAuthorities,
		} {
			require.NoError(t, step())
			time.Sleep(pki.PeerCheckInterval + 2*time.Second)
		}
		load.verifyAfterLossOf("west")
	})
}
