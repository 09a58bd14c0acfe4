package writeback

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/internal/client/commitqueue"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// The write-back of a mapped page replaces the whole page. It would undo a change that another client made under an expired lease
// and committed after the page was filled. So the first pin of a lease commits a fence, which makes the shard refuse the changes
// of earlier leases. The fence is removed when the lease has no use left, and has no effect once its session has ended.

const (
	// maxPinAttemptCount bounds the leases that one pin acquires, so that repeated failovers cannot starve the caller.
	maxPinAttemptCount = 4
	// fenceRetryInterval separates the attempts to remove a fence.
	fenceRetryInterval = 100 * time.Millisecond
	// maxFencedAttemptCount bounds the submissions of a buffered commit that the shard refuses for its expired lease.
	maxFencedAttemptCount = 3
	// pinRecallTimeout bounds the wait for a lease between them. The holder of a pin on another file may wait for the commit meanwhile.
	pinRecallTimeout = 2 * volume.LeaseTerm
)

// fenceKey identifies the entry of lease in metapb.InodeRecord.Writers, or with isSoleWriter that in its SoleWriter.
type fenceKey struct {
	lease        *writelease.Lease
	isSoleWriter bool
}

// pinFence is the state of such an entry.
type pinFence struct {
	// stored is closed once err has the outcome of the commit of the entry. removed is closed once the entry is gone.
	stored, removed chan struct{}
	err             error
}

// HoldLease is PinLease without a fence, for a caller that only excludes other clients' changes.
func (table *Table) HoldLease(ctx context.Context, inode volume.InodeID) (*writelease.Pin, error) {
	defer table.releaseFile(table.acquireFile(inode))
	lease, err := table.config.Leases.AcquireForPin(ctx, inode)
	if err != nil {
		return nil, err
	}
	return lease.Pin(func() {}), nil
}

// PinLease takes the exclusive lease of inode and fences earlier leases. onRecall is that of writelease.Lease.Pin.
// The caller ends the pin with release, which is idempotent.
func (table *Table) PinLease(ctx context.Context, inode volume.InodeID, onRecall func()) (pin *writelease.Pin, release func(), err error) {
	file := table.acquireFile(inode)
	lease, err := table.acquireFencedLease(ctx, inode)
	if err != nil {
		table.releaseFile(file)
		return nil, nil, err
	}
	file.mu.Lock()
	file.noteLeaseLocked(lease)
	file.mu.Unlock()
	pin = lease.Pin(onRecall)
	return pin, sync.OnceFunc(func() {
		pin.Release()
		table.releaseFile(file)
	}), nil
}

func (table *Table) acquireFencedLease(ctx context.Context, inode volume.InodeID) (*writelease.Lease, error) {
	for attempt := 1; ; attempt++ {
		lease, err := table.config.Leases.AcquireForPin(ctx, inode)
		if err != nil {
			return nil, err
		}
		// Stores under a lease that has expired during the commit of its fence could be lost.
		if err = table.waitForFence(ctx, fenceKey{lease: lease}); err == nil && (!lease.IsExpired() || attempt == maxPinAttemptCount) {
			return lease, nil
		}
		lease.Release()
		if err != nil {
			return nil, err
		}
	}
}

func (table *Table) waitForFence(ctx context.Context, key fenceKey) error {
	if key.lease.IsFirst() && !key.isSoleWriter {
		return nil
	}
	table.mu.Lock()
	fence := table.fences[key]
	if fence == nil {
		fence = &pinFence{stored: make(chan struct{}), removed: make(chan struct{})}
		table.fences[key] = fence
		table.goroutines.Go(func() { table.runFence(key, fence) })
	}
	table.mu.Unlock()
	select {
	case <-fence.stored:
		return cmp.Or(fence.err, key.lease.Session().Err())
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runFence stores the entry of key, and removes it after the lease's last use, which follows its last commit or write-back.
func (table *Table) runFence(key fenceKey, fence *pinFence) {
	defer func() {
		table.mu.Lock()
		defer table.mu.Unlock()
		delete(table.fences, key)
		close(fence.removed)
	}()
	lease, token := key.lease, key.lease.Token()
	// Under cluster version 3 an entry also keeps the file from gaining a name. IsAppendOnly limits that to names that exist.
	entry := &metapb.WriterUpdate{Id: token, RegisteredToken: token, ExclusiveToken: token, IsAppendOnly: true}
	if key.isSoleWriter {
		entry = &metapb.WriterUpdate{Id: token, ExcludesOtherSessions: true}
	}
	if fence.err = table.updateWriter(lease.Session(), lease.Inode(), entry); fence.err != nil {
		table.config.Leases.Return(lease.Inode()) // A later pin tries again under the next lease.
	}
	close(fence.stored)
	select {
	case <-lease.Ended():
	case <-table.closed:
		return
	}
	for {
		// A lost lock refuses changes, but not this removal.
		session, _ := table.config.GetSession()
		if table.updateWriter(session, lease.Inode(), &metapb.WriterUpdate{Id: token, Deregisters: true}) == nil {
			return
		}
		select {
		case <-time.After(fenceRetryInterval):
		case <-table.closed:
			return
		}
	}
}

func (table *Table) updateWriter(session *router.Session, inode volume.InodeID, update *metapb.WriterUpdate) error {
	_, err := table.executeWrite(context.Background(), session, &metapb.Write{Inode: uint64(inode), Writer: update})
	return err
}

// RemoveFences returns the leases that have no use, and waits until their fences are removed, or ctx or their session has ended.
func (table *Table) RemoveFences(ctx context.Context) {
	table.mu.RLock()
	fences := maps.Clone(table.fences)
	table.mu.RUnlock()
	for key := range fences {
		table.config.Leases.Return(key.lease.Inode())
	}
	for key, fence := range fences {
		select {
		case <-key.lease.Ended():
		default:
			continue
		}
		select {
		case <-fence.removed:
		case <-key.lease.Session().Context().Done():
		case <-ctx.Done():
		}
	}
}

// recallPinsLocked takes a new lease for fenced, which recalls other clients' pins and so removes their fences. fenced keeps the token
// of its own lease. So its next submission applies if those clients have only read their pages, and fails if they have changed any.
//
// A grant can wait for each lease that a commit of the file holds, and that lease waits for fenced. So fenced waits for a grant
// only while no commit has an unexpired later lease, which has recalled the pins already.
func (file *File) recallPinsLocked(fenced *commit) {
	if slices.ContainsFunc(file.queue.Commits(), func(other *commit) bool { return other.hasRecalledPins(fenced) }) {
		fenced.EndPinRecall()
		return
	}
	fenced.releaseRecallLease()
	mode := writelease.ModeExclusive
	if fenced.isAppendOnly() {
		mode = writelease.ModeAppend
	}
	ctx, cancel := context.WithTimeout(fenced.session.Context(), pinRecallTimeout)
	fenced.cancelPinRecall = cancel
	file.table.goroutines.Go(func() {
		defer cancel()
		// Without a lease, the next submission still gets the shard's decision.
		lease, _ := file.table.AcquireLease(ctx, file.id, mode)
		file.mu.Lock()
		defer file.mu.Unlock()
		if fenced.recallLease = lease; fenced.State() == commitqueue.Finished {
			fenced.releaseRecallLease()
		}
		fenced.EndPinRecall()
		file.advanceLocked()
	})
}

// hasRecalledPins reports whether the commit has an unexpired lease other than that of fenced. Each mode excludes other clients' pins.
func (owner *commit) hasRecalledPins(fenced *commit) bool {
	lease := cmp.Or(owner.recallLease, owner.lease)
	return lease != nil && lease != fenced.lease && !lease.IsExpired()
}

func (owner *commit) releaseRecallLease() {
	if owner.recallLease != nil {
		owner.recallLease.Release()
		owner.recallLease = nil
	}
}

// endPinRecallLocked ends the wait of the first commit for a grant if added, which is new, has recalled the pins.
func (file *File) endPinRecallLocked(added *commit) {
	if first := file.getFirstLocked(); first.State() == commitqueue.RecallingPins && added.hasRecalledPins(first) {
		first.cancelPinRecall()
	}
}
