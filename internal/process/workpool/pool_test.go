package workpool

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startTask returns a task that is stopped when the test ends. synctest then fails the test if a worker remains.
func startTask(t *testing.T, pool *Pool, run func()) *Task {
	task := pool.NewTask(run)
	task.Start()
	t.Cleanup(task.Stop)
	return task
}

func TestShortTasksShareOneWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, order := &Pool{}, []int{}
		for number := range 4 {
			startTask(t, pool, func() {
				time.Sleep(maxDelay / 10)
				order = append(order, number)
			}).Schedule()
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, []int{0, 1, 2, 3}, order)
		require.Len(t, pool.idle, 1)
	})
}

func TestBlockedTasksDelayAnotherOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, unblocked, finished := &Pool{}, make(chan struct{}), make(chan time.Time)
		defer close(unblocked)
		for range 10 {
			startTask(t, pool, func() { <-unblocked }).Schedule()
		}
		other := startTask(t, pool, func() { finished <- time.Now() })
		for _, expectedDelay := range []time.Duration{checkInterval, 0} {
			start := time.Now()
			other.Schedule()
			require.Equal(t, expectedDelay, (<-finished).Sub(start))
			time.Sleep(time.Second)
		}
	})
}

func TestLongQueueGetsMoreWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, start := &Pool{}, time.Now()
		var running sync.WaitGroup
		for range 50 {
			running.Add(1)
			startTask(t, pool, func() {
				time.Sleep(maxDelay / 2)
				running.Done()
			}).Schedule()
		}
		running.Wait()
		require.LessOrEqual(t, time.Since(start), 2*maxDelay)
	})
}

func TestTaskRunsOnlyBetweenStartAndStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runCount atomic.Int64
		task := new(Pool).NewTask(func() {
			time.Sleep(time.Second)
			runCount.Add(1)
		})
		task.Schedule()
		time.Sleep(time.Minute)
		require.Zero(t, runCount.Load())
		task.Start()
		synctest.Wait()
		task.Schedule()
		task.Stop()
		require.EqualValues(t, 1, runCount.Load(), "Stop must wait for the run that has begun")
		task.Schedule()
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, runCount.Load())
	})
}

func TestEveryScheduleIsFollowedByAnExclusiveRun(t *testing.T) {
	const taskCount, callerCount, callCount = 6, 3, 2000
	pool := &Pool{}
	var callers sync.WaitGroup
	for range taskCount {
		var isRunning atomic.Bool
		requests := make(chan chan struct{}, callerCount)
		task := startTask(t, pool, func() {
			assert.False(t, isRunning.Swap(true))
			for range len(requests) {
				close(<-requests)
			}
			isRunning.Store(false)
		})
		for range callerCount {
			callers.Go(func() {
				for range callCount {
					served := make(chan struct{})
					requests <- served
					task.Schedule()
					<-served
				}
			})
		}
	}
	callers.Wait()
}
