package csi_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

func newSnapshotController(cluster *devtest.Cluster, endpoint, configPath string) *exec.Cmd {
	return exec.Command(cluster.Executable, "csi", "--snapshots", "--endpoint", endpoint, "--node-id", "test", "--region", "west",
		"--config", configPath)
}

// startController runs process, which listens on endpoint, until the test ends.
func startController(t *testing.T, endpoint string, process *exec.Cmd) csi.ControllerClient {
	require.NoError(t, process.Start())
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, errors.Join(connection.Close(), process.Process.Signal(syscall.SIGTERM), process.Wait()))
	})
	return csi.NewControllerClient(connection)
}

func TestClaimIsRestoredFromItsSnapshot(t *testing.T) {
	cluster := devtest.Start(t, "--shards", "2")
	ctx, endpoint, mount := t.Context(), "unix://"+filepath.Join(t.TempDir(), "csi.sock"), cluster.Mounts[0].Path
	output, err := newSnapshotController(cluster, endpoint, cluster.ClientConfigs["west"]).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "--snapshots needs an admin certificate")

	controller := startController(t, endpoint, newSnapshotController(cluster, endpoint, cluster.AdminConfig))
	createVolume := func(name, snapshotID string) (*csi.Volume, error) {
		request := &csi.CreateVolumeRequest{Name: name, VolumeCapabilities: []*csi.VolumeCapability{sharedWriteAccess}}
		if snapshotID != "" {
			source := &csi.VolumeContentSource_SnapshotSource{SnapshotId: snapshotID}
			request.VolumeContentSource = &csi.VolumeContentSource{Type: &csi.VolumeContentSource_Snapshot{Snapshot: source}}
		}
		response, err := controller.CreateVolume(ctx, request)
		return response.GetVolume(), err
	}
	createSnapshot := func(volumeID string) (string, codes.Code) {
		response, err := controller.CreateSnapshot(ctx, &csi.CreateSnapshotRequest{Name: "snapshot-1", SourceVolumeId: volumeID})
		return response.GetSnapshot().GetSnapshotId(), status.Code(err)
	}
	deleteSnapshot := func(id string) codes.Code {
		_, err := controller.DeleteSnapshot(ctx, &csi.DeleteSnapshotRequest{SnapshotId: id})
		return status.Code(err)
	}

	original, err := createVolume("original", "")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mount+original.VolumeId+"/file", []byte("saved"), 0o600))
	_, code := createSnapshot("/absent")
	require.Equal(t, codes.NotFound, code)
	id, code := createSnapshot(original.VolumeId)
	require.Equal(t, codes.OK, code)
	_, code = createSnapshot("/volumes")
	require.Equal(t, codes.AlreadyExists, code)
	_, err = controller.DeleteVolume(ctx, &csi.DeleteVolumeRequest{VolumeId: original.VolumeId})
	require.NoError(t, err)
	repeatedID, _ := createSnapshot(original.VolumeId)
	require.Equal(t, id, repeatedID)

	for range 2 {
		restored, err := createVolume("restored", id)
		require.NoError(t, err)
		require.Equal(t, id, restored.GetContentSource().GetSnapshot().GetSnapshotId())
		content, err := os.ReadFile(mount + restored.VolumeId + "/file")
		require.NoError(t, err)
		require.Equal(t, "saved", string(content))
	}
	_, err = createVolume("restored", "")
	require.Equal(t, codes.AlreadyExists, status.Code(err))

	cluster.Run("snapshot", "create", "manual")
	require.Equal(t, codes.FailedPrecondition, deleteSnapshot("manual/volumes/restored"))
	snapshotName, _, _ := strings.Cut(id, "/")
	require.Equal(t, codes.FailedPrecondition, deleteSnapshot(snapshotName+"/volumes/restored"))
	cluster.Run("snapshot", "schedule", "set", "hourly", "--every", "1h", "--keep", "998")
	_, err = controller.CreateSnapshot(ctx, &csi.CreateSnapshotRequest{Name: "snapshot-2", SourceVolumeId: "/volumes"})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	for _, id := range []string{id, id, "malformed"} {
		require.Equal(t, codes.OK, deleteSnapshot(id))
	}
	for _, id := range []string{id, "malformed", "manual/absent"} {
		_, err = createVolume("other", id)
		require.Equal(t, codes.NotFound, status.Code(err), id)
	}
	names, err := os.ReadDir(mount + "/volumes")
	require.NoError(t, err)
	require.Len(t, names, 1, "a failed call leaves no directory")
}
