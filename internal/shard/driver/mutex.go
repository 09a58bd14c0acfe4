package driver

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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
	// busyStartTime begins the part of the current hold that is in neither duration.
	busyStartTime time.Time
	// applyDuration and otherDuration are the busy times that publishBusyTimeLocked has not added to the counters.
	applyDuration, otherDuration time.Duration
	applyCounter, otherCounter   prometheus.Counter
}

func (mutex *replicaMutex) Lock() {
	mutex.mu.Lock()
	mutex.busyStartTime = time.Now()
}

func (mutex *replicaMutex) TryLock() bool {
	if !mutex.mu.TryLock() {
		return false
	}
	mutex.busyStartTime = time.Now()
	return true
}

// countApplyLocked attributes duration, which is part of the current hold, to apply.
func (mutex *replicaMutex) countApplyLocked(duration time.Duration) {
	mutex.applyDuration, mutex.busyStartTime = mutex.applyDuration+duration, mutex.busyStartTime.Add(duration)
}

func (mutex *replicaMutex) publishBusyTimeLocked() {
	mutex.applyCounter.Add(mutex.applyDuration.Seconds())
	mutex.otherCounter.Add(mutex.otherDuration.Seconds())
	mutex.applyDuration, mutex.otherDuration = 0, 0
}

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
	mutex.otherDuration += time.Since(mutex.busyStartTime)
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
