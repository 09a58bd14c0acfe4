package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"

	"github.com/kivane/kivo/client"
)

// attributeWorkload uses the UID of a file or a directory as a register. Its parent moves between the
// workloads' directories, and so leaves their owners and their subtree leases.
type attributeWorkload struct {
	parentName    string
	parent, inode client.Inode
}

const registerName = "register"

func newAttributeWorkload(ctx context.Context, run *scenario, creator *client.Client, prefix string) (*workload, error) {
	register := &attributeWorkload{parentName: prefix + "attributes"}
	created := &workload{name: register.parentName, read: register.read, change: register.change, checkHistory: checkNames}
	parent, err := creator.Inodes().MakeDirectory(ctx, pickRandom(run.random, run.directories...).inode, register.parentName, client.NewInode{Mode: 0o755})
	if err != nil {
		return created, err
	}
	var entry client.Entry
	if run.random.IntN(2) == 0 {
		entry, err = creator.Inodes().MakeDirectory(ctx, parent.Inode, registerName, client.NewInode{Mode: 0o755})
	} else {
		entry, err = creator.Inodes().MakeNode(ctx, parent.Inode, registerName, client.NewInode{Mode: syscall.S_IFREG | 0o644})
	}
	register.parent, register.inode = parent.Inode, entry.Inode
	return created, err
}

func (register *attributeWorkload) read(ctx context.Context, caller *actor) error {
	current := &operation{kind: kindRead}
	return caller.record(current, func() error {
		entry, err := caller.Inodes().Lookup(ctx, register.parent, registerName)
		current.value = entry.UID
		return err
	})
}

func (register *attributeWorkload) change(ctx context.Context, caller *actor) error {
	if rand.IntN(4) == 0 {
		return register.moveParent(ctx, caller)
	}
	current := &operation{kind: kindWrite, value: caller.newValue()}
	return caller.record(current, func() error {
		_, err := caller.Inodes().SetAttributes(ctx, register.inode, client.AttributeChange{UID: new(current.value)})
		return err
	})
}

func (register *attributeWorkload) moveParent(ctx context.Context, caller *actor) error {
	attributes, err := caller.Inodes().GetAttributes(ctx, register.parent)
	if err != nil {
		return err
	}
	target := caller.run.directories[rand.IntN(directoryCount)]
	caller.run.trace("%s: %s moves the parent to %s", caller.workload.name, caller.name, target.path)
	err = caller.Inodes().Rename(ctx, attributes.Parent, register.parentName, target.inode, register.parentName, 0)
	if errors.Is(err, syscall.ENOENT) {
		return nil // Another actor has moved it first.
	}
	return err
}
