package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// settledAge is the time since its last change after which a file of a busy directory is likely to stay.
const settledAge = time.Minute

// observeWrites feeds the heuristics that choose leases and owners.
func (replica *Replica) observeWrites(entry *appliedEntry) {
	replica.observeNewTrees(entry)
	isOwnEntry := volume.Region(entry.Region) == replica.Region
	for _, change := range entry.Changes {
		if len(change.Chain) == 0 {
			continue
		}
		switch change.Key.Kind {
		case volume.KindListing:
			if isFileAddition(entry.GetOperation().GetNamespace(), change.Key.Inode) {
				replica.leasePolicy.RecordFileAddition(change.Key.Inode, entry.now)
			}
			replica.leasePolicy.RecordEntryChange(change.Key.Inode, volume.SessionID(entry.GetOperation().GetSession()), entry.now)
			replica.leasePolicy.RecordWrite(change.Chain, entry.now)
		case volume.KindInode:
			replica.leasePolicy.RecordWrite(change.Chain[1:], entry.now)
		default:
		}
		if change.Revoked.Has(replica.Region) {
			replica.leasePolicy.RecordRecall(change.Key, entry.now)
		}
	}
	for _, loss := range entry.Losses {
		if loss.Key.Kind == volume.KindSubtree && loss.Regions.Has(replica.Region) && !isOwnEntry && len(entry.Changes) > 0 {
			replica.leasePolicy.RecordRecall(loss.Key, entry.now)
		}
	}
	steps := entry.GetOperation().GetNamespace().GetTransaction().GetEntries()
	for _, step := range steps {
		// A rename within one directory publishes a file there, and consumes nothing.
		isAddition := func(other *metapb.EntryStep) bool {
			return other.GetInode() != 0 && other.GetDirectory() == step.GetDirectory()
		}
		if step.GetInode() == 0 && !slices.ContainsFunc(steps, isAddition) {
			replica.observeRemoval(volume.InodeID(step.GetDirectory()), entry.GetOperation(), entry.now)
		}
	}
	for _, attributes := range entry.Created {
		if isDirectory(attributes) {
			replica.leasePolicy.RecordWrite([]volume.InodeID{volume.InodeID(attributes.Inode)}, entry.now)
		}
	}
}

// observeRemoval notes that the transaction of operation has removed a name from directory.
func (replica *Replica) observeRemoval(directory volume.InodeID, operation *metapb.Operation, now time.Time) {
	leasePolicy, isListed := replica.leasePolicy, replica.listingHistories.isListed(directory)
	leasePolicy.RecordRemoval(directory, isListed && leasePolicy.IsChangedByOthers(directory, volume.SessionID(operation.Session), now), now)
	if !leasePolicy.IsQueue(directory) || !isListed {
		return
	}
	for _, step := range operation.GetNamespace().GetTransaction().GetEntries() {
		if step.GetInode() != 0 {
			leasePolicy.RecordClaim(directory, volume.InodeID(step.GetDirectory()), now)
		}
	}
}

// hasUnreleasedNames reports whether a listing of directory would wait, as of the last prune of the release table.
func (replica *Replica) hasUnreleasedNames(directory volume.InodeID) bool {
	var condition lease.Condition
	replica.release.tracker.Collect(getAnyNameKey(directory), &condition)
	return len(condition) > 0
}

// isFileAddition reports whether operation, which changes the entries of directory, names a regular file there.
func isFileAddition(operation *metapb.NamespaceOperation, directory volume.InodeID) bool {
	return operation.GetWrite().GetCreate() != nil || slices.ContainsFunc(operation.GetTransaction().GetEntries(), func(step *metapb.EntryStep) bool {
		return volume.InodeID(step.GetDirectory()) == directory && step.GetInode() != 0 && step.GetType() == syscall.S_IFREG
	})
}

// isMoveInto reports whether operation renames a regular file from another directory into directory.
func isMoveInto(operation *metapb.NamespaceOperation, directory volume.InodeID) bool {
	return isFileAddition(operation, directory) && slices.ContainsFunc(operation.GetTransaction().GetEntries(), func(step *metapb.EntryStep) bool {
		return volume.InodeID(step.GetDirectory()) != directory
	})
}

func (reply *responseBuilder) isSettled(attributes *metapb.Attributes) bool {
	return reply.now.Sub(time.Unix(attributes.ChangeTime.GetSeconds(), 0)) >= settledAge
}

// isSharedQueue reports whether other clients are consuming the entries of directory. A lease on one of them
// would be recalled at once, and every listing waits for every such recall: for a killed holder, a whole term.
// The client's own Write is still leased, because it renames that file next. A delivery does not wait for the first claims
// to show that directory is a queue, because its lease could outlast any backlog.
func (reply *responseBuilder) isSharedQueue(directory volume.InodeID) bool {
	operation := reply.GetOperation().GetNamespace()
	return operation.GetWrite() == nil && reply.replica.isSharedQueue(directory, reply.attachment.connection.GetSession(), operation, reply.now)
}

// isSharedQueue reports whether directory is a queue that sessions other than session change, or operation, which may be nil, delivers to such a one.
func (replica *Replica) isSharedQueue(directory volume.InodeID, session volume.SessionID, operation *metapb.NamespaceOperation, now time.Time) bool {
	leasePolicy := replica.leasePolicy
	isDelivery := leasePolicy.IsBusy(directory, now) && replica.listingHistories.isListed(directory) && isMoveInto(operation, directory)
	return (leasePolicy.IsQueue(directory) || isDelivery) && leasePolicy.IsChangedByOthers(directory, session, now)
}

// isTransientFile reports whether attributes, which may be nil, are those of a job in a shared queue.
func (reply *responseBuilder) isTransientFile(attributes *metapb.Attributes) bool {
	return attributes != nil && reply.isSharedQueue(volume.InodeID(attributes.Parent)) && !isDirectory(attributes) && !reply.isSettled(attributes)
}

// isClaimTarget reports whether other clients rename the jobs of a listed queue into directory. Each consumer looks up
// the absent target of its claim, and the queue's listings would wait for the recall that the winner's claim causes.
func (reply *responseBuilder) isClaimTarget(directory volume.InodeID) bool {
	leasePolicy := reply.replica.leasePolicy
	return leasePolicy.IsReceivingClaims(directory) && leasePolicy.IsChangedByOthers(directory, reply.attachment.connection.GetSession(), reply.now)
}

// isTransientName reports whether key is absent from a shared queue or from the target of its claims, or names a job in such a queue.
func (reply *responseBuilder) isTransientName(key volume.Key, entry *metapb.DirectoryEntry) bool {
	if entry.GetInode() == 0 && reply.isClaimTarget(key.Inode) {
		return true
	}
	if !reply.isSharedQueue(key.Inode) || entry.GetType() == syscall.S_IFDIR {
		return false
	}
	attributes, isLocal := namespace.GetAttributes(reply.replica.store, volume.InodeID(entry.GetInode()))
	return !isLocal || !reply.isSettled(attributes)
}
