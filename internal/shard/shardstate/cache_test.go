package shardstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/storage/kv"
)

// A Cache shares decoded records among entries, where a Memory decodes each read anew.
func TestStateOnCacheBehavesLikeStateOnMemory(t *testing.T) {
	const entriesPerFlush = 17
	var (
		current *entryGenerator
		base    *kv.Memory
		cache   *kv.Cache
		state   *shardstate.State
	)
	runRandomEntries(t, func(generator *entryGenerator, entry *metapb.LogEntry) shardstate.Outcome {
		if generator != current {
			current, base = generator, generator.store.Clone()
			cache = kv.NewCache(base, 16<<10)
			var err error
			state, err = shardstate.Load(0, cache)
			require.NoError(generator.t, err)
		}
		expected := generator.apply(entry)
		actual := state.Apply(cache, generator.index, entry.CloneVT())
		require.Equal(generator.t, expected.Disposition, actual.Disposition)
		require.Equal(generator.t, expected.Changes, actual.Changes)
		require.Equal(generator.t, expected.Transfers, actual.Transfers)
		require.True(generator.t, proto.Equal(expected.Operation, actual.Operation))
		if generator.index%entriesPerFlush == 0 {
			cache.StartFlush().WriteTo(base)
			require.Equal(generator.t, dumpStore(generator.store), dumpStore(base))
		}
		return expected
	})
}
