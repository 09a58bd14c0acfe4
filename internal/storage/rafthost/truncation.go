package rafthost

import (
	"context"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/raftgrouppb"
	"github.com/kivane/kivo/internal/storage/disk"
	"github.com/kivane/kivo/internal/storage/raftgroup"
)

const (
	truncationInterval = time.Second
	// maxUnflushedEntryCount bounds the entries that a restart applies again. Flushing
	// by time alone would make an idle volume compact its base level over and over.
	maxUnflushedEntryCount = 100000
	// maxUnflushedGroupEntryCount is the same for one group, which applies on one core. That
	// should take no longer than the region leases, for which a restarted shard waits anyway.
	maxUnflushedGroupEntryCount = 30000
	// While space is short, both stores are flushed at urgentFlushInterval, and once the reserve step divided by unflushedSizeDivisor
	// has been written. The free space then shows what has been admitted, and the logs hold little that a restart needs.
	urgentFlushInterval  = 10 * time.Second
	unflushedSizeDivisor = 16
	// minLogSizeDivisor divides the reserve step to give LogSpace.MinSize.
	minLogSizeDivisor = 4
)

// runTruncation flushes the state, and tells the event loop how far each
// group's state is durable. It waits for the disk, so it has its own goroutine.
func (host *Host) runTruncation(ctx context.Context) {
	ticker := time.NewTicker(truncationInterval)
	defer ticker.Stop()
	flushTime := time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		space, unflushedCount := host.store.measureSpace(), uint64(0)
		isUrgent := space.IsShort() &&
			(time.Since(flushTime) >= urgentFlushInterval || host.store.unflushedSize.Load() > space.GetReserveStep()/unflushedSizeDivisor)
		isFlushDue := isUrgent || time.Since(flushTime) >= host.config.Limits.FlushInterval
		durableStates := make(map[raftgroup.GroupID]*raftgrouppb.AppliedState)
		for _, status := range host.GetStatus().Groups {
			durable := host.store.readAppliedState(status.ID, true)
			groupCount := status.AppliedIndex - min(durable.Index, status.AppliedIndex)
			unflushedCount += groupCount
			isFlushDue = isFlushDue || groupCount > maxUnflushedGroupEntryCount || unflushedCount > maxUnflushedEntryCount
			durableStates[status.ID] = durable
		}
		logSpace := raftgroup.LogSpace{FreeSize: space.GetFreeBytes(disk.PurposeSpareCopy), MinSize: space.GetReserveStep() / minLogSizeDivisor}
		host.events.push(func(now time.Time) { host.node.TruncateLogs(now, durableStates, logSpace) })
		if isUrgent {
			// Pebble deletes the tables of truncated entries only once their tombstones are flushed.
			_, err := host.store.log.AsyncFlush()
			host.store.check(err)
		}
		if isFlushDue {
			flushedSize := host.store.unflushedSize.Load()
			host.store.flushState(ctx)
			host.store.unflushedSize.Add(-flushedSize)
			flushTime = time.Now()
			host.removeQuarantineIfRebuilt()
		}
	}
}

// removeQuarantineIfRebuilt deletes the corrupt stores of an earlier boot once nothing depends on them.
func (host *Host) removeQuarantineIfRebuilt() {
	status := host.GetStatus()
	if !status.IsDiskValidated || slices.ContainsFunc(status.Groups, func(group raftgroup.GroupStatus) bool { return !group.IsCaughtUp }) {
		return
	}
	if err := host.config.FileSystem.RemoveAll(host.store.getPath(quarantineDirectoryName)); err != nil {
		host.config.Logger.Warn("cannot remove the quarantined metadata store", "error", err)
	}
}
