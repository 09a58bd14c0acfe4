package mount

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDescriptorSearchVisitsOnlyProcessesThatHaveRun(t *testing.T) {
	directory := t.TempDir()
	unrelatedPath, lockedPath := filepath.Join(directory, "unrelated"), filepath.Join(directory, "locked")
	shell := exec.CommandContext(t.Context(), "sh", "-c", `exec 3>"$0"; echo; read line; exec 4>"$1"; echo; read line`, unrelatedPath, lockedPath)
	input, err := shell.StdinPipe()
	require.NoError(t, err)
	output, err := shell.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, shell.Start())
	t.Cleanup(func() { _ = shell.Wait() }) // The end of the context kills it.
	lines := bufio.NewScanner(output)
	stopAfterLine := func() {
		require.True(t, lines.Scan())
		require.NoError(t, shell.Process.Signal(syscall.SIGSTOP))
		require.NoError(t, unix.Waitid(unix.P_PID, shell.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))
		// This read waits until the stopped thread has left its processor, which completes its CPU time.
		_, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", shell.Process.Pid))
		require.NoError(t, err)
	}
	var search descriptorSearch
	runSearch := func() (paths []string, unrelatedVisitCount int64) {
		var visitCount atomic.Int64
		paths = search.findDescriptors(func(directory int, name string) bool {
			buffer := make([]byte, unix.PathMax)
			size, _ := unix.Readlinkat(directory, name, buffer)
			target := string(buffer[:max(size, 0)])
			if target == unrelatedPath {
				visitCount.Add(1)
			}
			return target == lockedPath
		})
		return paths, visitCount.Load()
	}

	stopAfterLine()
	for _, expectedCount := range []int64{1, 0, 0} {
		paths, visitCount := runSearch()
		assert.Empty(t, paths)
		assert.Equal(t, expectedCount, visitCount)
	}
	require.NoError(t, shell.Process.Signal(syscall.SIGCONT))
	_, err = fmt.Fprintln(input)
	require.NoError(t, err)
	stopAfterLine()
	for range 2 {
		paths, _ := runSearch()
		assert.Equal(t, []string{fmt.Sprintf("/proc/%d/fd/4", shell.Process.Pid)}, paths)
	}
}
