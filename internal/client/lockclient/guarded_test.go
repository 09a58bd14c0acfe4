package lockclient_test

import (
	"errors"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/testing/poll"
	"github.com/kivane/kivo/internal/testing/testcluster"
	"github.com/kivane/kivo/internal/tools/devcluster"
	"github.com/kivane/kivo/internal/tools/devcluster/devtest"
)

func TestNextHolderSeesOtherFilesDuringContinuousWrites(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		clients := []testClient{connect(t, cluster, "west"), connect(t, cluster, "europe")}
		require.NoError(t, clients[0].WriteFile(t.Context(), "counter", []byte{0}, 0o644))
		isDone := make(chan struct{})
		var streams, lockers sync.WaitGroup
		for index, c := range clients {
			stream, counter, lock := c.open(t, "stream-"+strconv.Itoa(index)), c.open(t, "counter").Handle(), c.open(t, "lock").Handle()
			streams.Go(func() {
				for {
					select {
					case <-isDone:
						return
					case <-time.After(5 * time.Millisecond):
						_, err := stream.Write([]byte("record"))
						assert.NoError(t, err)
					}
				}
			})
			lockers.Go(func() {
				value := make([]byte, 1)
				for range 10 {
					assert.NoError(t, lock.SetLock(t.Context(), exclusiveLock, true))
					_, err := counter.ReadAt(t.Context(), value, 0)
					assert.NoError(t, err)
					assert.NoError(t, counter.WriteAt(t.Context(), []byte{value[0] + 1}, 0))
					time.Sleep(200 * time.Millisecond)
					assert.NoError(t, lock.SetLock(t.Context(), unlock, false))
				}
				assert.NoError(t, counter.Sync(t.Context()))
			})
		}
		lockers.Wait()
		close(isDone)
		streams.Wait()
		clients[0].requireContent(t, "counter", string([]byte{20}))
	})
}

func TestGuardedFilesOnMounts(t *testing.T) {
	devtest.Run(t, func(cluster *devtest.Cluster) { testGuardedFilesOnMounts(t, mounts{cluster}) }, "--shards", "2")
}

func testGuardedFilesOnMounts(t *testing.T, m mounts) {
	t.Run("handover of mapped stores", func(t *testing.T) { testMappedHandover(t, m) })
	t.Run("eviction", func(t *testing.T) {
		testLostLock(t, m, "west", func() { m.Run("evict", strconv.FormatUint(m.waitForLock(t, "held", "west"), 10)) })
	})
	t.Run("daemon crash", func(t *testing.T) {
		require.NoError(t, os.WriteFile(m.getPath("east", "unlinked"), []byte("old"), 0o644))
		unlinked := m.openReadOnly(t, "europe", "unlinked")
		require.NoError(t, os.Remove(m.getPath("east", "unlinked")))
		testLostLock(t, m, "europe", func() { m.Fault(devcluster.Kill, "europe-0") })
		requireRead(t, unlinked, "old")
		require.NoError(t, unix.Close(unlinked))
	})
}

func mapShared(t *testing.T, descriptor int) []byte {
	mapping, err := unix.Mmap(descriptor, 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(mapping) }) // The test may have unmapped it.
	return mapping
}

func requireRead(t *testing.T, descriptor int, expected string) {
	t.Helper()
	buffer := make([]byte, 16)
	size, err := unix.Pread(descriptor, buffer, 0)
	require.NoError(t, err)
	require.Equal(t, expected, string(buffer[:size]))
}

func testMappedHandover(t *testing.T, m mounts) {
	require.NoError(t, os.WriteFile(m.getPath("east", "mapped"), []byte("old"), 0o644))
	writer, writerLock := m.open(t, "east", "mapped"), m.open(t, "east", "mapped.lock")
	require.NoError(t, unix.Fsync(writerLock))
	reader, readerLock := m.openReadOnly(t, "europe", "mapped"), m.openReadOnly(t, "europe", "mapped.lock")
	mapping := mapShared(t, writer)
	for _, content := range []string{"one", "two"} {
		require.NoError(t, unix.Flock(writerLock, unix.LOCK_EX))
		copy(mapping, content)
		require.NoError(t, unix.Flock(writerLock, unix.LOCK_UN))
		require.NoError(t, unix.Flock(readerLock, unix.LOCK_SH))
		requireRead(t, reader, content)
		require.NoError(t, unix.Flock(readerLock, unix.LOCK_UN))
	}
	for _, descriptor := range []int{writer, writerLock, reader, readerLock} {
		require.NoError(t, unix.Close(descriptor))
	}
}

func (m mounts) openReadOnly(t *testing.T, region, name string) int {
	descriptor, err := unix.Open(m.getPath(region, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	return descriptor
}

// testLostLock checks the files that were open on the mount of region when loseLock took its lock away.
func testLostLock(t *testing.T, m mounts, region string, loseLock func()) {
	lockName, dataName, mappedName, closedName := region+".lock", region+".data", region+".mapped", region+".closed"
	for _, name := range []string{lockName, dataName, mappedName, closedName} {
		require.NoError(t, os.WriteFile(m.getPath("east", name), []byte("old"), 0o644))
	}
	lock, data, mapped := m.openReadOnly(t, region, lockName), m.openReadOnly(t, region, dataName), m.open(t, region, mappedName)
	require.NoError(t, unix.Flock(lock, unix.LOCK_EX))
	requireRead(t, lock, "old")
	requireRead(t, data, "old")
	mapping := mapShared(t, mapped)

	loseLock()
	successor := m.open(t, "east", lockName)
	require.NoError(t, unix.Flock(successor, unix.LOCK_EX))
	require.NoError(t, os.WriteFile(m.getPath("east", lockName), []byte("new"), 0o644))
	require.NoError(t, os.Truncate(m.getPath("east", dataName), 0))
	require.NoError(t, unix.Close(successor))
	poll.Cluster.WaitUntil(t, "the closed file is readable", func() bool {
		_, err := os.ReadFile(m.getPath(region, closedName))
		return err == nil
	})

	// Unlocking another kind of lock leaves the flock lost. It fails if the daemon died.
	_ = setRecordLock(lock, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0)

	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	for name, descriptor := range map[string]int{lockName: lock, dataName: data} {
		_, err := os.Stat(m.getPath(region, name))
		require.Contains(t, []error{unix.EIO, supervisor.ErrRevalidation}, errors.Unwrap(err), name)
		require.ErrorIs(t, unix.Fstat(descriptor, &unix.Stat_t{}), unix.EIO, name)
		_, err = unix.Pread(descriptor, make([]byte, 16), 0)
		require.ErrorIs(t, err, unix.EIO, name)
		_, err = unix.Sendfile(pipe[1], descriptor, new(int64), 16)
		require.ErrorIs(t, err, unix.EIO, name)
	}
	// The kernel reports a store that faults as EFAULT.
	_, err := unix.Write(pipe[1], []byte("bad"))
	require.NoError(t, err)
	_, err = unix.Read(pipe[0], mapping)
	require.ErrorIs(t, err, unix.EFAULT)

	_ = unix.Close(lock) // It fails if the daemon died.
	requireRead(t, data, "")
	require.NoError(t, unix.Close(data))
	require.NoError(t, unix.Munmap(mapping))
	require.NoError(t, unix.Close(mapped))
	m.requireContent(t, mappedName, "old")
}

func TestRemovalOfALockedNameCommitsOtherFiles(t *testing.T) {
	testcluster.Run(t, testcluster.Options{ShardCount: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		holder, successor := connect(t, cluster, "europe"), connect(t, cluster, "west")
		guarded := holder.open(t, "guarded")
		for content, removeName := range map[string]func() error{
			"removed ": func() error { return holder.Remove(t.Context(), "lock") },
			"renamed ": func() error { return holder.Rename(t.Context(), "lock", "done") },
			"replaced": func() error { return holder.Rename(t.Context(), "next", "lock") },
		} {
			require.NoError(t, holder.WriteFile(t.Context(), "next", nil, 0o644))
			locked := holder.openLocked(t, "lock")
			_, err := guarded.WriteAt([]byte(content), 0)
			require.NoError(t, err)
			require.NoError(t, removeName())
			successor.requireContent(t, "guarded", content)
			require.NoError(t, locked.Close())
		}
	})
}
