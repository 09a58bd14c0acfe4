// Package bulkread serves scans of whole trees from snapshots, so that they
// neither delay a shard's apply nor fill its lease tables.
package bulkread

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/shard/scope"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// maxResponseSize is the size, in bytes, after which further names are left undescribed.
const maxResponseSize = 2 << 20

// Server implements metapb.BulkReadServer.
type Server struct {
	metapb.UnimplementedBulkReadServer
	// View reads a snapshot of shard that includes all preceding changes.
	View func(ctx context.Context, shard volume.ShardID, read func(kv.Reader)) error
	// GetSigner returns the signer of the caller, whose Tenant is 0 if it may read the whole volume.
	GetSigner func(context.Context) scope.Signer
}

// DescribeEntries implements metapb.BulkReadServer.
func (server *Server) DescribeEntries(ctx context.Context, request *metapb.DescribeRequest) (*metapb.DescribeResponse, error) {
	if len(request.Names) > posix.MaxDescribedNameCount {
		return nil, status.Errorf(codes.InvalidArgument, "the request has %d names, limit %d", len(request.Names), posix.MaxDescribedNameCount)
	}
	directory, response := volume.InodeID(request.Directory), &metapb.DescribeResponse{}
	signer := server.GetSigner(ctx)
	err := server.View(ctx, directory.Shard(), func(store kv.Reader) {
		hasBlockedKeys, size := namespace.HasBlockedKeys(store), 0
		isHidden := namespace.IsForeign(store, signer.Tenant, request.Directory)
		for _, name := range request.Names {
			description := &metapb.EntryDescription{}
			if size < maxResponseSize && !isHidden {
				description = namespace.DescribeEntry(store, directory, string(name), hasBlockedKeys)
			}
			response.Descriptions, size = append(response.Descriptions, description), size+description.SizeVT()
		}
	})
	if signer.Tenant != 0 {
		signer.FilterDescriptions(response.Descriptions)
	}
	return response, err
}
