package csi_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

func TestClaimIsTenantWithEnforcedSize(t *testing.T) {
	const size = 1 << 20
	cluster := devtest.Start(t, "--shards", "2")
	ctx, endpoint, mount := t.Context(), "unix://"+filepath.Join(t.TempDir(), "csi.sock"), cluster.Mounts[0].Path
	controller := startController(t, endpoint,
		exec.Command(cluster.Executable, "csi", "--tenants", "--endpoint", endpoint, "--node-id", "test", "--region", "west", "--config", cluster.AdminConfig))
	createVolume := func(name string, parameters map[string]string) (string, error) {
		response, err := controller.CreateVolume(ctx, &csi.CreateVolumeRequest{
			Name: name, VolumeCapabilities: []*csi.VolumeCapability{sharedWriteAccess}, CapacityRange: &csi.CapacityRange{RequiredBytes: size},
			Parameters: parameters,
		})
		return response.GetVolume().GetVolumeId(), err
	}
	for range 2 {
		_, err := createVolume("limited", map[string]string{"enforceSize": "true"})
		require.NoError(t, err)
	}
	unlimited, err := createVolume("unlimited", nil)
	require.NoError(t, err)
	_, err = createVolume("nested", map[string]string{"parent": unlimited})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.NoDirExists(t, mount+unlimited+"/nested")

	const limited = "/volumes/limited"
	content := make([]byte, 2*size)
	require.NoError(t, os.WriteFile(mount+unlimited+"/file", content, 0o600))
	require.ErrorIs(t, os.WriteFile(mount+limited+"/file", content, 0o600), syscall.EDQUOT)
	for _, id := range []string{limited, unlimited} {
		expanded, err := controller.ControllerExpandVolume(ctx,
			&csi.ControllerExpandVolumeRequest{VolumeId: id, CapacityRange: &csi.CapacityRange{RequiredBytes: 4 * size}})
		require.NoError(t, err)
		require.EqualValues(t, 4*size, expanded.CapacityBytes)
	}
	require.NoError(t, os.WriteFile(mount+limited+"/file", content, 0o600))
	require.Regexp(t, `limited-\w+ +/volumes/limited .* 4.0 MiB .*\nunlimited-\w+ +/volumes/unlimited +2.0 MiB +none `, cluster.Run("quota", "list"))

	for _, id := range []string{limited, unlimited, limited} {
		_, err = controller.DeleteVolume(ctx, &csi.DeleteVolumeRequest{VolumeId: id})
		require.NoError(t, err)
		require.NoDirExists(t, mount+id)
	}
	require.JSONEq(t, "[]", cluster.Run("tenant", "list", "--json"))
}
