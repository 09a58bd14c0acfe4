package transport

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/meshpb"
	"github.com/kivane/kivo/internal/pki"
	"github.com/kivane/kivo/internal/provision"
)

// BenchmarkStream sends 256 KiB messages over loopback, and reports the CPU time of both ends.
func BenchmarkStream(b *testing.B) {
	cluster := provision.NewCluster([]string{"east"})
	authority, err := pki.NewAuthority(cluster.ID)
	require.NoError(b, err)
	credentials, err := authority.IssueCredentials(pki.Identity{ClusterID: cluster.ID, Role: pki.RoleNode, Node: east})
	require.NoError(b, err)
	listener, err := ListenTCP(b.Context(), "127.0.0.1:0")
	require.NoError(b, err)
	provision.AddFounder(cluster, "east", listener.Addr().String())
	endpoint := Endpoint{Cluster: cluster, Credentials: credentials, Dial: DialTCP}
	server, pool := NewServer(endpoint), NewPool(endpoint, func() *clusterpb.ClusterMap { return nil })
	NewMesh(server, pool, 0, slog.Default(), prometheus.NewRegistry())
	go server.Serve(listener) //nolint:errcheck // Serve ends with Stop.
	defer server.Stop()
	defer pool.Close()
	stream, err := meshpb.NewMeshClient(pool.Get(east, ClassBulk)).Link(b.Context())
	require.NoError(b, err)

	batch := &meshpb.Batch{Padding: make([]byte, 256<<10)}
	b.SetBytes(int64(len(batch.Padding)))
	startSeconds := getCPUSeconds(b)
	for b.Loop() {
		require.NoError(b, stream.Send(batch))
	}
	b.ReportMetric((getCPUSeconds(b)-startSeconds)*1e9/float64(b.N*len(batch.Padding)), "cpu-s/GB")
}

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}
