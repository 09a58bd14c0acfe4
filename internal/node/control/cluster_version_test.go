package control_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/node/upgrade"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/transport"
	"github.com/kivane/kivo/internal/volume"
)

func TestFirstSessionOfANewVolumeHasTheLatestVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{})
		require.Equal(t, volume.LatestClusterVersion, openClient(t, cluster, "east").GetClusterVersion())
	})
}

func TestClientLearnsTheVersionAtFinalizationAndReportsItsOwn(t *testing.T) {
	testcluster.Run(t, testcluster.Options{SupportedVersion: volume.PreviousClusterVersion}, func(t *testing.T, cluster *testcluster.Cluster) {
		client := openClient(t, cluster, "europe")
		session := client.Session()
		for _, region := range cluster.Directory.Cluster.Regions {
			cluster.SetSupportedVersion(region, volume.LatestClusterVersion)
			cluster.WaitUntilHealthy()
		}
		time.Sleep(volume.SessionTerm)
		require.Equal(t, volume.PreviousClusterVersion, client.GetClusterVersion())
		listing, err := cluster.Node("west").GetControl().ListSessions(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, volume.LatestClusterVersion, listing.GetSessions()[0].GetBuild().GetSupportedVersion())

		_, err = upgrade.Finalize(t.Context(), cluster.Admin().Endpoint)
		require.NoError(t, err)
		poll.Poller{Interval: 100 * time.Millisecond, Timeout: volume.SessionTerm}.WaitUntil(t, "the client has the latest version", func() bool {
			return client.GetClusterVersion() == volume.LatestClusterVersion
		})
		require.Same(t, session, client.Session())
	})
}

func TestClientOfVersion3IsRefused(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		const expected = "the client's build has cluster version 3"
		service := controlpb.NewControlClient(newPool(t, cluster.NewClient("east")).Get(1, transport.ClassMetadata))
		token := openClient(t, cluster, "east").Session().Token()
		_, err := service.OpenSession(t.Context(), &controlpb.OpenSessionRequest{ProtocolVersion: controlpb.ProtocolVersion, Nonce: 1})
		require.ErrorContains(t, err, expected)
		_, err = service.RenewSession(t.Context(), &controlpb.RenewSessionRequest{Token: token})
		require.ErrorContains(t, err, expected)
	})
}
