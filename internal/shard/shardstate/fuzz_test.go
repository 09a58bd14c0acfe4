package shardstate_test

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/fsckpb"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace/namespacetest"
	"github.com/kivane/kivo/internal/volume"
)

// listBoundaryNumbers returns numbers that name something in the shard, or lie at a limit.
func (g *generator) listBoundaryNumbers() []uint64 {
	return []uint64{
		0, 1, 2, volume.RegionCount, 4, 256, 256 + 1, g.session, g.session + 1, g.index, g.index + 1, g.lastChunk, g.lastChunk - 1,
		g.lastInode, g.lastInode + 1, g.pickInode(syscall.S_IFREG), g.pickInode(syscall.S_IFDIR), g.pickRemoteInode(), syscall.S_IFDIR, syscall.S_IFREG,
		volume.MaxInlineSize, volume.MaxChunkSize, volume.MaxFileSize - 1, volume.MaxFileSize, math.MaxUint32, math.MaxInt64, math.MaxUint64,
		uint64(volume.GetMergeSession(0)), uint64(volume.GetRewriteSession(0)),
	}
}

// newRewrite returns a command that moves the extents of a file's sparse chunks.
func (g *generator) newRewrite() *metapb.Command {
	rewrite := &metapb.Rewrite{Inode: g.pickInode(syscall.S_IFREG)}
	rewrite.Chunk = g.newChunk(rewrite.Inode)
	rewrite.Chunk.Session, rewrite.Chunk.Size = uint64(volume.GetRewriteSession(0)), 0
	for _, sparse := range namespace.FindSparseChunks(g.store, volume.InodeID(rewrite.Inode), namespace.Partition{}, math.MaxInt).Chunks {
		rewrite.Sources = append(rewrite.Sources, sparse.Extents...)
	}
	for _, source := range rewrite.Sources {
		rewrite.Chunk.Size += source.Length
	}
	return &metapb.Command{Kind: &metapb.Command_Namespace{Namespace: &metapb.NamespaceCommand{Rewrite: rewrite}}}
}

// misuseNumbers sometimes makes write take the chunks of another file, or the number of an inode that has queued work.
func (g *generator) misuseNumbers(write *metapb.Write) {
	if g.IntN(8) == 0 {
		write.Extents, _, _ = namespace.GetExtents(g.store, volume.InodeID(g.pickInode(syscall.S_IFREG)), 0, 3, math.MaxInt)
	}
	if write.Create == nil {
		return
	}
	write.Create.IsNameAbsent = g.IntN(2) == 0
	if items := g.listQueue(metapb.Queue_QUEUE_ERASED_RANGES); len(items) > 0 && g.IntN(2) == 0 {
		write.Inode = items[0].Inode
	} else if g.IntN(4) == 0 {
		// The removal of this file will queue its extents.
		for index := range uint64(130) {
			write.Extents = append(write.Extents, &metapb.Extent{Offset: index * 100, Length: 1, InlineData: []byte{0}})
		}
	}
}

// newFaultyEntry returns an encoded entry with a few arbitrary fields. Some are old entries, as a late proposal would be.
func (g *generator) newFaultyEntry(earlier []*metapb.LogEntry) []byte {
	entry := g.newEntry()
	switch kind := g.IntN(20); {
	case kind == 0:
		entry.Kind = &metapb.LogEntry_Command{Command: g.newRewrite()}
	case kind == 2:
		entry.Kind = &metapb.LogEntry_AcquireWriteRight{AcquireWriteRight: &metapb.AcquireWriteRight{Inode: g.pickInode(0), Mode: metapb.WriteMode(g.IntN(2))}}
	case kind == 1 && len(earlier) > 0:
		entry = pickValue(g, earlier[max(len(earlier)-30, 0):]...).CloneVT()
	}
	if write := entry.GetOperation().GetNamespace().GetWrite(); write != nil {
		g.misuseNumbers(write)
	}
	// A shard cannot check what the control leader knows of a tenant's other shards.
	if entry.GetCommand().GetTenant() == nil {
		for range pickValue(g, 0, 0, 1, 1, 2, 4) {
			namespacetest.MutateMessage(g.Rand, entry, g.listBoundaryNumbers())
		}
	}
	if g.IntN(50) == 0 {
		entry.Region = uint32(pickValue(g, g.listBoundaryNumbers()...))
	}
	// An entry of a later version stops this build by design.
	entry.ClusterVersion = uint32(volume.LatestClusterVersion)
	encoded, err := entry.MarshalVT()
	require.NoError(g.t, err)
	return encoded
}

// FuzzFaultyEntries applies a seeded log of faulty entries to two replicas, one of which keeps restarting.
func FuzzFaultyEntries(fuzzer *testing.F) {
	for seed := range uint64(24) {
		fuzzer.Add(seed)
	}
	fuzzer.Fuzz(func(t *testing.T, seed uint64) {
		g, restarted := newGenerator(t, seed), newReplayer(t)
		var entries []*metapb.LogEntry
		for range 600 {
			encoded := g.newFaultyEntry(entries)
			step, entry := g.applyEntry(encoded)
			entries = append(entries, entry)
			namespace.PredictKeys(0, entry.GetOperation().GetNamespace())
			require.NoError(t, namespace.CheckShard(g.store, 0, func(findings *fsckpb.Findings) error {
				require.Empty(t, findings.Problems, "after entry %d: %v", g.index, entry)
				return nil
			}))
			if g.IntN(4) == 0 {
				restarted.reloadState()
			}
			restartedStep, _ := restarted.applyEntry(encoded)
			require.Equal(t, step, restartedStep, "at entry %d: %v", g.index, entry)
		}
	})
}

func TestMalformedEntriesAreRefused(t *testing.T) {
	acquire := func(key *metapb.Key) *metapb.LogEntry {
		return &metapb.LogEntry{Kind: &metapb.LogEntry_Acquire{Acquire: &metapb.Acquire{Keys: []*metapb.Key{key}}}}
	}
	for name, entry := range map[string]*metapb.LogEntry{
		"origin":          {Region: volume.RegionCount, Kind: &metapb.LogEntry_Join{Join: &metapb.Join{}}},
		"expired region":  {Kind: &metapb.LogEntry_Expire{Expire: &metapb.Expire{Region: 256}}},
		"no progress":     {Kind: &metapb.LogEntry_Renew{Renew: &metapb.Renew{}}},
		"progress region": {Kind: &metapb.LogEntry_Renew{Renew: &metapb.Renew{Progress: &metapb.Progress{Region: 3, Generation: 1, Sequence: 1}}}},
		"write mode":      {Kind: &metapb.LogEntry_AcquireWriteRight{AcquireWriteRight: &metapb.AcquireWriteRight{Inode: root, Mode: 7}}},
		"key kind":        acquire(&metapb.Key{Inode: root, Kind: 256}),
		"named subtree":   acquire(&metapb.Key{Inode: root, Kind: uint32(volume.KindSubtree), Name: []byte("name")}),
		"floor":           wrapOperation(&metapb.Operation{Session: 1, Sequence: 1, LowWatermark: 2}),
		"merge session":   wrapOperation(&metapb.Operation{Session: uint64(volume.GetMergeSession(0)), Sequence: 1}),
		"last session":    newFence(math.MaxUint64),
	} {
		f := newFixture(t)
		before := dumpStore(f.store)
		require.Equal(t, shardstate.Refused, f.apply(entry).Disposition, name)
		require.Equal(t, before, dumpStore(f.store), name)
	}
}
