package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
)

const (
	// Calls past these limits of one replica's admission queue are shed.
	maxWaitingCount, maxWaitingSize = 64 << 10, 128 << 20
	// A peer lags if it has not applied what this replica had applied lagTickCount ticks ago.
	lagTickCount = 15
	// peerSilenceTimeout is the time without advance after which a peer is not waited for. Its lease will expire.
	peerSilenceTimeout = 500 * time.Millisecond
)

// window bounds the client proposals that one replica has in the log.
type window struct{ count, size int }

var (
	// fullWindow covers more than a shard can apply in a round trip, and delays a lease renewal by a small part of its term.
	fullWindow = window{2048, 16 << 20}
	// throttledWindow lets a lagging peer catch up before its lease runs out, and is still enough for a light load.
	throttledWindow = window{32, 256 << 10}
)

// admissionState makes overload cost latency only. Calls wait here, where they delay
// no renewal and cause no retry, and clients take turns, so none can crowd out the others.
type admissionState struct {
	// turns lists the attachments with waiting calls, each once.
	turns       []*Attachment
	count, size int
	// appliedIndexes holds the applied index at each recent tick, oldest first.
	appliedIndexes [lagTickCount]uint64
	isThrottled    bool
}

// waitingCall is a call that needs an entry in the log.
type waitingCall struct {
	*call
	propose func(now time.Time)
}

func (replica *Replica) isWindowOpen() bool {
	limit := fullWindow
	if replica.admission.isThrottled {
		limit = throttledWindow
	}
	return len(replica.proposals.pending) < limit.count && replica.proposals.size < limit.size
}

// admit calls propose when the log has room, after the earlier calls of the same client.
func (replica *Replica) admit(current *call, propose func(now time.Time), now time.Time) {
	admission, attachment := &replica.admission, current.attachment
	switch {
	case admission.count == 0 && replica.isWindowOpen():
		propose(now)
	case admission.count >= maxWaitingCount || admission.size >= maxWaitingSize:
		current.respond(&metapb.Response{Status: metapb.Status_STATUS_UNAVAILABLE})
	default:
		if len(attachment.waiting) == 0 {
			admission.turns = append(admission.turns, attachment)
		}
		attachment.waiting = append(attachment.waiting, waitingCall{current, propose})
		admission.count, admission.size = admission.count+1, admission.size+current.heldSize
		replica.Metrics.delayedRequests.Inc()
	}
}

func (replica *Replica) admitWaiting(now time.Time) {
	admission := &replica.admission
	for admission.count > 0 && replica.isWindowOpen() {
		attachment := admission.turns[0]
		next := attachment.waiting[0]
		admission.turns[0], admission.turns = nil, admission.turns[1:]
		attachment.waiting[0], attachment.waiting = waitingCall{}, attachment.waiting[1:]
		if len(attachment.waiting) > 0 {
			admission.turns = append(admission.turns, attachment)
		}
		admission.count, admission.size = admission.count-1, admission.size-next.heldSize
		if !attachment.isAbandoned() {
			next.propose(now)
		}
	}
}

// observeLag runs once per tick. Two replicas commit without the third, so only this keeps a slower one within its lease.
func (replica *Replica) observeLag(now time.Time) {
	admission := &replica.admission
	// The replica's own renewal shows its own lag.
	admission.isThrottled = replica.regionLease.isProposing && now.Sub(replica.regionLease.lastSendTime) > lagTickCount*tickInterval
	for region := range replica.state.Regions.GetActive().Without(replica.Region).All() {
		isAdvancing := now.Sub(replica.progress.advanceTimes[region]) < peerSilenceTimeout
		if isAdvancing && replica.progress.peers[region].GetAppliedIndex() < admission.appliedIndexes[0] {
			admission.isThrottled = true
		}
	}
	copy(admission.appliedIndexes[:], admission.appliedIndexes[1:])
	admission.appliedIndexes[lagTickCount-1] = replica.appliedIndex
}
