package txn

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

func TestBucketsSpreadWhenOnlyParentShardIsBelowMean(t *testing.T) {
	p := newPlacer(nil, 16)
	p.mu.inodeCounts = append([]uint64{3000}, slices.Repeat([]uint64{13_000}, 15)...)
	placedCounts := make([]int, 16)
	for siblingCount := range 160 {
		placedCounts[p.chooseShard(Name{Directory: volume.RootInode, Name: "01"}, siblingCount)]++
	}
	require.Equal(t, slices.Repeat([]int{10}, 16), placedCounts)
}
