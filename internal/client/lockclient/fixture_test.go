package lockclient

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/shard/shardstate/lock"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const oneWayDelay = 20 * time.Millisecond

var (
	testTarget = Target{Inode: 7, Kind: metapb.LockKind_LOCK_KIND_RECORD}
	exclusive  = lockrange.WholeFile(lockrange.Exclusive)
	shared     = lockrange.WholeFile(lockrange.Shared)
)

// fakeShard runs the real lock tables behind a network that delays and reorders messages, and loses events.
type fakeShard struct {
	t             *testing.T
	maxJitter     time.Duration
	eventLossRate float64

	mu             sync.Mutex
	random         *rand.Rand
	store          *kv.Memory
	sessions       []*fakeSession
	operationCount int
	// isApplied is indexed by sequence, which is unique across sessions here.
	isApplied map[uint64]bool
}

type fakeSession struct {
	shard           *fakeShard
	manager         *Manager
	id              volume.SessionID
	ctx             context.Context
	end             context.CancelCauseFunc
	followsEviction bool
	// ignoresEvents is guarded by the shard's mutex.
	ignoresEvents bool
}

func newFakeShard(t *testing.T, seed uint64) *fakeShard {
	return &fakeShard{t: t, random: rand.New(rand.NewPCG(seed, 0)), store: kv.NewMemory(), isApplied: map[uint64]bool{0: true}}
}

func (shard *fakeShard) newClient() *fakeSession {
	return shard.newCommittingClient(func(time.Time) {})
}

func (shard *fakeShard) newCommittingClient(commitChanges func(cutoff time.Time)) *fakeSession {
	manager := NewManager(Config{
		CommitChanges: commitChanges, ListOpenInodes: func() []volume.InodeID { return []volume.InodeID{testTarget.Inode} },
		Leases: writelease.NewManager(writelease.Config{}), Logger: slog.New(slog.DiscardHandler),
	})
	shard.t.Cleanup(manager.Close)
	return shard.openSession(manager, false)
}

func (shard *fakeShard) openSession(manager *Manager, followsEviction bool) *fakeSession {
	shard.mu.Lock()
	session := &fakeSession{shard: shard, manager: manager, id: volume.SessionID(len(shard.sessions) + 1), followsEviction: followsEviction}
	session.ctx, session.end = context.WithCancelCause(context.Background())
	shard.sessions = append(shard.sessions, session)
	shard.mu.Unlock()
	manager.AdoptSession(session)
	return session
}

func (shard *fakeShard) getOperationCount() int {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	return shard.operationCount
}

func (shard *fakeShard) deliverLocked(deliver func()) {
	time.AfterFunc(oneWayDelay+time.Duration(shard.random.Int64N(int64(shard.maxJitter)+1)), deliver)
}

func (shard *fakeShard) notifyLocked(id volume.SessionID, event *metapb.LockEvent) {
	if session := shard.sessions[id-1]; !session.ignoresEvents && shard.random.Float64() >= shard.eventLossRate {
		shard.deliverLocked(func() {
			if session.Err() == nil {
				session.manager.HandleEvent(event)
			}
		})
	}
}

func (session *fakeSession) ID() volume.SessionID   { return session.id }
func (session *fakeSession) Err() error             { return context.Cause(session.ctx) }
func (session *fakeSession) Done() <-chan struct{}  { return session.ctx.Done() }
func (session *fakeSession) IsRenewalOverdue() bool { return false }

func (session *fakeSession) FollowsEviction() bool { return session.followsEviction }

func (*fakeSession) Lease(volume.ShardID) *router.Lease { return nil }

func (session *fakeSession) Submit(_ volume.ShardID, operation *metapb.Operation, callback func(router.Reply)) (uint64, error) {
	shard := session.shard
	shard.mu.Lock()
	defer shard.mu.Unlock()
	shard.operationCount++
	operation.Sequence = uint64(shard.operationCount)
	var apply func()
	apply = func() {
		shard.mu.Lock()
		defer shard.mu.Unlock()
		if !shard.isApplied[operation.GetPredecessor()] {
			shard.deliverLocked(apply)
			return
		}
		shard.isApplied[operation.GetSequence()] = true
		reply := router.Reply{Err: session.Err()}
		if reply.Err == nil {
			result := lock.Apply(lock.Context{
				Version: volume.LatestClusterVersion, HasInode: func(volume.InodeID) bool { return true }, Notify: shard.notifyLocked,
			}, shard.store, session.id, operation.GetLock())
			reply.Response = &metapb.Response{Result: &metapb.OperationResult{Lock: result}}
		}
		shard.deliverLocked(func() { callback(reply) })
	}
	shard.deliverLocked(apply)
	return operation.GetSequence(), nil
}

func (session *fakeSession) expire() {
	session.end(router.ErrSessionEnded)
	session.shard.mu.Lock()
	defer session.shard.mu.Unlock()
	lock.PurgeSession(lock.Context{Version: volume.LatestClusterVersion, Notify: session.shard.notifyLocked}, session.shard.store, session.id)
}

func (session *fakeSession) lock(ctx context.Context, ownerID uint64, bytes lockrange.Range) error {
	return session.manager.Acquire(ctx, session, testTarget, Owner{ID: ownerID, PID: uint32(ownerID), Descriptor: ownerID}, bytes, true)
}

func (session *fakeSession) tryLock(ownerID uint64, bytes lockrange.Range) error {
	return session.manager.Acquire(context.Background(), session, testTarget, Owner{ID: ownerID, Descriptor: ownerID}, bytes, false)
}

func (session *fakeSession) unlock(ownerID uint64) {
	session.manager.ReleaseDescriptor(testTarget.Inode, ownerID, testTarget.Kind)
}
