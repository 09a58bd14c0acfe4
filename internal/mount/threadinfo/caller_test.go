package threadinfo

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallerReadsEachPartOnceAtItsFirstUse(t *testing.T) {
	command := exec.Command("sleep", "600")
	require.NoError(t, command.Start())
	used, unused := Caller{ThreadID: uint32(command.Process.Pid)}, Caller{ThreadID: uint32(command.Process.Pid)}
	status, call, hasOwnIDMaps := used.GetStatus(), used.GetSystemCall(), used.HasOwnIDMaps()
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())

	require.NotEmpty(t, status)
	require.True(t, hasOwnIDMaps)
	assert.Equal(t, status, used.GetStatus())
	assert.Equal(t, call, used.GetSystemCall())
	assert.True(t, used.HasOwnIDMaps())
	assert.Empty(t, unused.GetStatus())
	assert.False(t, unused.GetSystemCall().IsKnown)
	assert.False(t, unused.HasOwnIDMaps())
}
