package driver

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxInlineWriteCount bounds the streams that one Unlock writes itself.
	maxInlineWriteCount = 8
	// writeBatchCount bounds the streams of one goroutine, so that the invalidations of many clients are written in parallel.
	writeBatchCount = 16
	// A replica is busy if its mutex was held for 1/busyDivisor of the time between the last two ticks.
	busyDivisor = 2
)

// Connection is a shard.Connection whose messages can be written by the goroutine that has made them.
type Connection interface {
	shard.Connection
	// Hold lets the following messages wait for Release.
	Hold()
	// Release ends one Hold without blocking. It may write the waiting messages itself.
	Release()
}

// replicaMutex guards a replica, and sends its messages to clients when it is unlocked.
// An invalidation and a response then share one write, which needs no other goroutine.
//
// A write takes as long as a request, so a busy replica leaves all writes to other goroutines. The order
// of a client's messages is that of their Send under the mutex, whichever goroutine writes them.
type replicaMutex struct {
	mu sync.Mutex
	// held lists the connections with a message since the mutex was locked.
	held []*heldConnection
	// busyStartTime begins the part of the current hold that is in neither duration.
	busyStartTime time.Time
	// applyDuration and otherDuration are the busy times that publishBusyTimeLocked has not added to the counters.
	applyDuration, otherDuration time.Duration
	applyCounter, otherCounter   prometheus.Counter
	publishTime                  time.Time
	// isBusy is also read without the mutex. It decides only which goroutine does some work.
	isBusy atomic.Bool
}

func (mutex *replicaMutex) Lock() {
	mutex.mu.Lock()
	mutex.busyStartTime = time.Now()
}

// TryLockIfIdle fails while the replica is busy. One worker then runs all events in
// batches: it keeps the state in its processor's cache, and does not sleep on the mutex.
func (mutex *replicaMutex) TryLockIfIdle() bool {
	if mutex.isBusy.Load() || !mutex.mu.TryLock() {
		return false
	}
	mutex.busyStartTime = time.Now()
	return true
}

// countApplyLocked attributes duration, which is part of the current hold, to apply.
func (mutex *replicaMutex) countApplyLocked(duration time.Duration) {
	mutex.applyDuration, mutex.busyStartTime = mutex.applyDuration+duration, mutex.busyStartTime.Add(duration)
}

func (mutex *replicaMutex) publishBusyTimeLocked(now time.Time) {
	mutex.isBusy.Store(mutex.applyDuration+mutex.otherDuration >= now.Sub(mutex.publishTime)/busyDivisor)
	mutex.applyCounter.Add(mutex.applyDuration.Seconds())
	mutex.otherCounter.Add(mutex.otherDuration.Seconds())
	mutex.applyDuration, mutex.otherDuration, mutex.publishTime = 0, 0, now
}

func (mutex *replicaMutex) Unlock() {
	inlineCount := min(len(mutex.held), maxInlineWriteCount)
	if mutex.isBusy.Load() {
		inlineCount = 0
	}
	inline := append(make([]*heldConnection, 0, maxInlineWriteCount), mutex.held[:inlineCount]...)
	delegated := slices.Clone(mutex.held[inlineCount:])
	for _, connection := range mutex.held {
		connection.isHeld = false
	}
	clear(mutex.held)
	mutex.held = mutex.held[:0]
	mutex.otherDuration += time.Since(mutex.busyStartTime)
	mutex.mu.Unlock()
	for batch := range slices.Chunk(delegated, writeBatchCount) {
		go releaseConnections(batch)
	}
	releaseConnections(inline)
}

func releaseConnections(connections []*heldConnection) {
	for _, connection := range connections {
		connection.Release()
	}
}

// heldConnection is a Connection as the replica uses it.
type heldConnection struct {
	Connection
	mutex  *replicaMutex
	isHeld bool
	// session is that of Connection, whose method would read two more objects in each call.
	session volume.SessionID
}

func (connection *heldConnection) GetSession() volume.SessionID { return connection.session }

// Send requires the mutex.
func (connection *heldConnection) Send(message *metapb.ServerMessage) {
	if !connection.isHeld {
		connection.Hold()
		connection.isHeld, connection.mutex.held = true, append(connection.mutex.held, connection)
	}
	connection.Connection.Send(message)
}
