package control

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// successorGracePeriod is how long rounds wait for the client of an expired
	// session to open a new one and report the files that it still has open.
	successorGracePeriod = 30 * time.Second
	// maxWaveCount bounds the waves of a round, so that a client whose sessions keep failing cannot stop collection.
	maxWaveCount = 3
	// maxCandidateCount bounds the memory of a round, which one call can exceed by its own candidates. Further calls wait for a later round.
	maxCandidateCount = 1 << 20
)

// collector runs one collection round at a time. Callers that arrive during a round share the next.
type collector struct {
	current, next *round
	// graceDeadlines holds the departed sessions. A new leader restarts their periods.
	graceDeadlines map[volume.SessionID]time.Time
}

// round asks sessions for their open inodes, in waves. The first wave holds all sessions at its start. Later ones cannot
// open what was unlinked before the round, but may inherit it: from an expired session, or from a mount's previous
// daemon, which the log cannot tell. So when a session is gone without a report, all newer ones form the next wave.
// That leaves out those which have stated that they inherit nothing: they have neither way to hold a candidate.
type round struct {
	// id is random, so that a report for another leader's round matches none of this one's.
	id uint64
	// pending maps each session that must still report to its wave, from 1.
	pending map[volume.SessionID]int
	// lastSession is the newest session of any wave.
	lastSession volume.SessionID
	// isExempt holds newer sessions that inherit no inodes. The state has no such record of a departed session.
	isExempt map[volume.SessionID]bool
	// isOpen has a key for each candidate. It is immutable once done is closed.
	isOpen map[uint64]bool
	done   chan struct{}
	// candidates holds the keys of isOpen in ascending order, once the round has started.
	candidates []uint64
}

// requestRound returns a round for candidates that has not started yet, or nil if that round is full.
func (collector *collector) requestRound(candidates []uint64) *round {
	if collector.next == nil {
		collector.next = &round{
			id: rand.Uint64() | 1, pending: make(map[volume.SessionID]int), isExempt: make(map[volume.SessionID]bool),
			isOpen: make(map[uint64]bool), done: make(chan struct{}),
		}
	}
	if len(collector.next.isOpen) >= maxCandidateCount {
		return nil
	}
	for _, inode := range candidates {
		collector.next.isOpen[inode] = false
	}
	return collector.next
}

// acceptReport returns the round that still awaits a report of the session, or 0.
func (collector *collector) acceptReport(id volume.SessionID, report *controlpb.OpenInodeReport) uint64 {
	current := collector.current
	if current == nil || current.pending[id] == 0 {
		return 0
	}
	if report.GetRound() != current.id {
		return current.id
	}
	for _, inode := range report.GetInodes() {
		if _, isCandidate := current.isOpen[inode]; isCandidate {
			current.isOpen[inode] = true
		}
	}
	if report.GetHasMore() {
		return current.id
	}
	delete(current.pending, id)
	return 0
}

// advanceRound ends the current round if no report is outstanding, and then starts the
// next. It returns the departed sessions whose grace period is over.
func (collector *collector) advanceRound(state *state, now time.Time) (expired []uint64) {
	deadlines := make(map[volume.SessionID]time.Time)
	for _, id := range state.shared.GetDepartedSessions() {
		deadline, isKnown := collector.graceDeadlines[volume.SessionID(id)]
		if !isKnown {
			deadline = now.Add(successorGracePeriod)
		} else if now.After(deadline) {
			expired = append(expired, id)
		}
		deadlines[volume.SessionID(id)] = deadline
	}
	collector.graceDeadlines = deadlines

	if current := collector.current; current != nil {
		for id, record := range state.sessions {
			if id > current.lastSession && record.GetOpening().GetInheritsNoInodes() {
				current.isExempt[id] = true
			}
		}
		nextWave := maxWaveCount + 1
		for id, wave := range current.pending {
			if _, isDeparted := deadlines[id]; state.sessions[id] == nil && !isDeparted {
				delete(current.pending, id)
				nextWave = min(nextWave, wave+1)
			}
		}
		if nextWave <= maxWaveCount {
			current.addWave(state, nextWave)
		}
		if len(current.pending) > 0 {
			return expired
		}
		close(current.done)
	}
	if collector.current, collector.next = collector.next, nil; collector.current != nil {
		collector.current.candidates = slices.Sorted(maps.Keys(collector.current.isOpen))
		collector.current.addWave(state, 1)
	}
	return expired
}

// addWave awaits the sessions, departed or not, that are in no wave yet and not exempt.
func (round *round) addWave(state *state, wave int) {
	add := func(id volume.SessionID) {
		if id > round.lastSession && !round.isExempt[id] {
			round.pending[id] = wave
		}
	}
	for id := range state.sessions {
		add(id)
	}
	for _, id := range state.shared.GetDepartedSessions() {
		add(volume.SessionID(id))
	}
	round.lastSession = volume.SessionID(state.shared.GetLastSession())
}

func (leader *leader) runRounds() {
	for wait.Sleep(leader.ctx, maintenanceInterval) == nil {
		leader.replica.mu.Lock()
		expired := leader.collector.advanceRound(leader.replica.mu.state, time.Now())
		leader.replica.mu.Unlock()
		if len(expired) > 0 {
			command := &controlpb.Command{Kind: &controlpb.Command_Forget{Forget: &controlpb.ForgetCommand{Sessions: expired}}}
			// The sessions stay departed after a failure, so the next iteration repeats the command.
			_, _ = leader.replica.commitCommand(leader.ctx, command)
		}
	}
}

func (leader *leader) collectOpenInodes(ctx context.Context, candidates []uint64) (*controlpb.CollectResponse, error) {
	// The round must know every session that was opened before the call.
	if err := leader.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	requestRound := func() *round {
		leader.replica.mu.Lock()
		defer leader.replica.mu.Unlock()
		return leader.collector.requestRound(candidates)
	}
	round := requestRound()
	for ; round == nil; round = requestRound() {
		if err := wait.Sleep(ctx, maintenanceInterval); err != nil {
			return nil, err
		}
		if leader.ctx.Err() != nil {
			return nil, errNotLeader
		}
	}
	select {
	case <-round.done:
	case <-leader.ctx.Done():
		return nil, errNotLeader
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	response := &controlpb.CollectResponse{}
	for _, inode := range candidates {
		if round.isOpen[inode] {
			response.Inodes = append(response.Inodes, inode)
		}
	}
	return response, nil
}
