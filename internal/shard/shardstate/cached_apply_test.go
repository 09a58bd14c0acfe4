package shardstate_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/testing/formattest"
)

func listRows(store kv.Reader) map[string]string {
	rows := map[string]string{}
	store.Scan(nil, nil, func(key, value []byte) bool {
		rows[string(key)] = string(value)
		return true
	})
	return rows
}

// The reference applies each entry directly to its store. The other replica uses a cache, and loses it at random entries.
func TestReplicaThatLosesItsCacheAgreesWithDirectApply(t *testing.T) {
	const seedCount, entryCount = 8, 600
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			reference, random, base := newGenerator(t, seed), rand.New(rand.NewPCG(seed, 1)), kv.NewMemory()
			firstIndex, flushedCount := reference.index+1, 0
			var (
				steps []formattest.Step
				cache *kv.Cache
				state *shardstate.State
			)
			applyStep := func(offset int) {
				entry := &metapb.LogEntry{}
				require.NoError(t, entry.UnmarshalVT(steps[offset].Entry))
				require.Equal(t, steps[offset].Outcome, formatOutcome(state.Apply(cache, firstIndex+uint64(offset), entry)), "entry %d", offset)
			}
			restartReplica := func() {
				cache = kv.NewCache(base, random.IntN(8<<10))
				namespace.FilterEntries(cache)
				var err error
				state, err = shardstate.Load(0, cache)
				require.NoError(t, err)
				for offset := flushedCount; offset < len(steps); offset++ {
					applyStep(offset)
				}
			}
			restartReplica()
			for range entryCount {
				step, isApplied := reference.applyRandomEntry()
				if !isApplied {
					continue
				}
				steps = append(steps, step)
				applyStep(len(steps) - 1)
				switch choice := random.IntN(100); {
				case choice < 2:
					restartReplica()
				case choice < 8:
					flush := cache.StartFlush()
					flush.WriteTo(base)
					flush.LoadFilter()
					flushedCount = len(steps)
					require.Equal(t, listRows(reference.store), listRows(base), "after %d entries", flushedCount)
				case choice < 12:
					for _, prefix := range shardstate.GetResidentPrefixes() {
						cache.Retain(prefix)
					}
				case choice < 16:
					cache.ReleaseUnusedRanges()
				case choice < 50:
					cache.FinishFlushStep(random.IntN(4))
				}
			}
		})
	}
}
