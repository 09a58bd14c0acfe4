package threadinfo

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startSleeper returns the ID of a process, and a function that kills it and waits for it.
func startSleeper(t *testing.T, attributes *syscall.SysProcAttr) (threadID uint32, kill func()) {
	command := exec.Command("sleep", "600")
	command.SysProcAttr = attributes
	require.NoError(t, command.Start())
	kill = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	t.Cleanup(kill)
	return uint32(command.Process.Pid), kill
}

func TestCachedDescriptorReadsCurrentState(t *testing.T) {
	// The thread exits with the test, and its name with it.
	runtime.LockOSThread()
	for _, name := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile("/proc/thread-self/comm", []byte(name), 0))
		assert.Contains(t, readCallerFile(uint32(unix.Gettid()), statusFile), "Name:\t"+name+"\n")
	}
}

func TestDescriptorOfExitedThreadIsReplaced(t *testing.T) {
	exitedID, kill := startSleeper(t, nil)
	require.NotEmpty(t, readCallerFile(exitedID, statusFile))
	descriptor, isCached := idleFiles.takeDescriptor(callerFileKey{exitedID, statusFile})
	require.True(t, isCached)
	kill()

	// This is the state after a new thread has got the ID of the exited one.
	threadID, _ := startSleeper(t, nil)
	idleFiles.putDescriptor(callerFileKey{threadID, statusFile}, descriptor)
	assert.Equal(t, ReadStatus(threadID).getField("Pid"), Status(readCallerFile(threadID, statusFile)).getField("Pid"))
}

func TestDescriptorCacheClosesWhatItEvicts(t *testing.T) {
	cache := newDescriptorCache(1)
	// addPipe returns a function that reports whether the cache has closed the write end.
	addPipe := func(threadID uint32) (isClosed func() bool) {
		var ends [2]int
		require.NoError(t, unix.Pipe2(ends[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
		t.Cleanup(func() { _ = unix.Close(ends[0]) })
		cache.putDescriptor(callerFileKey{threadID, statusFile}, uintptr(ends[1]))
		return func() bool {
			_, err := unix.Read(ends[0], make([]byte, 1))
			return err == nil
		}
	}
	isReplacedClosed, isEvictedClosed, isLastClosed := addPipe(1), addPipe(1), addPipe(2)
	assert.Equal(t, []bool{true, true, false}, []bool{isReplacedClosed(), isEvictedClosed(), isLastClosed()})
}

func TestCallerStatusLongerThanBufferIsComplete(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("setting groups requires root")
	}
	groups := make([]uint32, callerFileSize)
	for index := range groups {
		groups[index] = uint32(index + 1)
	}
	threadID, _ := startSleeper(t, &syscall.SysProcAttr{Credential: &syscall.Credential{Groups: groups}})
	assert.Equal(t, groups, (&Caller{ThreadID: threadID}).GetStatus().GetGroups())
}

func TestOnlyRootOfOwnUserNamespaceIsKnownToHoldCapabilities(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("holding capabilities requires root")
	}
	const capabilities = 1<<unix.CAP_CHOWN | 1<<unix.CAP_FOWNER
	isKnownToHold := func(attributes *syscall.SysProcAttr) bool {
		threadID, _ := startSleeper(t, attributes)
		return (&Caller{ThreadID: threadID}).IsKnownToHold(capabilities)
	}
	rootMap, user := []syscall.SysProcIDMap{{Size: 1}}, &syscall.Credential{Uid: 1, Gid: 1}
	assert.True(t, isKnownToHold(nil))
	assert.False(t, isKnownToHold(&syscall.SysProcAttr{Credential: user}))
	assert.False(t, isKnownToHold(&syscall.SysProcAttr{Credential: user, AmbientCaps: []uintptr{unix.CAP_CHOWN}}))
	assert.False(t, isKnownToHold(&syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: rootMap, GidMappings: rootMap}))
	assert.False(t, (&Caller{}).IsKnownToHold(capabilities), "a hidden caller")
}
