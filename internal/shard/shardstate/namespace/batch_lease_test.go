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

func TestBatchRecallsNoLeaseOnAFileThatItCreates(t *testing.T) {
	f := newFixture(t)
	listInodeTargets := func(renamed uint64) (inodes []volume.InodeID) {
		batch := &metapb.Batch{Operations: []*metapb.NamespaceOperation{
			namespacetest.WrapWrite(newCreate(10, "temporary", "data")),
			wrapTransaction(&metapb.Transaction{Entries: []*metapb.EntryStep{
				{Directory: root, Name: []byte("temporary"), ExpectedInode: renamed},
				{Directory: root, Name: []byte("name"), ExpectedInode: 12, Inode: renamed, Type: syscall.S_IFREG},
			}}),
		}}
		for _, target := range namespace.ListUnleasedTargets(f.GetStore(0), 0, &metapb.NamespaceOperation{Kind: &metapb.NamespaceOperation_Batch{Batch: batch}}) {
			if target.Key.Kind == volume.KindInode {
				inodes = append(inodes, target.Key.Inode)
			}
		}
		return inodes
	}
	require.Empty(t, listInodeTargets(10))
	require.Equal(t, []volume.InodeID{11}, listInodeTargets(11))
}
