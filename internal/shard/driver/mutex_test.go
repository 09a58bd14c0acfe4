package driver

import (
	"testing"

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
