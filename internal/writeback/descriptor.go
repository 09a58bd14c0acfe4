package writeback

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
	"github.com/kivane/kivo/internal/writebuffer"
)

// Descriptor is one open of a regular file. It keeps the inode in Table.ListInodes.
type Descriptor struct {
	file *File
	// opened holds the descriptor's reference. It is file, or an alias that is bound to file,
	// which must stay in the table because the caller may keep using its number.
	opened *File
	// knownLoss is the file's last loss before the open. Any later one fails the descriptor permanently.
	knownLoss *loss
	isWriter  bool
	// exclusiveCreate is the commit that created the file with O_EXCL, or nil.
	exclusiveCreate *commit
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
	descriptor := &Descriptor{file: file, opened: opened, knownLoss: file.loss.Load(), isWriter: isWriter}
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

// Create buffers create and returns a descriptor and the attributes of the new file. An exclusive
// create is submitted at once and is not visible before its commit; see WaitForCreate.
func (table *Table) Create(ctx context.Context, create *metapb.Create, options CreateOptions) (*Descriptor, *metapb.Attributes, error) {
	if err := table.reserve(ctx, table.commitOverhead); err != nil {
		return nil, nil, err
	}
	descriptor, attributes, err := table.bufferCreate(ctx, create, options)
	if err != nil {
		table.budget.Release(table.commitOverhead)
	}
	return descriptor, attributes, err
}

func (table *Table) bufferCreate(ctx context.Context, create *metapb.Create, options CreateOptions) (*Descriptor, *metapb.Attributes, error) {
	session, err := table.config.GetSession()
	if err != nil {
		return nil, nil, err
	}
	inode, err := session.NewInode(ctx, volume.InodeID(create.GetDirectory()).Shard())
	if err != nil {
		return nil, nil, err
	}
	now := writebuffer.EncodeTime(time.Now())
	file := table.acquireFile(inode)
	file.mu.Lock()
	defer file.mu.Unlock()
	if !create.GetIsExclusive() {
		if err := table.addPendingName(getNameKey(create), file, now); err != nil {
			table.releaseFile(file)
			return nil, nil, err
		}
	}
	file.openCount, file.writerCount, file.resolveTarget = 1, 1, options.ResolveTarget
	file.initial = &metapb.Attributes{
		Inode: uint64(inode), Mode: syscall.S_IFREG | create.GetMode(), Uid: create.GetUid(), Gid: options.Group, LinkCount: 1,
		AccessTime: now, ModifyTime: now, ChangeTime: now, Parent: create.GetDirectory(),
	}
	first := file.addCommitLocked(session, createDelay)
	first.create, first.IsBuffered = create, !create.GetIsExclusive()
	first.batch.SetAttributes(getInitialTimes(file.initial))
	if options.IsTruncating {
		// The truncate matters if the create is bound to an existing file.
		first.batch.Truncate(0)
	}
	file.chargeLocked(first, table.commitOverhead)
	descriptor, initial := &Descriptor{file: file, opened: file, isWriter: true}, file.initial
	if create.GetIsExclusive() {
		descriptor.exclusiveCreate = first
		file.sealLocked()
	}
	return descriptor, initial, nil
}

// WaitForCreate returns the outcome of an exclusive create.
func (descriptor *Descriptor) WaitForCreate(ctx context.Context) error {
	return descriptor.exclusiveCreate.wait(ctx)
}

func getInitialTimes(initial *metapb.Attributes) *metapb.AttributeChange {
	return &metapb.AttributeChange{AccessTime: initial.GetAccessTime(), ModifyTime: initial.GetModifyTime(), ChangeTime: initial.GetChangeTime()}
}

func (descriptor *Descriptor) addOpenCount(delta int) {
	file := descriptor.file
	file.mu.Lock()
	defer file.mu.Unlock()
	file.openCount += delta
	if descriptor.isWriter {
		file.writerCount += delta
	}
}

// ID returns the inode number under which the descriptor was opened.
func (descriptor *Descriptor) ID() volume.InodeID { return descriptor.file.id }

// Inode returns the number under which the cluster knows the file.
func (descriptor *Descriptor) Inode() volume.InodeID { return descriptor.file.getInode() }

// Err returns the cause if buffered changes of the file were lost since the open.
func (descriptor *Descriptor) Err() error {
	err := descriptor.file.getLossSince(descriptor.knownLoss)
	if binding := descriptor.file.binding.Load(); err == nil && binding != nil {
		return binding.target.getLossSince(binding.knownLoss)
	}
	return err
}

// Write buffers a copy of data at offset.
func (descriptor *Descriptor) Write(ctx context.Context, data []byte, offset uint64) error {
	return descriptor.bufferData(ctx, data, (*writebuffer.Batch).AcceptsWrite, func(batch *writebuffer.Batch, part []byte) (int, *writebuffer.Pack) {
		partOffset := offset
		offset += uint64(len(part))
		return batch.Write(part, partOffset)
	})
}

// Append buffers a copy of data for the end of the file. Each writebuffer.MaxChangeSize bytes land whole.
func (descriptor *Descriptor) Append(ctx context.Context, data []byte) error {
	return descriptor.bufferData(ctx, data, (*writebuffer.Batch).AcceptsAppend, (*writebuffer.Batch).Append)
}

// bufferData observes ctx only until the first part is buffered, since an error must mean that nothing was written.
func (descriptor *Descriptor) bufferData(ctx context.Context, data []byte, isAccepted func(*writebuffer.Batch) bool,
	add func(*writebuffer.Batch, []byte) (int, *writebuffer.Pack),
) error {
	for part := range slices.Chunk(data, writebuffer.MaxChangeSize) {
		_, err := descriptor.file.table.applyChange(ctx, descriptor.file.id, change{
			size: len(part), isAccepted: isAccepted, descriptor: descriptor,
			apply: func(changed *commit) (int, *writebuffer.Pack) {
				changed.IsBuffered = true
				changed.batch.MarkModified(time.Now())
				return add(&changed.batch, part)
			},
		})
		if err != nil {
			return err
		}
		descriptor.file.table.metrics.writtenBytes.Add(float64(len(part)))
		ctx = context.WithoutCancel(ctx)
	}
	return nil
}

// Truncate buffers a change of the size.
func (descriptor *Descriptor) Truncate(ctx context.Context, size uint64) error {
	requested := newAttributeChange(&size, nil, true)
	requested.descriptor = descriptor
	_, err := descriptor.file.table.applyChange(ctx, descriptor.file.id, requested)
	return err
}

// Sync makes the changes of the file durable.
func (descriptor *Descriptor) Sync(ctx context.Context) error {
	if err := descriptor.file.sync(ctx); err != nil {
		return err
	}
	return descriptor.Err()
}

// Flush is Sync if the descriptor may have changed the file.
func (descriptor *Descriptor) Flush(ctx context.Context) error {
	if !descriptor.isWriter {
		return nil
	}
	return descriptor.Sync(ctx)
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
