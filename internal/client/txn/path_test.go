package txn_test

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// withChildPath returns a context with the path /a/child, whose entries are in shard 0.
func (tr *tree) withChildPath() context.Context {
	var path *txn.Path
	return txn.WithPath(tr.t.Context(), path.Extend(newName(volume.RootInode, "a"), tr.a).Extend(newName(tr.a, "child"), tr.child))
}

// unlinkInBatch removes file, which is named "file" in tr.child. beforeSend precedes each attempt to send the batch.
func (tr *tree) unlinkInBatch(ctx context.Context, file volume.InodeID, beforeSend func()) error {
	client := tr.NewClient(1, 0)
	step := &metapb.EntryStep{Directory: uint64(tr.child), Name: []byte("file"), ExpectedInode: uint64(file)}
	unlink := &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: &metapb.Transaction{Entries: []*metapb.EntryStep{step}}}}
	result, err := client.Coordinator.RunGuarded(ctx, tr.child, func(guard *metapb.Transaction) (*metapb.NamespaceResult, error) {
		beforeSend()
		batch := &metapb.Batch{Operations: []*metapb.NamespaceOperation{unlink}, Guard: guard}
		result, err := client.Execute(tr.child.Shard(), &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Batch{Batch: batch}})
		if result.GetErrno() != 0 {
			err = nil // The outcome is known.
		}
		return result, err
	})
	require.NoError(tr.t, err)
	tr.waitForResolutions()
	tr.RequireConsistent()
	return result.GetError()
}

func TestPathIsAPreconditionOfTheCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		file := tr.makeFile(tr.child, "file")
		require.NoError(t, getError(tr.reader.Client.Coordinator.Rename(t.Context(), newName(volume.RootInode, "a"), newName(volume.RootInode, "moved"), 0)))
		require.ErrorIs(t, getError(tr.reader.Client.Coordinator.Unlink(tr.withChildPath(), newName(tr.child, "file"))), syscall.ENOENT)
		require.ErrorIs(t, tr.unlinkInBatch(tr.withChildPath(), file, func() {}), syscall.ENOENT)
		require.Contains(t, tr.listPaths(), "/moved/child/file")

		require.NoError(t, getError(tr.reader.Client.Coordinator.Rename(t.Context(), newName(volume.RootInode, "moved"), newName(volume.RootInode, "a"), 0)))
		require.NoError(t, tr.unlinkInBatch(tr.withChildPath(), file, func() {}))
		require.NotContains(t, tr.listPaths(), "/a/child/file")
	})
}

// The move waits for the guard's claims, which only recovery releases while the client is paused.
func TestBatchOfPausedClientIsRefusedAfterAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		file := tr.makeFile(tr.child, "file")
		err := tr.unlinkInBatch(tr.withChildPath(), file, func() {
			require.NoError(t, getError(tr.reader.Client.Coordinator.Rename(t.Context(), newName(tr.a, "child"), newName(tr.b, "kept"), 0)))
		})
		require.ErrorIs(t, err, syscall.ENOENT)
		require.Contains(t, tr.listPaths(), "/b/kept/file")
	})
}

func TestPathNeedsSearchPermission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tr := newTree(t)
		file := tr.makeFile(tr.child, "file")
		chmod := &metapb.Write{Inode: uint64(tr.a), Attributes: &metapb.AttributeChange{Mode: new(uint32(0o700))}}
		require.NoError(t, getError(tr.reader.Client.Execute(tr.a.Shard(), &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Write{Write: chmod}})))
		ctx := txn.WithCaller(tr.withChildPath(), &metapb.Caller{Uid: 1234})
		require.ErrorIs(t, tr.unlinkInBatch(ctx, file, func() {}), syscall.EACCES)
		require.Contains(t, tr.listPaths(), "/a/child/file")
	})
}
