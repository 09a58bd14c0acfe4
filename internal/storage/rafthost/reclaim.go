package rafthost

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

// The state is rewritten once this fraction of it is deleted.
const (
	garbageDivisor       = 4
	urgentGarbageDivisor = 16
	// minGarbageSize, in bytes, prevents the rewrite of a small state while space is not short.
	minGarbageSize = 32 << 20
	// fullGarbageDivisor divides the reserve step to give the garbage that a full disk tolerates, however large the state is.
	fullGarbageDivisor = 8
	// compactionSizeDivisor divides the reserve step to give the size of the tables that one compaction covers.
	compactionSizeDivisor = 8
)

// ReclaimSpace gives back the space of deleted keys. Pebble drops them only when later writes cause a compaction, and an idle
// or full disk has none. A compaction frees its input only at its end, so each covers a small range. It must not overlap or follow Close.
func (host *Host) ReclaimSpace(ctx context.Context, space disk.Space) {
	state := host.store.state
	tables := state.Metrics().Table
	toleratedSize := max(tables.Local.LiveSize/garbageDivisor, minGarbageSize)
	if space.IsShort() {
		toleratedSize = min(tables.Local.LiveSize/urgentGarbageDivisor, uint64(space.GetReserveStep()))
	}
	if space.IsFullFor(disk.PurposeGrowth) {
		toleratedSize = min(toleratedSize, uint64(space.GetReserveStep()/fullGarbageDivisor))
	}
	if tables.Garbage.PointDeletionsBytesEstimate+tables.Garbage.RangeDeletionsBytesEstimate <= toleratedSize {
		return
	}
	levels, err := state.SSTables()
	if err != nil {
		host.config.Logger.Warn("listing the tables of the metadata store failed", "error", err)
		return
	}
	for _, span := range splitKeySpace(slices.Concat(levels...), uint64(space.GetReserveStep()/compactionSizeDivisor)) {
		err := state.Compact(ctx, span.Start, span.End, false)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			host.store.backgroundErrorLog.Do(func() { host.config.Logger.Warn("compacting the metadata store failed", "error", err) })
		}
	}
}

// splitKeySpace returns ranges that cover all groups, and in each of which about spanSize bytes of tables end. It reorders tables.
func splitKeySpace(tables []pebble.SSTableInfo, spanSize uint64) (spans []pebble.KeyRange) {
	slices.SortFunc(tables, func(left, right pebble.SSTableInfo) int {
		return bytes.Compare(left.Largest.UserKey, right.Largest.UserKey)
	})
	start, last, size := getStateSpan(0).Start, getStateSpan(raftgroup.ControlGroup).End, uint64(0)
	for _, table := range tables {
		end := table.Largest.UserKey
		if size += table.Size; size >= spanSize && bytes.Compare(start, end) < 0 && bytes.Compare(end, last) < 0 {
			// Compact includes the end of its range, so the next one starts after that key.
			spans, start, size = append(spans, pebble.KeyRange{Start: start, End: end}), append(slices.Clip(end), 0), 0
		}
	}
	return append(spans, pebble.KeyRange{Start: start, End: last})
}

// ForecastSpace returns what space will be once the stores are flushed, and the running compactions have freed as much as they wrote.
// It is accurate only while space is short. It may wait for the disk, and must not overlap or follow Close.
func (host *Host) ForecastSpace(space disk.Space) disk.Space {
	store := host.store
	space.AvailableBytes += store.state.Metrics().Compact.InProgressBytes + store.log.Metrics().Compact.InProgressBytes - store.unflushedSize.Load()
	return space
}
