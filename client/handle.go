package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/metareader"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/volume"
)

// Handle is an open regular file. The file stays usable after it is unlinked.
//
// If buffered changes of the file are lost, Sync fails from then on through every handle that was open at that time, and Flush
// through those with unsaved changes. So do writes, but after a loss for lack of space only the next one.
type Handle struct {
	inodes     *InodeClient
	descriptor *writeback.Descriptor
	flags      int
	isReleased atomic.Bool
	readahead  readahead
	// mappingOwner is the owner ID of the handle's mapping lock, or 0 before the first LockMapping.
	mappingOwner atomic.Uint64
}

// Create creates and opens a regular file, after a lookup found name absent. Without O_EXCL
// in flags the create is buffered, and if another client takes the name first, the handle is
// bound to that file. Create fails with EEXIST if flags has O_EXCL and the name exists, or if
// this client already knows that the name exists; the caller then looks it up again.
func (inodes *InodeClient) Create(ctx context.Context, directory Inode, name string, flags int, initial NewInode) (*Handle, Entry, error) {
	if view, _ := inodes.cache.GetName(volume.NameKey(volume.InodeID(directory), name)); view.IsLeased() && view.Inode != 0 && flags&syscall.O_EXCL == 0 {
		return nil, Entry{}, syscall.EEXIST
	}
	handle, entry, err := inodes.createFile(ctx, directory, name, flags, initial)
	return handle, entry, convertError(err)
}

// CreateOrBind is Create for a caller that cannot look the name up again. Without O_EXCL
// it never fails with EEXIST: the handle is bound to a file that has taken the name.
func (inodes *InodeClient) CreateOrBind(ctx context.Context, directory Inode, name string, flags int, initial NewInode) (*Handle, Entry, error) {
	for {
		handle, entry, err := inodes.createFile(ctx, directory, name, flags, initial)
		if !errors.Is(err, syscall.EEXIST) || flags&syscall.O_EXCL != 0 {
			return handle, entry, convertError(err)
		}
		// The name has a buffered create of this client.
		if _, err := inodes.commitName(ctx, directory, name); err != nil {
			return nil, Entry{}, err
		}
	}
}

func (inodes *InodeClient) createFile(ctx context.Context, directory Inode, name string, flags int, initial NewInode) (*Handle, Entry, error) {
	key, err := newNameKey(directory, name)
	if err != nil {
		return nil, Entry{}, err
	}
	isExclusive := flags&syscall.O_EXCL != 0
	if isExclusive {
		if err := inodes.writes.CommitName(ctx, key); err != nil {
			return nil, Entry{}, err
		}
		if view, _ := inodes.cache.GetName(key); view.IsLeased() && view.Inode != 0 {
			return nil, Entry{}, syscall.EEXIST
		}
	}
	// The shard decides the group again at apply.
	parent, err := inodes.metadata.GetInode(ctx, metareader.Query{Inode: key.Inode, AcceptsOutdated: true})
	if err != nil {
		return nil, Entry{}, err
	}
	if parent.Attributes.GetMode()&syscall.S_IFMT != syscall.S_IFDIR {
		return nil, Entry{}, syscall.ENOTDIR
	}
	group := initial.GID
	if parent.Attributes.GetMode()&syscall.S_ISGID != 0 {
		group = parent.Attributes.GetGid()
	}
	if err := ctx.Err(); err != nil {
		return nil, Entry{}, err
	}
	inodes.cache.RecordChange(key.Inode)
	create := &metapb.Create{
		Directory: uint64(directory), Name: []byte(name), IsExclusive: isExclusive, Access: posix.GetOpenAccess(flags),
		Mode: initial.Mode & permissionBits, Uid: initial.UID, Gid: initial.GID, Groups: slices.Clone(initial.Groups),
	}
	descriptor, attributes, err := inodes.writes.Create(ctx, create, writeback.CreateOptions{
		Group: group, IsTruncating: flags&syscall.O_TRUNC != 0,
		ResolveTarget: lostCreate{inodes: inodes, create: create, followsSymlinks: flags&syscall.O_NOFOLLOW == 0}.resolveTarget,
	})
	if err != nil {
		return nil, Entry{}, err
	}
	handle := &Handle{inodes: inodes, descriptor: descriptor, flags: flags}
	entry := Entry{Attributes: decodeAttributes(attributes, time.Time{})}
	if descriptor.IsCreateBuffered() {
		return handle, entry, nil
	}
	if err := runUninterrupted(ctx, descriptor.WaitForCreate); err != nil {
		descriptor.Release()
		return nil, Entry{}, err
	}
	if leased, isLeased := inodes.LookupCached(directory, name); isLeased && leased.Inode == entry.Inode {
		entry = leased
	}
	return handle, entry, nil
}

// Open opens a regular file with the access mode and O_TRUNC, O_SYNC and O_DSYNC in flags.
// The handle sees at least the state that the last Lookup or GetAttributes of the inode
// returned; call one first for close-to-open consistency. Open fails with ESTALE if the
// inode has no link, unless this client has it open or looked it up in the last 2 seconds.
func (inodes *InodeClient) Open(ctx context.Context, inode Inode, flags int) (*Handle, Attributes, error) {
	id, isTruncating := volume.InodeID(inode), flags&syscall.O_TRUNC != 0
	handle := &Handle{inodes: inodes, flags: flags}
	var attributes Attributes
	var err error
	handle.descriptor, err = inodes.writes.Open(ctx, id, handle.isWritable() || isTruncating, func(isOpen bool) (err error) {
		attributes, err = inodes.validateOpen(ctx, id, isOpen)
		return err
	})
	if err != nil {
		return nil, Attributes{}, convertError(err)
	}
	if isTruncating {
		if err = handle.descriptor.Truncate(ctx, 0); err != nil {
			handle.descriptor.Release()
			return nil, Attributes{}, convertError(err)
		}
		now := time.Now()
		attributes.Size, attributes.AllocatedSize, attributes.ValidUntil = 0, 0, time.Time{}
		attributes.ModifyTime, attributes.ChangeTime = now, now
	}
	return handle, attributes, nil
}

func (inodes *InodeClient) validateOpen(ctx context.Context, inode volume.InodeID, isOpen bool) (Attributes, error) {
	attributes, err := inodes.getAttributes(ctx, inodes.newRecentQuery(inode))
	switch {
	case err != nil:
		return Attributes{}, err
	case attributes.IsDirectory():
		return Attributes{}, syscall.EISDIR
	case attributes.Mode&syscall.S_IFMT != syscall.S_IFREG:
		return Attributes{}, syscall.ENXIO
	case attributes.LinkCount == 0 && !isOpen && !inodes.recentLinks.contains(inode):
		return Attributes{}, syscall.ESTALE
	}
	return attributes, nil
}

// Inode returns the file's inode. It changes once if a create was bound to an
// existing file; the first number stays an alias while the handle is open.
func (handle *Handle) Inode() Inode { return Inode(handle.descriptor.Inode()) }

// WriteAt buffers a copy of data at offset, whatever O_APPEND says. It waits while the write buffer is full.
// While the volume is nearly full it waits for the commit, and fails with ENOSPC if data does not fit.
func (handle *Handle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return handle.writeAt(ctx, data, offset, nil)
}

func (handle *Handle) writeAt(ctx context.Context, data []byte, offset int64, pinned *writelease.Lease) error {
	if err := handle.checkChange(offset, len(data)); err != nil {
		return err
	}
	options := writeback.WriteOptions{Pinned: pinned, IsSynchronous: handle.isSynchronous()}
	return convertError(handle.descriptor.Write(ctx, data, uint64(offset), options))
}

// Append is WriteAt for data that lands at the end of the file, whole if it has at most 4 MiB.
func (handle *Handle) Append(ctx context.Context, data []byte) error {
	if err := handle.checkChange(0, len(data)); err != nil {
		return err
	}
	return convertError(handle.descriptor.Append(ctx, data, writeback.WriteOptions{IsSynchronous: handle.isSynchronous()}))
}

// Truncate buffers a change of the size.
func (handle *Handle) Truncate(ctx context.Context, size int64) error {
	if err := handle.checkChange(size, 0); err != nil {
		return err
	}
	if err := handle.descriptor.Truncate(ctx, uint64(size)); err != nil || !handle.isSynchronous() {
		return convertError(err)
	}
	return runUninterrupted(ctx, handle.descriptor.Sync)
}

// checkChange validates a change of size bytes at offset.
func (handle *Handle) checkChange(offset int64, size int) error {
	switch {
	case handle.isReleased.Load() || !handle.isWritable():
		return syscall.EBADF
	case offset < 0:
		return syscall.EINVAL
	case offset > volume.MaxFileSize-int64(size):
		return syscall.EFBIG
	}
	return nil
}

// isSynchronous covers O_SYNC too, which includes the bit of O_DSYNC.
func (handle *Handle) isSynchronous() bool { return handle.flags&syscall.O_DSYNC != 0 }

// Sync makes the file's buffered changes durable, for fsync. It is free if there are none.
func (handle *Handle) Sync(ctx context.Context) error {
	return convertError(handle.descriptor.Sync(ctx))
}

// Flush is Sync for close: it does nothing on a handle that cannot have changed the file.
func (handle *Handle) Flush(ctx context.Context) error {
	return convertError(handle.descriptor.Flush(ctx))
}

// Release ends the handle. It never waits; buffered changes commit in the background.
func (handle *Handle) Release() {
	if !handle.isReleased.Swap(true) {
		handle.releaseLocks()
		handle.descriptor.Release()
	}
}

func (handle *Handle) isWritable() bool { return handle.flags&syscall.O_ACCMODE != syscall.O_RDONLY }

// commitCreate commits a buffered create of the file, and returns its final inode.
func (handle *Handle) commitCreate(ctx context.Context) (volume.InodeID, error) {
	return handle.inodes.writes.CommitInode(ctx, handle.descriptor.ID())
}

// discardUnleasedState makes later reads of all files see what other clients saved before now.
func (inodes *InodeClient) discardUnleasedState() {
	lockTick := &inodes.lockTick
	for tick := uint64(inodes.cache.NextTick()); ; {
		if previous := lockTick.Load(); previous > tick || lockTick.CompareAndSwap(previous, tick) {
			return
		}
	}
}
