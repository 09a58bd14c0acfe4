package rafthost

import (
	"context"

	"github.com/kivane/kivo/internal/storage/disk"
)

// The state is rewritten once this fraction of it is deleted.
const (
	garbageDivisor       = 4
	urgentGarbageDivisor = 16
	// minGarbageSize, in bytes, prevents the rewrite of a small state while space is not short.
	minGarbageSize = 32 << 20
)

// ReclaimSpace gives back the space of deleted keys. Pebble drops them only when later writes cause a compaction,
// and an idle or full disk has none. The groups are compacted one at a time, each if space can hold it again.
// If space is short the state is flushed first, which also lets the logs be truncated. It must not overlap or follow Close.
func (host *Host) ReclaimSpace(ctx context.Context, space disk.Space) {
	if space.IsShort() {
		_ = host.store.runUntilFailure(func() { host.store.flushState(ctx) }) // A failure has been reported.
		// Pebble deletes the tables of truncated entries only once their tombstones are flushed.
		if _, err := host.store.log.AsyncFlush(); err != nil {
			host.config.Logger.Warn("flushing the log store failed", "error", err)
		}
	}
	state := host.store.state
	tables := state.Metrics().Table
	toleratedSize := max(tables.Local.LiveSize/garbageDivisor, minGarbageSize)
	if space.IsShort() {
		toleratedSize = tables.Local.LiveSize / urgentGarbageDivisor
	}
	if tables.Garbage.PointDeletionsBytesEstimate+tables.Garbage.RangeDeletionsBytesEstimate <= toleratedSize {
		return
	}
	for _, group := range host.GetStatus().Groups {
		start, end := []byte{byte(group.ID)}, []byte{byte(group.ID), 0xff}
		size, err := state.EstimateDiskUsage(start, end)
		if err == nil && int64(size) < space.AvailableBytes {
			err = state.Compact(ctx, start, end, false)
		}
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			host.config.Logger.Warn("compacting the metadata store failed", "group", group.ID, "error", err)
		}
	}
}
