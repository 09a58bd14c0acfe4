package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

// directoryPeriod is the time for which the actors of a saveWorkload use one directory.
const directoryPeriod = 700 * time.Millisecond

// saveWorkload saves new files in new directories. The region that makes a directory has its right exclusively, so its replica
// accepts creates until another region races with one. The value of a name is the UID of its file.
type saveWorkload struct {
	prefix   string
	fileSize int
	// isSaved holds the values whose close has succeeded.
	isSaved map[uint32]bool
}

func newSaveWorkload(_ context.Context, run *scenario, _ *client.Client, prefix string) (*workload, error) {
	saves := &saveWorkload{prefix: run.pickPath(prefix), fileSize: pickFileSize(run.random), isSaved: map[uint32]bool{}}
	return &workload{name: prefix + "saves", read: saves.read, change: saves.change, checkHistory: checkSaves}, nil
}

// newOperation picks a name in the current directory, or with a positive maxAge perhaps in an earlier one.
func (saves *saveWorkload) newOperation(kind operationKind, maxAge int) (current *operation, directoryPath, filePath string) {
	current = &operation{kind: kind, name: rand.IntN(2), directory: int(virtual.GetElapsed()/directoryPeriod) - rand.IntN(maxAge+1)}
	directoryPath = fmt.Sprint(saves.prefix, current.directory)
	return current, directoryPath, fmt.Sprint(directoryPath, "/", current.name)
}

func (saves *saveWorkload) read(ctx context.Context, caller *actor) error {
	current, _, filePath := saves.newOperation(kindRead, pickRandom(virtual.GetRandom(), 0, 1, 20))
	return caller.record(current, func() error {
		wasSaved := maps.Clone(saves.isSaved)
		attributes, err := caller.Resolve(ctx, filePath)
		if errors.Is(err, syscall.ENOENT) {
			return nil
		}
		if current.value = attributes.UID; err == nil && wasSaved[current.value] && attributes.Size != uint64(saves.fileSize) {
			return fmt.Errorf("the file of value %d has %d bytes, and %d were saved", current.value, attributes.Size, saves.fileSize)
		}
		return err
	})
}

func (saves *saveWorkload) change(ctx context.Context, caller *actor) error {
	current, directoryPath, filePath := saves.newOperation(pickRandom(virtual.GetRandom(), kindCreate, kindCreate, kindRemove), 0)
	switch err := caller.Mkdir(ctx, directoryPath, 0o755); {
	case err == nil:
		current.kind = kindCreate
	case !errors.Is(err, syscall.EEXIST):
		return err
	case rand.IntN(8) == 0:
		if err := caller.Remove(ctx, directoryPath); !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
	}
	if current.kind == kindCreate {
		current.value = caller.newValue()
	}
	return caller.record(current, func() (err error) {
		if current.kind == kindCreate {
			err = saves.saveFile(ctx, caller, directoryPath, current)
		} else {
			err = caller.Remove(ctx, filePath)
		}
		switch errno := client.GetErrno(err); {
		case current.bufferEnd != 0: // No errno of a refusal may follow the return of open.
			return err
		case errno == syscall.EEXIST, errno == syscall.ENOENT && current.kind == kindRemove:
			current.isRefused = true
		case errno == syscall.ENOENT, errno == syscall.ESTALE: // The directory was empty when it was removed.
			current.kind, current.value = kindRead, 0
		default:
			return err
		}
		return nil
	})
}

func (saves *saveWorkload) saveFile(ctx context.Context, caller *actor, directoryPath string, current *operation) error {
	directory, err := caller.Resolve(ctx, directoryPath)
	if err != nil {
		return err
	}
	flags := os.O_WRONLY | pickRandom(virtual.GetRandom(), 0, 0, 0, os.O_EXCL)
	initial := client.NewInode{Mode: 0o644, UID: current.value}
	handle, _, err := caller.Inodes().Create(ctx, directory.Inode, fmt.Sprint(current.name), flags, initial)
	if err != nil {
		return err
	}
	defer handle.Release()
	current.bufferEnd = virtual.GetElapsed()
	time.Sleep(pickRandom(virtual.GetRandom(), 0, 0, rand.N(directoryPeriod/4)))
	if err := handle.WriteAt(ctx, encodeContent(current.value, saves.fileSize), 0); err != nil {
		return err
	}
	err = handle.Flush(ctx)
	saves.isSaved[current.value] = err == nil
	return err
}

// checkSaves is checkNames for each directory, plus that no create lands after one that began when its open had returned.
func checkSaves(history []*operation) error {
	byDirectory := map[int][]*operation{}
	for _, current := range history {
		byDirectory[current.directory] = append(byDirectory[current.directory], current)
	}
	for _, directory := range slices.Sorted(maps.Keys(byDirectory)) {
		if err := errors.Join(checkNames(byDirectory[directory]), checkLateCreates(byDirectory[directory])); err != nil {
			return fmt.Errorf("directory %d: %w", directory, err)
		}
	}
	return nil
}

func checkLateCreates(history []*operation) error {
	opened := slices.DeleteFunc(slices.Clone(history), func(create *operation) bool { return create.bufferEnd == 0 })
	for _, earlier := range opened {
		for _, later := range opened {
			isLateRead := func(read *operation) bool {
				return read.isRead() && read.value == earlier.value && read.start > later.end
			}
			if index := slices.IndexFunc(history, isLateRead); index >= 0 && later.name == earlier.name && later.start > earlier.bufferEnd {
				return fmt.Errorf("%v has landed after %v: %v", earlier, later, history[index])
			}
		}
	}
	return nil
}
