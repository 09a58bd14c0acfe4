package txn

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func TestBucketsSpreadWhenOnlyParentShardIsBelowMean(t *testing.T) {
	p := newPlacer(nil, 16)
	p.mu.shards = append([]shardUsage{{inodeCount: 3000}}, slices.Repeat([]shardUsage{{inodeCount: 13_000}}, 15)...)
	placedCounts := make([]int, 16)
	for siblingCount := range 160 {
		placedCounts[p.chooseShard(Name{Directory: volume.RootInode, Name: "01"}, siblingCount, 0, false)]++
	}
	require.Equal(t, slices.Repeat([]int{10}, 16), placedCounts)
}

func TestOverloadedShardGetsNoBuckets(t *testing.T) {
	const busyShard = 2
	p, start := newPlacer(nil, 4), time.Now()
	for shard, entryCount := range []uint64{100, 100, busyShard: 5000, 100} {
		p.recordUsage(shard, &metapb.Usage{Index: 1_000_000}, start)
		p.recordUsage(shard, &metapb.Usage{Index: 1_000_000 + entryCount}, start.Add(time.Second))
	}
	placedCounts := make([]int, 4)
	for siblingCount := range 20 {
		placedCounts[p.chooseShard(Name{Directory: volume.RootInode, Name: "01"}, siblingCount, 0, false)]++
	}
	require.Equal(t, []int{0, 10, 0, 10}, placedCounts)
}
