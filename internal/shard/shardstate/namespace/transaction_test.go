package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

func wrapTransaction(transaction *metapb.Transaction) *metapb.NamespaceOperation {
	return &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: transaction}}
}

// newRemoteMkdir creates a directory of shard 1 in the root directory.
func newRemoteMkdir(session volume.SessionID, number uint32, name string) *metapb.Transaction {
	inode := uint64(volume.NewInodeID(1, uint32(session), number))
	return &metapb.Transaction{
		Id:       &metapb.TransactionID{Session: uint64(session), Number: uint64(number)},
		Entries:  []*metapb.EntryStep{{Directory: root, Name: []byte(name), Inode: inode, Type: syscall.S_IFDIR}},
		NewInode: &metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR | 0o755},
	}
}

func TestIntentBlocksItsKeysOnly(t *testing.T) {
	f := newFixture(t)
	mkdir := newRemoteMkdir(writer, 2, "name")
	f.requireErrno(0, f.apply(writer, nil, wrapTransaction(mkdir)))
	f.requireErrno(0, f.Apply(namespace.Context{Shard: 1, Session: writer}, wrapTransaction(mkdir)))

	created := volume.InodeID(mkdir.NewInode.Inode)
	for key, isBlocked := range map[volume.Key]bool{
		volume.NameKey(volume.RootInode, "name"): true, volume.ListingKey(volume.RootInode): true,
		volume.NameKey(volume.RootInode, "other"): false, volume.InodeKey(volume.RootInode): false,
		volume.InodeKey(created): true, volume.ListingKey(created): true, volume.NameKey(created, "child"): true,
	} {
		require.Equal(t, isBlocked, namespace.IsBlocked(f.GetStore(key.Inode.Shard()), key), "%v", key)
	}
	require.Nil(t, f.write(other, newCreate(10, "name", "x")))
	f.requireErrno(0, f.write(other, newCreate(10, "other", "x")))
	setTime := &metapb.Write{Inode: root, Attributes: &metapb.AttributeChange{ModifyTime: &metapb.Timestamp{Seconds: 1}}}
	require.Nil(t, f.write(other, setTime), "the resolution would overwrite the time")

	// Only a later transaction of the same session waits.
	require.Nil(t, f.apply(writer, nil, wrapTransaction(newRemoteMkdir(writer, 3, "name"))))
	f.requireErrno(syscall.EAGAIN, f.apply(writer, nil, wrapTransaction(newRemoteMkdir(writer, 1, "name"))))
	f.requireErrno(syscall.EAGAIN, f.apply(other, nil, wrapTransaction(newRemoteMkdir(other, 3, "name"))))
	f.RequireConsistent()
}

func TestQueriedTransactionCannotBePrepared(t *testing.T) {
	f := newFixture(t)
	mkdir := newRemoteMkdir(writer, 1, "name")
	result := f.execute(&metapb.NamespaceCommand{Queries: []*metapb.TransactionID{mkdir.Id}})
	require.Equal(t, []metapb.TransactionState{metapb.TransactionState_TRANSACTION_STATE_ABORTED}, result.States)
	f.execute(&metapb.NamespaceCommand{Resolutions: []*metapb.Resolution{{Id: mkdir.Id}}})
	f.requireErrno(syscall.EAGAIN, f.apply(writer, nil, wrapTransaction(mkdir)))
	f.requireErrno(syscall.EIO, f.apply(other, nil, wrapTransaction(mkdir)))
}

func TestReplacingAnotherLocalFileNeedsNoRetry(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.write(writer, newCreate(10, "source", "new")))
	f.requireErrno(0, f.write(other, newCreate(11, "target", "old")))
	result := f.requireErrno(0, f.apply(writer, nil, wrapTransaction(&metapb.Transaction{Entries: []*metapb.EntryStep{
		{Directory: root, Name: []byte("source"), ExpectedInode: 10},
		{Directory: root, Name: []byte("target"), ExpectedInode: 99, Inode: 10, Type: syscall.S_IFREG, ReplacesAnyLocalFile: true},
	}})))
	require.Len(t, result.Inodes, 2)
	require.Equal(t, map[string]uint64{"target": 10}, f.describe(root).Entries)
	require.Zero(t, f.describe(11).LinkCount)
	f.RequireConsistent()
}

func TestMoveWithoutParentChecksMakesNoLocalCycle(t *testing.T) {
	f := newFixture(t)
	client := f.NewClient(0, 0)
	outer, err := client.MakeDirectory(volume.RootInode, "outer", 0)
	require.NoError(t, err)
	inner, err := client.MakeDirectory(outer, "inner", 0)
	require.NoError(t, err)
	f.requireErrno(syscall.EINVAL, f.apply(writer, nil, wrapTransaction(&metapb.Transaction{Entries: []*metapb.EntryStep{
		{Directory: root, Name: []byte("outer"), ExpectedInode: uint64(outer)},
		{Directory: uint64(inner), Name: []byte("outer"), Inode: uint64(outer), Type: syscall.S_IFDIR},
	}})))
}

func TestBatchAppliesOperationsIndependently(t *testing.T) {
	f := newFixture(t)
	f.requireErrno(0, f.apply(writer, nil, wrapTransaction(newRemoteMkdir(writer, 1, "blocked"))))
	batch := &metapb.Batch{Operations: []*metapb.NamespaceOperation{
		namespacetest.WrapWrite(newCreate(10, "blocked", "x")), {}, namespacetest.WrapWrite(newCreate(11, "free", "x")),
	}}
	result := f.requireErrno(0, f.apply(other, nil, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Batch{Batch: batch}}))
	for position, expected := range []syscall.Errno{syscall.EAGAIN, syscall.EINVAL, 0} {
		f.requireErrno(expected, result.Results[position])
	}
	f.RequireConsistent()
}
