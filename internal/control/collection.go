package control

import (
	"context"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

// successorGracePeriod is how long rounds wait for the client of an expired
// session to open a new one and report the files that it still has open.
const successorGracePeriod = 30 * time.Second

// collector runs one collection round at a time. Callers that arrive during a round share the next.
type collector struct {
	current, next *round
	// graceDeadlines holds the expired sessions that may still get a successor.
	// A deadline is zero until the session has been removed.
	graceDeadlines map[volume.SessionID]time.Time
}

type round struct {
	// id is random, so that a report for another leader's round matches none of this one's.
	id uint64
	// pending holds the sessions that must still report.
	pending map[volume.SessionID]bool
	// lastSession is the newest session that the round has considered.
	lastSession uint64
	// openInodes is immutable once done is closed.
	openInodes map[volume.InodeID]bool
	done       chan struct{}
}

func newCollector() collector {
	return collector{graceDeadlines: make(map[volume.SessionID]time.Time)}
}

// requestRound returns a round that has not started yet.
func (collector *collector) requestRound() *round {
	if collector.next == nil {
		collector.next = &round{
			id: rand.Uint64() | 1, pending: make(map[volume.SessionID]bool),
			openInodes: make(map[volume.InodeID]bool), done: make(chan struct{}),
		}
	}
	return collector.next
}

func (collector *collector) expectSuccessor(id volume.SessionID) {
	collector.graceDeadlines[id] = time.Time{}
}

// acceptReport returns the round that still awaits a report of the session, or 0.
func (collector *collector) acceptReport(id volume.SessionID, report *controlpb.OpenInodeReport) uint64 {
	current := collector.current
	if current == nil || !current.pending[id] {
		return 0
	}
	if report.GetRound() != current.id {
		return current.id
	}
	delete(current.pending, id)
	for _, inode := range report.GetInodes() {
		current.openInodes[volume.InodeID(inode)] = true
	}
	return 0
}

// advanceRound ends the current round if nobody owes a report, and then starts the next.
func (collector *collector) advanceRound(state *state, now time.Time) {
	for id, deadline := range collector.graceDeadlines {
		if deadline.IsZero() && state.sessions[id] == nil {
			collector.graceDeadlines[id] = now.Add(successorGracePeriod)
		} else if !deadline.IsZero() && now.After(deadline) {
			delete(collector.graceDeadlines, id)
		}
	}
	for id, record := range state.sessions {
		previous := volume.SessionID(record.GetOpening().GetPrevious())
		delete(collector.graceDeadlines, previous)
		// A successor inherits open files. Any other new session cannot open what was unlinked before the round.
		if current := collector.current; current != nil && previous != 0 && uint64(id) > current.lastSession {
			current.pending[id] = true
		}
	}

	if current := collector.current; current != nil {
		current.lastSession = state.shared.GetLastSession()
		maps.DeleteFunc(current.pending, func(id volume.SessionID, _ bool) bool {
			_, isInGracePeriod := collector.graceDeadlines[id]
			return state.sessions[id] == nil && !isInGracePeriod
		})
		if len(current.pending) > 0 {
			return
		}
		close(current.done)
	}
	if collector.current, collector.next = collector.next, nil; collector.current != nil {
		collector.current.lastSession = state.shared.GetLastSession()
		for id := range state.sessions {
			collector.current.pending[id] = true
		}
		for id := range collector.graceDeadlines {
			collector.current.pending[id] = true
		}
	}
}

func (leader *leader) collectOpenInodes(ctx context.Context, shard volume.ShardID) (*controlpb.CollectResponse, error) {
	// The round must know every session that was opened before the call.
	if err := leader.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	leader.replica.mu.Lock()
	round := leader.collector.requestRound()
	leader.replica.mu.Unlock()
	select {
	case <-round.done:
	case <-leader.ctx.Done():
		return nil, errNotLeader
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	response := &controlpb.CollectResponse{}
	for inode := range round.openInodes {
		if inode.Shard() == shard {
			response.Inodes = append(response.Inodes, uint64(inode))
		}
	}
	return response, nil
}
