package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// bindToFirstProcessor takes 0 for the calling thread. It returns the processors of this process.
func bindToFirstProcessor(t *testing.T, threadID int) *unix.CPUSet {
	var allowed, selected unix.CPUSet
	assert.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for processor := 0; selected.Count() == 0; processor++ {
		if allowed.IsSet(processor) {
			selected.Set(processor)
		}
	}
	assert.NoError(t, unix.SchedSetaffinity(threadID, &selected))
	return &allowed
}

// startSpinner returns a stopped process that occupies the first processor while it is continued.
func startSpinner(t *testing.T) *os.Process {
	command := exec.Command("sh", "-c", "ulimit -t 10; while :; do :; done")
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		assert.NoError(t, command.Process.Kill())
		assert.Error(t, command.Wait())
	})
	require.NoError(t, command.Process.Signal(unix.SIGSTOP))
	bindToFirstProcessor(t, command.Process.Pid)
	if err := unix.SchedSetAttr(command.Process.Pid, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		t.Logf("the race is unlikely without real-time scheduling: %v", err)
	}
	return command.Process
}

// statDuringTruncation keeps the caller of stat from running between its reply and the start of a truncation.
func statDuringTruncation(t *testing.T, spinner *os.Process, file *os.File, truncate func() error, wakeDelay time.Duration) int64 {
	const requestTime, replyTime = time.Millisecond, 40 * time.Millisecond
	var status unix.Stat_t
	var group sync.WaitGroup
	started := make(chan struct{})
	group.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		allowed := bindToFirstProcessor(t, 0)
		close(started)
		assert.NoError(t, unix.Fstat(int(file.Fd()), &status))
		assert.NoError(t, unix.SchedSetaffinity(0, allowed))
	})
	<-started
	time.Sleep(requestTime)
	require.NoError(t, spinner.Signal(unix.SIGCONT))
	time.Sleep(replyTime)
	group.Go(func() { assert.NoError(t, truncate()) })
	time.Sleep(wakeDelay)
	require.NoError(t, spinner.Signal(unix.SIGSTOP))
	group.Wait()
	return status.Size
}

func TestStatDuringTruncationReturnsNoReplacedSize(t *testing.T) {
	if os.Geteuid() != 0 || runtime.NumCPU() < 2 {
		t.Skip("the real-time process needs root and a second processor")
	}
	runOnCluster(t, func(cluster *testCluster) {
		const truncatedSize = 1000
		spinner := startSpinner(t)
		writeFile(t, cluster.east+"/file", nil)
		file := openFile(t, cluster.europe+"/file", os.O_WRONLY)
		for round := range int64(12) {
			size := 900 + round
			require.NoError(t, errors.Join(file.Truncate(600), file.Sync()))
			require.NoError(t, os.Truncate(cluster.east+"/file", size))
			// The kernel sends other requests before the SETATTR.
			actual := statDuringTruncation(t, spinner, file, func() error { return file.Truncate(truncatedSize) }, time.Duration(2*round)*time.Millisecond)
			assert.Contains(t, []int64{size, truncatedSize}, actual, "round %d", round)
		}
		// By path, after another mount has shrunk or extended the file.
		const shrunkSize = 500
		writeFile(t, cluster.east+"/named", nil)
		named := openFile(t, cluster.europe+"/named", unix.O_PATH)
		for round := range int64(20) {
			size := 100 + round%2*800
			require.NoError(t, os.Truncate(named.Name(), 600))
			require.NoError(t, os.Truncate(cluster.east+"/named", size))
			actual := statDuringTruncation(t, spinner, named, func() error { return os.Truncate(named.Name(), shrunkSize) }, time.Millisecond)
			assert.Contains(t, []int64{size, shrunkSize}, actual, "round %d by path", round)
		}
	})
}
