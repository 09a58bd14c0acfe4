package scope

import (
	"context"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// SnapshotServer confines the reads of a tenant's certificate to the inodes that had its label in the snapshot.
// The methods that it does not override are closed to tenants; see package access.
type SnapshotServer struct {
	metapb.SnapshotReadServer
	// GetSigner returns the signer of the caller, whose Tenant is 0 if it may read the whole volume.
	GetSigner func(context.Context) Signer
}

// DescribeInodes implements metapb.SnapshotReadServer.
func (server SnapshotServer) DescribeInodes(ctx context.Context, request *metapb.SnapshotInodesRequest) (*metapb.DescribeResponse, error) {
	response, err := server.SnapshotReadServer.DescribeInodes(ctx, request)
	if signer := server.GetSigner(ctx); err == nil && signer.Tenant != 0 {
		signer.FilterDescriptions(response.Descriptions)
	}
	return response, err
}

func (server SnapshotServer) isHidden(ctx context.Context, id *metapb.SnapshotID, inode uint64) (bool, error) {
	if server.GetSigner(ctx).Tenant == 0 {
		return false, nil
	}
	response, err := server.DescribeInodes(ctx, &metapb.SnapshotInodesRequest{Snapshot: id, Inodes: []uint64{inode}})
	return err != nil || response.Descriptions[0].Attributes == nil, err
}

// LookupNames implements metapb.SnapshotReadServer.
func (server SnapshotServer) LookupNames(ctx context.Context, request *metapb.SnapshotLookupRequest) (*metapb.SnapshotEntries, error) {
	if isHidden, err := server.isHidden(ctx, request.Snapshot, request.Directory); isHidden {
		return &metapb.SnapshotEntries{Errno: uint32(syscall.ESTALE)}, err
	}
	return server.SnapshotReadServer.LookupNames(ctx, request)
}

// ListDirectory implements metapb.SnapshotReadServer.
func (server SnapshotServer) ListDirectory(ctx context.Context, request *metapb.SnapshotListRequest) (*metapb.SnapshotEntries, error) {
	if isHidden, err := server.isHidden(ctx, request.Snapshot, request.Directory); isHidden {
		return &metapb.SnapshotEntries{Errno: uint32(syscall.ESTALE)}, err
	}
	return server.SnapshotReadServer.ListDirectory(ctx, request)
}

// GetExtents implements metapb.SnapshotReadServer.
func (server SnapshotServer) GetExtents(ctx context.Context, request *metapb.SnapshotExtentsRequest) (*metapb.SnapshotExtents, error) {
	if isHidden, err := server.isHidden(ctx, request.Snapshot, request.Inode); isHidden {
		return &metapb.SnapshotExtents{Errno: uint32(syscall.ESTALE)}, err
	}
	response, err := server.SnapshotReadServer.GetExtents(ctx, request)
	if signer := server.GetSigner(ctx); err == nil && signer.Tenant != 0 {
		signer.AddTickets(response.Extents)
	}
	return response, err
}
