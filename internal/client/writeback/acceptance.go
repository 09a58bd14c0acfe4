package writeback

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// A replica accepts a create that can fail only after a fault, and open returns. The create is then a buffered change: it stays
// first in the file's queue, later commits are chained to it, and its failure is a loss. It never binds to another inode.
// Until it finishes no replica may have the file, so every call that would ask one about the file or its name waits.

var errCreateRefused = errors.New("the create was accepted before a failure, and its name or directory has changed since")

// creation is the part of a commit that creates its file. File.mu guards its fields.
type creation struct {
	*metapb.Create
	name  volume.Key
	file  *File
	owner *commit
	// mayPrecedeCommit is set if the acceptance may come before the commit, so that the create can still be lost.
	mayPrecedeCommit bool
	// path is that of the directory, if mayPrecedeCommit is set. moveCount is that of directoryNames when it was read.
	path      volume.DirectoryPath
	moveCount uint64
	// accepted is nil unless the create may be accepted. It is closed when attributes is set.
	accepted   chan struct{}
	attributes *metapb.Attributes
}

func (created *creation) getRecord() CreateRecord {
	record := CreateRecord{
		Name: created.name, Path: created.path, Mode: created.GetMode(), UID: created.GetUid(), GID: created.GetGid(),
		Session: uint64(created.owner.session.ID()),
	}
	if directories := created.file.table.directories; directories.moveCount.Load() != created.moveCount {
		directories.updatePath(&record)
	}
	return record
}

// getAcceptedAttributes accepts a nil receiver. It returns nil unless the create is accepted.
func (created *creation) getAcceptedAttributes() *metapb.Attributes {
	if created == nil {
		return nil
	}
	return created.attributes
}

// HandleFirstLease implements router.CreateListener.
func (created *creation) HandleFirstLease(granted *metapb.WriteLease, stream router.Stream, term *router.Lease) {
	file, owner := created.file, created.owner
	file.mu.Lock()
	defer file.mu.Unlock()
	if owner != file.getFirstLocked() {
		stream.Acknowledge(granted.GetId())
		return
	}
	owner.lease = file.table.config.Leases.AddFirst(owner.session, file.id, granted, stream, term)
}

// HandleAcceptance implements router.CreateListener.
func (created *creation) HandleAcceptance(attributes *metapb.Attributes) {
	file, owner := created.file, created.owner
	file.mu.Lock()
	defer file.mu.Unlock()
	if owner != file.getFirstLocked() || owner.lease == nil || created.accepted == nil || created.attributes != nil || attributes == nil {
		return
	}
	created.attributes, owner.isAtomic, owner.IsBuffered = attributes, false, true
	file.noteLeaseLocked(owner.lease)
	file.table.config.Leases.DeferRequests(file.id)
	file.table.acceptedCreates.add(created)
	file.table.metrics.acceptedCreates.Inc()
	close(created.accepted)
}

// waitForOpen returns when the create is accepted or has finished.
func (created *creation) waitForOpen(ctx context.Context) error {
	select {
	case <-created.accepted:
	case <-created.owner.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if created.isAccepted() {
		return nil
	}
	return created.owner.err
}

func (created *creation) isAccepted() bool {
	select {
	case <-created.accepted:
		return true
	default:
		return false
	}
}

// finishLocked accepts a nil receiver.
func (created *creation) finishLocked(err error) {
	if created.getAcceptedAttributes() == nil {
		return
	}
	table := created.file.table
	// A caller that finds no create to wait for must find its loss.
	if err != nil && created.mayPrecedeCommit {
		table.lostCreates.add(created.getRecord(), created.file.id, true)
	}
	table.config.Leases.ResumeRequests(created.file.id)
	table.acceptedCreates.remove(created, err)
}

// getAcceptedCreateLocked returns the file's create while it is accepted and unfinished, and otherwise nil.
func (file *File) getAcceptedCreateLocked() *commit {
	if first := file.getFirstLocked(); first != nil && first.create.getAcceptedAttributes() != nil {
		return first
	}
	return nil
}

// getUncommittedCreateLocked is getAcceptedCreateLocked for a create that can still be lost.
func (file *File) getUncommittedCreateLocked() *commit {
	if accepted := file.getAcceptedCreateLocked(); accepted != nil && accepted.create.mayPrecedeCommit {
		return accepted
	}
	return nil
}

// waitForCreate waits while the file's create can still be lost. It fails only if ctx ends.
func (descriptor *Descriptor) waitForCreate(ctx context.Context) error {
	file := descriptor.file
	if !file.table.HasAcceptedCreate(volume.InodeKey(file.id)) {
		return nil
	}
	file.mu.Lock()
	uncommitted := file.getUncommittedCreateLocked()
	file.mu.Unlock()
	return uncommitted.waitForEnd(ctx)
}

// HoldFirstLease keeps the lease of the file until the pin is released. It returns nil unless its create is accepted and unfinished.
func (descriptor *Descriptor) HoldFirstLease() *writelease.Pin {
	file := descriptor.file
	file.mu.Lock()
	defer file.mu.Unlock()
	accepted := file.getAcceptedCreateLocked()
	if accepted == nil {
		return nil
	}
	accepted.lease.Retain()
	return accepted.lease.Watch(func() {})
}

// IsAccepted reports whether the descriptor was returned before the commit of its create.
func (descriptor *Descriptor) IsAccepted() bool { return descriptor.isAccepted }

// acceptedCreateTable indexes the accepted creates until they finish. Its mutex is a leaf.
type acceptedCreateTable struct {
	// count lets readers skip the mutex.
	count atomic.Int64

	mu sync.Mutex
	// byKey holds the commits under the keys of their name, listing and inode, oldest first.
	byKey map[volume.Key][]*commit
	// uncommitted holds the creates that can still be lost.
	uncommitted []*creation
	// failures holds the last failure in each directory, until SyncDirectory has reported it.
	failures map[volume.InodeID]error
}

func (created *creation) listKeys() [3]volume.Key {
	return [...]volume.Key{created.name, volume.ListingKey(created.name.Inode), volume.InodeKey(created.file.id)}
}

func (table *acceptedCreateTable) add(created *creation) {
	table.mu.Lock()
	defer table.mu.Unlock()
	for _, key := range created.listKeys() {
		table.byKey[key] = append(table.byKey[key], created.owner)
	}
	if created.mayPrecedeCommit {
		table.uncommitted = append(table.uncommitted, created)
	}
	table.count.Add(1)
}

func (table *acceptedCreateTable) remove(created *creation, err error) {
	table.mu.Lock()
	defer table.mu.Unlock()
	for _, key := range created.listKeys() {
		if commits := table.byKey[key]; len(commits) > 1 {
			index := slices.Index(commits, created.owner)
			table.byKey[key] = slices.Delete(commits, index, index+1)
		} else {
			delete(table.byKey, key)
		}
	}
	table.uncommitted = slices.DeleteFunc(table.uncommitted, func(other *creation) bool { return other == created })
	if table.count.Add(-1); err != nil {
		table.failures[volume.InodeID(created.GetDirectory())] = fmt.Errorf("the create of %q was lost: %w", created.GetName(), err)
	}
}

func (table *acceptedCreateTable) addFailure(directory volume.InodeID, err error) {
	table.mu.Lock()
	defer table.mu.Unlock()
	table.failures[directory] = err
}

func (table *acceptedCreateTable) listCommits(key volume.Key) []*commit {
	if table.count.Load() == 0 {
		return nil
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	return slices.Clone(table.byKey[key])
}

// HasAcceptedCreate reports whether an accepted create of key is unfinished.
func (table *Table) HasAcceptedCreate(key volume.Key) bool {
	creates := &table.acceptedCreates
	if creates.count.Load() == 0 {
		return false
	}
	creates.mu.Lock()
	defer creates.mu.Unlock()
	return len(creates.byKey[key]) > 0
}

// MayGetPlaceholder reports whether a create that is lost, or can still be lost, may put its placeholder under name. No lease recalls that change.
func (table *Table) MayGetPlaceholder(name volume.Key) bool {
	// A create joins lostCreates before it leaves acceptedCreates.
	return table.acceptedCreates.hasComponent(name.Name, table.directories.moveCount.Load()) || table.lostCreates.MayAffect(name)
}

// hasComponent reports whether name may be in the path of an uncommitted create. moveCount is the current one of directoryNames.
func (table *acceptedCreateTable) hasComponent(name string, moveCount uint64) bool {
	if table.count.Load() == 0 {
		return false
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	return slices.ContainsFunc(table.uncommitted, func(created *creation) bool {
		return created.name.Name == name || created.path.HasComponent(name) || created.moveCount != moveCount
	})
}

// WaitForCreates waits for the creates that have returned, and that change a name, a listing or an inode.
// For a name or a listing it also waits for the marks of those that were lost, which may restore the name.
func (table *Table) WaitForCreates(ctx context.Context, key volume.Key) error {
	for _, create := range table.acceptedCreates.listCommits(key) {
		if err := create.waitForEnd(ctx); err != nil {
			return err
		}
	}
	for _, lost := range table.lostCreates.listUnmarked(key) {
		if err := table.marks.Commit(ctx, lost.Inode); err != nil {
			return err
		}
	}
	return nil
}

// SyncDirectory makes the creates in directory durable. It fails once for those that were lost since the last call.
func (table *Table) SyncDirectory(ctx context.Context, directory volume.InodeID) error {
	if err := table.WaitForCreates(ctx, volume.ListingKey(directory)); err != nil {
		return err
	}
	creates := &table.acceptedCreates
	creates.mu.Lock()
	defer creates.mu.Unlock()
	err := creates.failures[directory]
	delete(creates.failures, directory)
	return err
}
