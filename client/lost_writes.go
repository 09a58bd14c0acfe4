package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/kivane/kivo/internal/client/lostwrites"
	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/volume"
)

// MarkLostWrites reports that writes to inode were lost outside the client, such as in a process that died.
// Its handles then fail as after a loss of the client's own, and so do Rename and Link on every client, until it is truncated to 0. It does not block.
// The client marks the losses of its own buffer by itself.
func (inodes *InodeClient) MarkLostWrites(inode Inode) {
	id, token := volume.InodeID(inode), lostwrites.UnknownToken
	if inodes.writeLeases.IsPinned(id) {
		token = cmp.Or(inodes.writes.GetOrigin(id).Token, token)
	}
	inodes.writes.Marks().Add(id, token)
	inodes.writes.AddLoss(id)
}

// WriteOrigin identifies the write lease under which changes were buffered.
type WriteOrigin struct {
	// Token rises with each lease of the file.
	Token uint64
	// Session is the ID of the session that held the lease.
	Session uint64
}

// GetWriteOrigin returns the origin of the file's latest buffered change or pin, or the zero value. It does not block.
func (handle *Handle) GetWriteOrigin() WriteOrigin {
	return WriteOrigin(handle.inodes.writes.GetOrigin(handle.descriptor.ID()))
}

// InheritedState is what a client that has died left of a file.
type InheritedState struct {
	// IsUnsettled is set if [InodeClient.IsSettled] was false.
	IsUnsettled bool
	// WriteToken is the Token of the last [Handle.GetWriteOrigin], or 0 if that is unknown.
	// With it, a file that another client has truncated to 0 since is not marked.
	WriteToken uint64
	// HasUnsyncedLoss is the last result of [InodeClient.HasUnsyncedLoss].
	HasUnsyncedLoss bool
}

// InheritFile takes over the losses of a client that has died. It must precede any other call on inode, and does not block.
func (inodes *InodeClient) InheritFile(inode Inode, state InheritedState) {
	if state.IsUnsettled {
		inodes.writes.Marks().Add(volume.InodeID(inode), cmp.Or(state.WriteToken, lostwrites.UnknownToken))
	}
	if state.IsUnsettled || state.HasUnsyncedLoss {
		inodes.writes.AddLoss(volume.InodeID(inode))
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

// IsComplete reports whether inode has no mark of lost writes. It takes a commit.
func (inodes *InodeClient) IsComplete(ctx context.Context, inode Inode) (bool, error) {
	mark, err := inodes.writes.ReadMark(ctx, volume.InodeID(inode))
	return err == nil && !mark.IsSet, convertError(err)
}

// CommitLostWritesMark waits until other clients see the mark of inode, if it has one.
// After a failure the client keeps trying in the background.
func (inodes *InodeClient) CommitLostWritesMark(ctx context.Context, inode Inode) error {
	return convertError(inodes.writes.Marks().Commit(ctx, volume.InodeID(inode)))
}

// IsSettled reports whether every buffered change of inode is either durable or durably marked as lost. It does not block.
func (inodes *InodeClient) IsSettled(inode Inode) bool {
	return !inodes.writes.HasChanges(volume.InodeID(inode)) && !inodes.writes.Marks().IsPending(volume.InodeID(inode))
}

// HasLostWrites reports whether buffered changes of the file were lost since the open. It stays usable after Release.
func (handle *Handle) HasLostWrites() bool { return handle.descriptor.Err() != nil }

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
	return inodes.writes.Marks().Commit(ctx, inode)
}
