package driver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard"
)

// recordingConnection counts the calls that it gets. Its Release waits until the test receives from released.
type recordingConnection struct {
	shard.Connection
	holdCount, sendCount int
	releaseCount         atomic.Int64
	released             chan *recordingConnection
}

func (connection *recordingConnection) Hold() { connection.holdCount++ }

// Send counts only a message that follows a Hold.
func (connection *recordingConnection) Send(*metapb.ServerMessage) {
	if connection.holdCount > int(connection.releaseCount.Load()) {
		connection.sendCount++
	}
}

func (connection *recordingConnection) Release() {
	connection.releaseCount.Add(1)
	connection.released <- connection
}

func newTestMutex() *replicaMutex {
	mutex := &replicaMutex{}
	mutex.applyCounter, mutex.otherCounter = shard.NewMetrics(prometheus.NewRegistry()).GetMutexBusyTimes(0)
	return mutex
}

func TestUnlockWritesEachStreamOnce(t *testing.T) {
	const connectionCount = maxInlineWriteCount + 2*writeBatchCount + 1
	for name, isBusy := range map[string]bool{"idle": false, "busy": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mutex, released := newTestMutex(), make(chan *recordingConnection)
				mutex.isBusy.Store(isBusy)
				var connections []*heldConnection
				for range connectionCount {
					connections = append(connections, &heldConnection{Connection: &recordingConnection{released: released}, mutex: mutex})
				}
				for round := 1; round <= 2; round++ {
					var hasReturned atomic.Bool
					go func() {
						mutex.Lock()
						for _, connection := range connections {
							connection.Send(nil)
							connection.Send(nil)
						}
						mutex.Unlock()
						hasReturned.Store(true)
					}()
					synctest.Wait()
					require.Equal(t, isBusy, hasReturned.Load(), "only an idle replica waits for writes")
					require.True(t, mutex.mu.TryLock(), "no write holds the mutex")
					mutex.mu.Unlock()
					// Each goroutine waits in the first write of its batch.
					inlineCount := map[bool]int{false: maxInlineWriteCount, true: 0}[isBusy]
					for index, connection := range connections {
						isFirstOfBatch := index == 0 || index >= inlineCount && (index-inlineCount)%writeBatchCount == 0
						isWriting := int(connection.Connection.(*recordingConnection).releaseCount.Load()) == round
						require.Equal(t, isFirstOfBatch, isWriting, "connection %d", index)
					}

					written := map[*recordingConnection]bool{}
					for range connectionCount {
						connection := <-released
						written[connection] = true
						require.Equal(t, [2]int{round, 2 * round}, [2]int{connection.holdCount, connection.sendCount})
					}
					require.Len(t, written, connectionCount)
				}
			})
		})
	}
}

func TestOnlyIdleReplicaRunsEventsOnOtherGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mutex := newTestMutex()
		mutex.publishTime = time.Now()
		for _, test := range []struct {
			holdDuration time.Duration
			isIdle       bool
		}{{shard.TickInterval / 4, true}, {shard.TickInterval * 3 / 4, false}, {0, true}} {
			mutex.Lock()
			time.Sleep(test.holdDuration)
			mutex.Unlock()
			time.Sleep(shard.TickInterval - test.holdDuration)
			mutex.Lock()
			mutex.publishBusyTimeLocked(time.Now())
			mutex.Unlock()
			require.Equal(t, test.isIdle, mutex.TryLockIfIdle(), "after a hold of %v", test.holdDuration)
			if test.isIdle {
				mutex.Unlock()
			}
		}
	})
}

func TestBusyTimeIsCountedOnce(t *testing.T) {
	mutex := newTestMutex()
	start := time.Now()
	mutex.Lock()
	time.Sleep(3 * time.Millisecond)
	mutex.countApplyLocked(time.Millisecond)
	mutex.Unlock()
	holdDuration := time.Since(start)

	mutex.Lock()
	defer mutex.Unlock()
	mutex.publishBusyTimeLocked(time.Now())
	mutex.publishBusyTimeLocked(time.Now())
	require.InDelta(t, 0.001, testutil.ToFloat64(mutex.applyCounter), 1e-9)
	require.GreaterOrEqual(t, testutil.ToFloat64(mutex.otherCounter), 0.002)
	require.LessOrEqual(t, testutil.ToFloat64(mutex.otherCounter), (holdDuration - time.Millisecond).Seconds())
}
