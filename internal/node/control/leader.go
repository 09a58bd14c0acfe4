package control

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// expiryDelay is the session term plus the same relative clock margin as a lease has.
	expiryDelay = volume.SessionTerm + volume.SessionTerm/(volume.LeaseTerm/volume.LeaseMargin)
	// revokedExpiryDelay is expiryDelay for a session whose certificate is no longer accepted.
	revokedExpiryDelay = volume.RevocationTerm + volume.RevocationTerm/(volume.LeaseTerm/volume.LeaseMargin)
	// maintenanceInterval is the period of the checks for expiry and for the end of a collection round.
	maintenanceInterval = 250 * time.Millisecond
	// maxEndingBatchSize bounds the sessions that one entry fences or purges.
	maxEndingBatchSize = 256
)

var errNotLeader = errors.New("this node does not lead the control log")

// leader is the soft state of one term of leadership.
//
// A client may assume that its session lives for SessionTerm after it sent an
// acknowledged renewal, or for RevocationTerm if it has declared that. Three rules keep that true. A leader acknowledges a renewal
// only once its entry has committed in its own term, and every replica restarts the
// session's timer when it applies that entry. A leader reads the timers only after
// it has applied all entries of earlier terms. And an expiry applies only in the term
// of the leader that decided it, which acknowledges no renewal from then on.
//
// The replica's mutex guards isExpired, builds, loads and collector.
type leader struct {
	replica    *replica
	term       uint64
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	isExpired map[volume.SessionID]bool
	builds    map[volume.SessionID]*controlpb.ClientBuild
	loads     map[volume.SessionID]*controlpb.ClientLoad
	collector collector
	snapshots *snapshotCoordinator
}

func startLeader(replica *replica, term uint64) *leader {
	started := &leader{replica: replica, term: term, isExpired: make(map[volume.SessionID]bool)}
	started.builds = make(map[volume.SessionID]*controlpb.ClientBuild)
	started.loads = make(map[volume.SessionID]*controlpb.ClientLoad)
	started.ctx, started.cancel = context.WithCancel(context.Background())
	started.snapshots = newSnapshotCoordinator(started)
	started.goroutines.Go(started.snapshots.run)
	started.goroutines.Go(started.snapshots.runSchedules)
	started.goroutines.Go(started.expireSessions)
	started.goroutines.Go(started.removeEndingSessions)
	started.goroutines.Go(started.evictReadOnlyBlockers)
	started.goroutines.Go(started.runRounds)
	started.goroutines.Go(started.activateVersions)
	started.goroutines.Go(started.coordinateTenants)
	return started
}

func (leader *leader) stop() {
	leader.cancel()
	leader.goroutines.Wait()
}

// confirmLeadership returns once the state reflects every entry committed before the call.
func (leader *leader) confirmLeadership(ctx context.Context) error {
	if _, err := leader.replica.group.ReadIndex(ctx); err != nil {
		return err
	}
	return leader.checkRole()
}

func (leader *leader) checkRole() error {
	if role := leader.replica.group.GetRole(); !role.IsLeader || role.Term != leader.term {
		return errNotLeader
	}
	return nil
}

func (leader *leader) renewSessions(ctx context.Context, batch *controlpb.RenewalBatch) (*controlpb.RenewalBatchResult, error) {
	command := &controlpb.RenewCommand{}
	for _, renewal := range batch.GetRenewals() {
		command.Sessions = append(command.Sessions, renewal.GetSession())
	}
	committed, err := leader.replica.commitCommand(ctx, &controlpb.Command{Kind: &controlpb.Command_Renew{Renew: command}})
	if err != nil {
		return nil, err
	}
	if err := leader.checkRole(); err != nil {
		return nil, err
	}
	leader.replica.mu.Lock()
	defer leader.replica.mu.Unlock()
	response := &controlpb.RenewalBatchResult{}
	for _, renewal := range batch.GetRenewals() {
		id, result := volume.SessionID(renewal.GetSession()), &controlpb.RenewalResult{Position: committed.GetPosition()}
		if state := leader.replica.mu.state; state.isLive(renewal.GetSession()) && state.hasPosition(renewal.GetPosition()) && !leader.isExpired[id] {
			result.IsRenewed, result.CollectionRound = true, leader.collector.acceptReport(id, renewal.GetReport())
			result.ActiveVersion, leader.builds[id] = committed.GetActiveVersion(), cmp.Or(renewal.GetBuild(), leader.builds[id])
			leader.loads[id] = renewal.GetLoad()
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func (leader *leader) listSessions(ctx context.Context) (*controlpb.ListSessionsResponse, error) {
	if err := leader.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	leader.replica.mu.Lock()
	defer leader.replica.mu.Unlock()
	state := leader.replica.mu.state
	response := &controlpb.ListSessionsResponse{LastSession: state.shared.GetLastSession()}
	if queue := state.shared.GetMoveQueue(); len(queue) > 0 {
		response.MoveLockHolder = queue[0].GetSession()
	}
	for id, record := range state.sessions {
		idleDuration := leader.replica.mu.timers.getIdleDuration(id)
		record = record.CloneVT()
		record.Opening.Nonce = 0 // It would yield the session's token.
		session := &controlpb.SessionStatus{Record: record, IdleNanoseconds: int64(idleDuration), Build: leader.builds[id]}
		if idleDuration < volume.SessionTerm/2 {
			session.Load = leader.loads[id]
		}
		response.Sessions = append(response.Sessions, session)
	}
	slices.SortFunc(response.Sessions, func(left, right *controlpb.SessionStatus) int {
		return cmp.Compare(left.GetRecord().GetId(), right.GetRecord().GetId())
	})
	return response, nil
}

func (leader *leader) expireSessions() {
	for leader.confirmLeadership(leader.ctx) != nil {
		if wait.Sleep(leader.ctx, retryInterval) != nil {
			return
		}
	}
	for wait.Sleep(leader.ctx, maintenanceInterval) == nil {
		overdue := leader.markOverdueSessions()
		if len(overdue) == 0 {
			continue
		}
		command := &controlpb.Command{Kind: &controlpb.Command_Expire{Expire: &controlpb.ExpireCommand{Term: leader.term, Sessions: overdue}}}
		// The sessions stay overdue after a failure, so the next iteration repeats the command.
		_, _ = leader.replica.commitCommand(leader.ctx, command)
	}
}

func (leader *leader) markOverdueSessions() (overdue []uint64) {
	leader.replica.mu.Lock()
	defer leader.replica.mu.Unlock()
	state, service := leader.replica.mu.state, leader.replica.service
	maps.DeleteFunc(leader.isExpired, func(id volume.SessionID, _ bool) bool { return state.sessions[id] == nil })
	maps.DeleteFunc(leader.builds, func(id volume.SessionID, _ *controlpb.ClientBuild) bool { return state.sessions[id] == nil })
	maps.DeleteFunc(leader.loads, func(id volume.SessionID, _ *controlpb.ClientLoad) bool { return state.sessions[id] == nil })
	for id, record := range state.sessions {
		if isEnding(record) || !leader.isExpired[id] && leader.replica.mu.timers.getIdleDuration(id) < state.getExpiryDelay(record) {
			continue
		}
		overdue = append(overdue, uint64(id))
		if !leader.isExpired[id] {
			leader.isExpired[id] = true
			client := record.GetOpening().GetClient()
			service.metrics.expiries.Inc()
			service.config.Logger.Warn("session expired", "session", id, "host", string(client.GetHostName()), "mount", string(client.GetMountName()))
		}
	}
	return overdue
}

// removeEndingSessions fences sessions in every shard before it purges them in
// any, because a lock in one shard often guards a file in another.
func (leader *leader) removeEndingSessions() {
	shards := leader.replica.service.config.Shards
	for {
		ending := leader.waitForEndingSessions()
		if ending == nil {
			return
		}
		fence := func(ctx context.Context, shard volume.ShardID) error { return shards.FenceSessions(ctx, shard, ending) }
		purge := func(ctx context.Context, shard volume.ShardID) error { return shards.PurgeSessions(ctx, shard, ending) }
		if !leader.runInEveryShard("fence sessions", fence) || !leader.runInEveryShard("purge sessions", purge) {
			return
		}
		removal := &controlpb.RemoveCommand{}
		for _, id := range ending {
			removal.Sessions = append(removal.Sessions, uint64(id))
		}
		if _, err := leader.replica.commitCommand(leader.ctx, &controlpb.Command{Kind: &controlpb.Command_Remove{Remove: removal}}); err != nil {
			_ = wait.Sleep(leader.ctx, retryInterval)
		}
	}
}

// waitForEndingSessions returns the oldest ending sessions, or nil when leadership has ended.
func (leader *leader) waitForEndingSessions() (ending []volume.SessionID) {
	err := leader.replica.waitForState(leader.ctx, func(state *state) bool {
		for id, record := range state.sessions {
			if isEnding(record) {
				ending = append(ending, id)
			}
		}
		return len(ending) > 0
	})
	if err != nil {
		return nil
	}
	slices.Sort(ending)
	return ending[:min(len(ending), maxEndingBatchSize)]
}

// runInEveryShard retries step until it has succeeded in all shards. It returns false when leadership has ended.
func (leader *leader) runInEveryShard(stepName string, step func(context.Context, volume.ShardID) error) bool {
	config := leader.replica.service.config
	var steps sync.WaitGroup
	for shard := range volume.ShardID(len(config.ClusterMap.Get().GetShards())) {
		steps.Go(func() {
			for attempt := 0; leader.ctx.Err() == nil; attempt++ {
				ctx, cancel := context.WithTimeout(leader.ctx, shardAttemptTimeout)
				err := step(ctx, shard)
				cancel()
				if err == nil {
					return
				}
				if attempt == shardWarningAttempt {
					config.Logger.Warn("the control leader waits for a shard", "step", stepName, "shard", shard, "error", err)
				}
				_ = wait.Sleep(leader.ctx, retryInterval)
			}
		})
	}
	steps.Wait()
	return leader.ctx.Err() == nil
}
