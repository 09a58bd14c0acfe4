package raftgroup

import "context"

// minReclaimedTombstoneCount keeps ReclaimSpace from rewriting a state in which little was deleted.
const minReclaimedTombstoneCount = 1000

// ReclaimSpace frees what it can on a disk that is almost full. Flushing the state lets the logs be
// truncated. Pebble drops deleted keys only when later writes cause a compaction, and a full disk has
// none, so a state that availableBytes can hold a second time is also compacted. In a larger one,
// enough deletions to matter cause compactions by themselves. It must not overlap or follow Close.
func (host *Host) ReclaimSpace(ctx context.Context, availableBytes int64) {
	_ = runUntilFailure(func() { host.store.flushState(ctx) }) // A failure has been reported.
	metrics := host.store.state.Metrics()
	if metrics.Keys.TombstoneCount < minReclaimedTombstoneCount || int64(metrics.Table.Local.LiveSize) > availableBytes {
		return
	}
	if err := host.store.state.Compact(ctx, nil, []byte{0xff, 0xff}, true); err != nil && ctx.Err() == nil {
		host.config.Logger.Warn("compacting the metadata store failed", "error", err)
	}
}
