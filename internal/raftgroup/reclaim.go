package raftgroup

import "context"

// reclaimedGarbageDivisor is the fraction of the state that must be deleted for ReclaimSpace to rewrite it.
const reclaimedGarbageDivisor = 16

// ReclaimSpace frees what it can on a disk that is short of space. Flushing the state lets the logs be truncated.
// Pebble drops deleted keys only when later writes cause a compaction, and a full disk has none, so the groups
// are compacted one at a time, each if availableBytes can hold it again. It must not overlap or follow Close.
func (host *Host) ReclaimSpace(ctx context.Context, availableBytes int64) {
	_ = runUntilFailure(func() { host.store.flushState(ctx) }) // A failure has been reported.
	state := host.store.state
	tables := state.Metrics().Table
	if tables.Garbage.PointDeletionsBytesEstimate+tables.Garbage.RangeDeletionsBytesEstimate <= tables.Local.LiveSize/reclaimedGarbageDivisor {
		return
	}
	for _, group := range host.GetStatus().Groups {
		start, end := []byte{byte(group.ID)}, []byte{byte(group.ID), 0xff}
		size, err := state.EstimateDiskUsage(start, end)
		if err == nil && int64(size) < availableBytes {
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
