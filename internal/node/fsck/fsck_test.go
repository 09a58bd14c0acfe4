package fsck_test

import (
	"bytes"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/txn"
	"github.com/kivane/kivo/internal/node/fsck"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/testing/fsmodel"
	"github.com/kivane/kivo/internal/volume"
)

const shardCount = 2

// fixture has /outer in shard 0, /outer/inner in shard 1, and a file in each shard with a link in the other.
type fixture struct {
	*namespacetest.Volume
	client       *namespacetest.Client
	outer, inner volume.InodeID
	chunks       []*metapb.ChunkReference
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Volume: namespacetest.NewVolume(t, shardCount)}
	f.client = f.NewClient(0, 0)
	fs := namespacetest.FileSystem{Client: f.client}
	var err error
	f.outer, err = f.client.MakeDirectory(volume.RootInode, "outer", 0)
	require.NoError(t, err)
	f.inner, err = f.client.MakeDirectory(f.outer, "inner", 1)
	require.NoError(t, err)
	for _, directories := range [][2]volume.InodeID{{f.outer, f.inner}, {f.inner, f.outer}} {
		inode, err := fs.Create(uint64(directories[0]), "file", syscall.S_IFREG, 0, "")
		require.NoError(t, err)
		require.NoError(t, fs.Link(inode, syscall.S_IFREG, uint64(directories[1]), "link"))
		require.NoError(t, fs.SetXattr(inode, "user.name", "value"))
		writes := f.client.NewWrites(inode, []fsmodel.Edit{{Data: make([]byte, 5000)}, {Offset: 100, Data: []byte("inline")}})
		f.chunks, writes[0].UnconfirmedChunks = append(f.chunks, writes[0].UnconfirmedChunks...), nil
		_, err = f.client.ApplyChain(writes)
		require.NoError(t, err)
	}
	time.Sleep(time.Second)
	require.EqualValues(t, 2, f.RequireConsistent().ChunkCount)
	return f
}

func (f *fixture) listProblems(t *testing.T) []fsck.Problem {
	report, err := fsck.Check(t.Context(), f, fsck.Options{ShardCount: shardCount})
	require.NoError(t, err)
	return report.Problems
}

func TestLossOfAnyRowIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		rowCount := 0
		for shard := range volume.ShardID(shardCount) {
			store := f.GetStore(shard)
			store.Clone().Scan(nil, nil, func(key, value []byte) bool {
				store.Delete(key)
				require.NotEmpty(t, f.listProblems(t), "without key %x of shard %d", key, shard)
				store.Set(key, bytes.Clone(value))
				rowCount++
				return true
			})
		}
		require.Greater(t, rowCount, 25)
		f.RequireConsistent()
	})
}

func TestLostChunkIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.NoError(t, f.DeleteChunks(t.Context(), f.chunks[:1]))
		problems := f.listProblems(t)
		require.Len(t, problems, 1)
		require.EqualValues(t, f.chunks[0].Inode, problems[0].Inode)
	})
}

// commitIn prepares and commits transaction in shards, as a faulty client could.
func (f *fixture) commitIn(t *testing.T, transaction *metapb.Transaction, shards ...volume.ShardID) {
	transaction.Id = &metapb.TransactionID{Session: uint64(f.client.SessionID()), Number: 1000}
	for _, shard := range shards {
		_, err := f.client.Execute(shard, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Transaction{Transaction: transaction}})
		require.NoError(t, err)
		_, err = f.Execute(t.Context(), shard, &metapb.NamespaceCommand{Resolutions: []*metapb.Resolution{{Id: transaction.Id, IsCommitted: true}}})
		require.NoError(t, err)
	}
}

func TestHalfOfTransactionIsFound(t *testing.T) {
	for shard := range volume.ShardID(shardCount) {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			inode := uint64(volume.NewInodeID(1, 99, 1))
			f.commitIn(t, &metapb.Transaction{
				Entries:  []*metapb.EntryStep{{Directory: uint64(f.outer), Name: []byte("half"), Inode: inode, Type: syscall.S_IFDIR}},
				NewInode: &metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR},
			}, shard)
			problems := f.listProblems(t)
			require.Len(t, problems, 1)
			require.EqualValues(t, inode, problems[0].Inode)
		})
	}
}

func TestCycleAcrossShardsIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.client.Coordinator.Rename(t.Context(), txn.Name{Directory: volume.RootInode, Name: "outer"}, txn.Name{Directory: f.inner, Name: "outer"}, 0)
		require.ErrorIs(t, err, syscall.EINVAL)
		time.Sleep(time.Second)
		withoutParentChecks := &metapb.Transaction{Entries: []*metapb.EntryStep{
			{Directory: uint64(volume.RootInode), Name: []byte("outer"), ExpectedInode: uint64(f.outer)},
			{Directory: uint64(f.inner), Name: []byte("outer"), Inode: uint64(f.outer), Type: syscall.S_IFDIR},
		}}
		f.commitIn(t, withoutParentChecks, posix.GetParticipants(withoutParentChecks)...)
		problems := f.listProblems(t)
		require.Len(t, problems, 1)
		require.Contains(t, problems[0].Description, "its own ancestor")
	})
}
