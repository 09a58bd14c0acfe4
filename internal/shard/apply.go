package shard

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/kv"
	"github.com/kivane/kivo/internal/lease"
	"github.com/kivane/kivo/internal/ownership"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/raftgroup"
	"github.com/kivane/kivo/internal/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

// appliedEntry is an entry whose outcome the replica acts on.
type appliedEntry struct {
	*metapb.LogEntry
	shardstate.Outcome
	index, term uint64
	now         time.Time
}

// Apply implements raftgroup.StateMachine.
func (replica *Replica) Apply(entries []raftgroup.Entry, batch raftgroup.Batch) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if replica.state == nil {
		return // Restore refused the state, and the node is stopping.
	}
	now, liveStore := time.Now(), replica.store
	replica.store = batch
	defer func() { replica.store = liveStore }()
	for _, entry := range entries {
		if entry.Term != replica.appliedTerm {
			replica.regionLease.termStartTime = now
		}
		replica.appliedIndex, replica.appliedTerm = entry.Index, entry.Term
		if len(entry.Data) > 0 {
			decoded := decodeEntry(entry)
			replica.processOutcome(&appliedEntry{decoded, replica.state.Apply(batch, entry.Index, decoded), entry.Index, entry.Term, now})
		}
		// A key that is written continuously is readable only between two entries.
		replica.resumeReads(now)
	}
	batch.Commit()
	replica.store = liveStore
	replica.retryBlockedOperations(now)
	replica.finishReleased()
	replica.flushProgress()
}

func decodeEntry(entry raftgroup.Entry) *metapb.LogEntry {
	decoded := &metapb.LogEntry{}
	if err := decoded.UnmarshalVT(entry.Data); err != nil {
		panic(fmt.Errorf("%w: decode log entry %d: %w", kv.ErrStorage, entry.Index, err))
	}
	return decoded
}

func (replica *Replica) processOutcome(entry *appliedEntry) {
	if len(entry.Changes)+len(entry.Losses) > 0 {
		replica.recallChanges(entry)
		replica.trackChanges(entry)
		replica.observeWrites(entry)
	}
	if len(entry.Changes) > 0 {
		replica.countWrite(entry)
	}
	replica.observeHandoff(entry)
	replica.observeRegionLease(entry)
	for _, notification := range entry.LockEvents {
		for _, attachment := range replica.attachments[notification.Session] {
			attachment.connection.Send(&metapb.ServerMessage{Kind: &metapb.ServerMessage_LockEvent{LockEvent: notification.Event}})
		}
	}
	if entry.Incarnation == replica.incarnation {
		replica.completeProposal(entry)
	}
}

// recallChanges invalidates the subleases on changed keys, and on keys that this region no longer holds.
func (replica *Replica) recallChanges(entry *appliedEntry) {
	keys := make([]volume.Key, len(entry.Changes))
	for position, change := range entry.Changes {
		keys[position] = change.Key
	}
	isUnheld := func(key volume.Key) bool {
		chain, isFound := replica.state.GetChain(replica.store, key.Inode)
		return !isFound || !replica.state.GetHolders(key, chain).Has(replica.Region)
	}
	lostSubtrees, hasLoss := map[volume.InodeID]bool{}, false
	for _, loss := range entry.Losses {
		if !loss.Regions.Has(replica.Region) {
			continue
		}
		hasLoss = true
		if loss.Key.Kind == volume.KindListing {
			keys = append(keys, replica.subleases.FindKeysInScope(loss.Key.Inode, isUnheld)...)
			continue
		}
		lostSubtrees[loss.Key.Inode] = true
		// The root's own attributes are in the scope of its parent.
		if root := volume.InodeKey(loss.Key.Inode); isUnheld(root) {
			keys = append(keys, root)
		}
	}
	if len(lostSubtrees) > 0 {
		keys = append(keys, replica.subleases.FindKeys(func(scope volume.InodeID) bool {
			chain, _ := replica.state.GetChain(replica.store, scope)
			return lostSubtrees[ownership.DefaultInode] || slices.ContainsFunc(chain, func(inode volume.InodeID) bool { return lostSubtrees[inode] })
		}, isUnheld)...)
	}
	if hasLoss {
		// Later changes of these keys will not wait for this region, so this entry waits for their recalls.
		keys = append(keys, replica.subleases.FindRecalledKeys(isUnheld)...)
	}
	replica.subleases.Recall(keys, newCause(entry.index, entry.GetOperation()), entry.now)
}

func newCause(index uint64, operation *metapb.Operation) lease.Cause {
	return lease.Cause{Index: index, Session: volume.SessionID(operation.GetSession()), Sequence: operation.GetSequence()}
}

// observeWrites feeds the heuristics that choose leases and owners.
func (replica *Replica) observeWrites(entry *appliedEntry) {
	isOwnEntry := volume.Region(entry.Region) == replica.Region
	for _, change := range entry.Changes {
		if len(change.Chain) == 0 {
			continue
		}
		switch change.Key.Kind {
		case volume.KindListing:
			replica.advisor.RecordEntryChange(change.Key.Inode, volume.SessionID(entry.GetOperation().GetSession()), entry.now)
			replica.advisor.RecordWrite(change.Chain, entry.now)
		case volume.KindInode:
			replica.advisor.RecordWrite(change.Chain[1:], entry.now)
		default:
		}
		if change.Revoked.Has(replica.Region) {
			replica.advisor.RecordRecall(change.Key, entry.now)
		}
	}
	for _, loss := range entry.Losses {
		if loss.Key.Kind == volume.KindSubtree && loss.Regions.Has(replica.Region) && !isOwnEntry && len(entry.Changes) > 0 {
			replica.advisor.RecordRecall(loss.Key, entry.now)
		}
	}
	for _, attributes := range entry.Created {
		if isDirectory(attributes) {
			replica.advisor.RecordWrite([]volume.InodeID{volume.InodeID(attributes.Inode)}, entry.now)
		}
	}
}

func isDirectory(attributes *metapb.Attributes) bool {
	return attributes.GetMode()&syscall.S_IFMT == syscall.S_IFDIR
}
