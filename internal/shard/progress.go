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

// progressState is the exchange of confirmations with the other regions. When a
// report is sent affects only speed: each one states what is true when it is made.
type progressState struct {
	// peers holds the newest progress of each other region, and advanceTimes when its applied index last rose.
	peers        [volume.RegionCount]*metapb.Progress
	advanceTimes [volume.RegionCount]time.Time
	sequence     uint64

	sent     *metapb.Progress
	sentTime time.Time
	// isChanged means that sent is out of date, and isAwaited that another region waits for the difference.
	isChanged, isAwaited bool
	// awaitedIndex is the last entry on whose account another region may wait for this one's recalls.
	awaitedIndex uint64
}

// await makes the next report due at once, and likewise the end of each recall up to index.
func (state *progressState) await(index uint64) {
	state.isChanged, state.isAwaited, state.awaitedIndex = true, true, max(state.awaitedIndex, index)
}

// awaitEarlier is await for an entry that changes nothing here, but whose answer may depend on earlier changes.
func (state *progressState) awaitEarlier(index uint64) {
	state.isAwaited, state.awaitedIndex = state.isAwaited || state.isChanged, max(state.awaitedIndex, index)
}

// observeAppended decides whether the early confirmation of entry is awaited. If it
// guesses wrong about the holders, observeApplied sends the confirmation later.
func (replica *Replica) observeAppended(entry appendedEntry) {
	isHeld := func(key volume.Key) bool {
		if key.Kind == volume.KindInode && entry.GetOperation().GetNamespace().GetWrite().GetCreate() != nil {
			return false // Finding out that a new inode is absent would read the store.
		}
		chain, isFound := replica.state.GetChain(replica.store, key.Inode)
		return isFound && replica.state.GetHolders(key, chain).Has(replica.Region)
	}
	switch {
	case replica.state == nil:
	case volume.Region(entry.Region) == replica.Region:
		replica.progress.isChanged = replica.progress.isChanged || len(entry.keys) > 0
	case entry.GetAcquire() != nil:
		replica.progress.awaitEarlier(entry.index)
	case slices.ContainsFunc(entry.keys, isHeld):
		replica.progress.await(entry.index)
	}
}

// observeApplied decides whether another region waits for this one's confirmation of entry.
func (replica *Replica) observeApplied(entry *appliedEntry) {
	state, isForeign := &replica.progress, volume.Region(entry.Region) != replica.Region
	isConfirmedEarly := state.sent.GetBarrierTerm() == entry.term && state.sent.GetBarrierIndex() >= entry.index
	isLost := func(loss shardstate.Loss) bool { return loss.Regions.Has(replica.Region) }
	if slices.ContainsFunc(entry.Losses, isLost) {
		state.await(entry.index)
	}
	for _, change := range entry.Changes {
		switch {
		case !change.Holders.Has(replica.Region):
		case !isForeign && change.Holders.Count() == 1:
			state.isChanged = true
		case isConfirmedEarly && replica.hasBarrierOn(entry, change.Key):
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
	// Peers also judge from the reports whether this replica lags.
	state.isChanged = state.isChanged || entry.GetOperation() != nil
}

func (replica *Replica) isProgressAwaited() bool {
	state := &replica.progress
	return state.isAwaited || slices.ContainsFunc(state.sent.GetBlockedIndexes(), func(index uint64) bool {
		return index <= state.awaitedIndex && !replica.subleases.IsBlocking(lease.Requirement{Index: index}, lease.Exemption{})
	})
}

func (replica *Replica) sendDueProgress(now time.Time) {
	state := &replica.progress
	if !state.isChanged || (now.Sub(state.sentTime) < idleProgressInterval && !replica.isProgressAwaited()) {
		return
	}
	state.isChanged, state.isAwaited = false, false
	if replica.holdsGeneration() {
		state.sent, state.sentTime = replica.getProgress(), now
		replica.SendProgress(state.sent)
	}
}

func (replica *Replica) getProgress() *metapb.Progress {
	replica.progress.sequence++
	return &metapb.Progress{
		Shard:          uint32(replica.id),
		Region:         uint32(replica.Region),
		Generation:     replica.state.Regions.Get(replica.Region).Generation,
		Sequence:       replica.progress.sequence,
		AppliedIndex:   replica.getConfirmedIndex(),
		BarrierTerm:    replica.readBarriers.last.term,
		BarrierIndex:   replica.readBarriers.last.index,
		BlockedIndexes: replica.subleases.GetBlockedIndexes(),

		WriteBlockedIndexes: replica.getWriteBlockedIndexes(),
	}
}

func (replica *Replica) mergeProgress(progress *metapb.Progress, now time.Time) {
	state := &replica.progress
	if known := state.peers[progress.Region]; isNewer(progress, known) {
		if progress.AppliedIndex > known.GetAppliedIndex() {
			state.advanceTimes[progress.Region] = now
		}
		state.peers[progress.Region] = progress
	}
}

func isNewer(progress, known *metapb.Progress) bool {
	if progress.Generation != known.GetGeneration() {
		return progress.Generation > known.GetGeneration()
	}
	return progress.Sequence > known.GetSequence()
}
