package server

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/storage/disk"
)

const (
	pendingBootstrapName     = "bootstrap-pending"
	initializationPollPeriod = 100 * time.Millisecond
)

// pendingBootstrap implements membership.PendingBootstrap by a file in the data directory.
type pendingBootstrap struct {
	node *Node
	mu   sync.Mutex
	// isInitialized keeps a late Set from outliving the removal.
	isInitialized bool
}

func (pending *pendingBootstrap) getPath() string { return pending.node.DataPath(pendingBootstrapName) }

func (pending *pendingBootstrap) syncDirectory() error {
	return disk.SyncDirectory(pending.node.FS, pending.node.Config.DataDirectory)
}

func (pending *pendingBootstrap) IsSet() bool {
	_, err := pending.node.FS.Stat(pending.getPath())
	return err == nil
}

func (pending *pendingBootstrap) Set() error {
	pending.mu.Lock()
	defer pending.mu.Unlock()
	if pending.isInitialized || pending.IsSet() {
		return nil
	}
	file, err := pending.node.FS.Create(pending.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return cmp.Or(file.Close(), pending.syncDirectory())
}

// clearOnceInitialized removes the file when the disk holds a volume, or returns when ctx ends.
func (pending *pendingBootstrap) clearOnceInitialized(ctx context.Context) error {
	for {
		if isInitialized, _ := pending.node.raftHost.IsInitialized(ctx); isInitialized {
			break
		}
		if wait.Sleep(ctx, initializationPollPeriod) != nil {
			return nil //nolint:nilerr // The node is stopping.
		}
	}
	pending.mu.Lock()
	defer pending.mu.Unlock()
	pending.isInitialized = true
	err := pending.node.FS.Remove(pending.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, pending.syncDirectory())
}
