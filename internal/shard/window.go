package shard

import (
	"time"

	"github.com/kivane/kivo/internal/shard/fairqueue"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// targetDelay is the most that a proposal should take to apply. A renewal of the region lease takes as long,
	// so the lease is at most two such delays old, which must stay well below stallThreshold.
	targetDelay = 400 * time.Millisecond
	// minWindowWork is enough for a light load, and lets a lagging peer catch up before its lease runs out.
	minWindowWork = 32 * baseWork
	// maxWindowWork bounds a burst that precedes the first measurement of its delay.
	maxWindowWork = 10 << 10
	// A peer lags if it has not applied what this replica had applied lagTickCount ticks ago.
	lagTickCount = 15
	// peerSilenceTimeout is the time without advance after which a peer is not waited for. Its lease will expire.
	peerSilenceTimeout = 500 * time.Millisecond
)

// maxWindowLoad covers more than a shard can apply in a round trip.
var maxWindowLoad = fairqueue.Load{Count: 2048, Size: 16 << 20}

// window bounds the work that one replica has in the log, at what the shard applies in targetDelay.
// Only applied entries measure that, so an election, during which none applies, leaves the window as it is.
type window struct {
	workLimit int
	// appliedIndexes holds the applied index at each recent tick, oldest first.
	appliedIndexes [lagTickCount]uint64
	isPeerLagging  bool
}

func newWindow() window { return window{workLimit: maxWindowWork} }

// hasRoom reports whether a replica with these proposals in the log may add one, of any size.
func (limits *window) hasRoom(proposed fairqueue.Load, proposedWork int) bool {
	return proposed.IsBelow(maxWindowLoad) && proposedWork < limits.workLimit
}

// observeApplied adjusts the window to the delay of one of the replica's proposals.
func (limits *window) observeApplied(applied *proposal, now time.Time) {
	switch delay := now.Sub(applied.lastSendTime); {
	case delay <= targetDelay:
		// A window that is in use doubles in each round trip.
		limits.setWorkLimit(limits.workLimit + applied.work)
	case applied.workInFlight > minWindowWork:
		limits.setWorkLimit(int(time.Duration(applied.workInFlight) * targetDelay / delay))
	}
}

// observePeers runs once per tick. Two replicas commit without the third, so only this keeps a slower one within its lease.
func (limits *window) observePeers(appliedIndex uint64, activePeers volume.RegionSet, peers *peerProgress, now time.Time) {
	limits.isPeerLagging = false
	for region := range activePeers.All() {
		isAdvancing := now.Sub(peers.advanceTimes[region]) < peerSilenceTimeout
		if isAdvancing && peers.reports[region].GetAppliedIndex() < limits.appliedIndexes[0] {
			limits.isPeerLagging = true
		}
	}
	copy(limits.appliedIndexes[:], limits.appliedIndexes[1:])
	limits.appliedIndexes[lagTickCount-1] = appliedIndex
	if limits.isPeerLagging {
		limits.setWorkLimit(limits.workLimit / 4)
	} else {
		// The window of an idle replica recovers too.
		limits.setWorkLimit(limits.workLimit + minWindowWork/4)
	}
}

func (limits *window) setWorkLimit(workLimit int) {
	if !limits.isPeerLagging || workLimit < limits.workLimit {
		limits.workLimit = min(max(workLimit, minWindowWork), maxWindowWork)
	}
}
