package csi_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
	"github.com/kivane/kivo/internal/volume"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
)

// testNode is a plugin with one target, at which it publishes the root of the volume.
type testNode struct {
	*plugin
	t                                 *testing.T
	cluster                           *devtest.Cluster
	directory, mountCgroup            string
	target, statePrefix, remoteVolume string
}

// newTestNode puts the target on a new file system of fileSystemType, unless that is empty.
func newTestNode(t *testing.T, cluster *devtest.Cluster, fileSystemType string) *testNode {
	node := &testNode{t: t, cluster: cluster, directory: t.TempDir(), mountCgroup: createCgroup(t)}
	pods := filepath.Join(node.directory, "pods")
	require.NoError(t, os.Mkdir(pods, 0o755))
	if fileSystemType != "" {
		require.NoError(t, unix.Mount("pods", pods, fileSystemType, 0, ""))
		t.Cleanup(func() { assert.NoError(t, unix.Unmount(pods, unix.MNT_DETACH)) })
	}
	node.target, node.remoteVolume = filepath.Join(pods, "mount"), cluster.GetMountPath("europe-0")
	node.statePrefix = filepath.Join(node.directory, "mounts", fmt.Sprintf("%.16x", sha256.Sum256([]byte(node.target))))
	node.startPlugin()
	return node
}

func (node *testNode) startPlugin() {
	started := startPlugin(node.t, node.cluster, node.directory, node.mountCgroup)
	node.plugin = started
	node.t.Cleanup(func() {
		if node.plugin == started {
			node.unpublish()
		}
	})
	// The plugin listens only after it has duplicated the descriptors of existing mounts.
	_, err := node.NodeGetInfo(node.t.Context(), &csi.NodeGetInfoRequest{})
	require.NoError(node.t, err)
}

func (node *testNode) publish(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(node.t.Context(), timeout)
	defer cancel()
	request := &csi.NodePublishVolumeRequest{VolumeId: "/", TargetPath: node.target, VolumeCapability: sharedWriteAccess}
	_, err := node.NodePublishVolume(ctx, request)
	return err
}

func (node *testNode) unpublish() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(node.t.Context()), waitTimeout)
	defer cancel()
	_, err := node.NodeUnpublishVolume(ctx, &csi.NodeUnpublishVolumeRequest{VolumeId: "/", TargetPath: node.target})
	assert.NoError(node.t, err)
	assert.NoDirExists(node.t, node.target)
}

func (node *testNode) readState() supervisor.State {
	state, err := supervisor.ReadState(node.statePrefix + ".json")
	require.NoError(node.t, err)
	return state
}

// sendSignals sends the signals in turn, each to all of pids.
func (node *testNode) sendSignals(pids []int, signals ...unix.Signal) {
	for _, signal := range signals {
		for _, pid := range pids {
			require.NoError(node.t, unix.Kill(pid, signal))
		}
	}
}

func (node *testNode) killBothProcesses() (previous supervisor.State) {
	previous = node.readState()
	node.sendSignals([]int{previous.SupervisorPID, previous.DaemonPID}, unix.SIGSTOP)
	node.sendSignals([]int{previous.DaemonPID, previous.SupervisorPID}, unix.SIGKILL)
	return previous
}

func (node *testNode) waitForSuccessors(previous supervisor.State) {
	require.Eventually(node.t, func() bool {
		state, err := supervisor.ReadState(node.statePrefix + ".json")
		return err == nil && state.SupervisorPID != previous.SupervisorPID && state.DaemonPID != previous.DaemonPID
	}, waitTimeout, pollInterval, "no new supervisor has a ready daemon")
}

// killWithoutStandby leaves a dead mount and a new plugin.
func (node *testNode) killWithoutStandby() {
	node.kill(node.t)
	node.killBothProcesses()
	require.Eventually(node.t, func() bool { return supervisor.IsDeadMount(node.target) }, waitTimeout, pollInterval)
	node.startPlugin()
}

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

// openContainerView returns a path that stays on the current mount at target, as the bind mount of a container does.
func openContainerView(t *testing.T, target string) string {
	root, err := unix.Open(target, unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Close(root)) })
	return "/proc/self/fd/" + strconv.Itoa(root)
}

// readMapping has the kernel copy the bytes, so that a failed page fault is EFAULT, and a slow one does not block the runtime.
func readMapping(mapping []byte) (string, error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return "", err
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	content := make([]byte, len(mapping))
	_, err := unix.Write(pipe[1], mapping)
	if err == nil {
		_, err = unix.Read(pipe[0], content)
	}
	return string(content), err
}

func TestConnectionOutlivesSupervisorAndDaemon(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *devtest.Cluster) {
		node := newTestNode(t, cluster, "")
		require.NoError(t, node.publish(waitTimeout))
		view := openContainerView(t, node.target)
		require.NoError(t, os.WriteFile(node.remoteVolume+"/file", []byte("0"), 0o644))
		file, err := os.Open(view + "/file")
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, errors.Join(err, file.Close()))
		defer func() { assert.NoError(t, unix.Munmap(mapping)) }()

		faults := []struct {
			name   string
			inject func(supervisor.State)
		}{
			{"both are killed", func(supervisor.State) { node.killBothProcesses() }},
			{"the supervisor is killed", func(state supervisor.State) { node.sendSignals([]int{state.SupervisorPID}, unix.SIGKILL) }},
			{"the supervisor is terminated", func(state supervisor.State) { node.sendSignals([]int{state.SupervisorPID}, unix.SIGTERM) }},
			{"the daemon is paused and the supervisor killed", func(state supervisor.State) {
				node.sendSignals([]int{state.DaemonPID}, unix.SIGSTOP)
				node.sendSignals([]int{state.SupervisorPID}, unix.SIGKILL)
			}},
			{"the plugin restarts beside a paused supervisor, and both are killed", func(state supervisor.State) {
				node.sendSignals([]int{state.SupervisorPID}, unix.SIGSTOP)
				node.kill(t)
				node.startPlugin()
				node.killBothProcesses()
			}},
		}
		for index, fault := range faults {
			content, err := readMapping(mapping)
			require.NoError(t, err)
			require.Equal(t, strconv.Itoa(index), content)
			previous, expected := node.readState(), strconv.Itoa(index+1)
			fault.inject(previous)

			remote, err := os.OpenFile(node.remoteVolume+"/file", os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = remote.WriteString(expected)
			require.NoError(t, errors.Join(err, remote.Close()))
			if content, err := readMapping(mapping); !errors.Is(err, unix.EFAULT) {
				require.NoError(t, err, fault.name)
				require.Equal(t, expected, content, fault.name)
			}
			node.waitForSuccessors(previous)
			requireContent(t, view+"/file", expected)
			require.NoError(t, os.WriteFile(view+"/upload", []byte(expected), 0o644), fault.name)
			requireContent(t, node.remoteVolume+"/upload", expected)
		}
	})
}

// Linux 6.1 cannot kill the supervisor's thread that waits to drop a page which a READ has locked.
func TestSupervisorKilledInANotificationIsReplaced(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *devtest.Cluster) {
		const fileSize = 16 << 20
		node := newTestNode(t, cluster, "")
		require.NoError(t, node.publish(waitTimeout))
		view := openContainerView(t, node.target)
		require.NoError(t, errors.Join(os.WriteFile(node.remoteVolume+"/file", nil, 0o644), os.Truncate(node.remoteVolume+"/file", fileSize)))
		file, err := os.Open(view + "/file")
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ, unix.MAP_SHARED)
		require.NoError(t, errors.Join(err, file.Close()))
		defer func() { assert.NoError(t, unix.Munmap(mapping)) }()
		_, err = readMapping(mapping[:1])
		require.NoError(t, err)
		node.sendSignals([]int{node.readState().DaemonPID}, unix.SIGSTOP)
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, unix.Madvise(mapping[fileSize/2:], unix.MADV_WILLNEED))
		time.Sleep(2 * volume.LeaseTerm)

		node.waitForSuccessors(node.killBothProcesses())
		require.NoError(t, os.WriteFile(view+"/upload", []byte("saved"), 0o644))
		requireContent(t, node.remoteVolume+"/upload", "saved")
	})
}

func TestSavesSurviveKilledSupervisors(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *devtest.Cluster) {
		const writerCount, faultCount, savesPerFault = 8, 6, 40
		node := newTestNode(t, cluster, "")
		require.NoError(t, node.publish(waitTimeout))
		view := openContainerView(t, node.target)
		var savedNames sync.Map
		var attemptCount, saveCount atomic.Int64
		var writers sync.WaitGroup
		ctx, stopWriters := context.WithCancel(t.Context())
		defer stopWriters()
		for range writerCount {
			writers.Go(func() {
				for ctx.Err() == nil {
					name := fmt.Sprintf("/upload-%d", attemptCount.Add(1))
					err := os.WriteFile(view+name+".tmp", []byte(name), 0o644)
					if err == nil {
						err = os.Rename(view+name+".tmp", view+name)
					}
					if assert.NotErrorIs(t, err, unix.ENOTCONN); err == nil {
						savedNames.Store(name, nil)
						saveCount.Add(1)
					}
				}
			})
		}
		for index := range faultCount {
			previous := node.readState()
			if index%2 == 0 {
				node.killBothProcesses()
			} else {
				node.sendSignals([]int{previous.SupervisorPID}, unix.SIGKILL)
			}
			node.waitForSuccessors(previous)
			expectedCount := saveCount.Load() + savesPerFault
			require.Eventually(t, func() bool { return saveCount.Load() >= expectedCount }, waitTimeout, pollInterval)
		}
		stopWriters()
		writers.Wait()
		for name := range savedNames.Range {
			requireContent(t, node.remoteVolume+name.(string), name.(string))
		}
	})
}

func TestRepublishingReplacesOnlyADeadMount(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *devtest.Cluster) {
		node := newTestNode(t, cluster, "")
		require.NoError(t, node.publish(waitTimeout))
		first := node.readState()
		require.NoError(t, os.WriteFile(node.target+"/file", []byte("saved"), 0o644))

		node.sendSignals([]int{first.DaemonPID}, unix.SIGSTOP)
		require.NoError(t, node.publish(waitTimeout))
		assert.Equal(t, first, node.readState(), "a mount that does not answer stays")
		node.sendSignals([]int{first.DaemonPID}, unix.SIGCONT)

		node.killWithoutStandby()
		cluster.Fault(devcluster.Partition, "west")
		require.Error(t, node.publish(3*time.Second))
		require.True(t, supervisor.IsDeadMount(node.target), "the dead mount stays until the cluster answers")
		cluster.Fault(devcluster.Heal, "west")
		require.Eventually(t, func() bool { return node.publish(waitTimeout) == nil }, waitTimeout, pollInterval)
		requireContent(t, node.target+"/file", "saved")
		node.waitForSuccessors(node.killBothProcesses())
	})
}

func TestUnmountedTargetRefusesWrites(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *devtest.Cluster) {
		// ramfs has no immutable flag.
		for _, fileSystemType := range []string{"", "ramfs"} {
			node := newTestNode(t, cluster, fileSystemType)
			requireRefusal := func() {
				t.Helper()
				err := os.WriteFile(node.target+"/upload", nil, 0o644)
				isRefused := errors.Is(err, unix.EPERM) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.ENOTCONN)
				require.True(t, isRefused, "a write on %q returned %v", fileSystemType, err)
			}
			require.NoError(t, node.publish(waitTimeout))
			require.NoError(t, supervisor.ForceUnmount(node.target))
			requireRefusal()

			request := &csi.NodePublishVolumeRequest{VolumeId: "/absent", TargetPath: node.target, VolumeCapability: sharedWriteAccess}
			_, err := node.NodePublishVolume(t.Context(), request)
			require.Equal(t, codes.Unavailable, status.Code(err), "the kubelet must keep its record of a target that was published: %v", err)
			requireRefusal()

			require.NoError(t, node.publish(waitTimeout))
			require.NoError(t, os.WriteFile(node.target+"/file", []byte(fileSystemType), 0o644))
			requireContent(t, node.remoteVolume+"/file", fileSystemType)
			node.unpublish()
		}
	})
}

func TestMountOfReleaseWithoutStandbysIsKept(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *devtest.Cluster) {
		node := newTestNode(t, cluster, "tmpfs")
		require.NoError(t, errors.Join(os.Mkdir(node.target, 0o750), os.WriteFile(node.statePrefix+".flags", []byte("--subdir=/"), 0o600)))
		cluster.Run("mount", node.target, "--detach", "--config", cluster.ClientConfigs["west"],
			"--state-file="+node.statePrefix+".json", "--log-file", node.statePrefix+".log")
		first := node.readState()
		require.NoError(t, node.publish(waitTimeout))
		require.Equal(t, first, node.readState())
		require.NoError(t, os.WriteFile(node.target+"/file", []byte("saved"), 0o644))

		node.sendSignals([]int{first.SupervisorPID}, unix.SIGTERM)
		require.Eventually(t, func() bool { return !supervisor.IsMountPoint(node.target) }, waitTimeout, pollInterval)
		require.ErrorIs(t, os.WriteFile(node.target+"/upload", nil, 0o644), unix.EPERM)
		require.NoError(t, node.publish(waitTimeout))
		requireContent(t, node.target+"/file", "saved")
	})
}
