package mount_test

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const sharedGroupID = 2000

func TestPermissionsOfHiddenCallers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root")
	}
	runOnCluster(t, func(cluster *testCluster) {
		isolated := &testCluster{cluster.Cluster, cluster.east, cluster.addMountInPIDNamespace(t, "west"), cluster.europe}
		isolated.runInDirectory(t, "root_without_capabilities", testRootWithoutCapabilities)
		isolated.runInDirectory(t, "capable_root", testCapableRoot)
		isolated.runInDirectory(t, "root_beside_chown", testRootBesideChown)
		isolated.runInDirectory(t, "supplementary_group", testSupplementaryGroup)
		isolated.runInDirectory(t, "hidden_revocation", testCreateAfterRevocation)
		cluster.runInDirectory(t, "visible_revocation", testCreateAfterRevocation)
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

func testRootWithoutCapabilities(t *testing.T, cluster *testCluster) {
	writeFile(t, cluster.east+"/file", nil)
	file := openFile(t, cluster.west+"/file", os.O_RDONLY)
	require.NoError(t, os.Chown(cluster.east+"/file", nobodyID, nobodyID))
	require.ErrorIs(t, runOnOwnThread(dropCapabilities, func() error { return file.Chmod(0o777) }), unix.EPERM)
	assert.EqualValues(t, unix.S_IFREG|0o644, getStatus(t, cluster.east+"/file").Mode)
}

// testCapableRoot changes inodes that another mount has just given to a user.
func testCapableRoot(t *testing.T, cluster *testCluster) {
	require.NoError(t, errors.Join(os.MkdirAll(cluster.east+"/sticky/moved", 0o700), os.Chmod(cluster.east+"/sticky", os.ModeSticky|0o700)))
	writeFile(t, cluster.east+"/sticky/file", nil)
	for _, path := range []string{"/sticky/moved", "/sticky/file", "/sticky"} {
		getStatus(t, cluster.west+path)
		require.NoError(t, os.Chown(cluster.east+path, nobodyID, nobodyID))
	}
	require.NoError(t, os.Chmod(cluster.west+"/sticky/file", 0o400))
	require.NoError(t, unix.Setxattr(cluster.west+"/sticky/file", "user.name", nil, 0))
	writeFile(t, cluster.west+"/sticky/new", nil)
	require.NoError(t, unix.Rename(cluster.west+"/sticky/new", cluster.west+"/sticky/file"))
	require.NoError(t, unix.Rename(cluster.west+"/sticky/moved", cluster.west+"/moved"))
}

// testRootBesideChown changes directories while another mount gives them to a user.
func testRootBesideChown(t *testing.T, cluster *testCluster) {
	for round := range 30 {
		path := fmt.Sprint("/", round)
		require.NoError(t, os.Mkdir(cluster.east+path, 0o755))
		getStatus(t, cluster.west+path)
		var changer sync.WaitGroup
		changer.Go(func() {
			if round%2 == 0 {
				assert.NoError(t, os.Mkdir(cluster.west+path+"/child", 0o755))
			} else {
				assert.NoError(t, os.Chmod(cluster.west+path, 0o775))
			}
		})
		time.Sleep(time.Duration(round) * 200 * time.Microsecond)
		require.NoError(t, os.Chown(cluster.east+path, nobodyID, nobodyID))
		changer.Wait()
	}
}

func testSupplementaryGroup(t *testing.T, cluster *testCluster) {
	require.NoError(t, errors.Join(os.Chown(cluster.east, 0, sharedGroupID), os.Chmod(cluster.east, os.ModeSticky|os.ModeSetgid|0o770)))
	directory := int(openFile(t, cluster.west, os.O_RDONLY).Fd())
	require.NoError(t, runOnOwnThread(becomeGroupMember,
		func() error { return unix.Mkdirat(directory, "own", 0o755) },
		func() error { return unix.Fchmodat(directory, "own", 0o2775, 0) },
		func() error { return unix.Mknodat(directory, "file", unix.S_IFREG|0o644, 0) },
		func() error { return unix.Renameat(directory, "file", directory, "own/file") },
	))
	assert.EqualValues(t, unix.S_IFDIR|0o2775, getStatus(t, cluster.east+"/own").Mode)

	// Another mount's file takes the name between the lookup and the create.
	for round := range 20 {
		name := fmt.Sprint(round)
		writeFile(t, cluster.east+"/new", nil)
		require.NoError(t, os.Chmod(cluster.east+"/new", 0o660))
		var rival sync.WaitGroup
		rival.Go(func() {
			time.Sleep(time.Duration(round) * 200 * time.Microsecond)
			assert.NoError(t, unix.Rename(cluster.east+"/new", cluster.east+"/"+name))
		})
		err := runOnOwnThread(becomeGroupMember, func() error { return createFileAt(directory, name, unix.O_APPEND) })
		rival.Wait()
		require.NoError(t, err)
	}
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
