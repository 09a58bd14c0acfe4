package writeback

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/router"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/writebuffer"
)

const (
	// createDelay and dataDelay bound how long a create and other changes stay unsealed. A save that
	// outlasts createDelay costs a second commit, so a shorter one adds load just when the host is slow.
	createDelay = 100 * time.Millisecond
	dataDelay   = time.Second
)

// File holds the unfinished changes of one inode, of any type.
type File struct {
	table *Table
	id    volume.InodeID
	// referenceCount counts descriptors, commits, calls in progress and bindings. Table.mu guards it.
	referenceCount int
	// resolveTarget is set if the file was created through this File.
	resolveTarget TargetResolver
	// binding is set once, if the create met an existing file. The File then accepts no changes.
	binding atomic.Pointer[binding]
	// loss is replaced each time that buffered changes are discarded.
	loss atomic.Pointer[loss]

	mu sync.Mutex
	// commits are in order and of one session. Only the last may be unsealed.
	commits []*commit
	// initial holds the attributes of a file whose create is unanswered.
	initial *metapb.Attributes
	// committedIndex is the log index of the last finished commit.
	committedIndex uint64
	// isRolledBack is set while submitted commits must be repeated, because recovery may have undone them.
	isRolledBack bool
	// isRelocating is set once the create has met an entry that its shard cannot bind it to.
	isRelocating bool
	// openCount counts descriptors whose inode was validated, and writerCount those that may write.
	openCount, writerCount int
}

// binding holds a reference to the existing file that a create was bound to.
type binding struct {
	target *File
	// knownLoss is the target's loss at the time of binding.
	knownLoss *loss
}

func (binding *binding) getTarget() *File {
	if binding == nil {
		return nil
	}
	return binding.target
}

type loss struct{ err error }

// change describes one call that modifies a File.
type change struct {
	// size bounds the bytes that apply adds.
	size int
	// isAccepted reports whether the change fits a batch that already has changes. Nil means always.
	isAccepted func(*writebuffer.Batch) bool
	// apply runs with File.mu held, and returns as writebuffer.Batch.Write does.
	apply func(*commit) (addedSize int, filled *writebuffer.Pack)
	// descriptor, if set, makes the change. It is refused after the descriptor has lost writes.
	descriptor *Descriptor
}

// resolve returns the File that takes the changes of file's inode number. After a binding, it waits for file's own commits.
func (file *File) resolve(ctx context.Context) (*File, error) {
	target := file.binding.Load().getTarget()
	if target == nil {
		return file, nil
	}
	return target, file.startSync().waitForEnd(ctx)
}

// applyChange adds requested to the unsealed commit of inode, and returns that commit. It waits while the buffer is full.
func (table *Table) applyChange(ctx context.Context, inode volume.InodeID, requested change) (*commit, error) {
	file := table.acquireFile(inode)
	defer table.releaseFile(file)
	reservedSize := int64(requested.size) + segmentOverhead + table.commitOverhead
	for {
		target, err := file.resolve(ctx)
		if err != nil {
			return nil, err
		}
		if err := table.reserve(ctx, reservedSize); err != nil {
			return nil, err
		}
		changed, usedSize, err := target.tryChange(requested)
		table.budget.Release(reservedSize - usedSize)
		if changed != nil || err != nil {
			return changed, err
		}
	}
}

// tryChange returns no commit and no error if file has just been bound.
func (file *File) tryChange(requested change) (changed *commit, usedSize int64, err error) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if file.binding.Load() != nil {
		return nil, 0, nil
	}
	session, err := file.table.config.GetSession()
	if err != nil {
		return nil, 0, err
	}
	if len(file.commits) > 0 && file.commits[0].session != session {
		file.failLocked(0, file.commits[0].session.Err())
	}
	if changed = file.getUnsealedLocked(); changed != nil && requested.isAccepted != nil && !requested.isAccepted(&changed.batch) {
		file.sealLocked()
		changed = nil
	}
	if requested.descriptor != nil {
		if err := requested.descriptor.Err(); err != nil {
			return nil, 0, err
		}
	}
	if changed == nil {
		changed, usedSize = file.addCommitLocked(session, dataDelay), file.table.commitOverhead
	}
	addedSize, filled := requested.apply(changed)
	if addedSize > 0 {
		usedSize += int64(addedSize) + segmentOverhead
	}
	file.chargeLocked(changed, usedSize)
	if filled != nil {
		file.addUnsealedSizeLocked(changed, -int64(len(filled.Data)))
		file.startUploadLocked(changed, filled)
	}
	return changed, usedSize, nil
}

// chargeLocked adds size to the budget that the unsealed commit holds.
func (file *File) chargeLocked(unsealed *commit, size int64) {
	unsealed.reservedSize += size
	file.addUnsealedSizeLocked(unsealed, size)
}

func (file *File) addUnsealedSizeLocked(unsealed *commit, size int64) {
	unsealed.unsealedSize += size
	file.table.unsealedSize.Add(size)
}

func (file *File) newCommit(session *router.Session) *commit {
	file.table.acquireFile(file.id)
	return &commit{session: session, done: make(chan struct{})}
}

func (file *File) addCommitLocked(session *router.Session, delay time.Duration) *commit {
	added := file.newCommit(session)
	added.timer = time.AfterFunc(delay, func() { file.handleTimer(added) })
	file.commits = append(file.commits, added)
	return added
}

// handleTimer seals expired. If that holds a create, only the create is committed
// now, so that a truncate and the data that follows it still commit together.
func (file *File) handleTimer(expired *commit) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if expired != file.getUnsealedLocked() {
		return
	}
	if expired.create == nil {
		file.sealLocked()
		return
	}
	first := file.newCommit(expired.session)
	first.create, first.isSealed, first.isBuffered = expired.create, true, true
	first.batch.SetAttributes(getInitialTimes(file.initial))
	expired.create = nil
	file.commits = slices.Insert(file.commits, 0, first)
	expired.timer.Reset(dataDelay - createDelay)
	file.advanceLocked()
}

func (file *File) getUnsealedLocked() *commit {
	if last := len(file.commits) - 1; last >= 0 && !file.commits[last].isSealed {
		return file.commits[last]
	}
	return nil
}

func (file *File) sealLocked() {
	sealed := file.getUnsealedLocked()
	if sealed == nil {
		return
	}
	sealed.timer.Stop()
	file.addUnsealedSizeLocked(sealed, -sealed.unsealedSize)
	sealed.isSealed = true
	if pack := sealed.batch.Seal(); pack != nil {
		file.startUploadLocked(sealed, pack)
	}
	file.advanceLocked()
}

// seal starts to commit the file's changes, for no waiting caller.
func (file *File) seal() {
	file.mu.Lock()
	defer file.mu.Unlock()
	file.sealLocked()
}

// startSync seals the file and returns its last commit, or nil if it has none.
func (file *File) startSync() *commit {
	file.mu.Lock()
	defer file.mu.Unlock()
	return file.startSyncLocked()
}

func (file *File) startSyncLocked() (last *commit) {
	for _, last = range file.commits {
		last.isAwaited = true
	}
	file.sealLocked()
	file.advanceLocked()
	return last
}

// startCreate returns the sealed commit of an unanswered create, or nil.
func (file *File) startCreate() *commit {
	file.mu.Lock()
	defer file.mu.Unlock()
	if len(file.commits) == 0 || file.commits[0].create == nil {
		return nil
	}
	first := file.commits[0]
	if !first.isSealed {
		file.startSyncLocked()
	}
	return first
}

// sync waits for the changes made so far, through this inode number and through the one it was bound to.
func (file *File) sync(ctx context.Context) error {
	target := file.binding.Load().getTarget()
	if err := file.startSync().wait(ctx); err != nil || target == nil {
		return err
	}
	return target.startSync().wait(ctx)
}
