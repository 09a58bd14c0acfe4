package driver

import (
	"sync"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
)

// maxInlineWriteCount bounds the streams that one Unlock writes itself, so that a busy replica does not spend its time on writes.
const maxInlineWriteCount = 8

// Connection is a shard.Connection whose messages can be written by the goroutine that has made them.
type Connection interface {
	shard.Connection
	// Hold lets the following messages wait for Release.
	Hold()
	// Release ends one Hold without blocking. It writes the waiting messages itself only if mayWrite is set.
	Release(mayWrite bool)
}

// replicaMutex guards a replica, and sends its messages to clients when it is unlocked.
// An invalidation and a response then share one write, which needs no other goroutine and does not delay the replica.
type replicaMutex struct {
	mu sync.Mutex
	// held lists the connections with a message since the mutex was locked.
	held []*heldConnection
}

func (mutex *replicaMutex) Lock()         { mutex.mu.Lock() }
func (mutex *replicaMutex) TryLock() bool { return mutex.mu.TryLock() }

func (mutex *replicaMutex) Unlock() {
	written := make([]*heldConnection, 0, maxInlineWriteCount)
	for _, connection := range mutex.held {
		if connection.isHeld = false; len(written) < maxInlineWriteCount {
			written = append(written, connection)
		} else {
			connection.Release(false)
		}
	}
	clear(mutex.held)
	mutex.held = mutex.held[:0]
	mutex.mu.Unlock()
	for _, connection := range written {
		connection.Release(true)
	}
}

// heldConnection is a Connection as the replica uses it.
type heldConnection struct {
	Connection
	mutex  *replicaMutex
	isHeld bool
}

// Send requires the mutex.
func (connection *heldConnection) Send(message *metapb.ServerMessage) {
	if !connection.isHeld {
		connection.Hold()
		connection.isHeld, connection.mutex.held = true, append(connection.mutex.held, connection)
	}
	connection.Connection.Send(message)
}
