package chunkserver

import (
	"errors"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// sampleInterval is the resolution of sequenceHistory, and the interval of trimming.
	sampleInterval = 10 * time.Second
	// A tombstone goes when the group's other nodes have applied it, but not
	// before any forward of its chunk has ended. A node that is away for longer
	// than maxTombstoneAge learns of the deletion from its sweep.
	minTombstoneAge = 2 * chunk.TransferTimeout
	maxTombstoneAge = 24 * time.Hour
	// repairRateWeight is the weight of one interval in the moving average.
	repairRateWeight = 0.1
)

// sequenceHistory maps times on the monotonic clock to the store's last sequence then, oldest first.
type sequenceHistory []sequenceSample

type sequenceSample struct {
	time     time.Time
	sequence uint64
}

// findSample returns the index of the newest sample that is at least age old, or -1.
func (history sequenceHistory) findSample(age time.Duration) int {
	index, isFound := slices.BinarySearchFunc(history, time.Now().Add(-age), func(sample sequenceSample, target time.Time) int {
		return sample.time.Compare(target)
	})
	if isFound {
		return index
	}
	return index - 1
}

// getPastSequence returns a sequence such that all changes up to it are at least age old.
func (replica *replica) getPastSequence(age time.Duration) uint64 {
	replica.state.Lock()
	defer replica.state.Unlock()
	if index := replica.state.history.findSample(age); index >= 0 {
		return replica.state.history[index].sequence
	}
	return 0
}

func (replica *replica) runMaintenance() {
	for wasFull, wasHung := false, false; wait.Sleep(replica.ctx, maintenanceInterval) == nil; {
		wasHung = replica.logHang(wasHung)
		wasFull = replica.logFullness(wasFull)
		if replica.config.GetDiskVerdict() == DiskRolledBack {
			replica.recordLostState(replica.config.Node)
		}
		replica.state.Lock()
		// Time alone can end the wait for a peer.
		for _, peer := range replica.state.peers {
			replica.followLinkLocked(peer)
		}
		replica.evaluateGroupsLocked()
		replica.measureLoadLocked()
		replica.getHealthLocked() // Updates the digest.
		state := &replica.state
		state.repairRate += repairRateWeight * (float64(state.repairedBytes)/maintenanceInterval.Seconds() - state.repairRate)
		state.repairedBytes = 0
		replica.state.Unlock()
		if replica.hasUnsyncedMetadata.Swap(false) {
			replica.logFailure("sync metadata", replica.store.Sync())
		}
	}
}

// runTrimming removes what has served its purpose: refusals, tombstones and groups that have moved away.
func (replica *replica) runTrimming() {
	for {
		replica.logFailure("trim", errors.Join(replica.sampleSequence(), replica.store.ExpireRefusals(refusalRetention), replica.trimGroups()))
		if wait.Sleep(replica.ctx, sampleInterval) != nil {
			return
		}
	}
}

func (replica *replica) sampleSequence() error {
	head, err := replica.store.SyncChanges()
	if err != nil {
		return err
	}
	replica.state.Lock()
	defer replica.state.Unlock()
	history := &replica.state.history
	*history = (*history)[max(history.findSample(maxTombstoneAge), 0):]
	*history = append(*history, sequenceSample{time.Now(), head.Sequence})
	return nil
}

func (replica *replica) trimGroups() error {
	settledSequence, expiredSequence := replica.getPastSequence(minTombstoneAge), replica.getPastSequence(maxTombstoneAge)
	self := replica.config.Node
	// The slice of groups never changes.
	for _, group := range replica.state.groups {
		summary := replica.store.GetGroupSummary(group.id)
		replica.state.Lock()
		followedSequence := group.getFollowedSequence(self)
		// A leftover copy goes only when all three assigned nodes have applied all of it.
		isDropping := summary.ChunkCount > 0 && !group.placement.IsAssigned(self) && followedSequence >= summary.LastSequence
		group.isDropping = isDropping
		replica.state.Unlock()

		var err error
		if through := min(max(min(followedSequence, settledSequence), expiredSequence), summary.LastSequence); isDropping {
			err = replica.store.DropGroup(group.id, summary.LastSequence)
			replica.state.Lock()
			group.isDropping = false
			replica.state.Unlock()
		} else if through > group.trimmedSequence {
			err = replica.store.TrimTombstones(group.id, through)
			group.trimmedSequence = through
		}
		if err != nil {
			return err
		}
	}
	return nil
}
