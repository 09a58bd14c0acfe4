package txn

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/kivane/kivo/internal/namespace"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// NewInode describes an inode to create.
type NewInode struct {
	// Mode has the type and permission bits, as in st_mode.
	Mode          uint32
	UID, GID      uint32
	Device        uint64
	SymlinkTarget string
	// Shard, if set, overrides the placement policy for a directory.
	Shard *volume.ShardID
}

func checkNames(names ...Name) error {
	for _, name := range names {
		if errno := namespace.CheckName([]byte(name.Name)); errno != 0 {
			return errno
		}
	}
	return nil
}

// Create makes a directory, a symbolic link, a special file or an empty regular file.
func (c *Coordinator) Create(ctx context.Context, name Name, inode NewInode) (*metapb.Attributes, error) {
	if err := checkNames(name); err != nil {
		return nil, err
	}
	template := &metapb.Attributes{Mode: inode.Mode, Uid: inode.UID, Gid: inode.GID, Device: inode.Device, SymlinkTarget: []byte(inode.SymlinkTarget)}
	shard := name.Directory.Shard()
	if inode.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		pendingCount := c.placer.startMkdir(name)
		defer c.placer.finishMkdir(name)
		parent, err := c.backend.GetAttributes(ctx, name.Directory)
		if err != nil {
			return nil, convertStale(err)
		}
		if c.placer.claimRefresh() {
			c.background.Go(func() { c.placer.refreshUsage(c.ctx) })
		}
		if shard = c.placer.placeDirectory(name, parent, template, pendingCount); inode.Shard != nil {
			shard = *inode.Shard
		}
		// Only the parent's shard can read the parent at apply.
		if shard != name.Directory.Shard() {
			namespace.InheritGroup(parent, template)
		}
	}
	id, err := c.backend.NewInode(ctx, shard)
	if err != nil {
		return nil, err
	}
	template.Inode = uint64(id)
	return c.addEntry(ctx, name, fact{inode: id, fileType: inode.Mode & syscall.S_IFMT}, template)
}

// convertStale turns the error of reading a removed directory into that of changing one.
func convertStale(err error) error {
	if errors.Is(err, syscall.ESTALE) {
		return syscall.ENOENT
	}
	return err
}

// Link gives inode, whose S_IFMT bits are fileType, another name.
func (c *Coordinator) Link(ctx context.Context, inode volume.InodeID, fileType uint32, name Name) (*metapb.Attributes, error) {
	if err := checkNames(name); err != nil {
		return nil, err
	}
	return c.addEntry(ctx, name, fact{inode: inode, fileType: fileType & syscall.S_IFMT}, nil)
}

func (c *Coordinator) addEntry(ctx context.Context, name Name, added fact, template *metapb.Attributes) (*metapb.Attributes, error) {
	inodes, err := c.run(ctx, func(v *view) (plan, error) {
		target := v.guess(name)
		if target.isPresent() {
			return planResult(syscall.EEXIST, target), nil
		}
		return plan{transaction: &metapb.Transaction{Entries: []*metapb.EntryStep{target.replaceBy(added)}, NewInode: template}}, nil
	})
	if err != nil {
		return nil, err
	}
	if len(inodes) != 1 {
		return nil, fmt.Errorf("linking inode %d as %q returned %d inodes, expected 1", added.inode, name.Name, len(inodes))
	}
	return inodes[0], nil
}

// Unlink removes the name of a non-directory, and returns the inode that lost it.
func (c *Coordinator) Unlink(ctx context.Context, name Name) ([]*metapb.Attributes, error) {
	if err := checkNames(name); err != nil {
		return nil, err
	}
	return c.run(ctx, func(v *view) (plan, error) {
		target := v.guess(name)
		switch {
		case target.isDirectory():
			return planResult(syscall.EISDIR, target), nil
		case !target.isPresent() && target.snapshot != 0:
			return planResult(syscall.ENOENT, target), nil
		}
		step := target.replaceBy(fact{})
		step.ReplacesAnyLocalFile = target.isLocalFileOrAbsent()
		return plan{transaction: &metapb.Transaction{Entries: []*metapb.EntryStep{step}}}, nil
	})
}

// Rmdir removes an empty directory, and returns it.
func (c *Coordinator) Rmdir(ctx context.Context, name Name) ([]*metapb.Attributes, error) {
	if err := checkNames(name); err != nil {
		return nil, err
	}
	return c.run(ctx, func(v *view) (plan, error) {
		target, err := v.find(ctx, name)
		switch {
		case err != nil:
			return plan{}, err
		case !target.isPresent():
			return planResult(syscall.ENOENT, target), nil
		case !target.isDirectory():
			return planResult(syscall.ENOTDIR, target), nil
		}
		return plan{transaction: &metapb.Transaction{Entries: []*metapb.EntryStep{target.replaceBy(fact{})}}}, nil
	})
}
