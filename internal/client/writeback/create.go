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
	return table.Open(inode, openFlags&syscall.O_ACCMODE != syscall.O_RDONLY, func(bool) error {
		// The lease on the name passes to the new file, so that its first write needs no request.
		lease, err := table.config.Leases.AcquireForCreate(ctx, inode, getNameKey(create))
		if err != nil {
			return err
		}
		defer lease.Release()
		file := table.findFile(inode)
		if err := table.reserve(ctx, file, table.commitOverhead); err != nil {
			return err
		}
		return table.config.RunUninterrupted(ctx, file.submitCreate(session, lease, create, createTime).wait)
	})
}

func (file *File) submitCreate(session *router.Session, lease *writelease.Lease, create *metapb.Create, createTime time.Time) *commit {
	file.mu.Lock()
	defer file.mu.Unlock()
	first, timestamp := file.addCommitLocked(session), writebuffer.EncodeTime(createTime)
	first.create, first.isAtomic = create, true
	first.batch.SetAttributes(&metapb.AttributeChange{AccessTime: timestamp, ModifyTime: timestamp, ChangeTime: timestamp})
	first.setLease(lease)
	file.awaitsFirstSave = true
	file.chargeLocked(first, file.table.commitOverhead)
	return file.startSyncLocked()
}
