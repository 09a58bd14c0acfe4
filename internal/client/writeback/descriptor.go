package writeback

import (
	"cmp"
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Descriptor is one open of a regular file. It keeps the inode in Table.ListInodes.
type Descriptor struct {
	file *File
	// opened holds the descriptor's reference. It is file, or an alias that is bound to file,
	// which must stay in the table because the caller may keep using its number.
	opened *File
	// knownLoss is the file's last loss before the open. After any later one, Sync always fails.
	knownLoss *loss
	// knownMovedAppendCount is the file's movedAppendCount at the open.
	knownMovedAppendCount uint64
	// reportedLoss is the last transient loss that has refused a change.
	reportedLoss atomic.Pointer[loss]
	// changeCount counts the descriptor's own buffered changes. savedCount is a result of getChangeCount whose changes are durable.
	changeCount, savedCount atomic.Uint64
	isWriter                bool
	// awaitedCreate is the commit of a create that must finish before its call returns, or nil.
	awaitedCreate *commit
}

// Open registers a descriptor of inode and then calls validate, so that no collection
// round can miss it. isOpen tells validate that the file has other descriptors.
func (table *Table) Open(ctx context.Context, inode volume.InodeID, isWriter bool, validate func(isOpen bool) error) (*Descriptor, error) {
	opened := table.acquireFile(inode)
	file, err := opened.resolve(ctx)
	if err != nil {
		table.releaseFile(opened)
		return nil, err
	}
	descriptor := &Descriptor{file: file, opened: opened, knownLoss: file.loss.Load(), knownMovedAppendCount: file.movedAppendCount.Load(), isWriter: isWriter}
	descriptor.savedCount.Store(descriptor.getChangeCount())
	file.mu.Lock()
	isOpen := file.openCount > 0
	file.mu.Unlock()
	if err := validate(isOpen); err != nil {
		table.releaseFile(opened)
		return nil, err
	}
	descriptor.addOpenCount(1)
	return descriptor, nil
}

// CreateOptions holds what the client adds to a Create message.
type CreateOptions struct {
	// Group is the file's group after inheritance.
	Group         uint32
	IsTruncating  bool
	ResolveTarget TargetResolver
}

// Create buffers create and returns a descriptor and the attributes of the new file. Unless the
// descriptor reports IsCreateBuffered, the create is submitted at once, and the caller must wait for it.
func (table *Table) Create(ctx context.Context, create *metapb.Create, options CreateOptions) (*Descriptor, *metapb.Attributes, error) {
	session, err := table.config.GetSession()
	if err != nil {
		return nil, nil, err
	}
	inode, err := session.NewInode(ctx, volume.InodeID(create.GetDirectory()).Shard())
	if err != nil {
		return nil, nil, err
	}
	file := table.acquireFile(inode)
	defer table.releaseFile(file)
	lease, err := table.config.Leases.AcquireForCreate(ctx, inode, getNameKey(create))
	if err != nil {
		return nil, nil, err
	}
	defer lease.Release()
	if err := table.reserve(ctx, file, table.commitOverhead); err != nil {
		return nil, nil, err
	}
	descriptor, attributes, err := file.bufferCreate(session, lease, create, options)
	if err != nil {
		table.budget.release(table.commitOverhead)
	}
	return descriptor, attributes, err
}

func (file *File) bufferCreate(session *router.Session, lease *writelease.Lease, create *metapb.Create, options CreateOptions) (*Descriptor, *metapb.Attributes, error) {
	table, inode := file.table, file.id
	now := writebuffer.EncodeTime(time.Now())
	file.mu.Lock()
	defer file.mu.Unlock()
	if !create.GetIsExclusive() {
		if err := table.addPendingName(getNameKey(create), file, now); err != nil {
			return nil, nil, err
		}
	}
	file.openCount, file.writerCount, file.resolveTarget = 1, 1, options.ResolveTarget
	file.initial = &metapb.Attributes{
		Inode: uint64(inode), Mode: syscall.S_IFREG | create.GetMode(), Uid: create.GetUid(), Gid: options.Group, LinkCount: 1,
		AccessTime: now, ModifyTime: now, ChangeTime: now, Parent: create.GetDirectory(),
	}
	delay := optimisticCreateDelay
	if lease.IsNameExclusive() {
		delay = createDelay
	}
	// A create of a name that exists changes another file, on which it has no lease.
	create.IsNameAbsent = !lease.IsNamePresent()
	first := file.addCommitLocked(session, delay)
	first.create, first.IsBuffered = create, !create.GetIsExclusive() && create.IsNameAbsent && !table.isSpaceShort()
	first.setLease(lease)
	if first.isOverwriting = options.IsTruncating; options.IsTruncating {
		// The truncate matters if the create is bound to an existing file.
		first.batch.Truncate(0)
	}
	file.chargeLocked(first, table.commitOverhead)
	descriptor, initial := &Descriptor{file: file, opened: table.acquireFile(inode), isWriter: true}, file.initial
	if first.IsBuffered {
		descriptor.changeCount.Add(1)
	} else {
		descriptor.awaitedCreate = first
	}
	if !first.IsBuffered || lease.IsRecalled() {
		file.startSyncLocked()
	}
	return descriptor, initial, nil
}

// IsCreateBuffered reports whether WaitForCreate returns at once.
func (descriptor *Descriptor) IsCreateBuffered() bool { return descriptor.awaitedCreate == nil }

// WaitForCreate returns the outcome of a create that is exclusive, whose name is known to exist, or that may not fit.
func (descriptor *Descriptor) WaitForCreate(ctx context.Context) error {
	return descriptor.awaitedCreate.wait(ctx)
}

func (descriptor *Descriptor) addOpenCount(delta int) {
	file := descriptor.file
	file.mu.Lock()
	defer file.mu.Unlock()
	file.openCount += delta
	if descriptor.isWriter {
		if file.writerCount += delta; file.writerCount == 0 {
			file.table.config.Leases.Return(file.getInode())
		}
	}
}

// ID returns the inode number under which the descriptor was opened.
func (descriptor *Descriptor) ID() volume.InodeID { return descriptor.file.id }

// Inode returns the number under which the cluster knows the file.
func (descriptor *Descriptor) Inode() volume.InodeID { return descriptor.file.getInode() }

// Truncate buffers a change of the size.
func (descriptor *Descriptor) Truncate(ctx context.Context, size uint64) error {
	requested := newAttributeChange(&size, nil, true)
	requested.descriptor = descriptor
	_, err := descriptor.file.table.applyChange(ctx, descriptor.file.id, requested)
	return err
}

// Sync makes the changes of the file durable.
func (descriptor *Descriptor) Sync(ctx context.Context) error {
	changeCount := descriptor.getChangeCount()
	err := cmp.Or(descriptor.file.sync(ctx), descriptor.Err())
	if err == nil {
		descriptor.savedCount.Store(changeCount)
	}
	// The caller may ignore a loss, and have another client rename the file.
	return cmp.Or(err, descriptor.file.table.config.Marks.Commit(ctx, descriptor.Inode()))
}

// Flush is Sync for a writer. It reports no loss if the descriptor's own changes are saved, since its caller might repeat them.
func (descriptor *Descriptor) Flush(ctx context.Context) error {
	if !descriptor.isWriter {
		return nil
	}
	isSaved := descriptor.getChangeCount() == descriptor.savedCount.Load()
	if err := descriptor.Sync(ctx); !isSaved || ctx.Err() != nil {
		return err
	}
	return nil
}

// Release ends the descriptor, and starts to commit what it may have changed. Sync and Err stay usable.
func (descriptor *Descriptor) Release() {
	file := descriptor.file
	if descriptor.isWriter {
		file.seal()
	}
	descriptor.addOpenCount(-1)
	file.table.releaseFile(descriptor.opened)
}
