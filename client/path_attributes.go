package client

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/posix"
)

// Resolve returns the attributes of the inode at name, following symbolic links.
func (client *Client) Resolve(ctx context.Context, name string) (Attributes, error) {
	return client.getPathAttributes(ctx, "stat", name, true)
}

func (client *Client) getPathAttributes(ctx context.Context, operation, name string, followsSymlink bool) (found Attributes, err error) {
	err = retryStale(func() (err error) {
		walker := client.newWalker()
		walker.needsTimes = true
		_, found, err = walker.resolve(ctx, name, followsSymlink)
		return err
	})
	return found, wrapPathError(operation, name, err)
}

// Stat describes the file at name, following symbolic links. FileInfo.Sys returns an [*Attributes].
func (client *Client) Stat(ctx context.Context, name string) (fs.FileInfo, error) {
	attributes, err := client.getPathAttributes(ctx, "stat", name, true)
	return newFileInfo(path.Base(name), attributes, err)
}

// Lstat is Stat, but describes a symbolic link itself.
func (client *Client) Lstat(ctx context.Context, name string) (fs.FileInfo, error) {
	attributes, err := client.getPathAttributes(ctx, "lstat", name, false)
	return newFileInfo(path.Base(name), attributes, err)
}

// Readlink returns the target of a symbolic link.
func (client *Client) Readlink(ctx context.Context, name string) (target string, err error) {
	err = client.runOnInode(ctx, "readlink", name, false, func(attributes Attributes) (err error) {
		target, err = client.inodes.ReadLink(ctx, attributes.Inode)
		return err
	})
	return target, err
}

// Chmod sets the permission, set-ID and sticky bits.
func (client *Client) Chmod(ctx context.Context, name string, mode fs.FileMode) error {
	return client.setPathAttributes(ctx, "chmod", name, true, AttributeChange{Mode: new(encodePermissions(mode))})
}

// Chown sets the owner and the group. A negative ID leaves its value unchanged.
// As in Linux, a non-directory loses its set-ID bits and capabilities.
func (client *Client) Chown(ctx context.Context, name string, uid, gid int) error {
	return client.changeOwner(ctx, "chown", name, true, uid, gid)
}

// Lchown is Chown, but changes a symbolic link itself.
func (client *Client) Lchown(ctx context.Context, name string, uid, gid int) error {
	return client.changeOwner(ctx, "lchown", name, false, uid, gid)
}

// changeOwner removes the capabilities and then the set-ID bits of a non-directory, in the order of chown(2).
func (client *Client) changeOwner(ctx context.Context, operation, name string, followsSymlink bool, uid, gid int) error {
	return client.runOnInode(ctx, operation, name, followsSymlink, func(attributes Attributes) error {
		change := newOwnerChange(uid, gid)
		caller := txn.GetCaller(ctx)
		isPermitted := posix.IsExempt(caller, uint64(attributes.Inode)) || caller.GetUid() == attributes.UID
		if !isPermitted && change.needsOwnership() {
			return syscall.EPERM
		}
		if change.ClearsPrivileges = isPermitted && !attributes.IsDirectory(); change.ClearsPrivileges {
			_, err := client.inodes.GetXattr(ctx, attributes.Inode, posix.CapabilityXattr)
			if err == nil {
				// Unlike removexattr, chown needs no write permission.
				err = client.inodes.RemoveXattr(txn.WithCaller(ctx, nil), attributes.Inode, posix.CapabilityXattr)
			}
			if err != nil && !errors.Is(err, syscall.ENODATA) {
				return err
			}
		}
		_, err := client.inodes.SetAttributes(ctx, attributes.Inode, change)
		return err
	})
}

func newOwnerChange(uid, gid int) (change AttributeChange) {
	if uid >= 0 {
		change.UID = new(uint32(uid))
	}
	if gid >= 0 {
		change.GID = new(uint32(gid))
	}
	return change
}

// Chtimes sets the access and modification times. A zero time leaves its value unchanged.
func (client *Client) Chtimes(ctx context.Context, name string, accessTime, modifyTime time.Time) error {
	var change AttributeChange
	if !accessTime.IsZero() {
		change.AccessTime = &accessTime
	}
	if !modifyTime.IsZero() {
		change.ModifyTime = &modifyTime
	}
	return client.setPathAttributes(ctx, "chtimes", name, true, change)
}

// Truncate sets the size of a regular file.
func (client *Client) Truncate(ctx context.Context, name string, size int64) error {
	if size < 0 {
		return wrapPathError("truncate", name, syscall.EINVAL)
	}
	return client.setPathAttributes(ctx, "truncate", name, true, AttributeChange{Size: new(uint64(size))})
}

func (client *Client) setPathAttributes(ctx context.Context, operation, name string, followsSymlink bool, change AttributeChange) error {
	return client.runOnInode(ctx, operation, name, followsSymlink, func(attributes Attributes) error {
		_, err := client.inodes.SetAttributes(ctx, attributes.Inode, change)
		return err
	})
}
