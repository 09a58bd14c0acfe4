package shard

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// idleProgressInterval is the least time between reports that no other region is known to wait for.
const idleProgressInterval = 25 * time.Millisecond

// peerProgress holds the newest report of each other region, and when its applied index last rose.
type peerProgress struct {
	reports      [volume.RegionCount]*metapb.Progress
	advanceTimes [volume.RegionCount]time.Time
}

func (peers *peerProgress) merge(progress *metapb.Progress, now time.Time) {
	if known := peers.reports[progress.Region]; IsNewerProgress(progress, known) {
		if progress.AppliedIndex > known.GetAppliedIndex() {
			peers.advanceTimes[progress.Region] = now
		}
		peers.reports[progress.Region] = progress
	}
}

// IsNewerProgress reports whether progress supersedes known, which is of the same region or nil.
func IsNewerProgress(progress, known *metapb.Progress) bool {
	if progress.Generation != known.GetGeneration() {
		return progress.Generation > known.GetGeneration()
	}
	return progress.Sequence > known.GetSequence()
}

// progressExchange decides when this region reports its confirmations to the others.
// That affects only speed: each report states what is true when it is made.
type progressExchange struct {
	region volume.Region
	// subleases is only read.
	subleases *lease.Subleases
	peers     peerProgress
	sequence  uint64

	sent     *metapb.Progress
	sentTime time.Time
	// isChanged means that sent is out of date, and isAwaited that another region waits for the difference.
	isChanged, isAwaited bool
	// awaitedIndex is the last entry on whose account another region may wait for this one's recalls.
	awaitedIndex uint64
	// defersFailback is that of the next report.
	defersFailback bool
}

func (state *progressExchange) markChanged() { state.isChanged = true }

// await makes the next report due at once, and likewise the end of each recall up to index.
func (state *progressExchange) await(index uint64) {
	state.isChanged, state.isAwaited, state.awaitedIndex = true, true, max(state.awaitedIndex, index)
}

// awaitEarlier is await for an entry that changes nothing here, but whose answer may depend on earlier changes.
func (state *progressExchange) awaitEarlier(index uint64) {
	state.isAwaited, state.awaitedIndex = state.isAwaited || state.isChanged, max(state.awaitedIndex, index)
}

// observeAppended decides whether the early confirmation of entry is awaited. If isHeld
// guesses wrong about the keys that this region holds, observeApplied sends the confirmation later.
func (state *progressExchange) observeAppended(entry appendedEntry, isHeld func(volume.Key) bool) {
	switch {
	case volume.Region(entry.Region) == state.region:
		state.isChanged = state.isChanged || len(entry.keys) > 0
	case entry.GetAcquire() != nil:
		state.awaitEarlier(entry.index)
	case slices.ContainsFunc(entry.keys, isHeld):
		state.await(entry.index)
	}
}

// observeApplied decides whether another region waits for this one's confirmation of entry.
func (state *progressExchange) observeApplied(entry *appliedEntry) {
	isForeign := volume.Region(entry.Region) != state.region
	isConfirmedEarly := state.sent.GetBarrierTerm() == entry.term && state.sent.GetBarrierIndex() >= entry.index
	isLost := func(loss shardstate.Loss) bool { return loss.Regions.Has(state.region) }
	// The retainers of a saved file are not among the holders of its change, but their reads wait for those.
	if entry.HasSavedFile || slices.ContainsFunc(entry.Losses, isLost) {
		state.await(entry.index)
	}
	for _, change := range entry.Changes {
		switch {
		case !change.Holders.Has(state.region):
		case !isForeign && change.Holders.Count() == 1:
			state.isChanged = true
		case isConfirmedEarly && entry.hasBarrierOn(change.Key):
			state.isChanged, state.awaitedIndex = true, max(state.awaitedIndex, entry.index)
		default:
			state.await(entry.index)
		}
	}
	switch {
	case !isForeign:
	case entry.GetCommand() != nil || entry.Disposition == shardstate.Replayed || entry.GetAcquire().GetIsBarrier():
		// The answer may need the confirmation of every entry up to this one.
		state.await(entry.index)
	case entry.GetAcquire() != nil || (usesReadBarriers(entry.GetOperation()) && len(entry.Changes) == 0):
		state.awaitEarlier(entry.index)
	}
	// Peers also infer from the reports whether this replica lags.
	state.isChanged = state.isChanged || entry.GetOperation() != nil
}

// isUrgent reports whether another region waits for what the next report will say.
func (state *progressExchange) isUrgent() bool {
	return state.isAwaited || slices.ContainsFunc(state.sent.GetBlockedIndexes(), func(index uint64) bool {
		return index <= state.awaitedIndex && !state.subleases.IsIndexBlocked(index)
	})
}

// observeTick ends idleProgressInterval. Watchers in other regions wait for such reports, and on a quiet shard the next chance is a tick later.
func (state *progressExchange) observeTick() { state.sentTime = time.Time{} }

// takeDue reports whether a report is due. If so, no other is due until the next change.
func (state *progressExchange) takeDue(now time.Time) bool {
	if !state.isChanged || (now.Sub(state.sentTime) < idleProgressInterval && !state.isUrgent()) {
		return false
	}
	state.isChanged, state.isAwaited = false, false
	return true
}

func (state *progressExchange) markSent(report *metapb.Progress, now time.Time) {
	state.sent, state.sentTime = report, now
}

func (state *progressExchange) nextSequence() uint64 {
	state.sequence++
	return state.sequence
}
