package shardstate_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

func TestClusterVersionOnlyRisesAndANewerOneIsRefused(t *testing.T) {
	const latest = volume.LatestClusterVersion
	store := kv.NewMemory()
	for index, step := range []struct{ named, expected volume.ClusterVersion }{{0, 1}, {latest, latest}, {0, latest}} {
		state, err := shardstate.Load(0, store)
		require.NoError(t, err)
		state.Apply(store, uint64(index+2), &metapb.LogEntry{ClusterVersion: uint32(step.named)})
		require.Equal(t, step.expected, state.Version)
	}

	state, err := shardstate.Load(0, store)
	require.NoError(t, err)
	require.Panics(t, func() { state.Apply(store, 5, &metapb.LogEntry{ClusterVersion: uint32(latest + 1)}) })
	state, err = shardstate.Load(0, store)
	require.NoError(t, err)
	require.Equal(t, latest, state.Version)

	const versionKey = kv.ShardBase + 4
	store.Set([]byte{versionKey}, binary.BigEndian.AppendUint32(nil, uint32(latest+1)))
	_, err = shardstate.Load(0, store)
	require.ErrorContains(t, err, "needs a newer build")
}
