package mount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
