package shardstate_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// retainer is a region that owns nothing in these tests. Region 0 writes.
const retainer volume.Region = 2

// newRetention returns an entry that retains both the listing and the subtree of root.
func newRetention(root uint64) *metapb.LogEntry {
	acquire := &metapb.Acquire{Retentions: []*metapb.Retention{{Root: root}, {Root: root, IsRecursive: true}}}
	return &metapb.LogEntry{Region: uint32(retainer), Kind: &metapb.LogEntry_Acquire{Acquire: acquire}}
}

func (f *fixture) makeDirectory(name string) (inode uint64) {
	inode = f.index
	step := &metapb.EntryStep{Directory: root, Name: []byte(name), Inode: inode, Type: syscall.S_IFDIR}
	require.Len(f.t, f.apply(f.newTransaction(&metapb.Attributes{Inode: inode, Mode: syscall.S_IFDIR}, step)).Created, 1)
	return inode
}

// createFile reports whether the create waits for retainer.
func (f *fixture) createFile(directory uint64, name string) (isAwaited bool) {
	outcome := f.apply(f.newAppend(f.index, &metapb.Create{Directory: directory, Name: []byte(name)}))
	return findConfirmingRegions(outcome, volume.NameKey(volume.InodeID(directory), name), shardstate.Chain{volume.InodeID(directory)}).Has(retainer)
}

func TestRetentionOutlivesWritesAndTheWiderLeaseThatCoveredIt(t *testing.T) {
	f := newFixture(t)
	directory, sibling := f.makeDirectory("directory"), f.makeDirectory("sibling")
	wider := &metapb.Acquire{Keys: []*metapb.Key{metapb.EncodeKey(volume.SubtreeKey(volume.RootInode))}}
	f.apply(&metapb.LogEntry{Region: uint32(retainer), Kind: &metapb.LogEntry_Acquire{Acquire: wider}})
	f.apply(newRetention(directory))
	for _, name := range names {
		require.True(t, f.createFile(directory, name))
		f.reloadState()
	}
	require.False(t, f.createFile(sibling, "a"))
}

func TestReturnLeasesOnlyTheKeptKeys(t *testing.T) {
	f := newFixture(t)
	directory := f.makeDirectory("directory")
	subtree := volume.SubtreeKey(volume.InodeID(directory))
	f.apply(newRetention(directory))
	outcome := f.apply(&metapb.LogEntry{Region: uint32(retainer), Kind: &metapb.LogEntry_Relinquish{Relinquish: &metapb.Relinquish{
		Keys:     []*metapb.Key{metapb.EncodeKey(subtree), metapb.EncodeKey(volume.ListingKey(subtree.Inode))},
		KeptKeys: []*metapb.Key{metapb.EncodeKey(volume.NameKey(subtree.Inode, "a"))},
	}}})
	loss := shardstate.Loss{Key: subtree, Regions: volume.RegionSet(0).With(retainer)}
	require.Equal(t, []shardstate.Loss{loss, loss}, outcome.Losses)
	require.Empty(t, outcome.Changes, "a return recalled a key that it may keep")
	require.Empty(t, outcome.Transfers, "a return moved a write right")
	require.False(t, f.createFile(directory, "b"))
	require.True(t, f.createFile(directory, "a"))
}

func TestRetentionEndsWithItsGeneration(t *testing.T) {
	f := newFixture(t)
	directory := f.makeDirectory("directory")
	f.apply(newRetention(directory))
	f.apply(&metapb.LogEntry{Kind: &metapb.LogEntry_Expire{Expire: &metapb.Expire{Region: uint32(retainer), LastRenewalIndex: f.state.Regions.Get(retainer).LastRenewalIndex}}})
	// A resent copy arrives before the join, and another after the join of a new process.
	f.apply(newRetention(directory))
	f.apply(&metapb.LogEntry{Region: uint32(retainer), Incarnation: 7, Kind: &metapb.LogEntry_Join{Join: &metapb.Join{Generation: 1}}})
	f.apply(newRetention(directory))
	require.False(t, f.createFile(directory, "a"))
}

func TestRemovedDirectoryLeavesNoLeaseRow(t *testing.T) {
	f := newFixture(t)
	directory := f.makeDirectory("directory")
	f.apply(newRetention(directory))
	f.apply(f.newTransaction(nil, &metapb.EntryStep{Directory: root, Name: []byte("directory"), ExpectedInode: directory}))
	completion := &metapb.NamespaceCommand{Completions: namespace.ListQueue(f.store, metapb.Queue_QUEUE_ORPHANS, 0, f.index+1, 1)}
	f.apply(wrapCommand(&metapb.Command{Kind: &metapb.Command_Namespace{Namespace: completion}}))
	f.apply(newRetention(directory))
	f.reloadState()
	require.Zero(t, f.state.Leases.Count(retainer))
}

func TestRetentionsOfARegionAreLimited(t *testing.T) {
	store := kv.NewMemory()
	table := lease.LoadTable(store)
	for root := range uint64(lease.MaxRetentionCount + 1) {
		table.Retain(store, &metapb.Retention{Root: root + 1, Region: uint32(retainer)})
	}
	require.Len(t, lease.LoadTable(store).ListRetainedKeys(retainer), lease.MaxRetentionCount)
}

func TestRetentionIsNoCandidateForEviction(t *testing.T) {
	f := newFixture(t)
	f.apply(newRetention(f.makeDirectory("directory")))
	require.Equal(t, 2, f.state.Leases.Count(retainer))
	require.Empty(t, slices.Collect(f.state.Leases.GetKeys(retainer)))
}

func TestVersion1IgnoresRetentionsAndKeptKeys(t *testing.T) {
	store := kv.NewMemory()
	state, err := shardstate.Load(0, store)
	require.NoError(t, err)
	kept := &metapb.Relinquish{KeptKeys: []*metapb.Key{metapb.EncodeKey(volume.NameKey(volume.RootInode, "a"))}}
	for index, entry := range []*metapb.LogEntry{
		{Kind: &metapb.LogEntry_Join{Join: &metapb.Join{}}},
		{Region: uint32(retainer), Kind: &metapb.LogEntry_Join{Join: &metapb.Join{}}},
		newRetention(root),
		{Region: uint32(retainer), Kind: &metapb.LogEntry_Relinquish{Relinquish: kept}},
	} {
		state.Apply(store, uint64(index+2), entry)
	}
	require.Zero(t, state.Leases.Count(retainer))
}
