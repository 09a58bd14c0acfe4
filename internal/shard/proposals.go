package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxPendingSize and maxPendingCount bound one replica's unapplied proposals. Optional work past them is skipped.
	maxPendingSize  = 64 << 20
	maxPendingCount = 8192
	// resendTimeout is the time after which a proposal is resent although no later one has overtaken it.
	resendTimeout = 3 * time.Second
)

// proposal is an entry of this replica that has not applied here yet.
type proposal struct {
	data []byte
	// lastSend is drawn from the same counter as the proposal IDs. It is 0 if the log refused the proposal.
	lastSend     uint64
	lastSendTime time.Time
	timeout      time.Duration
	// isAbandoned, if not nil, reports that no caller waits for the proposal any more.
	isAbandoned func() bool
	// onApplied, if not nil, runs in the state right after the entry.
	onApplied func(entry *appliedEntry)
}

// markRefused makes the next resendLost return the proposal.
func (pending *proposal) markRefused() { pending.lastSend = 0 }

// proposalTable resends proposals until they apply. Proposals commit in order under one
// leader, so one that a later one overtakes is lost. Resending on that evidence,
// rather than on a short timeout, adds no load when the log is merely slow.
//
// The caller sends each proposal that is added or returned for a resend, in that order.
type proposalTable struct {
	self          identity
	pending       map[uint64]*proposal
	size          int
	counter       uint64
	lastAppliedID uint64
}

func newProposalTable(self identity) proposalTable {
	return proposalTable{self: self, pending: map[uint64]*proposal{}}
}

func (table *proposalTable) getLoad() load { return load{len(table.pending), table.size} }

func (table *proposalTable) isFull() bool {
	return !table.getLoad().isBelow(load{maxPendingCount, maxPendingSize})
}

// add completes the header of entry, and encodes it as the data of pending.
func (table *proposalTable) add(entry *metapb.LogEntry, pending *proposal, now time.Time) {
	table.counter++
	entry.Region, entry.Incarnation = uint32(table.self.region), table.self.incarnation
	entry.Proposal, entry.UnixNanoseconds = table.counter, now.UnixNano()
	entry.ClusterVersion = uint32(volume.LatestClusterVersion)
	// Encoding fails only for a message that holds invalid unknown fields.
	pending.data, _ = entry.MarshalVT()
	if pending.timeout == 0 {
		pending.timeout = resendTimeout
	}
	table.pending[entry.Proposal] = pending
	table.size += len(pending.data)
	table.markSent(pending, now)
}

// complete removes and returns the proposal of an applied entry. It returns nil for a copy, or an entry of another replica.
func (table *proposalTable) complete(entry *metapb.LogEntry) *proposal {
	if entry.Incarnation != table.self.incarnation {
		return nil
	}
	table.lastAppliedID = max(table.lastAppliedID, entry.Proposal)
	pending := table.pending[entry.Proposal]
	if pending != nil {
		table.remove(entry.Proposal)
	}
	return pending
}

// resendAll returns every proposal that is not abandoned.
func (table *proposalTable) resendAll(now time.Time) []*proposal {
	return table.resendIf(now, func(*proposal) bool { return true })
}

// resendLost returns the proposals that were refused or overtaken, or have timed out.
func (table *proposalTable) resendLost(now time.Time) []*proposal {
	return table.resendIf(now, func(pending *proposal) bool {
		return pending.lastSend <= table.lastAppliedID || now.Sub(pending.lastSendTime) >= pending.timeout
	})
}

func (table *proposalTable) resendIf(now time.Time, isDue func(*proposal) bool) (due []*proposal) {
	for _, id := range slices.Sorted(maps.Keys(table.pending)) {
		if pending := table.pending[id]; pending.isAbandoned != nil && pending.isAbandoned() {
			table.remove(id)
		} else if isDue(pending) {
			table.markSent(pending, now)
			due = append(due, pending)
		}
	}
	return due
}

func (table *proposalTable) markSent(pending *proposal, now time.Time) {
	table.counter++
	pending.lastSend, pending.lastSendTime = table.counter, now
}

func (table *proposalTable) remove(id uint64) {
	table.size -= len(table.pending[id].data)
	delete(table.pending, id)
}
