package client_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/volume"
)

func TestAllocationsAndHolesMatchAModel(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testcluster.Cluster) {
		const maxOffset = 40_000
		west, east, ctx, random := connectClient(t, cluster, "west"), connectClient(t, cluster, "east"), t.Context(), rand.New(rand.NewPCG(1, 1))
		file := west.open("file", os.O_RDWR|os.O_CREATE)
		handle := file.Handle()
		// Data is never zero, so the zeros of expected are its holes.
		var expected []byte
		extend := func(size int) { expected = append(expected, make([]byte, max(0, size-len(expected)))...) }
		for range 40 {
			// The short writes make more extents than one reply holds, and than one operation erases.
			for range random.IntN(400) {
				offset, data := random.IntN(maxOffset), bytes.Repeat([]byte{1}, 1+random.IntN(3))
				require.NoError(t, handle.WriteAt(ctx, data, int64(offset)))
				extend(offset + len(data))
				copy(expected[offset:], data)
			}
			start, length := random.IntN(maxOffset), 1+random.IntN(maxOffset/4)
			allocation := client.Allocation{Offset: int64(start), Length: int64(length), IsErasing: random.IntN(2) == 0, KeepsSize: random.IntN(2) == 0}
			require.NoError(t, handle.Allocate(ctx, allocation))
			if !allocation.KeepsSize {
				extend(start + length)
			}
			if allocation.IsErasing {
				clear(expected[min(start, len(expected)):min(start+length, len(expected))])
			}
			east.requireContent("file", expected)

			require.NoError(t, handle.WriteAt(ctx, []byte{1}, 0))
			expected[0] = 1
			for range 20 {
				offset := random.IntN(len(expected))
				hole, err := handle.SeekHole(ctx, int64(offset))
				require.NoError(t, err)
				require.EqualValues(t, offset+slices.Index(append(expected[offset:len(expected):len(expected)], 0), 0), hole)
				data, err := handle.SeekData(ctx, int64(offset))
				if distance := slices.Index(expected[offset:], 1); distance < 0 {
					require.ErrorIs(t, err, syscall.ENXIO)
				} else {
					require.NoError(t, err)
					require.EqualValues(t, offset+distance, data)
				}
			}
		}
		for _, offset := range []int64{-1, int64(len(expected))} {
			_, err := handle.SeekHole(ctx, offset)
			require.ErrorIs(t, err, syscall.ENXIO)
		}
		require.ErrorIs(t, handle.Allocate(ctx, client.Allocation{Offset: 1, Length: volume.MaxFileSize}), syscall.EFBIG)
		require.ErrorIs(t, handle.Allocate(ctx, client.Allocation{Offset: -1, Length: 1}), syscall.EINVAL)
		require.NoError(t, file.Close())
	})
}
