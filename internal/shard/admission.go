package shard

import (
	"time"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// A peer lags if it has not applied what this replica had applied lagTickCount ticks ago.
	lagTickCount = 15
	// peerSilenceTimeout is the time without advance after which a peer is not waited for. Its lease will expire.
	peerSilenceTimeout = 500 * time.Millisecond
)

// load is a number of requests or entries, and their bytes.
type load struct{ count, size int }

func (current load) isBelow(limit load) bool {
	return current.count < limit.count && current.size < limit.size
}

var (
	// fullWindow bounds the proposals that one replica has in the log. It covers more than
	// a shard can apply in a round trip, and delays a lease renewal by a small part of its term.
	fullWindow = load{2048, 16 << 20}
	// throttledWindow lets a lagging peer catch up before its lease runs out, and is still enough for a light load.
	throttledWindow = load{32, 256 << 10}
	// maxWaitingLoad is the content of the admission queue at which further calls are shed.
	maxWaitingLoad = load{64 << 10, 128 << 20}
)

// admissionQueue makes overload cost latency only. Calls wait here, where they delay
// no renewal and cause no retry, and clients take turns, so none can starve the others.
type admissionQueue struct {
	// turns lists the attachments with waiting calls, each once.
	turns   []*Attachment
	waiting load
	// appliedIndexes holds the applied index at each recent tick, oldest first.
	appliedIndexes [lagTickCount]uint64
	isThrottled    bool
}

// waitingCall is a call that needs an entry in the log.
type waitingCall struct {
	*call
	propose func(now time.Time)
}

type admissionDecision int

const (
	admitted admissionDecision = iota
	queued
	shed
)

// hasRoom reports whether a replica with these proposals in the log may add one.
func (queue *admissionQueue) hasRoom(proposed load) bool {
	if queue.isThrottled {
		return proposed.isBelow(throttledWindow)
	}
	return proposed.isBelow(fullWindow)
}

// add decides whether current is proposed now, is returned by a later takeNext, or is refused.
func (queue *admissionQueue) add(current waitingCall, proposed load) admissionDecision {
	if queue.waiting.count == 0 && queue.hasRoom(proposed) {
		return admitted
	}
	if !queue.waiting.isBelow(maxWaitingLoad) {
		return shed
	}
	attachment := current.attachment
	if len(attachment.waiting) == 0 {
		queue.turns = append(queue.turns, attachment)
	}
	attachment.waiting = append(attachment.waiting, current)
	queue.waiting = load{queue.waiting.count + 1, queue.waiting.size + current.heldSize}
	return queued
}

// takeNext returns the oldest call of the client whose turn it is, if the log has capacity for it.
func (queue *admissionQueue) takeNext(proposed load) (next waitingCall, isFound bool) {
	for queue.waiting.count > 0 && queue.hasRoom(proposed) {
		attachment := queue.turns[0]
		next = attachment.waiting[0]
		queue.turns[0], queue.turns = nil, queue.turns[1:]
		attachment.waiting[0], attachment.waiting = waitingCall{}, attachment.waiting[1:]
		if len(attachment.waiting) > 0 {
			queue.turns = append(queue.turns, attachment)
		}
		queue.waiting = load{queue.waiting.count - 1, queue.waiting.size - next.heldSize}
		if !attachment.isAbandoned() {
			return next, true
		}
	}
	return waitingCall{}, false
}

// lagSample is the state of a shard's replicas at one tick.
type lagSample struct {
	appliedIndex uint64
	// renewalDelay is the time for which the replica's own renewal has been in flight. It shows the replica's own lag.
	renewalDelay time.Duration
	activePeers  volume.RegionSet
	peers        *peerProgress
}

// observeLag runs once per tick. Two replicas commit without the third, so only this keeps a slower one within its lease.
func (queue *admissionQueue) observeLag(sample lagSample, now time.Time) {
	queue.isThrottled = sample.renewalDelay > lagTickCount*TickInterval
	for region := range sample.activePeers.All() {
		isAdvancing := now.Sub(sample.peers.advanceTimes[region]) < peerSilenceTimeout
		if isAdvancing && sample.peers.reports[region].GetAppliedIndex() < queue.appliedIndexes[0] {
			queue.isThrottled = true
		}
	}
	copy(queue.appliedIndexes[:], queue.appliedIndexes[1:])
	queue.appliedIndexes[lagTickCount-1] = sample.appliedIndex
}
