package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

// ancestryFixture has a chain of directories called "d" in shard 0, and a directory in shard 1.
type ancestryFixture struct {
	*fixture
	chain  []uint64
	remote uint64
}

func newAncestryFixture(t *testing.T) *ancestryFixture {
	f := &ancestryFixture{fixture: newFixture(t)}
	client, parent := f.NewClient(0, 0), volume.RootInode
	for range 6 {
		var err error
		parent, err = client.MakeDirectory(parent, "d", 0)
		require.NoError(t, err)
		f.chain = append(f.chain, uint64(parent))
	}
	mkdir := newRemoteMkdir(writer, 100, "remote")
	for _, operation := range []*metapb.NamespaceOperation{wrapTransaction(mkdir), wrapResolution(mkdir.Id, true)} {
		for shard := range volume.ShardID(2) {
			f.requireErrno(0, f.Apply(namespace.Context{Shard: shard, Session: writer}, operation))
		}
	}
	f.remote = mkdir.NewInode.Inode
	return f
}

func wrapResolution(id *metapb.TransactionID, isCommitted bool) *metapb.NamespaceOperation {
	return &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Resolution{Resolution: &metapb.Resolution{Id: id, IsCommitted: isCommitted}}}
}

// newRemoval removes the last directory if its parent is below the second one. With isShared, shard 1 takes part.
func (f *ancestryFixture) newRemoval(isShared bool) *metapb.Transaction {
	removal := &metapb.Transaction{
		Entries:    []*metapb.EntryStep{{Directory: f.chain[4], Name: []byte("d"), ExpectedInode: f.chain[5]}},
		PathChecks: []*metapb.PathCheck{{Directory: f.chain[1], Inode: f.chain[4]}},
	}
	if isShared {
		removal.Id = &metapb.TransactionID{Session: uint64(writer), Number: 1}
		removal.PathChecks = append(removal.PathChecks, &metapb.PathCheck{Directory: f.remote, Inode: f.remote})
	}
	return removal
}

func (f *ancestryFixture) newMove(level int, target uint64) *metapb.Transaction {
	return &metapb.Transaction{Id: &metapb.TransactionID{Session: uint64(other), Number: 1}, Entries: []*metapb.EntryStep{
		{Directory: f.chain[level-1], Name: []byte("d"), ExpectedInode: f.chain[level]},
		{Directory: target, Name: []byte("kept"), Inode: f.chain[level], Type: syscall.S_IFDIR},
	}}
}

func TestAncestryCheckFailsAfterAMoveOnItsWay(t *testing.T) {
	for level, expected := range map[int]syscall.Errno{1: 0, 2: syscall.ENOENT, 3: syscall.ENOENT, 4: syscall.ENOENT} {
		f := newAncestryFixture(t)
		f.requireErrno(0, f.apply(other, nil, wrapTransaction(f.newMove(level, root))))
		f.requireErrno(expected, f.apply(writer, nil, wrapTransaction(f.newRemoval(false))))
		f.RequireConsistent()
	}
}

func TestAncestryCheckWaitsForAnUndecidedMove(t *testing.T) {
	for isCommitted, expected := range map[bool]syscall.Errno{false: 0, true: syscall.ENOENT} {
		f := newAncestryFixture(t)
		move := f.newMove(3, f.remote)
		f.requireErrno(0, f.apply(other, nil, wrapTransaction(move)))
		f.requireErrno(syscall.EAGAIN, f.apply(writer, nil, wrapTransaction(f.newRemoval(true))))
		require.Nil(t, f.apply(writer, nil, wrapTransaction(f.newRemoval(false))))
		f.requireErrno(0, f.apply(other, nil, wrapResolution(move.Id, isCommitted)))
		f.requireErrno(expected, f.apply(writer, nil, wrapTransaction(f.newRemoval(false))))
	}
}

func TestMoveWaitsForAnUndecidedAncestryCheck(t *testing.T) {
	for level := 2; level <= 3; level++ {
		f := newAncestryFixture(t)
		removal := f.newRemoval(true)
		f.requireErrno(0, f.apply(writer, nil, wrapTransaction(removal)))
		f.requireErrno(syscall.EAGAIN, f.apply(other, nil, wrapTransaction(f.newMove(level, f.remote))))
		require.Nil(t, f.apply(other, nil, wrapTransaction(f.newMove(level, root))))
		f.requireErrno(0, f.apply(writer, nil, wrapResolution(removal.Id, false)))
		f.requireErrno(0, f.apply(other, nil, wrapTransaction(f.newMove(level, root))))
	}
}

func TestRemovalFailsAfterAMoveAtAnyLevelOfItsMergedPath(t *testing.T) {
	const depth, runLength = 100, 10
	f := newFixture(t)
	client, names := f.NewClient(0, 0), []txn.Name{{Directory: volume.RootInode, Name: "d"}}
	var path *txn.Path
	for level := range depth {
		inode, err := client.MakeDirectory(names[level].Directory, "d", volume.ShardID(level/runLength%2))
		require.NoError(t, err)
		path, names = path.Extend(names[level], inode), append(names, txn.Name{Directory: inode, Name: "d"})
	}
	_, err := client.MakeDirectory(names[depth].Directory, "d", 0)
	require.NoError(t, err)
	fileSystem, ctx := namespacetest.FileSystem{Client: client}, txn.WithPath(txn.WithAncestryChecks(t.Context()), path)
	for _, name := range names[1:depth] {
		require.NoError(t, fileSystem.Rename(uint64(name.Directory), "d", root, "kept", 0))
		_, err := client.Coordinator.Rmdir(ctx, names[depth])
		require.ErrorIs(t, err, syscall.ENOENT)
		require.NoError(t, fileSystem.Rename(root, "kept", uint64(name.Directory), "d", 0))
	}
	// A check with the name would fail.
	merged := uint64(names[depth-runLength/2].Directory)
	require.NoError(t, fileSystem.Rename(merged, "d", merged, "renamed", 0))
	_, err = client.Coordinator.Rmdir(ctx, names[depth])
	require.NoError(t, err)
}
