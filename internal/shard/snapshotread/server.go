// Package snapshotread serves the content of ready snapshots. That never changes, so any replica answers, without leases.
package snapshotread

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// The limits of one response.
const (
	pageEntryCount                  = 2048
	pageExtentCount, pageInlineSize = 1024, 1 << 20
	pageChangeCount                 = 16 << 10
	// maxDescriptionsSize is the size, in bytes, after which further inodes are left undescribed.
	maxDescriptionsSize = 2 << 20
)

// Server implements metapb.SnapshotReadServer.
type Server struct {
	metapb.UnimplementedSnapshotReadServer
	// ViewStored reads a state of shard that may lag.
	ViewStored func(shard volume.ShardID, read func(kv.Reader)) error
	// ViewCurrent reads a state of shard that includes all preceding changes. Its error is a gRPC status.
	ViewCurrent func(ctx context.Context, shard volume.ShardID, read func(kv.Reader)) error
}

// viewShard repeats read on the current state if the stored one lacks a snapshot, since only then does that prove a deletion.
func (server *Server) viewShard(ctx context.Context, shard volume.ShardID, read func(kv.Reader) error) (err error) {
	if server.ViewStored(shard, func(store kv.Reader) { err = read(store) }) == nil && err == nil {
		return nil
	}
	if viewErr := server.ViewCurrent(ctx, shard, func(store kv.Reader) { err = read(store) }); viewErr != nil {
		return viewErr
	}
	return ConvertError(shard, err)
}

// ConvertError returns the gRPC status for an error of namespace.OpenSnapshot on the current state, or nil.
func ConvertError(shard volume.ShardID, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, namespace.ErrSnapshotAbsent):
		return status.Errorf(codes.NotFound, "shard %d: %v", shard, err)
	}
	return status.Errorf(codes.Unavailable, "shard %d: %v", shard, err)
}

// viewSnapshot reads the snapshot with id in the shard of inode.
func (server *Server) viewSnapshot(ctx context.Context, id *metapb.SnapshotID, inode uint64, read func(view kv.Reader)) error {
	return server.viewShard(ctx, volume.InodeID(inode).Shard(), func(store kv.Reader) error {
		view, err := namespace.OpenSnapshot(store, id)
		if err == nil {
			read(view)
		}
		return err
	})
}

// LookupNames implements metapb.SnapshotReadServer.
func (server *Server) LookupNames(ctx context.Context, request *metapb.SnapshotLookupRequest) (*metapb.SnapshotEntries, error) {
	if len(request.Names) > posix.MaxDescribedNameCount {
		return nil, status.Errorf(codes.InvalidArgument, "the request has %d names, limit %d", len(request.Names),
			posix.MaxDescribedNameCount)
	}
	response := &metapb.SnapshotEntries{}
	return response, server.viewSnapshot(ctx, request.Snapshot, request.Directory, func(view kv.Reader) {
		for _, name := range request.Names {
			if response.Errno = uint32(posix.CheckName(name)); response.Errno != 0 {
				return
			}
			entry, errno := namespace.Lookup(view, volume.InodeID(request.Directory), string(name))
			if response.Errno = uint32(errno); errno != 0 {
				return
			}
			response.Entries = append(response.Entries, entry)
		}
	})
}

// ListDirectory implements metapb.SnapshotReadServer.
func (server *Server) ListDirectory(ctx context.Context, request *metapb.SnapshotListRequest) (*metapb.SnapshotEntries, error) {
	if slices.Contains(request.AfterName, 0) {
		return nil, status.Error(codes.InvalidArgument, "after_name has a 0 byte")
	}
	response := &metapb.SnapshotEntries{}
	return response, server.viewSnapshot(ctx, request.Snapshot, request.Directory, func(view kv.Reader) {
		entries, isEnd, errno := namespace.ReadDirectory(view, volume.InodeID(request.Directory), string(request.AfterName), pageEntryCount)
		response.Entries, response.IsEnd, response.Errno = entries, isEnd, uint32(errno)
	})
}

// DescribeInodes implements metapb.SnapshotReadServer.
func (server *Server) DescribeInodes(ctx context.Context, request *metapb.SnapshotInodesRequest) (*metapb.DescribeResponse, error) {
	inodes := request.Inodes
	isForeign := func(inode uint64) bool { return volume.InodeID(inode).Shard() != volume.InodeID(inodes[0]).Shard() }
	if len(inodes) == 0 || len(inodes) > posix.MaxDescribedNameCount || slices.ContainsFunc(inodes, isForeign) {
		return nil, status.Errorf(codes.InvalidArgument, "the request has %d inodes: expected 1 to %d of one shard",
			len(inodes), posix.MaxDescribedNameCount)
	}
	response := &metapb.DescribeResponse{}
	return response, server.viewSnapshot(ctx, request.Snapshot, inodes[0], func(view kv.Reader) {
		for index, size := 0, 0; index < len(inodes) && size < maxDescriptionsSize; index++ {
			description := namespace.DescribeInode(view, volume.InodeID(inodes[index]))
			response.Descriptions, size = append(response.Descriptions, description), size+description.SizeVT()
		}
	})
}

// GetExtents implements metapb.SnapshotReadServer.
func (server *Server) GetExtents(ctx context.Context, request *metapb.SnapshotExtentsRequest) (*metapb.SnapshotExtents, error) {
	response := &metapb.SnapshotExtents{}
	return response, server.viewSnapshot(ctx, request.Snapshot, request.Inode, func(view kv.Reader) {
		extents, end, errno := namespace.GetExtents(view, volume.InodeID(request.Inode), request.Offset, pageExtentCount, pageInlineSize)
		response.Extents, response.End, response.Errno = extents, end, uint32(errno)
	})
}

// ListChangedInodes implements metapb.SnapshotReadServer.
func (server *Server) ListChangedInodes(ctx context.Context, request *metapb.SnapshotChangesRequest) (*metapb.SnapshotChanges, error) {
	older, newer := request.Older.GetNumber(), request.Newer.GetNumber()
	if older >= newer {
		return nil, status.Errorf(codes.InvalidArgument, "snapshot %d is not older than snapshot %d", older, newer)
	}
	response := &metapb.SnapshotChanges{}
	return response, server.viewShard(ctx, volume.ShardID(request.Shard), func(store kv.Reader) error {
		for _, id := range []*metapb.SnapshotID{request.Older, request.Newer} {
			if _, err := namespace.OpenSnapshot(store, id); err != nil {
				return err
			}
		}
		var inodes []volume.InodeID
		inodes, response.Cursor = namespace.ListChangedInodes(store, older, newer, request.Cursor, pageChangeCount)
		for _, inode := range inodes {
			response.Inodes = append(response.Inodes, uint64(inode))
		}
		return nil
	})
}
