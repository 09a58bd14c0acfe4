package chunkserver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/chunk/chunkstore"
	"github.com/kivane/kivo/internal/volume"
)

// openStore is a store while it is open, with what every job on it needs.
type openStore struct {
	*Server
	store               *chunkstore.Store
	startTime           time.Time
	inFlight            inFlightChunks
	hasUnsyncedMetadata atomic.Bool

	// ctx ends before store is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// users counts the calls and goroutines that may touch store.
	users sync.WaitGroup
}

// saveMetadata stores values, which are durable within maintenanceInterval. It
// ignores errors, which mean that the store has failed and is about to be reopened.
func (open *openStore) saveMetadata(writes ...chunkstore.MetadataWrite) {
	_ = open.store.SetMetadata(writes...)
	open.hasUnsyncedMetadata.Store(true)
}

func (open *openStore) deleteLocally(references []chunk.Reference) error {
	if len(references) == 0 {
		return nil
	}
	open.metrics.deletedChunks.Add(float64(len(references)))
	return open.store.Delete(references)
}

// logFullness logs when the store becomes full and when it has space again, and reports whether it counts as full.
func (open *openStore) logFullness(wasFull bool) bool {
	usage := open.store.GetUsage()
	switch {
	case !wasFull && usage.FreeBytes < volume.MaxChunkSize:
		open.config.Logger.Warn("chunk store has reached its capacity or the file system's reserve; uploads wait or fail",
			"disk_bytes", usage.DiskBytes, "live_bytes", usage.LiveBytes, "capacity", open.config.Capacity)
		return true
	case wasFull && usage.FreeBytes >= 4*volume.MaxChunkSize:
		open.config.Logger.Info("chunk store has space again", "free_bytes", usage.FreeBytes)
		return false
	}
	return wasFull
}

// logFailure logs the failure of background work, unless the store is closing.
func (open *openStore) logFailure(task string, err error) {
	if err != nil && open.ctx.Err() == nil {
		open.config.Logger.Warn("chunk task failed", "task", task, "error", err)
	}
}

// waitForSignal waits for signal or timeout, and reports false if ctx ends first.
func waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-signal:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
