package client

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// lostCreate repeats the open of a buffered create whose name another client took first.
//
// It follows a symbolic link only to a name in the same directory. Any other target depends on the caller's root
// and mounts and on the flags of openat2, which the kernel does not pass on, so following it could bypass a restriction.
type lostCreate struct {
	inodes          *InodeClient
	create          *metapb.Create
	followsSymlinks bool
}

// resolveTarget implements writeback.TargetResolver. It ignores buffered creates, which include this one.
func (lost lostCreate) resolveTarget(ctx context.Context, entry *metapb.DirectoryEntry) (volume.InodeID, error) {
	backend := transactionBackend{lost.inodes}
	name := txn.Name{Directory: volume.InodeID(lost.create.GetDirectory()), Name: string(lost.create.GetName())}
	for range maxSymlinkCount {
		inode := volume.InodeID(entry.GetInode())
		var err error
		switch {
		case inode == 0:
			initial := NewInode{Mode: lost.create.GetMode(), UID: lost.create.GetUid(), GID: lost.create.GetGid()}
			created, err := lost.inodes.transactions.Create(ctx, name, newTransactionInode(syscall.S_IFREG, initial))
			if !errors.Is(err, syscall.EEXIST) {
				return volume.InodeID(created.GetInode()), err
			}
		case entry.GetType() == syscall.S_IFREG:
			attributes, err := backend.GetAttributes(ctx, inode)
			if err == nil && !posix.MayBind(lost.create, attributes) {
				err = syscall.EACCES
			}
			if !errors.Is(err, syscall.ESTALE) {
				return inode, err
			}
		case entry.GetType() == syscall.S_IFDIR:
			return 0, syscall.EISDIR
		case entry.GetType() != syscall.S_IFLNK:
			return 0, fmt.Errorf("%q is a special file: %w", name.Name, syscall.ENXIO)
		default:
			// If the link is gone, its name is looked up again.
			if name, err = lost.followSymlink(ctx, name, inode); err != nil && !errors.Is(err, syscall.ESTALE) {
				return 0, err
			}
		}
		if entry, err = backend.Lookup(ctx, name); err != nil {
			return 0, err
		}
	}
	return 0, syscall.ELOOP
}

// followSymlink returns the name that the link at name refers to, or name and an error.
func (lost lostCreate) followSymlink(ctx context.Context, name txn.Name, inode volume.InodeID) (txn.Name, error) {
	if !lost.followsSymlinks {
		return name, syscall.ELOOP
	}
	backend := transactionBackend{lost.inodes}
	link, err := backend.GetAttributes(ctx, inode)
	if err != nil {
		return name, err
	}
	directory, err := backend.GetAttributes(ctx, name.Directory)
	if err != nil {
		return name, err
	}
	// Any user may replace the names of a directory that is writable and not sticky, so a link there gives no new access.
	if directory.GetMode()&syscall.S_ISVTX != 0 && link.GetUid() != lost.create.GetUid() && link.GetUid() != directory.GetUid() {
		return name, fmt.Errorf("%q is another user's symbolic link in a sticky directory: %w", name.Name, syscall.EACCES)
	}
	target := link.GetSymlinkTarget()
	if posix.CheckName(target) != 0 {
		return name, fmt.Errorf("%q is a symbolic link to %q, which is no name in the same directory: %w", name.Name, target, syscall.EXDEV)
	}
	return txn.Name{Directory: name.Directory, Name: string(target)}, nil
}
