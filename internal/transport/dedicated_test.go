package transport

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/cluster/pki"
	"github.com/kivane/kivo/internal/pb/meshpb"
)

// scriptedService serves the mesh's method with a function of the test.
type scriptedService struct {
	meshpb.UnimplementedMeshServer
	handle func(meshpb.Mesh_LinkServer) error
}

func (service scriptedService) Link(stream meshpb.Mesh_LinkServer) error {
	return service.handle(stream)
}

func answerPings(stream meshpb.Mesh_LinkServer) error {
	for {
		batch, err := stream.Recv()
		if err == io.EOF { //nolint:errorlint // gRPC returns io.EOF unwrapped.
			return nil
		} else if err != nil {
			return err
		}
		if err := stream.Send(&meshpb.Pong{PingTime: batch.PingTime + int64(len(batch.Padding))}); err != nil {
			return err
		}
	}
}

// openScriptedStream replaces west by a server that runs handle, and calls it from east.
func (nodes *fixture) openScriptedStream(ctx context.Context, handle func(meshpb.Mesh_LinkServer) error) (meshpb.Mesh_LinkClient, *Pool, *Server) {
	for _, stop := range nodes.stops {
		stop()
	}
	server := NewServer(nodes.meshes[west].pool.endpoint)
	meshpb.RegisterMeshServer(server.Allow(pki.RoleAdmin), scriptedService{handle: handle})
	go server.Serve(nodes.network.NewHost("scripted", "west").Listen("west:7400")) //nolint:errcheck // Serve ends with Stop.
	nodes.t.Cleanup(server.Stop)
	time.Sleep(time.Second)
	pool := nodes.newPool(nodes.loadAdminEndpoint())
	stream, err := meshpb.NewMeshClient(pool.Get(west, ClassMetadata)).Link(ctx, Dedicated{})
	require.NoError(nodes.t, err)
	return stream, pool, server
}

func TestDedicatedStreamCarriesEverySizeAndOutlastsIdleness(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		stream, _, _ := nodes.openScriptedStream(t.Context(), answerPings)
		for _, size := range []int{0, 1, maxRecordPayload, MaxMessageSize - 16} {
			require.NoError(t, stream.Send(&meshpb.Batch{PingTime: 1, Padding: make([]byte, size)}))
			pong, err := stream.Recv()
			require.NoError(t, err)
			require.EqualValues(t, 1+size, pong.PingTime)
			time.Sleep(time.Minute)
		}
		require.NoError(t, stream.CloseSend())
		_, err := stream.Recv()
		require.Equal(t, io.EOF, err)
	})
}

func TestDedicatedStreamRefusesAnOversizedMessage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		stream, _, _ := nodes.openScriptedStream(t.Context(), answerPings)
		require.Equal(t, codes.ResourceExhausted, status.Code(stream.Send(&meshpb.Batch{Padding: make([]byte, MaxMessageSize)})))
	})
}

func TestDedicatedHandlerReturnsItsStatusAndEndsItsReceiver(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		received := make(chan error, 1)
		stream, _, _ := nodes.openScriptedStream(t.Context(), func(stream meshpb.Mesh_LinkServer) error {
			go func() {
				_, err := stream.Recv()
				received <- err
			}()
			time.Sleep(time.Second)
			return status.Errorf(codes.NotFound, "%s \xff", PeerIdentity(stream.Context()))
		})
		require.Error(t, <-received)
		_, err := stream.Recv()
		require.Equal(t, codes.NotFound, status.Code(err))
		require.Equal(t, "admin \"admin\" \xff", status.Convert(err).Message())
	})
}

func TestDedicatedStreamEndsOnBothSides(t *testing.T) {
	for cause, expectedCode := range map[string]codes.Code{
		"cancellation": codes.Canceled, "closed pool": codes.Canceled, "stopped server": codes.Unavailable, "partition": codes.Unavailable,
	} {
		runWithFixture(t, func(t *testing.T, nodes *fixture) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			handled := make(chan error, 1)
			stream, pool, server := nodes.openScriptedStream(ctx, func(stream meshpb.Mesh_LinkServer) error {
				handled <- answerPings(stream)
				<-stream.Context().Done()
				return nil
			})
			time.AfterFunc(time.Second, map[string]func(){
				"cancellation": cancel, "closed pool": pool.Close, "stopped server": server.Stop,
				"partition": func() { _ = nodes.network.Partition("west") },
			}[cause])
			start := time.Now()
			_, err := stream.Recv()
			require.Equal(t, expectedCode, status.Code(err), cause)
			require.Error(t, <-handled, cause)
			require.LessOrEqual(t, time.Since(start), (silentPeriodLimit+2)*frameKeepalivePeriod, cause)
			require.Equal(t, io.EOF, stream.Send(&meshpb.Batch{}), cause)
		})
	}
}

func TestDedicatedStreamIsAuthorizedLikeAnyCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, nodes *fixture) {
		olderProtocol := nodes.newPool(nodes.meshes[east].pool.endpoint)
		olderProtocol.headers[protocolHeader] = "1"
		for _, testCase := range []struct {
			pool             *Pool
			method, expected string
		}{
			{nodes.newPool(nodes.loadAdminEndpoint()), meshpb.Mesh_Link_FullMethodName, "requires a role in [node]"},
			{olderProtocol, meshpb.Mesh_Link_FullMethodName, `protocol version "1"`},
			{nodes.meshes[east].pool, "/kivo.mesh.Mesh/Other", "is unknown"},
		} {
			stream, err := testCase.pool.Get(west, ClassMetadata).NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, testCase.method, Dedicated{})
			require.NoError(t, err)
			require.ErrorContains(t, stream.RecvMsg(&meshpb.Pong{}), testCase.expected)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{byte(frameKeepalive), 0, 0, 0, 0, byte(frameMessage), 0, 0, 0, 2, 'a', 'b'})
	f.Add([]byte{byte(frameOpen), 0, 1, 0, 0})
	f.Add([]byte{byte(frameMessage), 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := bytes.NewReader(encoded)
		_, size, err := readFrameHeader(reader, new([frameHeaderSize]byte))
		if err != nil {
			return
		}
		if body, err := readFrameBody(reader, size); err == nil {
			require.True(t, bytes.HasSuffix(encoded[:len(encoded)-reader.Len()], *body))
			bufferPool.Put(body)
		}
	})
}

// This needs the kernel's TCP, which counts a closed receive window against TCP_USER_TIMEOUT.
func TestBulkStreamOutlastsAServerThatStopsReading(t *testing.T) {
	if testing.Short() {
		t.Skip("waits longer than keepaliveTimeout")
	}
	t.Parallel()
	stream := openLoopbackStream(t, func(server *Server, _ *Pool) {
		meshpb.RegisterMeshServer(server.Allow(pki.RoleNode), scriptedService{handle: func(stream meshpb.Mesh_LinkServer) error {
			time.Sleep(keepaliveTimeout + 3*time.Second)
			return answerPings(stream)
		}})
	}, Dedicated{})
	// The kernel doubles the buffer of each end.
	batch := &meshpb.Batch{Padding: make([]byte, 1<<20)}
	for range 5 * socketBufferSize / len(batch.Padding) {
		require.NoError(t, stream.Send(batch))
	}
	_, err := stream.Recv()
	require.NoError(t, err)
}
