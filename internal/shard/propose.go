package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// propose sends entry to the log without admission, and resends it until it applies.
func (replica *Replica) propose(entry *metapb.LogEntry, pending *proposal, now time.Time) {
	replica.proposals.add(entry, pending, now)
	replica.sendProposals(pending)
}

func (replica *Replica) sendProposals(proposals ...*proposal) {
	for _, pending := range proposals {
		if replica.Propose(pending.data) != nil {
			pending.markRefused()
		}
	}
}

// admit calls propose when the log has capacity, after the earlier calls of the same client.
func (replica *Replica) admit(current *call, propose func(now time.Time), now time.Time) {
	switch replica.admission.add(waitingCall{current, propose}, replica.proposals.getLoad()) {
	case admitted:
		propose(now)
	case queued:
		replica.Metrics.delayedRequests.Inc()
	case shed:
		replica.respond(current, &metapb.Response{Status: metapb.Status_STATUS_UNAVAILABLE})
	}
}

func (replica *Replica) admitWaiting(now time.Time) {
	for {
		next, isFound := replica.admission.takeNext(replica.proposals.getLoad())
		if !isFound {
			return
		}
		next.propose(now)
	}
}

func (replica *Replica) observeLag(now time.Time) {
	replica.admission.observeLag(lagSample{
		appliedIndex: replica.appliedIndex,
		renewalDelay: replica.regionLease.getRenewalDelay(now),
		activePeers:  replica.state.Regions.GetActive().Without(replica.Region),
		peers:        &replica.progress.peers,
	}, now)
}
