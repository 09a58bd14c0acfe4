package shardserver_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func (cluster *fixture) openSession(connection grpc.ClientConnInterface, nonce uint64) *metapb.SessionToken {
	cluster.t.Helper()
	request := &controlpb.OpenSessionRequest{
		ProtocolVersion: controlpb.ProtocolVersion, Client: &controlpb.ClientIdentity{}, Nonce: nonce,
		Build: &controlpb.ClientBuild{SupportedVersion: uint32(volume.LatestClusterVersion)},
	}
	response, err := controlpb.NewControlClient(connection).OpenSession(cluster.t.Context(), request)
	require.NoError(cluster.t, err)
	return response.Token
}

func (cluster *fixture) attachStream(connection grpc.ClientConnInterface, token *metapb.SessionToken) metapb.Metadata_AttachClient {
	cluster.t.Helper()
	stream, err := metapb.NewMetadataClient(connection).Attach(cluster.t.Context())
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, stream.Send(&metapb.ClientFrame{Attach: token, Heartbeat: &metapb.Heartbeat{Id: 1}}))
	return stream
}

// Every method of every service is refused unless it is listed, so a new service is covered too.
func TestClientCertificateReachesOnlyClientMethods(t *testing.T) {
	allowedPrefixes := []string{"Metadata.", "BulkRead.", "Ownership.GetOwner", "Control.", "Chunks.", "Discovery.ListNodes"}
	allowedPrefixes = append(allowedPrefixes, "SnapshotRead.", "Snapshots.ListSnapshots")
	var methods []protoreflect.MethodDescriptor
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for methodIndex := range service.Methods().Len() {
				method := service.Methods().Get(methodIndex)
				isAllowed := slices.ContainsFunc(allowedPrefixes, func(prefix string) bool {
					return strings.HasPrefix(fmt.Sprintf("%s.%s", service.Name(), method.Name()), prefix)
				})
				if strings.HasPrefix(string(file.Package()), "kivo.") && !isAllowed {
					methods = append(methods, method)
				}
			}
		}
		return true
	})
	require.Greater(t, len(methods), 20)
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		connection := cluster.dialHub(cluster.NewClient("east"))
		for _, method := range methods {
			// An empty message is a valid encoding of every request.
			empty := &metapb.GetUsage{}
			err := connection.Invoke(t.Context(), fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()), empty, empty)
			require.Equal(t, codes.PermissionDenied, status.Code(err), "%s: %v", method.FullName(), err)
		}
	})
}

func TestTokenProvesOnlyItsOwnSession(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		connection := cluster.dialHub(cluster.NewClient("east"))
		own, other := cluster.openSession(connection, 1), cluster.openSession(connection, 2)
		for _, token := range []*metapb.SessionToken{nil, {Session: other.Session}, {Session: other.Session, Secret: own.Secret}} {
			_, err := cluster.attachStream(connection, token).Recv()
			require.ErrorContains(t, err, "session token")
			_, err = controlpb.NewControlClient(connection).CloseSession(t.Context(), &controlpb.CloseSessionRequest{Token: token})
			require.ErrorContains(t, err, "session token")
		}
		frame, err := cluster.attachStream(connection, other).Recv()
		require.NoError(t, err)
		require.Positive(t, frame.Messages[0].GetHeartbeatReply().Leases[0].DurationNanoseconds)
	})
}

func TestUnknownShardsAndAcknowledgementsLeaveStreamUsable(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		connection := cluster.dialHub(cluster.NewClient("east"))
		stream := cluster.attachStream(connection, cluster.openSession(connection, 1))
		getRoot := &metapb.Request_GetInode{GetInode: &metapb.GetInode{Inode: uint64(volume.RootInode)}}
		require.NoError(t, stream.Send(&metapb.ClientFrame{
			AcknowledgedInvalidations: []uint64{0, 255, 1<<64 - 1},
			Requests: []*metapb.Request{
				{Id: 1, Shard: 100, Kind: getRoot}, {Id: 2, Shard: 1<<32 - 1, Kind: getRoot}, {Id: 3, Shard: 1, Kind: getRoot}, {Id: 4, Kind: getRoot},
			},
		}))
		expected := map[uint64]metapb.Status{
			1: metapb.Status_STATUS_UNAVAILABLE, 2: metapb.Status_STATUS_UNAVAILABLE, 3: metapb.Status_STATUS_INVALID, 4: metapb.Status_STATUS_OK,
		}
		statuses := map[uint64]metapb.Status{}
		for len(statuses) < len(expected) {
			frame, err := stream.Recv()
			require.NoError(t, err)
			for _, message := range frame.Messages {
				if response := message.GetResponse(); response != nil {
					statuses[response.Id] = response.Status
				}
			}
		}
		require.Equal(t, expected, statuses)
	})
}

func TestClientThatDoesNotReadLosesItsStreamAndLeases(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		const requestCount = 4096
		writer := cluster.connectClient("west")
		require.NoError(t, writer.Inodes().SetXattr(t.Context(), 1, "user.large", bytes.Repeat([]byte{1}, volume.MaxXattrValueSize), 0))
		getLeaseCount := func() int64 {
			return cluster.Node("east").GetShards().GetStatus(t.Context(), func(volume.SessionID) string { return "" }).Values["client_leases"]
		}
		connection := cluster.dialHub(cluster.NewClient("east"))
		stream := cluster.attachStream(connection, cluster.openSession(connection, 1))
		request := &metapb.Request{Kind: &metapb.Request_GetXattrs{GetXattrs: &metapb.GetXattrs{Inode: uint64(volume.RootInode)}}}
		require.NoError(t, stream.Send(&metapb.ClientFrame{Requests: []*metapb.Request{request}}))
		cluster.waitUntil("the client has a lease", func() bool { return getLeaseCount() > 0 })

		require.NoError(t, stream.Send(&metapb.ClientFrame{Requests: slices.Repeat([]*metapb.Request{request}, requestCount)}))
		duration := measureDuration(func() { cluster.waitUntil("the leases are dropped", func() bool { return getLeaseCount() == 0 }) })
		require.Less(t, duration, volume.LeaseTerm+time.Second)
		for responseCount := 0; ; {
			frame, err := stream.Recv()
			if err != nil {
				require.Equal(t, codes.ResourceExhausted, status.Code(err), err)
				return
			}
			responseCount += len(frame.Messages)
			require.Less(t, responseCount, requestCount/2, "the node queued most of the responses")
		}
	})
}

func TestClientThatOverflowsItsSendQueueLosesItsStreamAndLeases(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		// Large reads wait for room, so this needs the largest response among the others.
		const requestCount = 48 << 10
		writer := cluster.connectClient("west")
		require.NoError(t, writer.Symlink(t.Context(), string(bytes.Repeat([]byte{'a'}, volume.MaxSymlinkSize)), "/link"))
		getLeaseCount := func() int64 {
			return cluster.Node("east").GetShards().GetStatus(t.Context(), func(volume.SessionID) string { return "" }).Values["client_leases"]
		}
		connection := cluster.dialHub(cluster.NewClient("east"))
		stream := cluster.attachStream(connection, cluster.openSession(connection, 1))
		request := &metapb.Request{Kind: &metapb.Request_Lookup{Lookup: &metapb.Lookup{Directory: uint64(volume.RootInode), Name: []byte("link")}}}
		require.NoError(t, stream.Send(&metapb.ClientFrame{Requests: []*metapb.Request{request}}))
		cluster.waitUntil("the client has a lease", func() bool { return getLeaseCount() > 0 })

		for frame := range slices.Chunk(slices.Repeat([]*metapb.Request{request}, requestCount), 2048) {
			if stream.Send(&metapb.ClientFrame{Requests: frame}) != nil {
				break // Recv reports the cause.
			}
			time.Sleep(time.Millisecond)
		}
		duration := measureDuration(func() { cluster.waitUntil("the leases are dropped", func() bool { return getLeaseCount() == 0 }) })
		require.Less(t, duration, volume.LeaseTerm+time.Second)
		for responseCount := 0; ; {
			frame, err := stream.Recv()
			if err != nil {
				require.Equal(t, codes.ResourceExhausted, status.Code(err), err)
				return
			}
			responseCount += len(frame.Messages)
			require.Less(t, responseCount, requestCount/2, "the node queued most of the responses")
		}
	})
}

// Large reads wait for room, so this client keeps its stream.
func TestClientThatDoesNotReadLargeResponsesDelaysAWriterForOneLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fixture) {
		const requestCount = 4096
		writer := cluster.connectClient("west")
		require.NoError(t, writer.Inodes().SetXattr(t.Context(), 1, "user.large", bytes.Repeat([]byte{1}, volume.MaxXattrValueSize), 0))
		getLeaseCount := func() int64 {
			return cluster.Node("east").GetShards().GetStatus(t.Context(), func(volume.SessionID) string { return "" }).Values["client_leases"]
		}
		connection := cluster.dialHub(cluster.NewClient("east"))
		stream := cluster.attachStream(connection, cluster.openSession(connection, 1))
		request := &metapb.Request{Kind: &metapb.Request_GetXattrs{GetXattrs: &metapb.GetXattrs{Inode: uint64(volume.RootInode)}}}
		require.NoError(t, stream.Send(&metapb.ClientFrame{Requests: []*metapb.Request{request}}))
		cluster.waitUntil("the client has a lease", func() bool { return getLeaseCount() > 0 })

		require.NoError(t, stream.Send(&metapb.ClientFrame{Requests: slices.Repeat([]*metapb.Request{request}, requestCount)}))
		time.Sleep(time.Second)
		duration := measureDuration(func() { require.NoError(t, writer.Inodes().SetXattr(t.Context(), 1, "user.large", []byte{2}, 0)) })
		require.Less(t, duration, volume.LeaseTerm)
		largeResponseCount := 0
		for responseCount := 0; responseCount <= requestCount; {
			frame, err := stream.Recv()
			require.NoError(t, err, "after %d responses", responseCount)
			for _, message := range frame.Messages {
				if message.GetResponse() != nil {
					responseCount++
					largeResponseCount += message.SizeVT() / volume.MaxXattrValueSize
				}
			}
		}
		require.Less(t, largeResponseCount, requestCount/2, "the node queued most of the responses")
	})
}
