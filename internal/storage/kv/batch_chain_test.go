package kv

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBatchChainDetectsEveryGapButNoLostSuffix(t *testing.T) {
	const batchCount = 6
	for gapStart := range batchCount {
		for gapEnd := gapStart; gapEnd <= batchCount; gapEnd++ {
			database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
			require.NoError(t, err)
			chain, err := LoadBatchChain(database, 'b')
			require.NoError(t, err)
			for number := range batchCount {
				batch := database.NewBatch()
				require.NoError(t, chain.Append(batch))
				if number < gapStart || number >= gapEnd {
					require.NoError(t, batch.Commit(pebble.NoSync))
				}
			}
			_, err = LoadBatchChain(database, 'b')
			if gapStart < gapEnd && gapEnd < batchCount {
				require.ErrorIs(t, err, ErrBatchesMissing, "batches %d to %d are lost", gapStart, gapEnd-1)
			} else {
				require.NoError(t, err)
			}
			require.NoError(t, database.Close())
		}
	}
}
