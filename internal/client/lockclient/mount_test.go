package lockclient_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

// mounts is a dev cluster with one mount per region.
type mounts struct{ *devtest.Cluster }

func (m mounts) getPath(region, name string) string {
	return filepath.Join(m.GetMountPath(region+"-0"), name)
}

// open bypasses os.File, whose poller would register the descriptor with the mount.
func (m mounts) open(t *testing.T, region, name string) int {
	descriptor, err := unix.Open(m.getPath(region, name), unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
	require.NoError(t, err)
	return descriptor
}

func (m mounts) requireContent(t *testing.T, name, expected string) {
	t.Helper()
	for _, region := range regions {
		data, err := os.ReadFile(m.getPath(region, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(data), region)
	}
}

func setRecordLock(descriptor, command int, mode int16, start, length int64) error {
	return unix.FcntlFlock(uintptr(descriptor), command, &unix.Flock_t{Type: mode, Start: start, Len: length})
}

// setters lock or unlock a whole file with each of the three system interfaces.
var setters = map[string]func(descriptor int, isLocking bool) error{
	"flock": func(descriptor int, isLocking bool) error {
		return unix.Flock(descriptor, map[bool]int{true: unix.LOCK_EX, false: unix.LOCK_UN}[isLocking])
	},
	"posix": func(descriptor int, isLocking bool) error {
		return setRecordLock(descriptor, unix.F_SETLKW, map[bool]int16{true: unix.F_WRLCK, false: unix.F_UNLCK}[isLocking], 0, 0)
	},
	"ofd": func(descriptor int, isLocking bool) error {
		return setRecordLock(descriptor, unix.F_OFD_SETLKW, map[bool]int16{true: unix.F_WRLCK, false: unix.F_UNLCK}[isLocking], 0, 0)
	},
}

func TestLocksOnMounts(t *testing.T) {
	devtest.Run(t, func(cluster *devtest.Cluster) { testLocksOnMounts(t, mounts{cluster}) }, "--shards", "4")
}

func testLocksOnMounts(t *testing.T, m mounts) {
	// A child process holds this one's descriptors until it executes, and closing
	// them flushes. The tests that start processes therefore run apart from the others.
	t.Run("without child processes", func(t *testing.T) {
		for name, setLock := range setters {
			t.Run("counter with "+name, func(t *testing.T) { t.Parallel(); testCounter(t, m, name, setLock) })
		}
		t.Run("release on close", func(t *testing.T) { t.Parallel(); testReleaseOnClose(t, m) })
	})
	t.Run("release on exit and signal", func(t *testing.T) { testReleaseOnExit(t, m) })
	t.Run("SQLite", func(t *testing.T) { testSQLite(t, m) })
	t.Run("eviction", func(t *testing.T) { testEviction(t, m) })
	t.Run("paused holder", func(t *testing.T) { testPausedHolder(t, m) })
}

func incrementOnMount(path string, setLock func(int, bool) error) error {
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := setLock(descriptor, true); err != nil {
		return err
	}
	buffer := make([]byte, 20)
	size, err := unix.Pread(descriptor, buffer, 0)
	if err != nil {
		return err
	}
	value, err := strconv.Atoi("0" + string(buffer[:size]))
	if err != nil {
		return err
	}
	if _, err := unix.Pwrite(descriptor, []byte(strconv.Itoa(value+1)), 0); err != nil {
		return err
	}
	return setLock(descriptor, false)
}

func testCounter(t *testing.T, m mounts, name string, setLock func(int, bool) error) {
	const incrementCount = 10
	var writers sync.WaitGroup
	for _, region := range regions {
		writers.Go(func() {
			for range incrementCount {
				assert.NoError(t, incrementOnMount(m.getPath(region, name), setLock))
			}
		})
	}
	writers.Wait()
	m.requireContent(t, name, strconv.Itoa(len(regions)*incrementCount))
}

func testReleaseOnClose(t *testing.T, m mounts) {
	holder, other := m.open(t, "west", "close"), m.open(t, "europe", "close")
	defer unix.Close(other)
	require.NoError(t, setRecordLock(holder, unix.F_SETLK, unix.F_WRLCK, 10, 5))
	require.NoError(t, setRecordLock(holder, unix.F_OFD_SETLK, unix.F_WRLCK, 20, 5))
	require.NoError(t, unix.Flock(holder, unix.LOCK_EX|unix.LOCK_NB))
	conflict := unix.Flock_t{Type: unix.F_RDLCK, Len: 20}
	require.NoError(t, unix.FcntlFlock(uintptr(other), unix.F_GETLK, &conflict))
	require.Equal(t, unix.Flock_t{Type: unix.F_WRLCK, Start: 10, Len: 5}, conflict)

	// Closing any descriptor of the file drops the POSIX lock, and only that.
	require.NoError(t, unix.Close(m.open(t, "west", "close")))
	require.NoError(t, setRecordLock(other, unix.F_SETLK, unix.F_WRLCK, 10, 5))
	require.ErrorIs(t, setRecordLock(other, unix.F_SETLK, unix.F_WRLCK, 20, 5), unix.EAGAIN)
	require.ErrorIs(t, unix.Flock(other, unix.LOCK_SH|unix.LOCK_NB), unix.EAGAIN)

	require.NoError(t, unix.Close(holder))
	require.NoError(t, setRecordLock(other, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
	require.NoError(t, unix.Flock(other, unix.LOCK_EX))
}

func requireTool(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		require.Empty(t, os.Getenv("KIVO_REQUIRE_TOOLS"), err)
		t.Skip(err)
	}
}

type listedLock struct {
	State, Region string
	Session       uint64
}

func (m mounts) waitForLock(t *testing.T, state, region string) (session uint64) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		var locks []listedLock
		require.NoError(t, json.Unmarshal([]byte(m.Run("locks", "--json")), &locks))
		for _, lock := range locks {
			if lock.State == state && lock.Region == region {
				return lock.Session
			}
		}
	}
	require.FailNow(t, "no such lock was listed", "state %s, region %s", state, region)
	return 0
}

func testReleaseOnExit(t *testing.T, m mounts) {
	requireTool(t, "flock")
	start := func(region string) *exec.Cmd {
		process := exec.CommandContext(t.Context(), "flock", "--no-fork", m.getPath(region, "exit"), "sleep", "1000")
		require.NoError(t, process.Start())
		return process
	}
	require.Eventually(t, func() bool { return m.Run("locks", "--json") == "[]\n" }, time.Minute, 10*time.Millisecond)
	holder := start("west")
	m.waitForLock(t, "held", "west")
	waiter := start("europe")
	m.waitForLock(t, "waiting", "europe")
	for _, process := range []*exec.Cmd{waiter, holder} {
		require.NoError(t, process.Process.Signal(syscall.SIGTERM))
		require.ErrorContains(t, process.Wait(), "terminated")
	}
	descriptor := m.open(t, "east", "exit")
	require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
	require.NoError(t, unix.Close(descriptor))
}

func testSQLite(t *testing.T, m mounts) {
	const rowCount = 4
	requireTool(t, "sqlite3")
	execute := func(region, statements string) string {
		output, err := exec.CommandContext(t.Context(), "sqlite3", "-bail", "-cmd", ".timeout 120000", m.getPath(region, "test.db"), statements).CombinedOutput()
		assert.NoError(t, err, "%s in %s: %s", statements, region, output)
		return strings.TrimSpace(string(output))
	}
	execute("east", "CREATE TABLE rows (name TEXT PRIMARY KEY, data BLOB);")
	var writers sync.WaitGroup
	for _, region := range regions {
		writers.Go(func() {
			for row := range rowCount {
				execute(region, fmt.Sprintf("BEGIN IMMEDIATE; INSERT INTO rows VALUES ('%s-%d', randomblob(6000)); COMMIT;", region, row))
				if row == rowCount/2 {
					execute(region, "VACUUM;")
				}
			}
		})
	}
	writers.Wait()
	for _, region := range regions {
		require.Equal(t, fmt.Sprintf("ok\n%d", len(regions)*rowCount), execute(region, "PRAGMA integrity_check; SELECT count(*) FROM rows;"))
	}
}

// requireWritesRefusedUntilClose checks a mount that has lost the lock on descriptor.
func (m mounts) requireWritesRefusedUntilClose(t *testing.T, region string, descriptor int) {
	poll.Cluster.WaitUntil(t, "the mount lists its root", func() bool {
		_, err := os.ReadDir(m.getPath(region, "."))
		return err == nil
	})
	require.ErrorIs(t, os.WriteFile(m.getPath(region, "guarded"), []byte("late bytes"), 0o644), unix.EIO)
	_ = unix.Close(descriptor) // It fails if the descriptor lost writes.
	poll.Cluster.WaitUntil(t, "the mount saves a file", func() bool { return os.WriteFile(m.getPath(region, "recovered"), nil, 0o644) == nil })
}

func testEviction(t *testing.T, m mounts) {
	require.Eventually(t, func() bool { return m.Run("locks", "--json") == "[]\n" }, time.Minute, 10*time.Millisecond)
	holder := m.open(t, "west", "evicted")
	require.NoError(t, unix.Flock(holder, unix.LOCK_EX))
	session := m.waitForLock(t, "held", "west")
	require.Contains(t, m.Run("sessions"), "west-0")
	m.Run("evict", strconv.FormatUint(session, 10))
	require.Equal(t, "[]\n", m.Run("locks", "--json"))
	m.requireWritesRefusedUntilClose(t, "west", holder)
}

func testPausedHolder(t *testing.T, m mounts) {
	holder, guarded := m.open(t, "europe", "paused"), m.open(t, "europe", "guarded")
	require.NoError(t, unix.Flock(holder, unix.LOCK_EX))
	require.NoError(t, unix.Fsync(guarded))
	for _, descriptor := range []int{holder, guarded} {
		_, err := unix.Write(descriptor, []byte("unsynced bytes"))
		require.NoError(t, err)
	}
	m.Fault(devcluster.Pause, "europe-0")

	successor := m.open(t, "west", "paused")
	require.NoError(t, unix.Flock(successor, unix.LOCK_EX))
	for _, name := range []string{"paused", "guarded"} {
		require.NoError(t, os.WriteFile(m.getPath("west", name), []byte("new"), 0o644))
	}
	require.NoError(t, unix.Close(successor))
	m.Fault(devcluster.Resume, "europe-0")

	for _, descriptor := range []int{holder, guarded} {
		_, err := unix.Write(descriptor, []byte("late bytes"))
		if err == nil {
			err = unix.Fsync(descriptor)
		}
		require.ErrorIs(t, err, unix.EIO)
	}
	_ = unix.Close(guarded) // It fails if the descriptor lost writes.
	m.requireWritesRefusedUntilClose(t, "europe", holder)
	m.requireContent(t, "paused", "new")
	m.requireContent(t, "guarded", "new")
}
