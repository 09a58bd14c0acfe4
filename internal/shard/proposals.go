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
	// onApplied runs under the mutex, in the state right after the entry.
	onApplied func(entry *appliedEntry)
}

// proposalTable resends proposals until they apply. Proposals commit in order under one
// leader, so one that a later one overtakes is lost. Resending on that evidence,
// rather than on a short timeout, adds no load when the log is merely slow.
type proposalTable struct {
	pending       map[uint64]*proposal
	size          int
	counter       uint64
	lastAppliedID uint64
}

func (table *proposalTable) isFull() bool {
	return table.size >= maxPendingSize || len(table.pending) >= maxPendingCount
}

func (table *proposalTable) remove(id uint64) {
	table.size -= len(table.pending[id].data)
	delete(table.pending, id)
}

// propose completes the header of entry and sends it to the log.
func (replica *Replica) propose(entry *metapb.LogEntry, pending *proposal, now time.Time) {
	table := &replica.proposals
	table.counter++
	entry.Region, entry.Incarnation = uint32(replica.Region), replica.incarnation
	entry.Proposal, entry.UnixNanoseconds = table.counter, now.UnixNano()
	entry.ClusterVersion = uint32(volume.LatestClusterVersion)
	// Encoding fails only for a message that holds invalid unknown fields.
	pending.data, _ = entry.MarshalVT()
	if pending.timeout == 0 {
		pending.timeout = resendTimeout
	}
	table.pending[entry.Proposal] = pending
	table.size += len(pending.data)
	replica.sendProposal(pending, now)
}

func (replica *Replica) sendProposal(pending *proposal, now time.Time) {
	replica.proposals.counter++
	pending.lastSend, pending.lastSendTime = replica.proposals.counter, now
	if replica.group.Propose(pending.data) != nil {
		pending.lastSend = 0
	}
}

func (replica *Replica) completeProposal(entry *appliedEntry) {
	table := &replica.proposals
	table.lastAppliedID = max(table.lastAppliedID, entry.Proposal)
	if pending := table.pending[entry.Proposal]; pending != nil {
		table.remove(entry.Proposal)
		if pending.onApplied != nil {
			pending.onApplied(entry)
		}
	}
}

func (replica *Replica) resendProposals(now time.Time) {
	replica.resendProposalsIf(now, func(*proposal) bool { return true })
}

func (replica *Replica) resendLostProposals(now time.Time) {
	replica.resendProposalsIf(now, func(pending *proposal) bool {
		return pending.lastSend <= replica.proposals.lastAppliedID || now.Sub(pending.lastSendTime) >= pending.timeout
	})
}

func (replica *Replica) resendProposalsIf(now time.Time, isDue func(*proposal) bool) {
	table := &replica.proposals
	for _, id := range slices.Sorted(maps.Keys(table.pending)) {
		if pending := table.pending[id]; pending.isAbandoned != nil && pending.isAbandoned() {
			table.remove(id)
		} else if isDue(pending) {
			replica.sendProposal(pending, now)
		}
	}
}
