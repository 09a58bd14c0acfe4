package threadinfo

import (
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/testing/poll"
)

func TestOnlyASleepingOrExitedThreadHasLeftTheFileSystem(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.False(t, HasLeftFileSystem(uint32(unix.Gettid())), "a running thread")
	require.False(t, HasLeftFileSystem(0), "a thread of another PID namespace")

	child := exec.Command("cat")
	input, err := child.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	childID := uint32(child.Process.Pid)
	poll.Poller{Interval: time.Millisecond, Timeout: time.Minute}.WaitUntil(t, "the child sleeps in read", func() bool { return HasLeftFileSystem(childID) })
	require.NoError(t, input.Close())
	require.NoError(t, child.Wait())
	require.True(t, HasLeftFileSystem(childID), "an exited thread")
}
