package transport

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/node/provision"
	"github.com/kivane/kivo/internal/pb/clusterpb"
	"github.com/kivane/kivo/internal/pb/meshpb"
)

// openLoopbackStream calls the mesh service that register adds to a server in this process.
func openLoopbackStream(tb testing.TB, register func(*Server, *Pool), options ...grpc.CallOption) meshpb.Mesh_LinkClient {
	cluster := provision.NewCluster([]string{"east"})
	authority, err := pki.NewAuthority(cluster.ID)
	require.NoError(tb, err)
	credentials, err := authority.IssueCredentials(pki.Identity{ClusterID: cluster.ID, Role: pki.RoleNode, Node: east})
	require.NoError(tb, err)
	listener, err := ListenTCP(tb.Context(), "127.0.0.1:0")
	require.NoError(tb, err)
	provision.AddInitialMember(cluster, "east", listener.Addr().String())
	endpoint := Endpoint{Cluster: cluster, Credentials: credentials, Dial: DialTCP}
	server, pool := NewServer(endpoint), NewPool(endpoint, func() *clusterpb.ClusterMap { return nil })
	register(server, pool)
	go server.Serve(listener) //nolint:errcheck // Serve ends with Stop.
	tb.Cleanup(server.Stop)
	tb.Cleanup(pool.Close)
	stream, err := meshpb.NewMeshClient(pool.Get(east, ClassBulk)).Link(tb.Context(), options...)
	require.NoError(tb, err)
	return stream
}

// runStreamBenchmark repeats step on each kind of stream, and reports the CPU time of both ends.
func runStreamBenchmark(b *testing.B, step func(meshpb.Mesh_LinkClient) error) {
	for name, options := range map[string][]grpc.CallOption{"http2": nil, "dedicated": {Dedicated{}}} {
		b.Run(name, func(b *testing.B) {
			stream := openLoopbackStream(b, func(server *Server, pool *Pool) {
				NewMesh(server, pool, 0, slog.Default(), prometheus.NewRegistry())
			}, options...)
			startSeconds := getCPUSeconds(b)
			for b.Loop() {
				require.NoError(b, step(stream))
			}
			b.ReportMetric((getCPUSeconds(b)-startSeconds)*1e6/float64(b.N), "cpu-µs/op")
		})
	}
}

// BenchmarkStream sends 256 KiB messages.
func BenchmarkStream(b *testing.B) {
	batch := &meshpb.Batch{Padding: make([]byte, 256<<10)}
	runStreamBenchmark(b, func(stream meshpb.Mesh_LinkClient) error { return stream.Send(batch) })
}

// BenchmarkRoundTrip sends one 300-byte message at a time, and waits for its reply.
func BenchmarkRoundTrip(b *testing.B) {
	batch := &meshpb.Batch{PingTime: 1, Padding: make([]byte, 300)}
	runStreamBenchmark(b, func(stream meshpb.Mesh_LinkClient) error {
		if err := stream.Send(batch); err != nil {
			return err
		}
		_, err := stream.Recv()
		return err
	})
}

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}
