package testclient

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/transport"
)

// ConnectSnapshots returns the Snapshots service of the running node called nodeName, as host calls it.
func ConnectSnapshots(t *testing.T, cluster *testcluster.Cluster, host *testcluster.Client, nodeName string) controlpb.SnapshotsClient {
	pool := transport.NewPool(host.Endpoint, func() *clusterpb.ClusterMap { return nil })
	t.Cleanup(pool.Close)
	return controlpb.NewSnapshotsClient(pool.Get(cluster.Node(nodeName).ID, transport.ClassMetadata))
}

// CreateSnapshot does what kivo snapshot create does.
func CreateSnapshot(t *testing.T, cluster *testcluster.Cluster, name string) *controlpb.SnapshotRecord {
	t.Helper()
	request := &controlpb.CreateSnapshotRequest{Name: name, Nonce: max(rand.Uint64(), 1)}
	record, err := ConnectSnapshots(t, cluster, cluster.Admin(), "east-node-0").CreateSnapshot(t.Context(), request)
	require.NoError(t, err)
	return record
}
