package server_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kivane/kivo/internal/pb/statuspb"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/transport"
)

// clientMethodPrefixes is everything that a client certificate may call. A new service is closed to clients until it is listed here.
var clientMethodPrefixes = []string{
	"/kivo.chunk.Chunks/", "/kivo.control.Control/", "/kivo.meta.BulkRead/", "/kivo.meta.Metadata/", "/kivo.meta.Ownership/GetOwner",
	"/kivo.discovery.Discovery/", "/kivo.meta.SnapshotRead/", "/kivo.control.Snapshots/ListSnapshots",
}

// adminMethodPrefixes is what an admin certificate may call in addition.
var adminMethodPrefixes = []string{
	"/kivo.control.SessionAdmin/", "/kivo.fsck.Inspection/", "/kivo.membership.MembershipAdmin/", "/kivo.meta.Ownership/", "/kivo.status.Status/",
	"/kivo.control.Snapshots/", "/kivo.control.AccessAdmin/",
}

func listMethods() (methods []string) {
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for index := range file.Services().Len() {
			if service := file.Services().Get(index); strings.HasPrefix(string(service.FullName()), "kivo.") {
				methods = append(methods, listServiceMethods(service)...)
			}
		}
	}
	return methods
}

func listServiceMethods(service protoreflect.ServiceDescriptor) (methods []string) {
	for index := range service.Methods().Len() {
		methods = append(methods, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(index).Name()))
	}
	return methods
}

// callWithEmptyMessage returns the status of the first reply.
func callWithEmptyMessage(ctx context.Context, connection grpc.ClientConnInterface, method string) *status.Status {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err == nil {
		// RecvMsg reports the errors of both calls.
		_, _ = stream.SendMsg(&statuspb.ReportRequest{}), stream.CloseSend()
		err = stream.RecvMsg(&statuspb.ReportRequest{})
	}
	return status.Convert(err)
}

func TestEachRoleCanCallOnlyItsMethods(t *testing.T) {
	testcluster.Run(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		methods, node := listMethods(), cluster.Node("east-node-0")
		require.Contains(t, methods, "/kivo.mesh.Mesh/Link")
		for caller, prefixes := range map[*testcluster.Client][]string{
			cluster.NewClient("east"): clientMethodPrefixes,
			cluster.Admin():           slices.Concat(clientMethodPrefixes, adminMethodPrefixes),
		} {
			pool := transport.NewPool(caller.Endpoint, node.ClusterMap.Get)
			defer pool.Close()
			for _, method := range methods {
				isAllowed := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(method, prefix) })
				result := callWithEmptyMessage(t.Context(), pool.Get(node.ID, transport.ClassMetadata), method)
				isRefused := result.Code() == codes.PermissionDenied && strings.Contains(result.Message(), "requires a role")
				assert.Equal(t, isAllowed, !isRefused, "%s calls %s: %s", caller.Name, method, result)
			}
		}
		cluster.WaitUntilHealthy()
	})
}
