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

func TestCondensedChainsKeepOwnersAndMatchesAndVisitEachDirectoryOnce(t *testing.T) {
	const depth, firstInode = 1000, 1000
	f, path := newFixture(t), shardstate.Chain{volume.RootInode}
	for inode := uint64(firstInode); inode < firstInode+depth; inode++ {
		step := &metapb.EntryStep{Directory: uint64(path[len(path)-1]), Name: []byte("a"), Inode: inode, Type: syscall.S_IFDIR}
		require.Zero(t, f.apply(f.newTransaction(&metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR}, step)).Operation.Namespace.Errno)
		path = append(path, volume.InodeID(inode))
	}
	for level := 100; level < depth; level += 300 {
		f.state.Records.Set(f.store, path[level], &metapb.OwnershipRecord{AssignedRegion: uint32(level / 300)})
	}
	isFrequent, callCount := func(inode volume.InodeID) bool { return inode%7 == 0 }, 0
	isRare := func(inode volume.InodeID) bool {
		callCount++
		return inode == path[depth/2]
	}
	condenser := f.state.NewChainCondenser(f.store, isRare, isFrequent)
	for _, inode := range slices.Backward(append(path, firstInode+depth)) {
		full, isPresent := f.state.GetChain(f.store, inode)
		condensed, isFound := condenser.GetChain(inode)
		require.Equal(t, isPresent, isFound)
		require.LessOrEqual(t, len(condensed), 5)
		require.Equal(t, full[:min(len(full), 2)], condensed[:min(len(condensed), 2)])
		expectedRoot, _ := f.state.Records.Find(full)
		actualRoot, _ := f.state.Records.Find(condensed)
		require.Equal(t, expectedRoot, actualRoot)
		require.Equal(t, slices.Contains(full, path[depth/2]), slices.Contains(condensed, path[depth/2]))
		require.Equal(t, slices.ContainsFunc(full, isFrequent), slices.ContainsFunc(condensed, isFrequent))
	}
	require.Less(t, callCount, 3*depth)
}
