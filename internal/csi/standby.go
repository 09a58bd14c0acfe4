package csi

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// stateScanInterval is the time between searches for mounts that an earlier plugin process has left starting or resuming.
const stateScanInterval = time.Second

// standbySet runs a [supervisor.Standby] for each published mount, by the path of its state file.
type standbySet struct {
	options supervisor.StandbyOptions

	mu      sync.Mutex
	running map[string]*runningStandby
}

type runningStandby struct {
	cancel context.CancelFunc
	// closed is closed after the descriptors.
	closed chan struct{}
}

func newStandbySet(options supervisor.StandbyOptions) *standbySet {
	return &standbySet{options: options, running: make(map[string]*runningStandby)}
}

// startStandby does nothing if the mount has a standby, has no running supervisor, or was started by a release without standbys.
func (set *standbySet) startStandby(statePath string) error {
	set.mu.Lock()
	defer set.mu.Unlock()
	if set.running[statePath] != nil {
		return nil
	}
	standby, err := supervisor.OpenStandby(statePath)
	if errors.Is(err, supervisor.ErrNoResumableSupervisor) || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// The standby serves for as long as the process runs, including its graceful stop.
	ctx, cancel := context.WithCancel(context.Background())
	started := &runningStandby{cancel: cancel, closed: make(chan struct{})}
	set.running[statePath] = started
	go func() {
		defer close(started.closed)
		defer cancel()
		standby.Run(ctx, set.options)
		standby.Close()
		set.mu.Lock()
		defer set.mu.Unlock()
		delete(set.running, statePath)
	}()
	return nil
}

func (set *standbySet) getStandby(statePath string) *runningStandby {
	set.mu.Lock()
	defer set.mu.Unlock()
	return set.running[statePath]
}

// stopStandby returns when the descriptors are closed. The connection must have ended or the
// state file have been removed, or else the next scan starts another standby.
func (set *standbySet) stopStandby(statePath string) {
	if standby := set.getStandby(statePath); standby != nil {
		standby.cancel()
		<-standby.closed
	}
}

// scanStateDirectory starts a standby for each mount that lacks one.
func (set *standbySet) scanStateDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), stateSuffix) {
			err = errors.Join(err, set.startStandby(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// runScans returns when ctx ends. Each publish of a mount reports the error that these scans discard.
func (set *standbySet) runScans(ctx context.Context, directory string) {
	for wait.Sleep(ctx, stateScanInterval) == nil {
		_ = set.scanStateDirectory(directory)
	}
}

func (set *standbySet) logFailure(err error) {
	if err != nil {
		set.options.Logger.Error("cannot duplicate the descriptors of a mount, so it will fail if its supervisor dies", "error", err)
	}
}
