package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/storage/kv"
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
