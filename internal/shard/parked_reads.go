package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/volume"
)

// maxRecheckedInodeCount is the number of blocked inodes above which only a tick checks the reads that no entry has named.
const maxRecheckedInodeCount = 64

// parkedReads indexes the waiting reads by what they wait for, so that an entry visits only those that it may resume.
// The indexes affect only speed: a resumed read checks all its keys again, and each tick visits every read.
type parkedReads struct {
	// behindBarriers is in order of awaitedBarrier.index.
	behindBarriers []*read
	// blocked holds the other reads, under the InodeKey of their blockedKey.Inode.
	blocked lease.KeyMap[[]*read]
	// checkedTerm is the applied term at the last visit of all behindBarriers.
	checkedTerm uint64
}

func (parked *parkedReads) isEmpty() bool {
	return len(parked.behindBarriers) == 0 && parked.blocked.Len() == 0
}

func (parked *parkedReads) hasBlockedRead(inode volume.InodeID) bool {
	return parked.blocked.Find(volume.InodeKey(inode)) != nil
}

func (parked *parkedReads) add(current *read) {
	if index := current.awaitedBarrier.index; index != 0 || current.blockedKey.Inode == 0 {
		parked.behindBarriers = slices.Insert(parked.behindBarriers, parked.countBehindBarriers(index), current)
		return
	}
	reads := parked.blocked.FindOrAdd(volume.InodeKey(current.blockedKey.Inode))
	*reads = append(*reads, current)
}

// countBehindBarriers returns the number of reads that await an entry up to index.
func (parked *parkedReads) countBehindBarriers(index uint64) int {
	return sort.Search(len(parked.behindBarriers), func(position int) bool { return parked.behindBarriers[position].awaitedBarrier.index > index })
}

// takeBehindBarriers removes and returns the reads whose barriers have ended. That resumes a read even if its key is undecided:
// the attempt sets freshIndex, without which a listing would also wait for all later intents.
func (parked *parkedReads) takeBehindBarriers(appliedIndex, appliedTerm uint64, visitsAll bool) []*read {
	if visitsAll || appliedTerm != parked.checkedTerm {
		parked.checkedTerm = appliedTerm
		return moveReads(nil, &parked.behindBarriers, func(current *read) bool { return current.awaitedBarrier.isOutstanding(appliedIndex, appliedTerm) })
	}
	ended := parked.behindBarriers[:parked.countBehindBarriers(appliedIndex)]
	resumed := append([]*read(nil), ended...)
	parked.behindBarriers = parked.behindBarriers[len(ended):]
	clear(ended)
	return resumed
}

// takeBlockedOn appends to resumed the reads that inode blocks and that do not satisfy mustWait.
func (parked *parkedReads) takeBlockedOn(resumed []*read, inode volume.InodeID, mustWait func(*read) bool) []*read {
	key := volume.InodeKey(inode)
	if reads := parked.blocked.Find(key); reads != nil {
		if resumed = moveReads(resumed, reads, mustWait); len(*reads) == 0 {
			parked.blocked.Delete(key)
		}
	}
	return resumed
}

// takeBlocked is takeBlockedOn for every inode.
func (parked *parkedReads) takeBlocked(resumed []*read, mustWait func(*read) bool) []*read {
	parked.blocked.DeleteFunc(func(reads *[]*read) bool {
		resumed = moveReads(resumed, reads, mustWait)
		return len(*reads) == 0
	})
	return resumed
}

// moveReads moves the reads that are abandoned or do not satisfy mustWait from waiting to the end of resumed.
func moveReads(resumed []*read, waiting *[]*read, mustWait func(*read) bool) []*read {
	*waiting = slices.DeleteFunc(*waiting, func(current *read) bool {
		isMoved := current.attachment.isAbandoned() || !mustWait(current)
		if isMoved {
			resumed = append(resumed, current)
		}
		return isMoved
	})
	return resumed
}

// resumeReadsAfter attempts the parked reads again whose wait entry has ended.
func (replica *Replica) resumeReadsAfter(entry *appliedEntry) {
	parked := &replica.parked.reads
	if parked.isEmpty() {
		return
	}
	resumed := parked.takeBehindBarriers(replica.appliedIndex, replica.appliedTerm, false)
	if entry.GetCommand() != nil || entry.GetOperation().GetNamespace().GetResolution() != nil {
		resumed = parked.takeBlocked(resumed, replica.isStillBlocked)
	} else {
		resumed = parked.takeBlockedOn(resumed, volume.InodeID(entry.Operation.GetNamespace().GetInode()), replica.isStillBlocked)
		for _, result := range entry.Confirmations {
			resumed = parked.takeBlockedOn(resumed, volume.InodeID(result.GetInode()), replica.isStillBlocked)
		}
	}
	replica.attemptResumedReads(resumed, entry.now)
}

// resumeReads attempts the parked reads again whose wait has ended for another reason: a new term, a snapshot or an irrevocable confirmation.
func (replica *Replica) resumeReads(isTick bool, now time.Time) {
	parked := &replica.parked.reads
	resumed := parked.takeBehindBarriers(replica.appliedIndex, replica.appliedTerm, isTick)
	if isTick || parked.blocked.Len() <= maxRecheckedInodeCount {
		resumed = parked.takeBlocked(resumed, replica.isStillBlocked)
	}
	replica.attemptResumedReads(resumed, now)
}

func (replica *Replica) isStillBlocked(current *read) bool {
	return replica.isUndecided(current, current.blockedKey)
}

func (replica *Replica) attemptResumedReads(resumed []*read, now time.Time) {
	for _, current := range resumed {
		if !current.attachment.isAbandoned() {
			replica.attemptRead(current, now)
		}
	}
}
