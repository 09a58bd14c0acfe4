package writeback

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// Create submits create with createTime as the file's times, and returns a descriptor of the new file. It fails with EEXIST if the
// name exists. It waits for the commit, unless a replica accepts the create. That is possible only where close will wait for it.
func (table *Table) Create(ctx context.Context, create *metapb.Create, createTime time.Time, openFlags int) (*Descriptor, error) {
	for attempt := 1; ; attempt++ {
		// The shard may refuse a create whose acceptance was lost on the way. That has had no effect.
		descriptor, err := table.attemptCreate(ctx, create, createTime, openFlags)
		if !errors.Is(err, errLeaseExpired) || attempt == maxCommitAttemptCount {
			return descriptor, err
		}
	}
}

func (table *Table) attemptCreate(ctx context.Context, create *metapb.Create, createTime time.Time, openFlags int) (*Descriptor, error) {
	session, err := table.config.GetSession()
	if err != nil {
		return nil, err
	}
	inode, err := session.NewInode(ctx, volume.InodeID(create.GetDirectory()).Shard())
	if err != nil {
		return nil, err
	}
	created, isWriter := &creation{Create: create}, openFlags&syscall.O_ACCMODE != syscall.O_RDONLY
	if isWriter && !create.GetIsExclusive() && openFlags&syscall.O_DSYNC == 0 {
		created.accepted = make(chan struct{})
	}
	descriptor, err := table.Open(inode, isWriter, func(bool) error {
		file := table.findFile(inode)
		if err := table.reserve(ctx, file, table.commitOverhead); err != nil {
			return err
		}
		file.submitCreate(session, created, createTime)
		return table.config.RunUninterrupted(ctx, created.waitForOpen)
	})
	if err == nil && created.isAccepted() {
		descriptor.isAccepted = true
		descriptor.changeCount.Add(1)
	}
	return descriptor, err
}

func (file *File) submitCreate(session *router.Session, created *creation, createTime time.Time) {
	file.mu.Lock()
	defer file.mu.Unlock()
	first, timestamp := file.addCommitLocked(session), writebuffer.EncodeTime(createTime)
	created.file, created.owner, first.create, first.isAtomic = file, first, created, true
	first.batch.SetAttributes(&metapb.AttributeChange{AccessTime: timestamp, ModifyTime: timestamp, ChangeTime: timestamp})
	file.awaitsFirstSave = true
	file.chargeLocked(first, file.table.commitOverhead)
	file.startSyncLocked()
}
