package client

import (
	"cmp"
	"context"
	"errors"
	"syscall"

	"github.com/kivane/kivo/internal/client/router"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// MarkLostWrites reports that writes to inode were lost outside the client, such as in a process that died.
// Rename and Link of the file then fail on every client, until it is truncated to 0. It does not block.
// The client marks the losses of its own buffer by itself.
func (inodes *InodeClient) MarkLostWrites(inode Inode) {
	inodes.marks.Add(volume.InodeID(inode))
}

// CommitLostWritesMark waits until other clients see the mark of inode, if it has one.
// After a failure the client keeps trying in the background.
func (inodes *InodeClient) CommitLostWritesMark(ctx context.Context, inode Inode) error {
	return convertError(inodes.marks.Commit(ctx, volume.InodeID(inode)))
}

// IsSettled reports whether every buffered change of inode is either durable or durably marked as lost. It does not block.
func (inodes *InodeClient) IsSettled(inode Inode) bool {
	return !inodes.writes.HasChanges(volume.InodeID(inode)) && !inodes.marks.IsPending(volume.InodeID(inode))
}

// HasLostWrites reports whether buffered changes of the file were lost since the open. It stays usable after Release.
func (handle *Handle) HasLostWrites() bool { return handle.descriptor.Err() != nil }

// sendMark is one attempt at a mark. It needs no lease and is not refused under a lost lock, since it changes no content.
func (inodes *InodeClient) sendMark(inode volume.InodeID) error {
	session, stamp := inodes.router.Session(), inodes.cache.NewStamp()
	write := &metapb.Write{Inode: uint64(inode), MarksLostWrites: true}
	operation := metapb.NewOperation(&metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: write}})
	response, err := session.Execute(session.Context(), inode.Shard(), operation, func(reply router.Reply) {
		inodes.metadata.InstallResult(reply, stamp, volume.InodeKey(inode))
	})
	err = cmp.Or(err, response.GetResult().GetNamespace().GetError())
	// No file needs the mark if it was deleted, or if inode is no valid number.
	if err == error(syscall.ESTALE) || errors.Is(err, router.ErrInvalidRequest) { //nolint:errorlint // Only the shard's own errno counts.
		return nil
	}
	return err
}

// prepareLink implements txn.Backend.PrepareLink. The shard refuses the name after an earlier loss, once it has the mark.
func (inodes *InodeClient) prepareLink(ctx context.Context, inode volume.InodeID) error {
	if inodes.writes.HasChanges(inode) {
		if err := inodes.writes.SyncInode(ctx, inode); err != nil {
			return err
		}
	}
	return inodes.marks.Commit(ctx, inode)
}
