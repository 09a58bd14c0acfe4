package csi_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

const nobodyID = 65534

var sharedWriteAccess = &csi.VolumeCapability{
	AccessType: &csi.VolumeCapability_Mount{Mount: &csi.VolumeCapability_MountVolume{}},
	AccessMode: &csi.VolumeCapability_AccessMode{Mode: csi.VolumeCapability_AccessMode_MULTI_NODE_MULTI_WRITER},
}

// plugin is a kivo csi process in the west.
type plugin struct {
	csi.ControllerClient
	csi.NodeClient
	process *exec.Cmd
	// cgroup simulates the plugin's container. It is empty if the test cannot create cgroups.
	cgroup string
}

// createCgroup returns a new cgroup v2 below that of the test, or "" if the host does not allow one.
func createCgroup(t *testing.T) string {
	membership, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	_, parent, _ := strings.Cut(strings.TrimSpace(string(membership)), "0::")
	for _, root := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"} {
		if _, err := os.Stat(root + "/cgroup.controllers"); err != nil {
			continue
		}
		if path, err := os.MkdirTemp(root+parent, "kivo-test-"); err == nil { //nolint:usetesting // Only a directory in this hierarchy is a cgroup.
			t.Cleanup(func() {
				assert.Eventually(t, func() bool { return os.Remove(path) == nil }, 30*time.Second, 10*time.Millisecond)
			})
			return path
		}
	}
	t.Log("no writable cgroup v2 hierarchy: --mount-cgroup is not tested")
	return ""
}

func startPlugin(t *testing.T, cluster *devtest.Cluster, directory, mountCgroup string) *plugin {
	endpoint := "unix://" + filepath.Join(directory, "csi.sock")
	process := exec.Command(cluster.Executable, "csi", "--endpoint", endpoint, "--node-id", "test", "--region", "west", "--config", cluster.ClientConfigs["west"])
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var cgroup string
	if mountCgroup != "" {
		cgroup = createCgroup(t)
		file, err := os.Open(cgroup)
		require.NoError(t, err)
		defer file.Close()
		process.SysProcAttr.UseCgroupFD, process.SysProcAttr.CgroupFD = true, int(file.Fd())
		process.Args = append(process.Args, "--mount-cgroup", mountCgroup)
	}
	require.NoError(t, process.Start())
	connection, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	require.NoError(t, err)
	started := &plugin{csi.NewControllerClient(connection), csi.NewNodeClient(connection), process, cgroup}
	t.Cleanup(func() {
		started.kill(t)
		assert.NoError(t, connection.Close())
	})
	return started
}

// kill ends every process in the plugin's cgroup, as a container runtime does.
func (plugin *plugin) kill(t *testing.T) {
	if plugin.cgroup != "" {
		assert.NoError(t, os.WriteFile(plugin.cgroup+"/cgroup.kill", []byte("1"), 0))
	}
	if plugin.process.ProcessState == nil {
		_ = syscall.Kill(-plugin.process.Process.Pid, syscall.SIGKILL)
		_ = plugin.process.Wait()
	}
}

// startPod starts an unprivileged process in its own mount namespace that holds a lock on the file "log".
// The returned function has it append and sync a line.
func startPod(t *testing.T, directory string) (appendLine func(string), stop func()) {
	pod := exec.Command("sh", "-ec", `exec 9>>log; flock 9; while read line; do echo "$line" >&9; sync log; echo saved; done`)
	pod.Dir, pod.Stderr = directory, os.Stderr
	pod.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	input, err := pod.StdinPipe()
	require.NoError(t, err)
	output, err := pod.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, pod.Start())
	replies := bufio.NewScanner(output)
	appendLine = func(line string) {
		_, err := fmt.Fprintln(input, line)
		require.NoError(t, err)
		require.True(t, replies.Scan(), "the pod failed to save %q", line)
	}
	return appendLine, func() {
		require.NoError(t, input.Close())
		require.NoError(t, pod.Wait())
	}
}

// checkRefusals covers the error codes that the specification requires. The volume pvc-1 exists.
func checkRefusals(t *testing.T, plugin *plugin, directory string) {
	createVolume := func(capability *csi.VolumeCapability, parameters, mutableParameters map[string]string) error {
		_, err := plugin.CreateVolume(t.Context(), &csi.CreateVolumeRequest{
			Name: "pvc-1", VolumeCapabilities: []*csi.VolumeCapability{capability}, Parameters: parameters, MutableParameters: mutableParameters,
		})
		return err
	}
	require.NoError(t, createVolume(sharedWriteAccess, nil, nil))
	assert.Equal(t, codes.AlreadyExists, status.Code(createVolume(sharedWriteAccess, map[string]string{"uid": "7"}, nil)))
	assert.Equal(t, codes.InvalidArgument, status.Code(createVolume(sharedWriteAccess, nil, map[string]string{"uid": "7"})))
	assert.Equal(t, codes.InvalidArgument, status.Code(createVolume(&csi.VolumeCapability{AccessType: sharedWriteAccess.AccessType}, nil, nil)))
	err := createVolume(&csi.VolumeCapability{
		AccessType: &csi.VolumeCapability_Mount{Mount: &csi.VolumeCapability_MountVolume{MountFlags: []string{"password=secret"}}},
		AccessMode: sharedWriteAccess.AccessMode,
	}, nil, nil)
	assert.Equal(t, codes.InvalidArgument, status.Code(err))
	assert.NotContains(t, fmt.Sprint(err), "secret")

	_, err = plugin.NodePublishVolume(t.Context(), &csi.NodePublishVolumeRequest{VolumeId: "/absent", TargetPath: directory + "/absent", VolumeCapability: sharedWriteAccess})
	assert.Equal(t, codes.NotFound, status.Code(err))
	assert.NoDirExists(t, directory+"/absent", "the kubelet does not unpublish after a final error")

	for _, path := range []string{"", directory + "/absent", directory + "/pod"} {
		_, err = plugin.NodeGetVolumeHealth(t.Context(), &csi.NodeGetVolumeHealthRequest{VolumeId: "/absent", VolumePublishPath: path})
		assert.Equal(t, codes.NotFound, status.Code(err), "health at %q", path)
	}
	_, err = plugin.NodeGetVolumeStats(t.Context(), &csi.NodeGetVolumeStatsRequest{VolumeId: "/absent", VolumePath: directory + "/pod"})
	assert.Equal(t, codes.NotFound, status.Code(err))
	health, err := plugin.NodeGetVolumeHealth(t.Context(), &csi.NodeGetVolumeHealthRequest{VolumeId: "/volumes/pvc-1"})
	require.NoError(t, err)
	assert.Empty(t, health.GetVolumeHealth().GetHealthStatuses())
}

func runOnCluster(t *testing.T, test func(*testing.T, *devtest.Cluster)) {
	if os.Geteuid() != 0 {
		t.Skip("the node service needs root")
	}
	t.Parallel()
	devtest.Run(t, func(cluster *devtest.Cluster) { test(t, cluster) },
		"--shards", "4", "--rtt", "east-west=3ms,east-europe=7ms,west-europe=8ms")
}

func TestPublishedVolumeOutlivesThePlugin(t *testing.T) {
	runOnCluster(t, testPluginRestart)
}

func testPluginRestart(t *testing.T, cluster *devtest.Cluster) {
	ctx, directory := t.Context(), t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	mountCgroup := createCgroup(t)
	first := startPlugin(t, cluster, directory, mountCgroup)
	created, err := first.CreateVolume(ctx, &csi.CreateVolumeRequest{Name: "pvc-1", VolumeCapabilities: []*csi.VolumeCapability{sharedWriteAccess}})
	require.NoError(t, err)
	id, target := created.GetVolume().GetVolumeId(), filepath.Join(directory, "pod")
	remoteDirectory := cluster.GetMountPath("europe-0") + id
	t.Cleanup(func() { assert.NoError(t, supervisor.ForceUnmount(target)) })
	publish := &csi.NodePublishVolumeRequest{VolumeId: id, TargetPath: target, VolumeCapability: sharedWriteAccess}
	_, err = first.NodePublishVolume(ctx, publish)
	require.NoError(t, err)

	checkRefusals(t, first, directory)

	appendLine, stopPod := startPod(t, target)
	appendLine("before")
	first.kill(t)
	appendLine("without plugin")
	second := startPlugin(t, cluster, directory, mountCgroup)
	_, err = second.NodePublishVolume(ctx, publish)
	require.NoError(t, err, "publishing is idempotent")
	appendLine("after")
	log, err := os.Open(remoteDirectory + "/log")
	require.NoError(t, err)
	require.ErrorIs(t, syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EAGAIN)
	stopPod()
	require.NoError(t, syscall.Flock(int(log.Fd()), syscall.LOCK_EX))
	require.NoError(t, log.Close())
	content, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	assert.Equal(t, "before\nwithout plugin\nafter\n", string(content))

	publish.Readonly = true
	_, err = second.NodePublishVolume(ctx, publish)
	assert.Equal(t, codes.AlreadyExists, status.Code(err))
	unpublish := &csi.NodeUnpublishVolumeRequest{VolumeId: id, TargetPath: target}
	_, err = second.NodeUnpublishVolume(ctx, unpublish)
	require.NoError(t, err)
	_, err = second.NodePublishVolume(ctx, publish)
	require.NoError(t, err)
	require.ErrorIs(t, os.Remove(target+"/log"), syscall.EROFS)

	countProblems := func() int {
		health, err := second.NodeGetVolumeHealth(ctx, &csi.NodeGetVolumeHealthRequest{VolumeId: id, VolumePublishPath: target})
		require.NoError(t, err)
		return len(health.GetVolumeHealth().GetHealthStatuses())
	}
	assert.Zero(t, countProblems())
	cluster.Fault(devcluster.Partition, "west")
	// This change returns when the leases of the west have ended.
	require.NoError(t, os.Chmod(remoteDirectory, 0o755))
	assert.Equal(t, 1, countProblems())
	_, err = second.NodeUnpublishVolume(ctx, unpublish)
	require.NoError(t, err)
	assert.NoDirExists(t, target)
	cluster.Fault(devcluster.Heal, "west")

	_, err = second.DeleteVolume(ctx, &csi.DeleteVolumeRequest{VolumeId: filepath.Dir(id)})
	assert.Equal(t, codes.FailedPrecondition, status.Code(err), "only provisioned directories are deleted")
	_, err = second.DeleteVolume(ctx, &csi.DeleteVolumeRequest{VolumeId: id})
	require.NoError(t, err)
	assert.NoDirExists(t, remoteDirectory)
}
