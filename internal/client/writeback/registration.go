package writeback

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/client/lostwrites"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Invariant: from before a call accepts a buffered change, until that change is committed or its loss is marked, the
// inode lists the client among its writers. So the cluster knows which files a dead client may have left incomplete.
//
// A registration keeps its write lease, and ends when that is recalled or the file is closed. A rename
// that waits for it therefore waits only until its recall is answered, or the session has ended.

// registrationIdleTime is the least time without a change after which a registration that is not append-only
// ends. If the client dies later, the cluster then knows that the file, such as a database, has lost nothing.
const registrationIdleTime = 2 * dataDelay

var errUnregistered = errors.New("the client is not registered as a writer under the lease")

// registration keeps one reference to its File. It is in effect once commit has succeeded.
type registration struct {
	lease *writelease.Lease
	// releaseLease ends the registration's use of lease. Later calls do nothing.
	releaseLease func()
	commit       *commit
	// allowsOverwrites is set if the entry was stored for any change, and so fences earlier leases. It excludes isAppendOnly.
	allowsOverwrites bool
	isAppendOnly     bool
	// idleTimer is nil if isAppendOnly is set.
	idleTimer *time.Timer
}

// coversChange accepts a nil receiver.
func (current *registration) coversChange(lease *writelease.Lease, isAppend bool) bool {
	return current != nil && current.lease == lease && (isAppend || current.allowsOverwrites)
}

func (file *File) isRegisteredLocked(lease *writelease.Lease, isAppend bool) bool {
	return file.registration.coversChange(lease, isAppend) && file.registration.commit.hasSucceeded()
}

// beginOverwrite keeps the registration from ending for idleness until registrationIdleTime after endOverwrite.
func (file *File) beginOverwrite() (endOverwrite func()) {
	file.mu.Lock()
	defer file.mu.Unlock()
	file.overwriteCount++
	return func() {
		file.mu.Lock()
		defer file.mu.Unlock()
		file.overwriteCount--
		if current := file.registration; current != nil && !current.isAppendOnly {
			current.idleTimer.Reset(registrationIdleTime)
		}
	}
}

func (file *File) handleIdleTimer(expired *registration) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if file.registration == expired && file.overwriteCount == 0 {
		file.deregisterLocked()
	}
}

// preferRegistered exchanges one use of acquired for one of the registration's lease, if that is still held.
// Changes then need no new registration, and share a commit, while the renewals of a connected client are late.
func (file *File) preferRegistered(acquired *writelease.Lease) *writelease.Lease {
	file.mu.Lock()
	defer file.mu.Unlock()
	current := file.registration
	if current == nil || current.lease == acquired || !current.lease.IsConfirmedBy(acquired) {
		return acquired
	}
	current.lease.Retain()
	acquired.Release()
	return current.lease
}

// register waits until the client is registered under lease. A recall may have ended that by the time it returns.
func (file *File) register(ctx context.Context, lease *writelease.Lease, isAppend bool) error {
	for {
		if registering := file.startRegistration(lease, isAppend); registering != nil {
			return registering.wait(ctx)
		}
		if err := file.table.config.Marks.Commit(ctx, file.id, lostwrites.AnyUpdate); err != nil {
			return err
		}
	}
}

// startRegistration returns nil while the marker has an update, which must not apply to the new entry.
func (file *File) startRegistration(lease *writelease.Lease, isAppend bool) *commit {
	file.mu.Lock()
	defer file.mu.Unlock()
	file.abortEndedSessionLocked()
	if err := lease.Session().Err(); err != nil {
		return newFailedCommit(err)
	}
	if current := file.registration; current.coversChange(lease, isAppend) && current.commit.err == nil {
		return current.commit
	}
	if file.table.config.Marks.GetPending(file.id) != 0 {
		return nil
	}
	registering := file.addWriterCommitLocked(lease.Session())
	file.setRegistrationLocked(lease, registering, isAppend)
	file.startSyncLocked()
	return registering
}

func (file *File) addWriterCommitLocked(session *router.Session) *commit {
	file.sealLocked()
	added := file.addCommitLocked(session)
	added.writer = &metapb.WriterUpdate{}
	return added
}

// setRegistrationLocked makes the unsealed commit registering store the client's entry.
func (file *File) setRegistrationLocked(lease *writelease.Lease, registering *commit, isAppend bool) {
	// The entry replaces that of the pins of an earlier lease.
	isAppendOnly := isAppend && file.pinCount == 0
	fence := lease.NewFence(false)
	update := &metapb.WriterUpdate{RegisteredToken: fence.GetToken(), IsAppendOnly: isAppendOnly}
	if !isAppend && !fence.GetIsAppend() {
		update.ExclusiveToken = fence.GetToken()
	}
	// The pins of the replaced entry may still have pages to write back.
	if replaced := file.registration; replaced != nil && file.pinCount > 0 {
		update.ExclusiveToken = max(update.ExclusiveToken, replaced.commit.writer.GetExclusiveToken())
	}
	registering.writer = update
	lease.Retain()
	file.table.acquireFile(file.id)
	file.dropRegistrationLocked()
	added := &registration{lease: lease, releaseLease: sync.OnceFunc(lease.Release), commit: registering, allowsOverwrites: !isAppend, isAppendOnly: isAppendOnly}
	if !isAppendOnly {
		added.idleTimer = time.AfterFunc(registrationIdleTime, func() { file.handleIdleTimer(added) })
	}
	file.registration = added
}

func (file *File) dropRegistrationLocked() {
	if dropped := file.registration; dropped != nil {
		file.registration = nil
		dropped.releaseLease()
		file.table.releaseFile(file)
	}
}

func (file *File) deregister() {
	file.mu.Lock()
	defer file.mu.Unlock()
	file.deregisterLocked()
}

// syncAndDeregister runs sync, and ends the registration behind the same commits, unless it is append-only. If it outlived the client,
// the saved file could gain no name. It stays while another call is buffering a change, which a loop of syncs would otherwise starve.
func (file *File) syncAndDeregister(ctx context.Context, sync func(context.Context) error) error {
	file.mu.Lock()
	if current := file.registration; current != nil && !current.isAppendOnly && file.overwriteCount == 0 {
		file.deregisterLocked()
	}
	file.mu.Unlock()
	defer file.waitForDeregistration(ctx)
	return sync(ctx)
}

// waitForDeregistration waits for one attempt of the marker. A failure loses nothing, and the marker keeps trying.
func (file *File) waitForDeregistration(ctx context.Context) {
	_ = file.table.config.Marks.Commit(ctx, file.id, lostwrites.Deregister)
}

// deregisterIfRecalled follows a call that may have registered under lease after its recall.
func (file *File) deregisterIfRecalled(lease *writelease.Lease) {
	if lease.IsRecalled() || lease.IsTransient() {
		file.deregister()
	}
}

// deregisterLocked starts to remove the client's entry, behind the file's commits. It does so only after the last pin.
func (file *File) deregisterLocked() {
	if file.isDeregistrationDeferred = file.pinCount > 0; file.registration == nil {
		return
	}
	if file.isDeregistrationDeferred {
		// Each pin keeps its own lease. It must not keep a later one, for whose successor a call would wait.
		if file.registration.lease.IsRecalled() {
			file.registration.releaseLease()
		}
		return
	}
	file.abortEndedSessionLocked()
	// The registration may hold the last reference to file.
	file.table.acquireFile(file.id)
	defer file.table.releaseFile(file)
	file.dropRegistrationLocked()
	file.sealLocked()
	if first := file.getFirstLocked(); first != nil {
		file.addWriterCommitLocked(first.session).writer.Deregisters = true
		file.startSyncLocked()
	} else {
		file.table.config.Marks.Add(file.id, lostwrites.Deregister)
	}
}

// DeregisterAll starts to end all registrations.
func (table *Table) DeregisterAll() {
	for _, file := range table.listFiles() {
		file.deregister()
	}
}

// encodeWriterUpdate adds the mark of an earlier commit's loss to update, because that mark needs the entry that update changes.
func (file *File) encodeWriterUpdate(update *metapb.WriterUpdate) *metapb.WriterUpdate {
	encoded := update.CloneVT()
	encoded.Id, encoded.HasLostWrites = file.table.config.WriterID, file.table.config.Marks.GetPending(file.id)&lostwrites.AnyMark != 0
	return encoded
}

// Pin keeps the exclusive lease of a file, and the client's registration, for changes that the client cannot see.
type Pin struct {
	*writelease.Pin
	file       *File
	isReleased atomic.Bool
}

// HoldLease is PinLease without a registration, for a caller that only excludes other clients' changes.
func (table *Table) HoldLease(ctx context.Context, inode volume.InodeID) (*writelease.Pin, error) {
	defer table.releaseFile(table.acquireFile(inode))
	lease, err := table.config.Leases.AcquireForPin(ctx, inode)
	if err != nil {
		return nil, err
	}
	return lease.Pin(func() {}), nil
}

// PinLease takes the exclusive lease of inode and registers under it. onRecall is that of writelease.Lease.Pin.
// With isAppend only appends follow, so the registration does not fence the appends of earlier leases.
func (table *Table) PinLease(ctx context.Context, inode volume.InodeID, isAppend bool, onRecall func()) (*Pin, error) {
	for attempt := 1; ; attempt++ {
		if pin, err := table.tryPinLease(ctx, inode, isAppend, onRecall, attempt); !errors.Is(err, errUnregistered) {
			return pin, err
		}
	}
}

// needsNextLease reports whether lease has expired during the registration of this attempt, so that changes under it could be lost.
// The last attempt uses it all the same, so that repeated failovers cannot starve the caller.
func needsNextLease(lease *writelease.Lease, attempt int) bool {
	return attempt < maxLeaseAttemptCount && lease.IsExpired()
}

func (table *Table) tryPinLease(ctx context.Context, inode volume.InodeID, isAppend bool, onRecall func(), attempt int) (*Pin, error) {
	file := table.acquireFile(inode)
	lease, err := table.config.Leases.AcquireForPin(ctx, inode)
	if err != nil {
		table.releaseFile(file)
		return nil, err
	}
	file.mu.Lock()
	file.pinCount++
	file.mu.Unlock()
	if err = file.register(ctx, lease, isAppend); err == nil && needsNextLease(lease, attempt) {
		err = errUnregistered
	}
	if err != nil {
		lease.Release()
		file.endPin(lease)
		return nil, err
	}
	return &Pin{Pin: lease.Pin(onRecall), file: file}, nil
}

// Release ends the pin. Later calls do nothing.
func (pin *Pin) Release() {
	if !pin.isReleased.Swap(true) {
		pin.file.endPin(pin.Lease())
		pin.Pin.Release()
	}
}

func (file *File) endPin(lease *writelease.Lease) {
	defer file.table.releaseFile(file)
	file.mu.Lock()
	defer file.mu.Unlock()
	if file.pinCount--; file.isDeregistrationDeferred || file.writerCount == 0 || lease.IsRecalled() {
		file.deregisterLocked()
	}
}
