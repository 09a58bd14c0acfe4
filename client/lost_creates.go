package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/volume"
)

// checkLostName precedes the move of the entry name. It fails if this client has lost a create of that name, or a hidden one below it.
func (inodes *InodeClient) checkLostName(ctx context.Context, name txn.Name) error {
	key := getKey(name)
	if err := inodes.writes.WaitForCreates(ctx, key); err != nil {
		return err
	}
	if err := inodes.checkNoPlaceholder(ctx, key); err != nil {
		return err
	}
	if lost := inodes.writes.LostCreates().FindByName(key); lost != nil {
		return lost.Err()
	}
	return inodes.checkNoPlaceholderBelow(ctx, key)
}

// endLostName follows a call that has removed the entry name, or has given it another inode.
func (inodes *InodeClient) endLostName(name txn.Name) {
	inodes.writes.EndLostCreate(inodes.writes.LostCreates().FindByName(getKey(name)))
}

// findLostCreate returns the lost create whose name now holds inode, or nil. It blocks only if that name has held inode before.
func (inodes *InodeClient) findLostCreate(ctx context.Context, inode volume.InodeID) (*writeback.LostCreate, error) {
	lost := inodes.writes.LostCreates().FindByHolder(inode)
	if lost == nil {
		return nil, nil
	}
	switch entry, err := inodes.LookupName(ctx, Inode(lost.Name.Inode), lost.Name.Name); {
	case err == nil && entry.Inode == Inode(inode):
		return lost, nil
	case err == nil || errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE):
		return nil, nil
	default:
		return nil, err
	}
}

// checkLostCreate precedes a link of inode. It fails if inode has the name of a create that this client has lost.
func (inodes *InodeClient) checkLostCreate(ctx context.Context, inode volume.InodeID) error {
	lost, err := inodes.findLostCreate(ctx, inode)
	if err != nil {
		return err
	}
	return lost.Err()
}

// checkEmptyLostCreate is CheckFirstSave for an empty file that has the name of a lost create.
func (inodes *InodeClient) checkEmptyLostCreate(ctx context.Context, inode volume.InodeID) error {
	lost, err := inodes.findLostCreate(ctx, inode)
	if lost == nil || !inodes.writes.HasUnsyncedLoss(lost.Inode) {
		return err
	}
	if attributes, err := inodes.GetAttributes(ctx, Inode(inode)); err != nil || attributes.Size > 0 {
		return err
	}
	return writeback.ErrNeverSaved
}

// runTruncation calls truncate, which sets the size of inode. A size of 0 replaces the content that a lost create of its name has left.
func (inodes *InodeClient) runTruncation(ctx context.Context, inode volume.InodeID, size uint64, truncate func() error) error {
	if size > 0 {
		return truncate()
	}
	lost, err := inodes.findLostCreate(ctx, inode)
	if err != nil {
		return err
	}
	// A loss of the truncation marks inode itself.
	if err = truncate(); err == nil {
		inodes.writes.EndLostCreate(lost)
	}
	return err
}
