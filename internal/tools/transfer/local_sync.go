package transfer

import (
	"errors"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// localFileSystems has the file systems outside Kivo that a run may have changed.
// Each copy is synced before it gets its name. Names, attributes and removals are synced here, once.
type localFileSystems struct {
	mu sync.Mutex
	// directories has an open directory for each device, or nil if the user could read none.
	directories map[uint64]*os.File
}

// addLocalFileSystem precedes the changes of changed, so that syncfs reports their write errors.
func (t *transfer) addLocalFileSystem(changed directory) error {
	local, isLocal := changed.(*localDirectory)
	if !isLocal || local.isInVolume || t.IsDryRun {
		return nil
	}
	fileSystems := &t.localFileSystems
	fileSystems.mu.Lock()
	defer fileSystems.mu.Unlock()
	if fileSystems.directories[local.device] != nil {
		return nil
	}
	opened, err := os.Open(local.getProcPath())
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return local.wrapError("open", selfName, err)
	}
	if fileSystems.directories == nil {
		fileSystems.directories = map[uint64]*os.File{}
	}
	fileSystems.directories[local.device] = opened
	return nil
}

// syncAndClose makes all changes durable, including those of an interrupted run that this one found complete.
func (fileSystems *localFileSystems) syncAndClose() (err error) {
	for _, opened := range fileSystems.directories {
		if opened == nil {
			unix.Sync()
		} else {
			err = errors.Join(err, os.NewSyscallError("syncfs", unix.Syncfs(int(opened.Fd()))), opened.Close())
		}
	}
	return err
}
