package devtest

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/testing/poll"
)

func TestChildOutlivesTheThreadOfItsCaller(t *testing.T) {
	command := exec.Command("cat")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	var exited <-chan error
	threadIDs := make(chan int)
	go func() {
		runtime.LockOSThread()
		exited, err = StartChild(command)
		threadIDs <- unix.Gettid()
	}()
	threadID := <-threadIDs
	require.NoError(t, err)
	// The runtime never terminates the main thread.
	poll.Poller{Interval: time.Millisecond, Timeout: time.Minute}.WaitUntil(t, "the caller's thread has exited", func() bool {
		return threadID == os.Getpid() || unix.Tgkill(os.Getpid(), threadID, 0) != nil
	})
	assert.NoError(t, input.Close())
	require.NoError(t, <-exited)
}
