package shard

import (
	"slices"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxIrrevocableWriteCount bounds the Writes in one report. Readers of older ones wait for the log.
	maxIrrevocableWriteCount = 128
	// irrevocableWriteLifetime exceeds the time in which a confirmation applies on a healthy shard.
	irrevocableWriteLifetime = 250 * time.Millisecond
)

// irrevocableWrites lists the Writes whose irrevocable confirmation this replica has recently received, oldest first.
//
// Reads wait for an upload only because recovery may roll it back. Its client rules that out when it sends such a
// confirmation, by the same evidence that lets its close return. That stays true whatever becomes of the
// request, so any replica that has heard of it may serve the inode without waiting for the log.
type irrevocableWrites struct {
	// Reports share sessions and sequences, so their elements are never overwritten.
	sessions, sequences []uint64
	arrivalTimes        []time.Time
	// reportTime is when one of them last made a report due.
	reportTime time.Time
}

func (writes *irrevocableWrites) add(session, sequence uint64, now time.Time) {
	writes.sessions, writes.sequences = append(writes.sessions, session), append(writes.sequences, sequence)
	writes.arrivalTimes = append(writes.arrivalTimes, now)
	writes.prune(now)
}

func (writes *irrevocableWrites) prune(now time.Time) {
	count := max(0, len(writes.arrivalTimes)-maxIrrevocableWriteCount)
	for count < len(writes.arrivalTimes) && now.Sub(writes.arrivalTimes[count]) >= irrevocableWriteLifetime {
		count++
	}
	writes.sessions, writes.sequences, writes.arrivalTimes = writes.sessions[count:], writes.sequences[count:], writes.arrivalTimes[count:]
}

// encode returns nil if the list is empty.
func (writes *irrevocableWrites) encode() *metapb.WriteList {
	if len(writes.sessions) == 0 {
		return nil
	}
	return &metapb.WriteList{Sessions: writes.sessions, Sequences: writes.sequences}
}

func containsWrite(list *metapb.WriteList, session volume.SessionID, sequence uint64) bool {
	for index, listed := range list.GetSequences() {
		if listed == sequence && index < len(list.Sessions) && list.Sessions[index] == uint64(session) {
			return true
		}
	}
	return false
}

// observeIrrevocableWrite lets the reads of every region pass the Write that operation confirms, if it does so irrevocably.
func (replica *Replica) observeIrrevocableWrite(operation *metapb.Operation, now time.Time) {
	confirmation := operation.GetNamespace().GetConfirmUpload()
	if !confirmation.GetIsIrrevocable() {
		return
	}
	writes := &replica.irrevocableWrites
	writes.add(operation.Session, confirmation.Sequence, now)
	replica.progress.markChanged()
	// Frequent uploads share their reports, unless another region could otherwise read the file without a trip.
	if now.Sub(writes.reportTime) >= idleProgressInterval || replica.isHeldElsewhere(volume.InodeID(confirmation.Inode)) {
		writes.reportTime = now
		replica.progress.await(0)
		replica.schedule.add(triggerConfirmation)
	}
	replica.scheduleParkedReads()
}

func (replica *Replica) isHeldElsewhere(inode volume.InodeID) bool {
	chain, isFound := replica.state.GetChain(replica.store, inode)
	return isFound && replica.state.GetHolders(volume.InodeKey(inode), chain).Without(replica.Region) != 0
}

func (replica *Replica) scheduleParkedReads() {
	if replica.parked.reads.blocked.Len() > 0 {
		replica.schedule.add(triggerApply)
	}
}

// hasIrrevocableUploads reports whether uploads block key, and none of them can be rolled back.
func (replica *Replica) hasIrrevocableUploads(key volume.Key) bool {
	if key.Kind != volume.KindInode {
		return false
	}
	uploader, sequences := namespace.ListUnconfirmedWrites(replica.store, key.Inode)
	isRevocable := func(sequence uint64) bool {
		isListed := func(report *metapb.Progress) bool {
			return containsWrite(report.GetIrrevocableWrites(), uploader, sequence)
		}
		return !containsWrite(replica.irrevocableWrites.encode(), uploader, sequence) && !slices.ContainsFunc(replica.progress.peers.reports[:], isListed)
	}
	return len(sequences) > 0 && !slices.ContainsFunc(sequences, isRevocable)
}
