package client

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/volume"
)

func (client *Client) newInode(mode fs.FileMode) NewInode {
	return NewInode{Mode: encodePermissions(mode), UID: client.uid, GID: client.gid}
}

// Mkdir creates a directory. No umask applies to mode.
func (client *Client) Mkdir(ctx context.Context, name string, mode fs.FileMode) error {
	return client.runOnName(ctx, "mkdir", name, func(found location) error {
		if found.name == "" {
			return syscall.EEXIST
		}
		_, err := client.inodes.MakeDirectory(ctx, found.directory, found.name, client.newInode(mode))
		return err
	})
}

// MkdirAll creates a directory and its missing parents. An existing directory is no error.
func (client *Client) MkdirAll(ctx context.Context, name string, mode fs.FileMode) error {
	attributes, err := client.Resolve(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		if parent, _ := path.Split(strings.TrimRight(name, "/")); parent != "" {
			if err := client.MkdirAll(ctx, parent, mode); err != nil {
				return err
			}
		}
		mkdirErr := client.Mkdir(ctx, name, mode)
		if !errors.Is(mkdirErr, fs.ErrExist) {
			return mkdirErr
		}
		if attributes, err = client.Resolve(ctx, name); err != nil {
			return mkdirErr
		}
	}
	if err == nil && !attributes.IsDirectory() {
		return wrapPathError("mkdir", name, syscall.ENOTDIR)
	}
	return err
}

// checkNewName rejects a location at which no link or symbolic link can be created.
func (client *Client) checkNewName(ctx context.Context, found location) error {
	if found.name == "" {
		return syscall.EEXIST
	}
	if !found.mustBeDirectory {
		return nil
	}
	if _, err := client.inodes.Lookup(ctx, found.directory, found.name); err != nil {
		return err
	}
	return syscall.EEXIST
}

// Symlink creates name as a symbolic link to target.
func (client *Client) Symlink(ctx context.Context, target, name string) error {
	return client.runOnName(ctx, "symlink", name, func(found location) error {
		if err := client.checkNewName(ctx, found); err != nil {
			return err
		}
		_, err := client.inodes.Symlink(ctx, found.directory, found.name, target, client.newInode(0))
		return err
	})
}

// Link creates newName as a hard link to oldName, which is not followed if it is a symbolic link.
func (client *Client) Link(ctx context.Context, oldName, newName string) error {
	return client.runOnInode(ctx, "link", oldName, false, func(source Attributes) error {
		target, err := client.newWalker().walk(ctx, newName)
		if err == nil {
			err = client.checkNewName(ctx, target)
		}
		if err == nil {
			_, err = client.inodes.Link(ctx, source.Inode, target.directory, target.name)
		}
		return err
	})
}

// Rename moves oldName to newName atomically, and replaces a file or an empty directory there.
func (client *Client) Rename(ctx context.Context, oldName, newName string) error {
	return client.RenameWithFlags(ctx, oldName, newName, 0)
}

// RenameWithFlags is Rename with the flags of renameat2.
func (client *Client) RenameWithFlags(ctx context.Context, oldName, newName string, flags RenameFlags) error {
	return client.runOnName(ctx, "rename", oldName, func(source location) error {
		target, err := client.newWalker().walk(ctx, newName)
		if err != nil {
			return err
		}
		if source.name == "" || target.name == "" {
			return syscall.EBUSY
		}
		if source.mustBeDirectory || target.mustBeDirectory {
			entry, err := client.inodes.Lookup(ctx, source.directory, source.name)
			if err != nil {
				return err
			}
			if !entry.IsDirectory() {
				return syscall.ENOTDIR
			}
		}
		return client.inodes.Rename(ctx, source.directory, source.name, target.directory, target.name, flags)
	})
}

// Remove removes a file or an empty directory.
func (client *Client) Remove(ctx context.Context, name string) error {
	return client.runOnName(ctx, "remove", name, func(found location) error {
		if found.name == "" {
			return syscall.EINVAL
		}
		view, _ := client.inodes.cache.GetName(volume.NameKey(volume.InodeID(found.directory), found.name))
		if view.Type == syscall.S_IFDIR || found.mustBeDirectory {
			err := client.inodes.RemoveDirectory(ctx, found.directory, found.name)
			if !errors.Is(err, syscall.ENOTDIR) || found.mustBeDirectory {
				return err
			}
		}
		if err := client.inodes.Unlink(ctx, found.directory, found.name); !errors.Is(err, syscall.EISDIR) {
			return err
		}
		return client.inodes.RemoveDirectory(ctx, found.directory, found.name)
	})
}

// ReadDir returns the entries of a directory, sorted by name.
func (client *Client) ReadDir(ctx context.Context, name string) (entries []fs.DirEntry, err error) {
	err = client.runOnInode(ctx, "readdir", name, true, func(directory Attributes) error {
		if !directory.IsDirectory() {
			return syscall.ENOTDIR
		}
		entries = nil
		origin := &entryOrigin{ctx, client.inodes, name}
		return client.inodes.visitPages(ctx, directory.Inode, func(page []metacache.ListingEntry) error {
			entries = origin.appendEntries(entries, page)
			return nil
		})
	})
	return entries, err
}
