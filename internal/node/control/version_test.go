package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/storage/raftgroup"
	"github.com/kivane/kivo/internal/volume"
)

func TestClusterVersionOnlyRisesAndANewerOneIsRefused(t *testing.T) {
	const latest = volume.LatestClusterVersion
	store := kv.NewMemory()
	for _, step := range []struct{ named, expected volume.ClusterVersion }{{0, 1}, {latest, latest}, {0, latest}} {
		loadState(store).applyCommand(store, 1, &controlpb.Command{ClusterVersion: uint32(step.named)})
		require.Equal(t, step.expected, loadState(store).getVersion())
	}

	expectedError := (latest + 1).CheckSupported().Error()
	require.PanicsWithError(t, expectedError, func() {
		loadState(store).applyCommand(store, 1, &controlpb.Command{ClusterVersion: uint32(latest + 1)})
	})
	require.Equal(t, latest, loadState(store).getVersion())

	kv.SetMessage(store, []byte{stateKey}, &controlpb.ControlState{FormatVersion: formatVersion, ClusterVersion: uint32(latest + 1)})
	require.PanicsWithError(t, expectedError, func() { loadState(store) })
}

func (f *leaderFixture) RaiseVersion(_ context.Context, shard volume.ShardID, _ volume.ClusterVersion) error {
	if shard == testShardCount-1 && f.isLastShardDown.Load() {
		return raftgroup.ErrNoLeader
	}
	return nil
}

func TestVersionIsActiveOnlyOnceEveryShardHasIt(t *testing.T) {
	runWithLeader(t, func(t *testing.T, f *leaderFixture) {
		const latest = uint32(volume.LatestClusterVersion)
		commitVersion := func(version uint32) *controlpb.CommandResult {
			result, err := f.replica.commitCommand(t.Context(), &controlpb.Command{ClusterVersion: version})
			require.NoError(t, err)
			return result
		}
		_, err := f.replica.commitCommand(t.Context(), &controlpb.Command{ClusterVersion: latest + 1})
		require.ErrorContains(t, err, "needs a newer build")
		require.EqualValues(t, volume.BaseClusterVersion, commitVersion(0).GetClusterVersion())

		f.isLastShardDown.Store(true)
		require.Equal(t, latest, commitVersion(latest).GetClusterVersion())
		time.Sleep(time.Minute)
		require.Zero(t, commitVersion(0).GetActiveVersion())

		// The next leader continues the activation.
		f.replica.OnRoleChange(raftgroup.Role{})
		f.isLastShardDown.Store(false)
		f.term.Add(1)
		f.replica.OnRoleChange(f.GetRole())
		time.Sleep(time.Second)
		require.Equal(t, latest, commitVersion(0).GetActiveVersion())
	})
}
