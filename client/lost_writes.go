package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/kivane/kivo/internal/client/lostwrites"
	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// MarkLostWrites reports that writes to inode were lost outside the client, such as in a process that died.
// Its handles then fail as after a loss of the client's own, and so do Rename and Link on every client, until it is truncated to 0. It does not block.
// The client marks the losses of its own buffer by itself.
func (inodes *InodeClient) MarkLostWrites(inode Inode) {
	inodes.writes.AddLoss(volume.InodeID(inode), lostwrites.Mark)
}

// InheritedState is what a client that has died left of a file.
type InheritedState struct {
	// IsUnsettled is set if [InodeClient.IsSettled] was false.
	IsUnsettled bool
	// HasUnsyncedLoss is the last result of [InodeClient.HasUnsyncedLoss].
	HasUnsyncedLoss bool
}

// InheritFile takes over a file that an earlier client with the same Options.WriterID had open for writing.
// It must be called once for inode, before any other call on it. It does not block.
func (inodes *InodeClient) InheritFile(inode Inode, state InheritedState) {
	switch id := volume.InodeID(inode); {
	case state.IsUnsettled:
		inodes.writes.AddLoss(id, lostwrites.MarkIfRegistered|lostwrites.Deregister)
	case state.HasUnsyncedLoss:
		inodes.writes.AddLoss(id, lostwrites.Deregister)
	default:
		inodes.marks.Add(id, lostwrites.Deregister)
	}
}

// HasUnsyncedLoss reports whether inode has lost writes that no [Handle.Sync] has reported. It does not block.
func (inodes *InodeClient) HasUnsyncedLoss(inode Inode) bool {
	return inodes.writes.HasUnsyncedLoss(volume.InodeID(inode))
}

// ForgetUnsyncedLoss records that a gateway has reported the loss of HasUnsyncedLoss without a handle.
func (inodes *InodeClient) ForgetUnsyncedLoss(inode Inode) {
	inodes.writes.ForgetLoss(volume.InodeID(inode))
}

// IsComplete reports whether inode has neither lost writes nor a writer whose session has ended. It takes a commit.
func (inodes *InodeClient) IsComplete(ctx context.Context, inode Inode) (bool, error) {
	isComplete, err := inodes.isComplete(ctx, volume.InodeID(inode))
	return isComplete, convertError(err)
}

func (inodes *InodeClient) isComplete(ctx context.Context, inode volume.InodeID) (bool, error) {
	if err := inodes.marks.Commit(ctx, inode, lostwrites.AnyUpdate); err != nil {
		return false, err
	}
	err := inodes.executeWrite(ctx, &metapb.Write{Inode: uint64(inode), Writer: &metapb.WriterUpdate{Id: inodes.writerID, RequiresCompleteness: true}})
	if err == error(syscall.EIO) { //nolint:errorlint // Only the shard's own errno counts.
		return false, nil
	}
	return err == nil, err
}

// CommitLostWritesMark waits until other clients see the mark of inode, if it has one.
// After a failure the client keeps trying in the background.
func (inodes *InodeClient) CommitLostWritesMark(ctx context.Context, inode Inode) error {
	return convertError(inodes.marks.Commit(ctx, volume.InodeID(inode), lostwrites.AnyMark))
}

// IsSettled reports whether every buffered change of inode is either durable or durably marked as lost. It does not block.
func (inodes *InodeClient) IsSettled(inode Inode) bool {
	return !inodes.writes.HasChanges(volume.InodeID(inode)) && inodes.marks.GetPending(volume.InodeID(inode))&lostwrites.AnyMark == 0
}

// HasLostWrites reports whether buffered changes of the file were lost since the open. It stays usable after Release.
func (handle *Handle) HasLostWrites() bool { return handle.descriptor.Err() != nil }

// sendMark is one attempt at update.
func (inodes *InodeClient) sendMark(inode volume.InodeID, update lostwrites.Update) error {
	if update&lostwrites.Mark != 0 {
		if err := inodes.executeWrite(context.Background(), &metapb.Write{Inode: uint64(inode), MarksLostWrites: true}); err != nil {
			return err
		}
	}
	if update == lostwrites.Mark {
		return nil
	}
	return inodes.executeWrite(context.Background(), &metapb.Write{Inode: uint64(inode), Writer: &metapb.WriterUpdate{
		Id: inodes.writerID, HasLostWrites: update&lostwrites.MarkIfRegistered != 0, Deregisters: update&lostwrites.Deregister != 0,
	}})
}

// executeWrite commits a Write that changes no content, and so needs no lease and is not refused under a lost lock.
// It succeeds if the file was deleted, or if its number is invalid.
func (inodes *InodeClient) executeWrite(ctx context.Context, write *metapb.Write) error {
	inode, stamp := volume.InodeID(write.Inode), inodes.cache.NewStamp()
	operation := metapb.NewOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})
	response, err := inodes.router.Session().Execute(ctx, inode.Shard(), operation, func(reply router.Reply) {
		if !write.IsWriterUpdate() {
			inodes.metadata.InstallResult(reply, stamp, volume.InodeKey(inode))
		}
	})
	err = cmp.Or(err, response.GetResult().GetNamespace().GetError())
	if err == error(syscall.ESTALE) || errors.Is(err, router.ErrInvalidRequest) { //nolint:errorlint // Only the shard's own errno counts.
		return nil
	}
	return err
}

// ListIncompleteFiles returns the files whose lost writes made the Rename of a directory above them fail with err.
func ListIncompleteFiles(err error) (files []Inode) {
	if refusal, isRefusal := errors.AsType[*writeback.DirectoryLossError](err); isRefusal {
		for _, inode := range refusal.Inodes {
			files = append(files, Inode(inode))
		}
	}
	return files
}

// reportLossesBelow precedes the move of the entry name. A directory that is moved publishes the files below it.
func (inodes *InodeClient) reportLossesBelow(ctx context.Context, name txn.Name) error {
	return inodes.checkLossesBelow(ctx, name, false)
}

// CheckLossesBelow returns the error for ListIncompleteFiles with which a Rename of name would fail. That Rename still fails.
func (inodes *InodeClient) CheckLossesBelow(ctx context.Context, directory Inode, name string) error {
	source, err := inodes.prepareName(directory, name)
	if err != nil {
		return err
	}
	return convertError(inodes.checkLossesBelow(ctx, source, true))
}

func (inodes *InodeClient) checkLossesBelow(ctx context.Context, name txn.Name, isDryRun bool) error {
	if !inodes.writes.HasUnsyncedLosses() {
		return nil
	}
	moved, err := inodes.LookupName(ctx, Inode(name.Directory), name.Name)
	if errors.Is(err, syscall.ENOENT) || err == nil && !moved.IsDirectory() {
		return nil
	} else if err != nil {
		return err
	}
	return inodes.writes.ReportLossesToDirectory(ctx, isDryRun, func(file volume.InodeID) (bool, error) {
		// Concurrent moves can make the parents that are read one by one form a cycle.
		for current, isVisited := Inode(file), map[Inode]bool{0: true, RootInode: true}; !isVisited[current]; {
			attributes, err := inodes.GetPermissions(ctx, current)
			if isDeleted := errors.Is(err, syscall.ESTALE); isDeleted && current == Inode(file) {
				inodes.writes.ForgetLoss(file)
			} else if err != nil && !isDeleted || attributes.Parent == moved.Inode {
				return err == nil, err
			}
			isVisited[current], current = true, attributes.Parent
		}
		return false, nil
	})
}

// prepareLink implements txn.Backend.PrepareLink. The shard refuses the name after an earlier loss, once it has the mark.
func (inodes *InodeClient) prepareLink(ctx context.Context, inode volume.InodeID) error {
	if inodes.writes.HasChanges(inode) {
		if err := inodes.writes.SyncInode(ctx, inode); err != nil {
			return err
		}
	}
	return inodes.marks.Commit(ctx, inode, lostwrites.AnyUpdate)
}
