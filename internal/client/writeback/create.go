package writeback

import (
	"context"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/client/writelease"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Create commits create with createTime as the file's times, and returns a descriptor of the new file.
// It fails with EEXIST if the name exists. So no change is ever buffered for a file that the cluster does not have.
func (table *Table) Create(ctx context.Context, create *metapb.Create, createTime time.Time, openFlags int) (*Descriptor, error) {
	session, err := table.config.GetSession()
	if err != nil {
		return nil, err
	}
	inode, err := session.NewInode(ctx, volume.InodeID(create.GetDirectory()).Shard())
	if err != nil {
		return nil, err
	}
	descriptor, err := table.Open(inode, isWritable(openFlags), func(bool) error {
		// The lease on the name passes to the new file, so that its first write needs no request.
		lease, err := table.config.Leases.AcquireForCreate(ctx, inode, getNameKey(create))
		if err != nil {
			return err
		}
		defer lease.Release()
		file := table.findFile(inode)
		defer file.beginOverwrite()()
		if err := table.reserve(ctx, file, table.commitOverhead); err != nil {
			return err
		}
		err = table.config.RunUninterrupted(ctx, file.submitCreate(session, lease, create, createTime, openFlags).wait)
		if err != nil {
			file.abandonCreate(err)
		}
		file.deregisterIfRecalled(lease)
		return err
	})
	if err == nil {
		descriptor.isCreator = true
	}
	return descriptor, err
}

func isWritable(openFlags int) bool { return openFlags&syscall.O_ACCMODE != syscall.O_RDONLY }

func (file *File) submitCreate(session *router.Session, lease *writelease.Lease, create *metapb.Create, createTime time.Time, openFlags int) *commit {
	file.mu.Lock()
	defer file.mu.Unlock()
	first, timestamp := file.addCommitLocked(session), writebuffer.EncodeTime(createTime)
	first.create, first.isAtomic = create, true
	first.batch.SetAttributes(&metapb.AttributeChange{AccessTime: timestamp, ModifyTime: timestamp, ChangeTime: timestamp})
	first.setLease(lease)
	if isWritable(openFlags) {
		file.setRegistrationLocked(lease, first, openFlags&syscall.O_APPEND != 0)
	}
	file.chargeLocked(first, file.table.commitOverhead)
	return file.startSyncLocked()
}

// abandonCreate ends the registration of a create that has failed with err.
func (file *File) abandonCreate(err error) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if _, isRefused := err.(syscall.Errno); isRefused { //nolint:errorlint // Only the shard's own errno proves that no file exists.
		file.dropRegistrationLocked()
	}
	file.deregisterLocked()
}
