package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

const sharedGroupID = 2000

func requireRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("namespaces and capabilities need root")
	}
}

// hideWesternCallers returns the cluster with a western mount that serves hidden callers, and sees none in /proc.
func (cluster *testCluster) hideWesternCallers(t *testing.T) *testCluster {
	requireRoot(t)
	return &testCluster{cluster.Cluster, cluster.east, cluster.addMountInPIDNamespace(t, "west"), cluster.europe}
}

func startWithoutTracing(command *exec.Cmd) error {
	return startWithoutCapability(command, unix.CAP_SYS_PTRACE)
}

// A mount that could not identify some callers does not start.
func TestMountNeedsAccessToCallers(t *testing.T) {
	requireRoot(t)
	runOnCluster(t, func(cluster *testCluster) {
		for cause, start := range map[string]func(*exec.Cmd) error{
			"another PID namespace": startInPIDNamespace,
			"CAP_DAC_READ_SEARCH":   startWithoutFileHandles,
			"CAP_SYS_PTRACE":        startWithoutTracing,
			"initial user namespace": func(command *exec.Cmd) error {
				root := []syscall.SysProcIDMap{{Size: 1}}
				command.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS, UidMappings: root, GidMappings: root}
				return command.Start()
			},
		} {
			var output strings.Builder
			command := exec.Command(cluster.Executable, "mount", t.TempDir(), "--config", cluster.ClientConfigs["west"])
			command.Stderr = &output
			require.NoError(t, start(command))
			stopTimer := time.AfterFunc(waitTimeout, func() { _ = command.Process.Signal(unix.SIGTERM) })
			assert.Error(t, command.Wait(), cause)
			stopTimer.Stop()
			assert.Contains(t, output.String(), cause)
			assert.Contains(t, output.String(), "--allow-hidden-callers")
		}
	})
}

func TestDevClusterMountsWithoutAccessToCallers(t *testing.T) {
	requireRoot(t)
	devtest.RequireFUSE(t)
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	command := exec.Command(devtest.GetExecutable(t), "dev", "up", "--detach", "--shards", "4", "--dir", directory)
	require.NoError(t, startWithoutTracing(command))
	defer func() { assert.NoError(t, devcluster.Down(t.Context(), directory)) }()
	require.NoError(t, command.Wait())
	writeFile(t, directory+"/mnt/west-0/file", []byte("saved"))
	requireContent(t, directory+"/mnt/europe-0/file", []byte("saved"))
}

// The mount has a PID namespace with its own /proc, as in a container, and the test is outside it.
// It is not parallel, because the new mount namespace would keep the mounts of other tests.
func TestHiddenCallersAreRefused(t *testing.T) {
	requireRoot(t)
	cluster := devtest.Start(t, "--shards", "4", "--rtt", "east-west=3ms,east-europe=7ms,west-europe=8ms")
	east, logPath := cluster.GetMountPath("east-0"), filepath.Join(t.TempDir(), "log")
	var supervisor *exec.Cmd
	mountPoint := (&testCluster{Cluster: cluster}).addForegroundMount(t, "west", func(command *exec.Cmd) error {
		supervisor, command.Path, command.Stderr = command, "/bin/sh", openFile(t, logPath, os.O_CREATE|os.O_WRONLY)
		command.Args = append([]string{"sh", "-c", `mount -t proc proc /proc && exec "$@" --allow-hidden-callers=false`, "sh"}, command.Args...)
		command.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID, Unshareflags: unix.CLONE_NEWNS}
		return command.Start()
	})
	west := fmt.Sprintf("/proc/%d/root%s", supervisor.Process.Pid, mountPoint)
	file := openInPIDNamespace(t, supervisor.Process.Pid, west+"/file", "saved")
	descriptor := int(file.Fd())
	requireContent(t, east+"/file", []byte("saved"))

	for name, err := range map[string]error{
		"create":    os.WriteFile(west+"/new", nil, 0o644),
		"mkdir":     unix.Mkdir(west+"/new", 0o755),
		"opendir":   func() error { _, err := os.ReadDir(west); return err }(),
		"write":     writeAt(file, []byte("lost"), 0),
		"ftruncate": unix.Ftruncate(descriptor, 0),
		"fallocate": unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 5),
		"fchmod":    unix.Fchmod(descriptor, 0),
		"fsetxattr": unix.Fsetxattr(descriptor, "user.name", nil, 0),
		"flock":     unix.Flock(descriptor, unix.LOCK_EX),
	} {
		assert.ErrorIs(t, err, unix.EACCES, name)
	}
	// The failed lookup of a name that the kernel may have cached must not detach the mounts on it.
	for name, err := range map[string]error{
		"truncate": unix.Truncate(west+"/file", 0),
		"unlink":   unix.Unlink(west + "/file"),
		"rename":   unix.Rename(west+"/file", west+"/new"),
	} {
		assert.Contains(t, []error{unix.EACCES, unix.ENOMEM}, err, name)
	}
	require.NoError(t, errors.Join(unix.Statfs(west, new(unix.Statfs_t)), unix.Stat(west, new(unix.Stat_t)), file.Sync()))
	requireContent(t, east+"/file", []byte("saved"))
	require.False(t, isPresent(east+"/new"))

	// The kernel fills the page and writes it back without a thread ID.
	memory := mapFile(t, file, 5, unix.PROT_READ|unix.PROT_WRITE)
	requireMapping(t, memory, []byte("saved"))
	_, err := unix.Getrandom(memory, 0)
	require.NoError(t, errors.Join(err, unix.Msync(memory, unix.MS_SYNC)))
	stored, err := readMapping(memory)
	require.NoError(t, err)
	requireContent(t, east+"/file", stored)

	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	refusalCount := strings.Count(string(log), "--allow-hidden-callers")
	require.True(t, refusalCount > 0 && refusalCount < 12, "12 refusals must share their log lines: %s", log)
}

// openInPIDNamespace lets a process in the PID namespace of processID save text at path and open it, and returns a copy of its descriptor.
func openInPIDNamespace(t *testing.T, processID int, path, text string) *os.File {
	const childDescriptor = 3
	child := exec.Command("sh", "-c", `printf %s "$1" >"$0" && exec 3<>"$0" && echo && read line`, path, text)
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr))
	namespace := openFile(t, fmt.Sprintf("/proc/%d/ns/pid", processID), os.O_RDONLY)
	require.NoError(t, runOnOwnThread(func() error { return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWPID) }, child.Start))
	defer func() {
		_, err := input.Write([]byte("\n"))
		assert.NoError(t, errors.Join(err, child.Wait()))
	}()
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	process, err := unix.PidfdOpen(child.Process.Pid, 0)
	require.NoError(t, err)
	defer unix.Close(process)
	descriptor, err := unix.PidfdGetfd(process, childDescriptor, 0)
	require.NoError(t, err)
	file := os.NewFile(uintptr(descriptor), path)
	t.Cleanup(func() { assert.NoError(t, file.Close()) })
	return file
}

// With --allow-hidden-callers, a hidden caller has only the user and group of its request.
func TestPermissionsOfHiddenCallers(t *testing.T) {
	runOnCluster(t, func(cluster *testCluster) {
		cluster.runInDirectory(t, "visible_revocation", testCreateAfterRevocation)
		isolated := cluster.hideWesternCallers(t)
		isolated.runInDirectory(t, "root_without_capabilities", testRootWithoutCapabilities)
		isolated.runInDirectory(t, "unknown_privileges", testUnknownPrivileges)
		isolated.runInDirectory(t, "hidden_revocation", testCreateAfterRevocation)
	})
}

// runOnOwnThread runs calls on a thread that exits afterwards, so that they may change its credentials.
func runOnOwnThread(calls ...func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		var err error
		for index := 0; index < len(calls) && err == nil; index++ {
			err = calls[index]()
		}
		result <- err
	}()
	return <-result
}

func dropCapabilities() error {
	return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
}

func becomeGroupMember() error {
	return errors.Join(unix.Setgroups([]int{sharedGroupID}), unix.Setfsgid(nobodyID), unix.Setfsuid(nobodyID))
}

func becomePrimaryGroupMember() error {
	return errors.Join(unix.Setfsgid(sharedGroupID), unix.Setfsuid(nobodyID))
}

func testRootWithoutCapabilities(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", nil)
	file := openFile(t, cluster.west+"/file", os.O_RDONLY)
	require.NoError(t, os.Chown(cluster.east+"/file", nobodyID, nobodyID))
	require.ErrorIs(t, runOnOwnThread(dropCapabilities, func() error { return file.Chmod(0o777) }), unix.EPERM)
	assert.EqualValues(t, unix.S_IFREG|0o644, getStatus(t, cluster.east+"/file").Mode)
}

// testUnknownPrivileges makes changes that only a capability or a supplementary group allows.
func testUnknownPrivileges(t *testing.T, cluster *testCluster) {
	require.NoError(t, errors.Join(os.Mkdir(cluster.east+"/home", 0o755), os.Chown(cluster.east+"/home", nobodyID, nobodyID)))
	require.ErrorIs(t, unix.Mkdir(cluster.west+"/home/child", 0o755), unix.EACCES)
	require.ErrorIs(t, unix.Chown(cluster.west+"/home", 0, 0), unix.EPERM)
	require.EqualValues(t, nobodyID, getStatus(t, cluster.east+"/home").Uid)

	require.NoError(t, errors.Join(os.Chown(cluster.east, 0, sharedGroupID), os.Chmod(cluster.east, 0o775)))
	directory := int(openFile(t, cluster.west, os.O_RDONLY).Fd())
	makeDirectory := func() error { return unix.Mkdirat(directory, "own", 0o755) }
	require.ErrorIs(t, runOnOwnThread(becomeGroupMember, makeDirectory), unix.EACCES)
	require.NoError(t, runOnOwnThread(becomePrimaryGroupMember, makeDirectory))
	setGroupID := func() error { return unix.Fchmodat(directory, "own", 0o2775, 0) }
	require.ErrorIs(t, runOnOwnThread(becomeGroupMember, setGroupID), unix.EPERM)
	require.NoError(t, runOnOwnThread(becomePrimaryGroupMember, setGroupID))
	require.EqualValues(t, unix.S_IFDIR|0o2775, getStatus(t, cluster.east+"/own").Mode)
}

func createFileAt(directory int, name string, flags int) error {
	descriptor, err := unix.Openat(directory, name, unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC|flags, 0o644)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// testCreateAfterRevocation checks that a directory gets no name from a user after a chmod that has taken the access away.
func testCreateAfterRevocation(t *testing.T, cluster *testCluster) {
	for round := range 40 {
		path := fmt.Sprint("/", round)
		require.NoError(t, errors.Join(os.Mkdir(cluster.east+path, 0), os.Chown(cluster.east+path, 0, sharedGroupID), os.Chmod(cluster.east+path, 0o775)))
		directory := int(openFile(t, cluster.west+path, os.O_RDONLY).Fd())
		var creator sync.WaitGroup
		creator.Go(func() {
			err := runOnOwnThread(becomeGroupMember, func() error {
				if round%2 == 0 {
					return unix.Mkdirat(directory, "name", 0o755)
				}
				return createFileAt(directory, "name", 0)
			})
			assert.Contains(t, []error{nil, unix.EACCES}, err)
		})
		time.Sleep(time.Duration(round) * 100 * time.Microsecond)
		require.NoError(t, os.Chmod(cluster.east+path, 0o755))
		wasPresent := isPresent(cluster.east + path + "/name")
		creator.Wait()
		require.Equal(t, wasPresent, isPresent(cluster.east+path+"/name"), "round %d", round)
	}
}
