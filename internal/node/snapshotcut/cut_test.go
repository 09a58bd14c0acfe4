package snapshotcut

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/process/wait"
	"github.com/kivane/kivo/internal/volume"
)

// timedShards applies each command after half of its shard's latency, and records for how long each shard was frozen.
type timedShards struct {
	latencies []time.Duration

	mu          sync.Mutex
	freezeTimes map[volume.ShardID]time.Time
	pauses      map[volume.ShardID]time.Duration
}

func newTimedShards(latencies ...time.Duration) (*timedShards, Shards) {
	timed := &timedShards{latencies: latencies, freezeTimes: map[volume.ShardID]time.Time{}, pauses: map[volume.ShardID]time.Duration{}}
	return timed, Shards{Count: len(latencies), Execute: timed.executeCommand}
}

func (timed *timedShards) executeCommand(ctx context.Context, shard volume.ShardID, command *metapb.SnapshotCommand) (*metapb.SnapshotResult, error) {
	if err := wait.Sleep(ctx, timed.latencies[shard]/2); err != nil {
		return nil, err
	}
	var err error
	timed.mu.Lock()
	switch {
	case command.GetFreeze() != nil:
		timed.freezeTimes[shard] = time.Now()
	case command.GetSeal() != nil && len(timed.freezeTimes) < len(timed.latencies):
		err = errors.New("a seal precedes a freeze")
	case command.GetSeal() != nil:
		timed.pauses[shard] = time.Since(timed.freezeTimes[shard])
	}
	timed.mu.Unlock()
	return &metapb.SnapshotResult{}, errors.Join(err, wait.Sleep(ctx, timed.latencies[shard]/2))
}

func TestSlowShardsDoNotProlongThePauseOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latencies := []time.Duration{40 * time.Millisecond, 1500 * time.Millisecond, 80 * time.Millisecond, 400 * time.Millisecond}
		timed, shards := newTimedShards(latencies...)
		plan, err := shards.PlanCut(t.Context())
		require.NoError(t, err)
		_, err = shards.Cut(t.Context(), &metapb.SnapshotID{Number: 1, Nonce: 1}, plan)
		require.NoError(t, err)
		require.Equal(t, map[volume.ShardID]time.Duration{
			0: 80 * time.Millisecond, 1: 1980 * time.Millisecond, 2: 80 * time.Millisecond, 3: 480 * time.Millisecond,
		}, timed.pauses)
	})
}

func TestFailureOfSlowShardFreezesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timed, shards := newTimedShards(40*time.Millisecond, time.Second)
		plan, err := shards.PlanCut(t.Context())
		require.NoError(t, err)
		timed.latencies[1] = time.Minute
		_, err = shards.Cut(t.Context(), &metapb.SnapshotID{Number: 1, Nonce: 1}, plan)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Empty(t, timed.freezeTimes)
	})
}
