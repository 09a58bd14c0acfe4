package mount

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/process/wait"
)

// addWaitingWorker returns a channel that delivers the result of the worker's becomeReader, once it has parked or returned.
func addWaitingWorker(server *server) <-chan bool {
	added, result := &worker{wakeup: make(chan struct{}, 1)}, make(chan bool, 1)
	server.workers[added] = struct{}{}
	go func() { result <- server.becomeReader(added) }()
	synctest.Wait()
	return result
}

func TestStandbyReadsOnlyIfTheReaderHasNotReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &server{workers: make(map[*worker]struct{})}
		require.True(t, <-addWaitingWorker(server))
		standby := addWaitingWorker(server)

		// The reader has returned before the standby runs.
		server.mu.Lock()
		require.NoError(t, server.wakeStandbyLocked())
		server.mu.Unlock()
		synctest.Wait()
		require.Empty(t, standby)

		server.stopReading()
		assert.True(t, <-standby)
	})
}

func TestIdleWorkersExitExceptTheNextStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &server{workers: make(map[*worker]struct{}), hasReader: true}
		older, newer := addWaitingWorker(server), addWaitingWorker(server)
		assert.Equal(t, 1, server.retireIdleWorkers(time.Now()))
		assert.Equal(t, 1, server.retireIdleWorkers(time.Now().Add(workerIdleTimeout/2)))
		assert.Zero(t, server.retireIdleWorkers(time.Now().Add(workerIdleTimeout)))
		assert.False(t, <-older)
		assert.Len(t, server.freePrefixIndexes, 1)

		server.stopReading()
		assert.True(t, <-newer)
	})
}

// The request for which all busy workers wait may be the next one in the kernel's queue.
func TestBusyWorkersAlwaysGetAReader(t *testing.T) {
	const busyCount = 20_000
	descriptors := make([]int, 2)
	require.NoError(t, unix.Pipe2(descriptors, unix.O_NONBLOCK|unix.O_CLOEXEC))
	requests := os.NewFile(uintptr(descriptors[0]), "requests")
	defer requests.Close()
	defer unix.Close(descriptors[1])
	device, err := fusedev.NewDevice(requests)
	require.NoError(t, err)
	table := newTestTable(t)
	options := Options{Client: client.Options{Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()}}
	fileSystem := newFileSystem(&fakeKernel{}, table, options)
	server := &server{device: device, fileSystem: fileSystem, workers: make(map[*worker]struct{}), disconnected: make(chan struct{})}
	server.disconnect = func() { close(server.disconnected) }
	for range busyCount {
		_, isAdded := table.AddRequestPrefix()
		require.True(t, isAdded)
		server.workers[&worker{}] = struct{}{}
	}
	// A reader is detected by its failure: the device is a write-only descriptor.
	require.NoError(t, unix.Dup3(descriptors[1], descriptors[0], unix.O_CLOEXEC))
	server.stopReading()
	assert.True(t, wait.UntilClosed(server.disconnected, time.Minute), "no worker has read the device")
}
