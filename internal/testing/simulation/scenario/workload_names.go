package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

// nameWorkload changes a few names in directories of any shard and owner. The value of a name is the UID of its file.
type nameWorkload struct {
	prefix   string
	paths    [nameCount]string
	parents  [nameCount]client.Inode
	fileSize int
	// isDirectory makes the names those of empty directories, which may be in another shard than their parents.
	isDirectory bool
}

func newNameWorkload(_ context.Context, run *scenario, _ *client.Client, prefix string) (*workload, error) {
	names := &nameWorkload{prefix: prefix, fileSize: pickFileSize(run.random), isDirectory: run.random.IntN(3) == 0}
	for index := range nameCount {
		parent := pickRandom(run.random, run.directories...)
		names.paths[index], names.parents[index] = fmt.Sprint(parent.path, "/", prefix, index), parent.inode
	}
	run.trace("%snames uses %v", prefix, names.paths)
	return &workload{name: prefix + "names", read: names.read, change: names.change, checkHistory: checkNames}, nil
}

func (names *nameWorkload) read(ctx context.Context, caller *actor) error {
	current := &operation{kind: pickRandom(virtual.GetRandom(), kindRead, kindRead, kindRead, kindList), name: rand.IntN(nameCount)}
	filePath := names.paths[current.name]
	return caller.record(current, func() error {
		if current.kind == kindList {
			entries, err := caller.ReadDir(ctx, path.Dir(filePath))
			if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == path.Base(filePath) }) {
				current.value = 1
			}
			return err
		}
		attributes, err := caller.Resolve(ctx, filePath)
		if errors.Is(err, syscall.ENOENT) {
			return nil
		}
		if current.value = attributes.UID; err != nil || names.isDirectory || attributes.Size == 0 {
			return err
		}
		return names.checkContent(ctx, caller, attributes)
	})
}

// checkContent fails unless a published file has all the content that was saved before it got its name.
func (names *nameWorkload) checkContent(ctx context.Context, caller *actor, attributes client.Attributes) error {
	handle, _, err := caller.Inodes().Open(ctx, attributes.Inode, os.O_RDONLY)
	if errors.Is(err, syscall.ESTALE) {
		return nil
	} else if err != nil {
		return err
	}
	defer handle.Release()
	content := make([]byte, names.fileSize+1)
	size, err := handle.ReadAt(ctx, content, 0)
	if err == nil && !slices.Equal(content[:size], encodeContent(attributes.UID, names.fileSize)) {
		return fmt.Errorf("the file of value %d has %d bytes that differ from the %d that were saved", attributes.UID, size, names.fileSize)
	}
	return err
}

func (names *nameWorkload) change(ctx context.Context, caller *actor) error {
	current := &operation{kind: pickRandom(virtual.GetRandom(), kindWrite, kindCreate, kindRemove, kindRename, kindExchange), name: rand.IntN(nameCount)}
	current.targetName = (current.name + 1 + rand.IntN(nameCount-1)) % nameCount
	filePath, targetPath, parent := names.paths[current.name], names.paths[current.targetName], names.parents[current.name]
	var perform func() error
	switch current.kind {
	case kindWrite:
		current.value = caller.newValue()
		temporaryName := fmt.Sprint(names.prefix, "temporary-", current.value)
		if err := names.createInode(ctx, caller, parent, temporaryName, 0, current.value, encodeContent(current.value, names.fileSize)); err != nil {
			return err
		}
		perform = func() error { return caller.Rename(ctx, path.Dir(filePath)+"/"+temporaryName, filePath) }
	case kindCreate:
		current.value = caller.newValue()
		perform = func() error {
			return names.createInode(ctx, caller, parent, path.Base(filePath), os.O_EXCL, current.value, nil)
		}
	case kindRemove:
		perform = func() error { return caller.Remove(ctx, filePath) }
	case kindRename:
		perform = func() error { return caller.Rename(ctx, filePath, targetPath) }
	default:
		perform = func() error { return caller.RenameWithFlags(ctx, filePath, targetPath, client.RenameExchange) }
	}
	return caller.record(current, func() error {
		err := perform()
		if errno := client.GetErrno(err); errno == syscall.ENOENT || errno == syscall.EEXIST {
			current.isRefused = true
			return nil
		}
		return err
	})
}

func (names *nameWorkload) createInode(ctx context.Context, caller *actor, parent client.Inode, name string, flags int, uid uint32, content []byte) error {
	initial := client.NewInode{Mode: 0o755, UID: uid}
	if names.isDirectory {
		_, err := caller.Inodes().MakeDirectory(ctx, parent, name, initial)
		return err
	}
	handle, _, err := caller.Inodes().Create(ctx, parent, name, flags|os.O_WRONLY, initial)
	if err != nil {
		return err
	}
	defer handle.Release()
	if len(content) == 0 {
		return nil
	}
	if err := handle.WriteAt(ctx, content, 0); err != nil {
		return err
	}
	return handle.Flush(ctx)
}
