package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"syscall"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// deepRemovalDepth is the length of the path to a directory whose content a [DeepRemoval] takes over.
	deepRemovalDepth = 64
	// removalPrefix and its inode number are the name of a directory that a [DeepRemoval] has taken from its path.
	removalPrefix = ".kivo-removing-"
)

// DeepRemoval removes the subdirectories of a tree that is too deep for each change to carry its whole path as a precondition.
// Applications call [Client.RemoveAll] instead.
//
// It works from the top down: it renames each directory into Root under a removal name, moves its subdirectories there too, and removes it.
// Nothing is moved out of a directory that still has its own name. So one that a user moves by that name takes its whole remainder along.
type DeepRemoval struct {
	Inodes *InodeClient
	Root   Inode
	// ListEntries returns all entries of a directory.
	ListEntries func(ctx context.Context, directory Inode) ([]DirectoryEntry, error)
	// OnRemove is called with the path from Root of each removed entry.
	OnRemove func(path string)
}

// RunIfNeeded precedes the ordinary removal of each directory, whose path is that of ctx. It changes nothing in a tree that does not need it.
func (removal DeepRemoval) RunIfNeeded(ctx context.Context) error {
	if txn.GetPath(ctx).GetDepth() != deepRemovalDepth || !removal.isNeeded(ctx) {
		return nil
	}
	return removal.removeSubdirectories(ctx)
}

// isNeeded looks for removal names last, because a concurrent run may hide the depth from the scan.
func (removal DeepRemoval) isNeeded(ctx context.Context) bool {
	if removal.exceedsDepth(ctx, removal.Root, posix.MaxDirectoryDepth-deepRemovalDepth) {
		return true
	}
	_, subdirectories, _ := removal.listByType(ctx, removal.Root) // The ordinary removal reports the error.
	return slices.ContainsFunc(subdirectories, func(child DirectoryEntry) bool { return child.Name == getRemovalName(child.Inode) })
}

func getRemovalName(directory Inode) string {
	return removalPrefix + strconv.FormatUint(uint64(directory), 10)
}

func (removal DeepRemoval) removeSubdirectories(ctx context.Context) error {
	// A concurrent removal adds entries to Root. Once Root has left the tree, nothing changes any more.
	var previous []DirectoryEntry
	for {
		_, pending, err := removal.listByType(ctx, removal.Root)
		if err != nil || slices.Equal(pending, previous) {
			return err
		}
		previous = pending
		pending, err = removal.moveToRoot(ctx, removal.Root, pending)
		for len(pending) > 0 && ctx.Err() == nil {
			moved, removalErr := removal.removeDirectory(ctx, pending[0])
			pending, err = append(pending[1:], moved...), cmp.Or(err, removalErr)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
}

// listByType returns no entries for a directory that has been removed.
func (removal DeepRemoval) listByType(ctx context.Context, directory Inode) (files, subdirectories []DirectoryEntry, _ error) {
	entries, err := removal.ListEntries(ctx, directory)
	for _, entry := range entries {
		if entry.Type == syscall.S_IFDIR {
			subdirectories = append(subdirectories, entry)
		} else {
			files = append(files, entry)
		}
	}
	return files, subdirectories, ignoreRemoved(err)
}

// exceedsDepth reports whether a directory is known to be more than maxDepth levels below directory.
func (removal DeepRemoval) exceedsDepth(ctx context.Context, directory Inode, maxDepth int) bool {
	_, subdirectories, _ := removal.listByType(ctx, directory) // The ordinary removal reports the error.
	return slices.ContainsFunc(subdirectories, func(child DirectoryEntry) bool {
		return maxDepth == 0 || removal.exceedsDepth(ctx, child.Inode, maxDepth-1)
	})
}

// moveToRoot gives subdirectories of parent their removal names, and returns those that have one. ctx has the path of parent.
func (removal DeepRemoval) moveToRoot(ctx context.Context, parent Inode, subdirectories []DirectoryEntry) (moved []DirectoryEntry, firstErr error) {
	for _, child := range subdirectories {
		name := getRemovalName(child.Inode)
		if parent != removal.Root || child.Name != name {
			if err := removal.Inodes.Rename(ctx, parent, child.Name, removal.Root, name, RenameNoReplace); err != nil {
				firstErr = cmp.Or(firstErr, ignoreRemoved(err))
				continue
			}
		}
		// If another inode had taken child.Name, the path checks of this entry fail, and the next listing of Root has the right one.
		moved = append(moved, DirectoryEntry{name, child.Inode, syscall.S_IFDIR})
	}
	return moved, firstErr
}

// removeDirectory removes an entry of Root that has its removal name. It returns the subdirectories that it has moved to Root.
func (removal DeepRemoval) removeDirectory(ctx context.Context, directory DirectoryEntry) ([]DirectoryEntry, error) {
	files, subdirectories, err := removal.listByType(ctx, directory.Inode)
	if err != nil {
		return nil, err
	}
	name := txn.Name{Directory: volume.InodeID(removal.Root), Name: directory.Name}
	directoryCtx := txn.WithPath(ctx, txn.GetPath(ctx).Extend(name, volume.InodeID(directory.Inode)))
	moved, err := removal.moveToRoot(directoryCtx, directory.Inode, subdirectories)
	recordResult := func(path string, result error) {
		if err = cmp.Or(err, ignoreRemoved(result)); result == nil {
			removal.OnRemove(path)
		}
	}
	for page := range slices.Chunk(files, removalPageSize) {
		for index, result := range removal.Inodes.UnlinkFiles(directoryCtx, directory.Inode, page) {
			recordResult(directory.Name+"/"+page[index].Name, result)
		}
	}
	if err == nil {
		recordResult(directory.Name, removal.Inodes.RemoveDirectory(ctx, removal.Root, directory.Name))
	}
	return moved, err
}

func ignoreRemoved(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return ignoreAbsent(err)
}
