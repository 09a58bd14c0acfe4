package shardserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func TestDirectoryMadeDuringAnOutageReturnsToItsCreatorsRegion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		creator := cluster.connectClient("europe")
		cluster.Kill("europe")
		directory := creator.makeDirectory("directory")
		cluster.Start("europe")
		cluster.waitForOwner(directory, "europe")
	})
}

func TestStreamOfAnUnknownRegionIsRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		connection := cluster.dialHub(cluster.NewClient("east"))
		token := cluster.openSession(connection, 1)
		stream, err := metapb.NewMetadataClient(connection).Attach(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&metapb.ClientFrame{Attach: token, Region: new(uint32(volume.RegionCount))}))
		_, err = stream.Recv()
		require.Equal(t, codes.InvalidArgument, status.Code(err), err)
	})
}
