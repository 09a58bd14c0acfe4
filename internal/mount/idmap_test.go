package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// containerIDs maps the IDs of a user namespace as the kubelet does.
var containerIDs = []syscall.SysProcIDMap{{ContainerID: 0, HostID: 100000, Size: 65536}}

func newContainerCommand(credential syscall.Credential, script string) *exec.Cmd {
	command := exec.Command("sh", "-ec", script)
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, UidMappings: containerIDs, GidMappings: containerIDs, GidMappingsEnableSetgroups: true, Credential: &credential,
	}
	return command
}

// openIDMappedMount returns the root of a detached copy of mountPoint that has the mapping containerIDs.
func openIDMappedMount(t *testing.T, mountPoint string) *os.File {
	holder := newContainerCommand(syscall.Credential{}, "exec sleep 600")
	require.NoError(t, holder.Start())
	defer func() { _, _ = holder.Process.Kill(), holder.Wait() }()
	namespace := openFile(t, fmt.Sprintf("/proc/%d/ns/user", holder.Process.Pid), os.O_RDONLY)
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, mountPoint, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	require.NoError(t, err)
	root := os.NewFile(uintptr(descriptor), mountPoint)
	t.Cleanup(func() { _ = root.Close() })
	require.NoError(t, unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP, Userns_fd: uint64(namespace.Fd())}))
	return root
}

func hasIDMappedFUSE(t *testing.T) bool {
	var name unix.Utsname
	require.NoError(t, unix.Uname(&name))
	var major, minor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	require.NoError(t, err)
	return major > 6 || major == 6 && minor >= 12
}

func TestContainerInUserNamespace(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("ID-mapped mounts need root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		if !hasIDMappedFUSE(t) {
			output, err := exec.Command(cluster.Executable, "mount", t.TempDir(), "--idmap", "--config", cluster.ClientConfigs["west"]).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "--idmap needs FUSE_ALLOW_IDMAP")
			return
		}
		mountPoint, _ := cluster.addMount(t, "--idmap")
		root := openIDMappedMount(t, mountPoint)
		runScript := func(credential syscall.Credential, script string) {
			command := newContainerCommand(credential, "cd -P /proc/self/fd/3; "+script)
			command.ExtraFiles = []*os.File{root}
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s\n%s", script, output)
		}
		member := syscall.Credential{Uid: 1000, Gid: 1000, Groups: []uint32{50}}
		runScript(syscall.Credential{}, "mkdir -m 1770 shared; chgrp 50 shared; echo root >shared/kept")
		runScript(member, "cd shared; echo data >new; mv new file; chmod 600 file; chgrp 50 file; mkdir directory; rmdir directory; ! rm -f kept")
		status := getStatus(t, cluster.east+"/shared/file")
		assert.Equal(t, []uint32{1000, 50, 0o600}, []uint32{status.Uid, status.Gid, status.Mode & 0o777})
		assert.Zero(t, getStatus(t, cluster.east+"/shared/kept").Uid)

		// The kernel checks the cached owner for a call by descriptor, so only the shard can refuse this one.
		file := openFile(t, mountPoint+"/shared/file", os.O_RDONLY)
		require.NoError(t, file.Chown(nobodyID, nobodyID))
		require.NoError(t, runAsNobody(t, func() error { return file.Chmod(0o640) }))
		require.NoError(t, os.Chown(cluster.east+"/shared/file", 1000, 50))
		require.ErrorIs(t, runAsNobody(t, func() error { return file.Chmod(0o666) }), unix.EPERM)
		runScript(member, "rm shared/file")
	})
}
