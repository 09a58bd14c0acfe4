package txn

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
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
		if errno := posix.CheckName([]byte(name.Name)); errno != 0 {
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
	if inode.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		return c.makeDirectory(ctx, name, template, inode.Shard)
	}
	return c.createInode(ctx, name, template, placement{shard: name.Directory.Shard()}, nil)
}

// makeDirectory places the directory again if other clients' siblings have overtaken it. forcedShard may be nil.
func (c *Coordinator) makeDirectory(ctx context.Context, name Name, template *metapb.Attributes, forcedShard *volume.ShardID) (*metapb.Attributes, error) {
	pendingCount := c.placer.startMkdir(name)
	defer c.placer.finishMkdir(name)
	parent, err := c.backend.GetAttributes(ctx, name.Directory)
	if err != nil {
		return nil, convertStale(err)
	}
	if c.placer.claimRefresh() {
		c.background.Go(func() { c.placer.refreshUsage(c.ctx) })
	}
	// The link count may include the pending names, so a sum could separate the first siblings.
	siblingCount := int(parent.LinkCount) - 2
	// A few pending names do not count, because they can arrive in any order, and the ordered siblings need distinct counts.
	if pendingCount >= orderedSiblingCount {
		siblingCount = max(siblingCount, pendingCount)
	}
	for {
		attempt := template.CloneVT()
		chosen := c.placer.placeDirectory(name, parent, attempt, siblingCount)
		if forcedShard != nil {
			chosen = placement{shard: *forcedShard}
		}
		created, err := c.createInode(ctx, name, attempt, chosen, parent)
		if chosen.siblingLimit == 0 || !errors.Is(err, syscall.EXDEV) {
			return created, err
		}
		siblingCount = chosen.siblingLimit
	}
}

// createInode plans its first attempt from parent, which may be nil.
func (c *Coordinator) createInode(ctx context.Context, name Name, template *metapb.Attributes, chosen placement, parent *metapb.Attributes) (*metapb.Attributes, error) {
	id, err := c.backend.NewInode(ctx, chosen.shard)
	if err != nil {
		return nil, err
	}
	template.Inode = uint64(id)
	return c.addEntry(ctx, name, fact{inode: id, fileType: template.Mode & syscall.S_IFMT}, func() (_ *metapb.Transaction, err error) {
		transaction := &metapb.Transaction{NewInode: template, SiblingLimit: uint32(chosen.siblingLimit)}
		if chosen.shard == name.Directory.Shard() {
			return transaction, nil
		}
		// Only the parent's shard can read the parent at apply, so it checks what the plan has copied.
		if parent == nil {
			if parent, err = c.backend.GetAttributes(ctx, name.Directory); err != nil {
				return nil, convertStale(err)
			}
		}
		transaction.NewInode = template.CloneVT()
		posix.InheritGroup(parent, transaction.NewInode)
		if c.backend.GetClusterVersion().ChecksGroupInheritance() {
			transaction.GroupInheritance = posix.GetGroupInheritance(parent)
		}
		parent = nil
		return transaction, nil
	})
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
	return c.addEntry(ctx, name, fact{inode: inode, fileType: fileType & syscall.S_IFMT}, func() (*metapb.Transaction, error) {
		return &metapb.Transaction{}, nil
	})
}

// addEntry adds its step to a result of newTransaction in each attempt.
func (c *Coordinator) addEntry(ctx context.Context, name Name, added fact, newTransaction func() (*metapb.Transaction, error)) (*metapb.Attributes, error) {
	inodes, err := c.run(ctx, func(v *view) (plan, error) {
		target := v.getCachedEntry(name)
		if target.isPresent() {
			return planResult(syscall.EEXIST, target), nil
		}
		transaction, err := newTransaction()
		if err != nil {
			return plan{}, err
		}
		transaction.Entries = []*metapb.EntryStep{target.replaceBy(added)}
		return plan{transaction: transaction}, nil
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
		target, err := v.findReplaced(ctx, name)
		switch {
		case err != nil:
			return plan{}, err
		case target.isDirectory():
			return planResult(syscall.EISDIR, target), nil
		case !target.isPresent() && target.snapshot != 0:
			return planResult(syscall.ENOENT, target), nil
		}
		step := target.replaceBy(fact{})
		step.ReplacesAnyLocalFile = v.mayReplaceAnyFile(target)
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
		case !isExpectedTarget(ctx, target):
			return planResult(syscall.ESTALE, target), nil
		}
		return plan{transaction: &metapb.Transaction{Entries: []*metapb.EntryStep{target.replaceBy(fact{})}}}, nil
	})
}
