package shard

import (
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/volume"
)

// revalidationStepSize is the number of facts that are checked in one state of the shard.
const revalidationStepSize = 64

// revalidation leases the facts again that have not changed. It guarantees nothing else, so it
// needs no recent state, and it can run in steps: a fact that changes after its step is recalled.
type revalidation struct {
	*readAttempt
	request *metapb.Revalidate
	// position counts the names and then the inodes that have been checked.
	position       int
	hasBlockedKeys bool
}

func (replica *Replica) startRevalidation(current *read, now time.Time) {
	task := &revalidation{readAttempt: &readAttempt{responseBuilder: replica.newResponseBuilder(current.call, now), read: current}, request: current.GetRevalidate()}
	task.response.IsRevalidated = make([]bool, len(task.request.Names)+len(task.request.Inodes))
	replica.revalidations = append(replica.revalidations, task)
}

// HasRevalidations reports whether ContinueRevalidation has work.
func (replica *Replica) HasRevalidations() bool {
	return len(replica.revalidations) > 0 && replica.state != nil
}

// ContinueRevalidation runs one step of the oldest revalidation, and reports whether there was one.
// No call of a client waits for a revalidation, so the caller chooses how much time they get.
func (replica *Replica) ContinueRevalidation(now time.Time) bool {
	if !replica.HasRevalidations() {
		return false
	}
	replica.now = now
	if isDone := replica.revalidations[0].runStep(now); isDone {
		replica.revalidations[0], replica.revalidations = nil, replica.revalidations[1:]
	}
	return true
}

func (task *revalidation) runStep(now time.Time) (isDone bool) {
	replica, results := task.replica, task.response.IsRevalidated
	if task.attachment.isAbandoned() {
		return true
	}
	task.now, task.chainInode, task.hasBlockedKeys = now, 0, namespace.HasBlockedKeys(replica.store)
	for end := min(task.position+revalidationStepSize, len(results)); task.position < end; task.position++ {
		if inodePosition := task.position - len(task.request.Names); inodePosition < 0 {
			task.checkName(task.request.Names[task.position], &results[task.position])
		} else {
			task.checkInode(task.request.Inodes[inodePosition], &results[task.position])
		}
	}
	task.grantOffers()
	switch {
	case task.position < len(results):
		return false
	case task.acquire != nil:
		replica.orderRead(task.read, task.acquire, replica.startRevalidation, now)
	default:
		task.response.Index = replica.appliedIndex
		task.send()
	}
	return true
}

func (task *revalidation) checkName(fact *metapb.NameState, result *bool) {
	key, inode := volume.NameKey(volume.InodeID(fact.Directory), string(fact.Entry.GetName())), fact.Entry.GetInode()
	if task.replica.isForeign(task.call, key.Inode) || task.leaseIfReleased(key, inode, result) {
		return
	}
	if entry, errno := namespace.Lookup(task.replica.store, key.Inode, key.Name); errno == 0 && entry.Inode == inode {
		task.lease(key, inode, result)
	}
}

func (task *revalidation) checkInode(fact *metapb.InodeVersion, result *bool) {
	inode := volume.InodeID(fact.Inode)
	if task.replica.isForeign(task.call, inode) || fact.ContentVersion == 0 && task.leaseIfReleased(volume.InodeKey(inode), fact.Version, result) {
		return
	}
	attributes, isFound := namespace.GetAttributes(task.replica.store, inode)
	if !isFound || attributes.Version != fact.Version || (fact.ContentVersion != 0 && attributes.ContentVersion != fact.ContentVersion) {
		return
	}
	isInodeLeased := task.lease(volume.InodeKey(inode), fact.Version, result)
	*result = (fact.ContentVersion == 0 || task.lease(volume.ListingKey(inode), fact.ContentVersion, result)) && isInodeLeased
}

// leaseIfReleased leases key without reading the store, if another client may already
// use this value of it. The mounts that arrive after a failure cache mostly the same files.
func (task *revalidation) leaseIfReleased(key volume.Key, value uint64, result *bool) bool {
	released, scope := task.replica.subleases.GetReleasedValue(key)
	if *result = value != 0 && released == value && !task.IsUncached && task.replica.isServing() && task.replica.hasLease(task.now); *result {
		task.offers = append(task.offers, offer{key: key, scope: scope, isLeased: result})
	}
	return *result
}

// lease offers key, which has value in the current state, and reports whether it could.
func (task *revalidation) lease(key volume.Key, value uint64, result *bool) bool {
	replica := task.replica
	if !task.request.IsEarly {
		task.acquireLease(key)
	} else if !task.read.isOrdered && !task.isHeld(key) {
		task.acquireSubtree(key)
	}
	if (task.hasBlockedKeys && namespace.IsBlocked(replica.store, key)) || !task.offerLease(key, result) {
		return false
	}
	var dependencies lease.Condition
	chain, _ := task.getChain(key.Inode)
	if replica.release.collectDependencies(key, chain, &dependencies); len(dependencies) == 0 {
		task.offers[len(task.offers)-1].releasedValue = value
	}
	for _, requirement := range dependencies {
		task.condition.Add(requirement)
	}
	return true
}
