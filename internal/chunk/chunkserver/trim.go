package chunkserver

import (
	"errors"
	"sort"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// sampleInterval is the resolution of sequenceHistory, and the interval of trimming.
	sampleInterval = 10 * time.Second
	// A tombstone goes when the group's other nodes have applied it, but not
	// before any forward of its chunk has ended. A node that is away for longer
	// than maxTombstoneAge learns of the deletion from its sweep.
	minTombstoneAge = 2 * chunk.TransferTimeout
	maxTombstoneAge = 24 * time.Hour
)

// sequenceHistory maps times on the monotonic clock to the store's last sequence then. It is safe for concurrent use.
type sequenceHistory struct {
	mu sync.Mutex
	// samples is ordered by time, and covers maxTombstoneAge.
	samples []sequenceSample
}

type sequenceSample struct {
	time     time.Time
	sequence uint64
}

func (history *sequenceHistory) addSample(now time.Time, sequence uint64) {
	history.mu.Lock()
	defer history.mu.Unlock()
	oldest := max(history.findSampleLocked(now.Add(-maxTombstoneAge)), 0)
	history.samples = append(history.samples[oldest:], sequenceSample{now, sequence})
}

// getSequenceAt returns a sequence such that no change up to it is later than target.
func (history *sequenceHistory) getSequenceAt(target time.Time) uint64 {
	history.mu.Lock()
	defer history.mu.Unlock()
	if index := history.findSampleLocked(target); index >= 0 {
		return history.samples[index].sequence
	}
	return 0
}

// findSampleLocked returns the index of the newest sample that is not later than target, or -1.
func (history *sequenceHistory) findSampleLocked(target time.Time) int {
	return sort.Search(len(history.samples), func(index int) bool { return history.samples[index].time.After(target) }) - 1
}

// trimmer removes what is no longer needed: refusals, tombstones and groups that have moved away.
type trimmer struct {
	*openStore
	view    *clusterView
	history sequenceHistory
}

func (trimmer *trimmer) sampleSequence() error {
	head, err := trimmer.store.SyncChanges()
	if err == nil {
		trimmer.history.addSample(time.Now(), head.Sequence)
	}
	return err
}

func (trimmer *trimmer) runTrimming() {
	for {
		trimmer.logFailure("trim", errors.Join(trimmer.sampleSequence(), trimmer.store.ExpireRefusals(refusalRetention), trimmer.trimGroups()))
		if wait.Sleep(trimmer.ctx, sampleInterval) != nil {
			return
		}
	}
}

func (trimmer *trimmer) trimGroups() error {
	settledSequence := trimmer.history.getSequenceAt(time.Now().Add(-minTombstoneAge))
	expiredSequence := trimmer.history.getSequenceAt(time.Now().Add(-maxTombstoneAge))
	self := trimmer.config.Node
	for _, group := range trimmer.view.groups.byID {
		summary := trimmer.store.GetGroupSummary(group.id)
		trimmer.view.mu.Lock()
		followedSequence := group.getFollowedSequence(self)
		// A leftover copy goes only when all three assigned nodes have applied all of it.
		isDropping := summary.ChunkCount > 0 && !group.placement.IsAssigned(self) && followedSequence >= summary.LastSequence
		group.isDropping = isDropping
		trimmer.view.mu.Unlock()

		var err error
		if through := min(max(min(followedSequence, settledSequence), expiredSequence), summary.LastSequence); isDropping {
			err = trimmer.store.DropGroup(group.id, summary.LastSequence)
			trimmer.view.mu.Lock()
			group.isDropping = false
			trimmer.view.mu.Unlock()
		} else if through > group.trimmedSequence {
			err = trimmer.store.TrimTombstones(group.id, through)
			group.trimmedSequence = through
		}
		if err != nil {
			return err
		}
	}
	return nil
}
