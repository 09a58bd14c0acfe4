package lockclient

import (
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// enrollment is the session's right to lock files of one shard under write leases.
//
// If the replica that granted those leases fails, the log cannot know which files are locked, and grants nothing in its
// directories until each enrolled session has withdrawn. So the client withdraws when it loses its lease from that replica.
type enrollment struct {
	shard volume.ShardID
	term  *router.Lease
	// index is that of the entry that enrolled the session with the replica of term, or 0.
	index uint64
	// isStale is set if the log has an enrollment with another generation.
	isStale bool
	// useCount counts the local grants and the unanswered operations that may enroll. The withdrawal follows them all.
	useCount      int
	isWithdrawing bool
}

func (enrollment *enrollment) isEnding() bool { return enrollment.isStale || enrollment.term.IsVoid() }

// isUsable accepts nil.
func (enrollment *enrollment) isUsable() bool {
	return enrollment != nil && enrollment.index != 0 && !enrollment.isEnding()
}

// startEnrollingLocked returns one use of the enrollment that operation may begin, or nil if it must not.
func (manager *Manager) startEnrollingLocked(table *table, operation *metapb.LockOperation) *enrollment {
	if table.isMapping() || len(operation.GetRequests()) == 0 {
		return nil
	}
	shard := table.target.Inode.Shard()
	started := manager.mu.enrollments[shard]
	if started == nil {
		started = &enrollment{shard: shard, term: manager.mu.session.Lease(shard)}
	}
	if started.isEnding() {
		return nil
	}
	manager.mu.enrollments[shard], operation.MayEnroll = started, true
	started.useCount++
	return started
}

// finishEnrollingLocked takes the result, which may be nil, of an operation that startEnrollingLocked has marked.
func (manager *Manager) finishEnrollingLocked(started *enrollment, result *metapb.LockResult) {
	if result.GetEnrollmentIndex() != 0 {
		started.index = result.GetEnrollmentIndex()
	} else if result.GetIsEnrolled() {
		started.isStale = true
	}
	started.useCount--
	manager.withdrawIfDueLocked(started)
}

// HandleVoid implements a part of router.Listener.OnLeaseVoided.
func (manager *Manager) HandleVoid(term *router.Lease) {
	manager.mu.Lock()
	defer manager.mu.Unlock()
	if current := manager.mu.enrollments[term.Shard()]; current != nil {
		manager.withdrawIfDueLocked(current)
	}
}

func (manager *Manager) withdrawIfDueLocked(ending *enrollment) {
	session := manager.mu.session
	if manager.mu.enrollments[ending.shard] != ending || !ending.isEnding() || ending.useCount > 0 || ending.isWithdrawing || session == nil {
		return
	}
	if ending.index == 0 && !ending.isStale {
		delete(manager.mu.enrollments, ending.shard)
		return
	}
	finish := func(err error) {
		manager.mu.Lock()
		defer manager.mu.Unlock()
		if ending.isWithdrawing = false; err == nil {
			ending.index, ending.isStale, ending.term = 0, false, nil
		}
		if session.Err() == nil {
			manager.withdrawIfDueLocked(ending)
		}
	}
	retryLater := func(err error) { time.AfterFunc(pollInterval, func() { finish(err) }) }
	ending.isWithdrawing = true
	operation := &metapb.Operation{Kind: &metapb.Operation_Lock{Lock: &metapb.LockOperation{IsWithdrawal: true}}}
	_, err := session.Submit(ending.shard, operation, func(reply router.Reply) {
		if reply.Err != nil {
			retryLater(reply.Err)
		} else {
			finish(nil)
		}
	})
	if err != nil {
		retryLater(err)
	}
}
