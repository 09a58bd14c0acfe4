package driver

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
)

// recordingConnection lists the calls that it gets.
type recordingConnection struct {
	shard.Connection
	mutex *replicaMutex
	calls []string
}

func (connection *recordingConnection) Hold() { connection.calls = append(connection.calls, "hold") }

func (connection *recordingConnection) Send(*metapb.ServerMessage) {
	connection.calls = append(connection.calls, "send")
}

func (connection *recordingConnection) Release(mayWrite bool) {
	switch {
	case !mayWrite:
		connection.calls = append(connection.calls, "wake")
	case connection.mutex.TryLock():
		connection.calls = append(connection.calls, "write")
		connection.mutex.Unlock()
	default:
		connection.calls = append(connection.calls, "write under the mutex")
	}
}

func TestUnlockWritesEachStreamOnce(t *testing.T) {
	mutex := &replicaMutex{}
	var connections []*heldConnection
	for range maxInlineWriteCount + 2 {
		connections = append(connections, &heldConnection{Connection: &recordingConnection{mutex: mutex}, mutex: mutex})
	}
	for range 2 {
		mutex.Lock()
		for _, connection := range connections {
			connection.Send(nil)
			connection.Send(nil)
		}
		mutex.Unlock()
		for index, connection := range connections {
			recorder, expected := connection.Connection.(*recordingConnection), []string{"hold", "send", "send", "write"}
			if index >= maxInlineWriteCount {
				expected[3] = "wake"
			}
			require.Equal(t, expected, recorder.calls)
			recorder.calls = nil
		}
	}
}

func TestBusyTimeIsCountedOnce(t *testing.T) {
	mutex := &replicaMutex{}
	mutex.applyCounter, mutex.otherCounter = shard.NewMetrics(prometheus.NewRegistry()).GetMutexBusyTimes(0)
	start := time.Now()
	mutex.Lock()
	time.Sleep(3 * time.Millisecond)
	mutex.countApplyLocked(time.Millisecond)
	mutex.Unlock()
	holdDuration := time.Since(start)

	mutex.Lock()
	defer mutex.Unlock()
	mutex.publishBusyTimeLocked()
	mutex.publishBusyTimeLocked()
	require.InDelta(t, 0.001, testutil.ToFloat64(mutex.applyCounter), 1e-9)
	require.GreaterOrEqual(t, testutil.ToFloat64(mutex.otherCounter), 0.002)
	require.LessOrEqual(t, testutil.ToFloat64(mutex.otherCounter), (holdDuration - time.Millisecond).Seconds())
}
