package snapshotfs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

// rootNode is the directory of snapshots.
type rootNode struct {
	fs.Inode
	*fileSystem
	subdirectory string

	// mu is held during a refresh, so that concurrent requests share one.
	mu sync.Mutex
	// trees has every snapshot, oldest first. They were listed after listTime.
	trees    []snapshotTree
	listTime time.Time
}

// snapshotTree is the directory that a snapshot has in the root.
type snapshotTree struct {
	snapshot *client.Snapshot
	// top is nil if the snapshot lacks the subdirectory.
	top *client.SnapshotInode
}

var (
	_ fs.NodeGetattrer = (*rootNode)(nil)
	_ fs.NodeLookuper  = (*rootNode)(nil)
	_ fs.NodeReaddirer = (*rootNode)(nil)
	_ fs.NodeStatfser  = (*rootNode)(nil)
)

// listTrees returns the snapshots that have the subdirectory, from a list that is no older than earliestTime.
func (root *rootNode) listTrees(earliestTime time.Time) ([]snapshotTree, error) {
	root.mu.Lock()
	defer root.mu.Unlock()
	if root.listTime.Before(earliestTime) {
		if err := root.refreshLocked(); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(root.trees), func(tree snapshotTree) bool { return tree.top == nil }), nil
}

func (root *rootNode) refreshLocked() error {
	listTime := time.Now()
	snapshots, err := root.client.ListSnapshots(root.ctx)
	if err != nil {
		return err
	}
	trees := make([]snapshotTree, len(snapshots))
	for index, snapshot := range snapshots {
		isSame := func(known snapshotTree) bool {
			return known.snapshot.Number == snapshot.Number && known.snapshot.Time.Equal(snapshot.Time)
		}
		if knownIndex := slices.IndexFunc(root.trees, isSame); knownIndex >= 0 {
			trees[index] = root.trees[knownIndex]
			continue
		}
		top, _, err := snapshot.Resolve(root.ctx, root.subdirectory+"/")
		if err != nil && !isAbsent(err) {
			return err
		}
		trees[index] = snapshotTree{snapshot, top}
	}
	root.trees, root.listTime = trees, listTime
	return nil
}

func isAbsent(err error) bool {
	return slices.ContainsFunc([]error{syscall.ENOENT, syscall.ENOTDIR, syscall.ELOOP, client.ErrSnapshotDeleted}, func(target error) bool {
		return errors.Is(err, target)
	})
}

// checkSubdirectory refuses a subdirectory that neither the volume nor any snapshot has.
func (root *rootNode) checkSubdirectory() error {
	trees, err := root.listTrees(time.Now())
	if err != nil || len(trees) > 0 {
		return err
	}
	if _, err := root.client.Resolve(root.ctx, root.subdirectory+"/"); err != nil {
		return fmt.Errorf("the subdirectory is in no snapshot, and not in the volume: %w", err)
	}
	return nil
}

func (root *rootNode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	// A link count of 1 tells programs such as find that the number of subdirectories is unknown.
	out.Mode, out.Nlink = syscall.S_IFDIR|0o555, 1
	return 0
}

func (root *rootNode) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	return describeFileSystem(out)
}

func describeFileSystem(out *fuse.StatfsOut) syscall.Errno {
	out.Bsize, out.Frsize, out.NameLen = blockSize, blockSize, volume.MaxNameSize
	return 0
}

func (root *rootNode) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	trees, err := root.listTrees(time.Now())
	entries := []fuse.DirEntry{
		{Name: ".", Mode: syscall.S_IFDIR, Ino: fuse.FUSE_ROOT_ID}, {Name: "..", Mode: syscall.S_IFDIR, Ino: fuse.FUSE_ROOT_ID},
	}
	for _, tree := range trees {
		entries = append(entries, fuse.DirEntry{
			Name: tree.snapshot.Name, Mode: syscall.S_IFDIR, Ino: getInodeNumber(tree.snapshot, tree.top.Inode),
		})
	}
	return fs.NewListDirStream(entries), root.convertError(err)
}

func (root *rootNode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if volume.CheckSnapshotName(name) != nil {
		return nil, syscall.ENOENT
	}
	for _, earliestTime := range []time.Time{time.Now().Add(-volume.SnapshotListTerm), time.Now()} {
		trees, err := root.listTrees(earliestTime)
		if err != nil {
			return nil, root.convertError(err)
		}
		if index := slices.IndexFunc(trees, func(tree snapshotTree) bool { return tree.snapshot.Name == name }); index >= 0 {
			child := root.newChild(ctx, &root.Inode, trees[index].snapshot, trees[index].top, out)
			out.SetEntryTimeout(0) // The name can be deleted, and reused.
			return child, 0
		}
	}
	return nil, syscall.ENOENT
}
