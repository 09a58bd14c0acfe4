package control

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// blockerScanInterval is the time between two searches for read-only sessions that block a writer. Each takes one entry in every shard.
	blockerScanInterval = 3 * time.Second
	// maxBlockerCount bounds the answer of one shard. The others follow once these have been evicted, or block nothing.
	maxBlockerCount = 16 << 10
)

// blockedRequest is a writer's request and one read-only session that blocks it.
type blockedRequest struct{ blocker, waiterSession, requestID uint64 }

// evictReadOnlyBlockers ends each read-only session that keeps a writer from a lock for volume.ReadOnlyLockTerm.
// Only the end of its session can take a lock from a client without a second holder.
func (leader *leader) evictReadOnlyBlockers() {
	var startTimes map[blockedRequest]time.Time
	for wait.Sleep(leader.ctx, blockerScanInterval) == nil {
		sessions, blockers := leader.listReadOnlySessions(), []*metapb.ReadOnlyBlocker(nil)
		scanTime := time.Now()
		if len(sessions) > 0 {
			blockers = leader.listReadOnlyBlockers()
		}
		previousTimes := startTimes
		startTimes = make(map[blockedRequest]time.Time)
		var evictions sync.WaitGroup
		for _, blocker := range blockers {
			request := blockedRequest{blocker.GetSession(), blocker.GetWaiterSession(), blocker.GetRequestId()}
			if startTimes[request] = previousTimes[request]; startTimes[request].IsZero() {
				startTimes[request] = time.Now()
			}
			if sessions[request.blocker] && (blocker.GetIsOverdue() || scanTime.Sub(startTimes[request]) >= volume.ReadOnlyLockTerm) {
				delete(sessions, request.blocker)
				evictions.Go(func() { leader.evictBlocker(blocker) })
			}
		}
		evictions.Wait()
	}
}

func (leader *leader) evictBlocker(blocker *metapb.ReadOnlyBlocker) {
	leader.replica.service.config.Logger.Warn("evicting a read-only session whose lock has kept a writer out",
		"session", blocker.GetSession(), "inode", volume.InodeID(blocker.GetInode()), "term", volume.ReadOnlyLockTerm)
	// After a failure, the next scan finds the session again.
	_, _ = leader.replica.commitCommand(leader.ctx, &controlpb.Command{Kind: &controlpb.Command_EvictSession{EvictSession: blocker.GetSession()}})
}

// listReadOnlySessions returns the live ones, or none while the shards do not list blockers.
func (leader *leader) listReadOnlySessions() map[uint64]bool {
	leader.replica.mu.Lock()
	defer leader.replica.mu.Unlock()
	state, sessions := leader.replica.mu.state, map[uint64]bool{}
	if !state.getActiveVersion().BoundsReadOnlyLocks() {
		return nil
	}
	for id, record := range state.sessions {
		if record.GetOpening().GetCaller().GetIsReadOnly() && state.isLive(uint64(id)) {
			sessions[uint64(id)] = true
		}
	}
	return sessions
}

// listReadOnlyBlockers omits the shards that do not answer. Their writers' terms begin again.
func (leader *leader) listReadOnlyBlockers() []*metapb.ReadOnlyBlocker {
	service := leader.replica.service
	ctx, cancel := context.WithTimeout(leader.ctx, 2*shardAttemptTimeout)
	defer cancel()
	listings := make([][]*metapb.ReadOnlyBlocker, len(service.config.ClusterMap.Get().GetShards()))
	var calls sync.WaitGroup
	for shard := range listings {
		calls.Go(func() {
			response, _ := service.listShardLocks(ctx, &controlpb.ShardRequest{Shard: uint32(shard), ListsReadOnlyBlockers: true})
			listings[shard] = response.GetReadOnlyBlockers()
		})
	}
	calls.Wait()
	return slices.Concat(listings...)
}
