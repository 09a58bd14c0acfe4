package disk

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/process/wait"
)

const (
	probeInterval = 5 * time.Second
	// FailureTimeout is how long a disk must complete no synced write to count as failed.
	FailureTimeout = 30 * time.Second
)

// Probe detects a disk that hangs or returns errors while its node keeps answering on the network.
type Probe struct {
	FS vfs.FS
	// Path is a file that the probe overwrites.
	Path string
	// missedTickCount counts ticks and not elapsed time, so that a pause of the process is no failure.
	missedTickCount atomic.Int64
}

// Run probes the disk until ctx ends and the last write has returned.
func (probe *Probe) Run(ctx context.Context) {
	var isWriting atomic.Bool
	var writes sync.WaitGroup
	defer writes.Wait()
	for wait.Sleep(ctx, probeInterval) == nil {
		probe.missedTickCount.Add(1)
		if isWriting.CompareAndSwap(false, true) {
			writes.Go(func() {
				defer isWriting.Store(false)
				if err := probe.writeFile(); err == nil || errors.Is(err, syscall.ENOSPC) {
					probe.missedTickCount.Store(0)
				}
			})
		}
	}
}

// HasFailed reports whether no write has succeeded for FailureTimeout. A full disk has not failed.
func (probe *Probe) HasFailed() bool {
	return probe.missedTickCount.Load() > int64(FailureTimeout/probeInterval)
}

func (probe *Probe) writeFile() error {
	file, err := probe.FS.OpenReadWrite(probe.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return cmp.Or(err, file.SyncData(), file.Close())
}
