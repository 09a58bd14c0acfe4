package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"syscall"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/volume"
)

// removalPageSize bounds the names that RemoveAll unlinks at a time.
const removalPageSize = 256

// RemoveAll removes name and everything below it. An absent name is no error.
// A directory that another client moves out of the tree meanwhile keeps the entries that it has then.
func (client *Client) RemoveAll(ctx context.Context, name string) error {
	return ignoreAbsent(client.runOnName(ctx, "remove", name, func(found location) error {
		if found.name == "" {
			return syscall.EINVAL
		}
		entry, err := client.inodes.LookupName(ctx, found.directory, found.name)
		if err != nil {
			return err
		}
		if !entry.IsDirectory() {
			return client.inodes.Unlink(ctx, found.directory, found.name)
		}
		return client.removeTree(txn.WithAncestryChecks(ctx), nil, found.directory, DirectoryEntry{found.name, entry.Inode, syscall.S_IFDIR})
	}))
}

// removeTree removes the directory root, which is an entry of parent. parentPath leads to parent.
func (client *Client) removeTree(ctx context.Context, parentPath *txn.Path, parent Inode, root DirectoryEntry) error {
	path := parentPath.Extend(txn.Name{Directory: volume.InodeID(parent), Name: root.Name}, volume.InodeID(root.Inode))
	var files []DirectoryEntry
	unlinkFiles := func() (err error) {
		for _, failure := range client.inodes.UnlinkFiles(txn.WithPath(ctx, path), root.Inode, files) {
			err = cmp.Or(err, ignoreAbsent(failure))
		}
		files = nil
		return err
	}
	err := client.inodes.visitEntries(ctx, root.Inode, func(child DirectoryEntry) error {
		if child.Type == syscall.S_IFDIR {
			return client.removeTree(ctx, path, root.Inode, child)
		}
		if files = append(files, child); len(files) < removalPageSize {
			return nil
		}
		return unlinkFiles()
	})
	if err == nil {
		err = unlinkFiles()
	}
	if err != nil {
		return err
	}
	return ignoreAbsent(client.inodes.RemoveDirectory(txn.WithPath(ctx, parentPath), parent, root.Name))
}

func ignoreAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
