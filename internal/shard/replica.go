// Package shard runs the local replicas of shards. A Replica proposes its clients'
// operations, answers their reads, subleases to them, and holds each answer
// until the changes that it depends on are released. docs/architecture.md describes the protocol.
package shard

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

const tickInterval = 50 * time.Millisecond

// Environment is what a node provides to its replicas.
type Environment struct {
	Region  volume.Region
	Logger  *slog.Logger
	Metrics *Metrics
	// SendProgress delivers progress to the shard's replicas in the other regions. It must not block, and may lose it.
	SendProgress func(progress *metapb.Progress)
	// SendPrefetch delivers request to this region's replica of another shard. It must not block, and may lose it.
	SendPrefetch func(request *metapb.PrefetchRequest)
	// GetNearestRegion returns the region to which the clients of a failed region move.
	GetNearestRegion func(failed volume.Region) volume.Region
	// Fail stops the node because of a state that this release cannot run on.
	Fail func(err error)
}

// Replica is the local replica of one shard. It implements raftgroup.StateMachine.
type Replica struct {
	Environment
	id    volume.ShardID
	group raftgroup.Group
	// incarnation identifies this replica in the log. A restarted one has forgotten
	// its subleases, so it must not continue its predecessor's generation.
	incarnation uint64
	inbox       inbox
	closed      chan struct{}
	done        chan struct{}

	// mu guards the remaining fields. It is held while the store is read, and never while waiting.
	mu sync.Mutex
	// state is nil until Restore, while a snapshot is installed, and after Close.
	state *shardstate.State
	// store is nil when state is.
	store        *kv.Cache
	flush        flushState
	appliedIndex uint64
	appliedTerm  uint64
	role         raftgroup.Role
	isStopping   bool

	proposals     proposalTable
	regionLease   regionLease
	admission     admissionState
	release       releaseState
	progress      progressState
	readBarriers  readBarrierTable
	parked        parkedRequests
	subleases     *lease.Subleases
	writeLeases   *lease.WriteLeases
	rights        rightState
	locks         lockLeaseState
	leasePolicy   *lease.Policy
	attachments   map[volume.SessionID][]*Attachment
	migration     migrationState
	revalidations []*revalidation
	queues        queueListings
	// lastHandoffIndex is the last applied change of a record.
	lastHandoffIndex uint64
	report           reportState
}

// NewReplica starts the replica of group.
func NewReplica(group raftgroup.Group, environment Environment) *Replica {
	replica := &Replica{
		Environment:  environment,
		id:           volume.ShardID(group.ID()),
		group:        group,
		incarnation:  rand.Uint64(),
		inbox:        inbox{signal: make(chan struct{}, 1)},
		closed:       make(chan struct{}),
		done:         make(chan struct{}),
		proposals:    proposalTable{pending: map[uint64]*proposal{}},
		readBarriers: readBarrierTable{byKey: map[volume.Key]readBarrier{}},
		subleases:    lease.NewSubleases(),
		rights:       newRightState(),
		locks:        newLockLeaseState(),
		leasePolicy:  lease.NewPolicy(),
		flush:        newFlushState(),
		attachments:  map[volume.SessionID][]*Attachment{},
	}
	replica.writeLeases = lease.NewWriteLeases(replica.subleases, replica.isTransferConfirmed)
	replica.Logger = environment.Logger.With("shard", replica.id)
	go replica.run()
	return replica
}

// Restore implements raftgroup.StateMachine.
func (replica *Replica) Restore(stored kv.Reader, appliedIndex uint64) {
	store := kv.NewCache(stored, cacheSize)
	state, err := shardstate.Load(replica.id, store)
	if err != nil {
		replica.Fail(err)
		return
	}
	replica.mu.Lock()
	defer replica.mu.Unlock()
	now := time.Now()
	replica.release.restore(replica.getConfirmedIndex(), appliedIndex)
	replica.state, replica.store, replica.appliedIndex = state, store, appliedIndex
	replica.queues = queueListings{}
	replica.refreshResidentRanges()
	replica.regionLease.restartTimers(now)
	// The snapshot does not say which keys changed.
	replica.subleases.RecallAll(lease.Cause{Index: appliedIndex}, now)
	replica.restoreRights(now)
	replica.resendProposals(now)
	replica.maintainRegionLease(now)
	replica.inbox.wake()
}

// Suspend implements raftgroup.StateMachine.
func (replica *Replica) Suspend() {
	replica.Flush()
	replica.mu.Lock()
	defer replica.mu.Unlock()
	replica.state, replica.store = nil, nil
}

// OnRoleChange implements raftgroup.StateMachine.
func (replica *Replica) OnRoleChange(role raftgroup.Role) {
	replica.mu.Lock()
	defer replica.mu.Unlock()
	replica.role = role
	if role.Leader != 0 && replica.state != nil {
		now := time.Now()
		replica.resendProposals(now)
		replica.maintainRegionLease(now)
	}
}

// Close implements raftgroup.StateMachine.
func (replica *Replica) Close() {
	replica.Suspend()
	close(replica.closed)
	<-replica.done
}

// run handles what arrives from callers that must not wait for the mutex, and the timers.
func (replica *Replica) run() {
	defer close(replica.done)
	// The replicas of a node tick together, so their renewals share packets and syncs.
	getTickDelay := func() time.Duration { return tickInterval - time.Duration(time.Now().UnixNano())%tickInterval }
	timer := time.NewTimer(getTickDelay())
	defer timer.Stop()
	for tickCount := 0; ; {
		select {
		case <-replica.closed:
			return
		case <-replica.inbox.signal:
			replica.processInbox()
		case <-timer.C:
			timer.Reset(getTickDelay())
			tickCount++
			replica.tick(tickCount)
		}
	}
}

func (replica *Replica) tick(tickCount int) {
	const ticksPerRelinquish, ticksPerPrune, ticksPerRefresh = 2, 10, 100
	replica.mu.Lock()
	defer replica.mu.Unlock()
	if replica.state == nil {
		return
	}
	now := time.Now()
	replica.expireSubleases(now)
	replica.expireWriteLeases(now)
	replica.yieldDelegations(now)
	replica.maintainRegionLease(now)
	replica.expirePeers(now)
	replica.resendLostProposals(now)
	replica.retryBlockedOperations(now)
	replica.resumeReads(nil, now)
	replica.finishReleased()
	replica.advanceWriteLeases(now)
	replica.sendDueProgress(now)
	replica.observeLag(now)
	replica.admitWaiting(now)
	replica.release.tracker.Prune(func(requirement lease.Requirement) bool { return replica.isMet(requirement, lease.Exemption{}) })
	replica.pruneRights()
	replica.readBarriers.prune(replica.appliedIndex, replica.appliedTerm)
	if tickCount%ticksPerPrune == 0 {
		replica.leasePolicy.Prune(now)
		replica.report.prune(now)
		replica.queues.prune(replica.leasePolicy)
	}
	if tickCount%ticksPerRelinquish == 0 {
		replica.relinquishExcessLeases(now)
	}
	if tickCount%ticksPerRefresh == 0 {
		replica.refreshResidentRanges()
	}
	replica.flushIfDue(now)
}

// isServing reports whether clients should use this replica.
func (replica *Replica) isServing() bool {
	return replica.state != nil && replica.role.IsAssigned && !replica.isStopping
}
