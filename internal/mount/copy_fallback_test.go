package mount

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

func TestProcessWithAReusedIDInheritsNoRefusal(t *testing.T) {
	processID := uint32(os.Getpid())
	current, predecessor := threadinfo.ReadProcessIdentity(processID), threadinfo.ReadProcessIdentity(processID)
	predecessor.StartTicks--
	for _, process := range []threadinfo.ProcessIdentity{current, predecessor} {
		var refusals linkRefusals
		refusals.addRefusals(map[linkRefusal]refusalState{{process: process, inode: 2}: {}})
		isRefused, _ := refusals.findRefusal(processID, 2)
		require.Equal(t, process == current, isRefused)
	}
}

func TestFailedRenameRecordsTheIdentityOfItsProcess(t *testing.T) {
	processID := uint32(os.Getpid())
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
		handler := &handler{fileSystem: &fileSystem{}}
		handler.recordRefusal(processID, 2, client.Name{}, errno)
		require.Contains(t, handler.refusals.states, linkRefusal{process: threadinfo.ReadProcessIdentity(processID), inode: 2})
		isRefused, _ := handler.refusals.findRefusal(processID, 2)
		require.True(t, isRefused)
	}
}

func TestRefusalOfAnUnknownSourceYieldsOnlyItsName(t *testing.T) {
	var refusals linkRefusals
	processID, name := uint32(os.Getpid()), client.Name{Directory: 1, Name: "source"}
	refusals.addRefusals(map[linkRefusal]refusalState{{process: threadinfo.ReadProcessIdentity(processID), name: name}: {}})
	isRefused, names := refusals.findRefusal(processID, 2)
	require.False(t, isRefused)
	require.Equal(t, []client.Name{name}, names)
}

func TestRefusalsOfAnExitedProcessAreRemoved(t *testing.T) {
	child := exec.CommandContext(t.Context(), "true")
	require.NoError(t, child.Start())
	process := threadinfo.ReadProcessIdentity(uint32(os.Getpid()))
	exited, live := linkRefusal{process: threadinfo.ReadProcessIdentity(uint32(child.Process.Pid)), inode: 2}, linkRefusal{process: process, inode: 2}
	require.NoError(t, child.Wait())

	handler := &handler{fileSystem: &fileSystem{}}
	handler.refusals.states = map[linkRefusal]refusalState{exited: {}, live: {}}
	handler.recordRefusal(process.Id, 3, client.Name{}, syscall.EIO)
	require.NotContains(t, handler.refusals.states, exited)
	require.Contains(t, handler.refusals.states, live)
}
