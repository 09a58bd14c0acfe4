package shardstate_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/volume"
)

// Chains share blocks of memory, and the last one is reused. The deepest here is longer than a block.
func TestChainsFollowAMoveAndEarlierOnesKeepTheirContent(t *testing.T) {
	const depth, movedLevel = 300, 100
	f, path := newFixture(t), shardstate.Chain{volume.RootInode}
	var chains []shardstate.Chain
	getChain := func(inode volume.InodeID) shardstate.Chain {
		chain, isFound := f.state.GetChain(f.store, inode)
		require.True(t, isFound)
		return chain
	}
	for level := range uint64(depth) {
		inode := 1000 + level
		_, isFound := f.state.GetChain(f.store, volume.InodeID(inode))
		require.False(t, isFound)
		step := &metapb.EntryStep{Directory: uint64(path[0]), Name: []byte("a"), Inode: inode, Type: syscall.S_IFDIR}
		require.Zero(t, f.apply(f.newTransaction(&metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR}, step)).Operation.Namespace.Errno)
		path = slices.Concat(shardstate.Chain{volume.InodeID(inode)}, path)
		chains = append(chains, getChain(path[0]))
	}

	moved, parent := uint64(path[movedLevel]), uint64(path[movedLevel+1])
	require.Zero(t, f.apply(f.newTransaction(nil,
		&metapb.EntryStep{Directory: parent, Name: []byte("a"), ExpectedInode: moved},
		&metapb.EntryStep{Directory: root, Name: []byte("b"), Inode: moved, Type: syscall.S_IFDIR},
	)).Operation.Namespace.Errno)
	movedPath := append(slices.Clone(path[:movedLevel+1]), volume.RootInode)
	require.Equal(t, movedPath, getChain(path[0]))
	require.Equal(t, movedPath[1:], getChain(path[1]))
	for level, chain := range chains {
		require.Equal(t, path[depth-1-level:], chain)
	}
}
