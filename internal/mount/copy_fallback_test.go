package mount

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessWithAReusedIDInheritsNoRefusal(t *testing.T) {
	var refusals linkRefusals
	processID := uint32(os.Getpid())
	refusals.recordRefusal(processID, 2, syscall.EIO)
	require.True(t, refusals.hasRefused(processID, 2))

	predecessor := readProcessIdentity(processID)
	predecessor.startTicks--
	refusals.times = map[linkRefusal]time.Time{{predecessor, 2}: {}}
	require.False(t, refusals.hasRefused(processID, 2))
}

func TestRefusalsOfAnExitedProcessAreRemoved(t *testing.T) {
	child := exec.CommandContext(t.Context(), "true")
	require.NoError(t, child.Start())
	processID := uint32(os.Getpid())
	exited, live := linkRefusal{readProcessIdentity(uint32(child.Process.Pid)), 2}, linkRefusal{readProcessIdentity(processID), 2}
	require.NoError(t, child.Wait())

	refusals := linkRefusals{times: map[linkRefusal]time.Time{exited: {}, live: {}}}
	refusals.recordRefusal(processID, 3, syscall.EIO)
	require.NotContains(t, refusals.times, exited)
	require.Contains(t, refusals.times, live)
}
