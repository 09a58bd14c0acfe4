package client

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// maxConcurrentSnapshotReads bounds the requests of one call.
const maxConcurrentSnapshotReads = 16

// SnapshotInode is an inode of a [Snapshot].
type SnapshotInode struct {
	Description
	SymlinkTarget string
}

func decodeSnapshotEntries(response *metapb.SnapshotEntries, err error) ([]DirectoryEntry, error) {
	if errno := syscall.Errno(response.GetErrno()); errno != 0 {
		return nil, errno
	}
	var entries []DirectoryEntry
	for _, entry := range response.GetEntries() {
		entries = append(entries, DirectoryEntry{Name: string(entry.Name), Inode: Inode(entry.Inode), Type: entry.Type})
	}
	return entries, err
}

// ReadDirectory returns the next entries of directory whose names follow afterName, in byte order. isEnd is set on the last page.
func (snapshot *Snapshot) ReadDirectory(
	ctx context.Context, directory Inode, afterName string,
) (entries []DirectoryEntry, isEnd bool, err error) {
	request := &metapb.SnapshotListRequest{Snapshot: snapshot.id, Directory: uint64(directory), AfterName: []byte(afterName)}
	response, err := readShard(ctx, snapshot, volume.InodeID(directory).Shard(), request, metapb.SnapshotReadClient.ListDirectory)
	entries, err = decodeSnapshotEntries(response, err)
	return entries, response.GetIsEnd(), err
}

// ListDirectory returns all entries of directory, in byte order.
func (snapshot *Snapshot) ListDirectory(ctx context.Context, directory Inode) (entries []DirectoryEntry, _ error) {
	for afterName := ""; ; afterName = entries[len(entries)-1].Name {
		page, isEnd, err := snapshot.ReadDirectory(ctx, directory, afterName)
		if entries = append(entries, page...); isEnd || err != nil {
			return entries, err
		}
	}
}

// DescribeEntries returns the inode of each of the names in directory, or nil for an absent name.
func (snapshot *Snapshot) DescribeEntries(ctx context.Context, directory Inode, names []string) ([]*SnapshotInode, error) {
	inodes := make([]Inode, 0, len(names))
	for page := range slices.Chunk(names, posix.MaxDescribedNameCount) {
		request := &metapb.SnapshotLookupRequest{Snapshot: snapshot.id, Directory: uint64(directory)}
		for _, name := range page {
			request.Names = append(request.Names, []byte(name))
		}
		shard := volume.InodeID(directory).Shard()
		entries, err := decodeSnapshotEntries(readShard(ctx, snapshot, shard, request, metapb.SnapshotReadClient.LookupNames))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			inodes = append(inodes, entry.Inode)
		}
	}
	return snapshot.DescribeInodes(ctx, inodes)
}

// DescribeInodes returns a result for each of inodes, which is nil if the snapshot lacks it.
// An inode with a LinkCount of 0 had been unlinked, and its removal was pending.
func (snapshot *Snapshot) DescribeInodes(ctx context.Context, inodes []Inode) ([]*SnapshotInode, error) {
	var indexesByShard [volume.MaxShardCount][]int
	shardCount := len(snapshot.inodes.router.ClusterMap().GetShards())
	for index, inode := range inodes {
		if shard := volume.InodeID(inode).Shard(); inode != 0 && int(shard) < shardCount {
			indexesByShard[shard] = append(indexesByShard[shard], index)
		}
	}
	described := make([]*SnapshotInode, len(inodes))
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentSnapshotReads)
	for _, indexes := range indexesByShard {
		for page := range slices.Chunk(indexes, posix.MaxDescribedNameCount) {
			requests.Go(func() error { return snapshot.describePage(ctx, inodes, page, described) })
		}
	}
	return described, requests.Wait()
}

// describePage fills described at indexes, whose inodes are in one shard.
func (snapshot *Snapshot) describePage(ctx context.Context, inodes []Inode, indexes []int, described []*SnapshotInode) error {
	for len(indexes) > 0 {
		request := &metapb.SnapshotInodesRequest{Snapshot: snapshot.id}
		for _, index := range indexes {
			request.Inodes = append(request.Inodes, uint64(inodes[index]))
		}
		response, err := readShard(ctx, snapshot, volume.InodeID(request.Inodes[0]).Shard(), request,
			metapb.SnapshotReadClient.DescribeInodes)
		if err != nil {
			return err
		}
		if count := len(response.Descriptions); count == 0 || count > len(indexes) {
			return convertError(fmt.Errorf("a node described %d of %d inodes", count, len(indexes)))
		}
		for _, description := range response.Descriptions {
			if attributes := description.GetAttributes(); attributes != nil {
				described[indexes[0]] = &SnapshotInode{SymlinkTarget: string(attributes.SymlinkTarget), Description: Description{
					Attributes: decodeAttributes(attributes, time.Time{}), Xattrs: decodeXattrs(description.Xattrs),
					extents: description.Extents, hasAllExtents: description.HasAllExtents, HasLostWrites: description.HasLostWrites,
				}}
			}
			indexes = indexes[1:]
		}
	}
	return nil
}

// Describe returns one inode, or fails with ESTALE.
func (snapshot *Snapshot) Describe(ctx context.Context, inode Inode) (*SnapshotInode, error) {
	described, err := snapshot.DescribeInodes(ctx, []Inode{inode})
	if err == nil && described[0] == nil {
		err = syscall.ESTALE
	}
	return described[0], err
}

// Resolve returns the inode at a path from the root of the snapshot, and that path without symbolic links.
// As with lstat, a symbolic link at its end is followed only if a slash follows it.
func (snapshot *Snapshot) Resolve(ctx context.Context, inodePath string) (_ *SnapshotInode, resolvedPath string, _ error) {
	root, err := snapshot.Describe(ctx, snapshot.inodes.GetRoot())
	if err != nil {
		return nil, "", err
	}
	chain, resolvedPath := []*SnapshotInode{root}, "/"
	for names, symlinkCount := strings.Split(inodePath, "/"), 0; len(names) > 0; names = names[1:] {
		name, directory := names[0], chain[len(chain)-1]
		switch {
		case !directory.IsDirectory():
			return nil, "", syscall.ENOTDIR
		case name == "" || name == ".":
			continue
		case name == "..":
			chain, resolvedPath = chain[:max(1, len(chain)-1)], path.Dir(resolvedPath)
			continue
		}
		found, err := snapshot.DescribeEntries(ctx, directory.Inode, []string{name})
		switch {
		case err != nil:
			return nil, "", err
		case found[0] == nil:
			return nil, "", syscall.ENOENT
		case found[0].Mode&syscall.S_IFMT != syscall.S_IFLNK || len(names) == 1:
			chain, resolvedPath = append(chain, found[0]), path.Join(resolvedPath, name)
		case symlinkCount == maxSymlinkCount:
			return nil, "", syscall.ELOOP
		default:
			symlinkCount++
			if names = slices.Insert(names, 1, strings.Split(found[0].SymlinkTarget, "/")...); path.IsAbs(found[0].SymlinkTarget) {
				chain, resolvedPath = chain[:1], "/"
			}
		}
	}
	return chain[len(chain)-1], resolvedPath, nil
}

// ListChangedInodes returns, in ascending order, every inode of both snapshots whose attributes, content or entries differ between
// them. It may return further inodes. Its cost depends on the number of changes between the two, and not on the size of the volume.
func (snapshot *Snapshot) ListChangedInodes(ctx context.Context, other *Snapshot) ([]Inode, error) {
	older, newer := snapshot, other
	if older.Number == newer.Number {
		return nil, nil
	} else if older.Number > newer.Number {
		older, newer = newer, older
	}
	inodesByShard := make([][]Inode, len(snapshot.inodes.router.ClusterMap().GetShards()))
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentSnapshotReads)
	for shard := range volume.ShardID(len(inodesByShard)) {
		requests.Go(func() error {
			for cursor, isFirst := []byte(nil), true; isFirst || len(cursor) > 0; isFirst = false {
				request := &metapb.SnapshotChangesRequest{Shard: uint32(shard), Older: older.id, Newer: newer.id, Cursor: cursor}
				response, err := readShard(ctx, snapshot, shard, request, metapb.SnapshotReadClient.ListChangedInodes)
				if err != nil {
					return err
				}
				for _, inode := range response.Inodes {
					inodesByShard[shard] = append(inodesByShard[shard], Inode(inode))
				}
				cursor = response.Cursor
			}
			return nil
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	inodes := slices.Concat(inodesByShard...)
	slices.Sort(inodes)
	return slices.Compact(inodes), nil
}
