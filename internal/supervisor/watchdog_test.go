package supervisor

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testDropLimit = 128

// fakePageCache drops pages in order, and waits at a locked one, as the kernel does.
type fakePageCache struct {
	mutex sync.Mutex
	// isLocked has a key for each cached page.
	isLocked map[int64]bool
	unlocked chan struct{}
}

func (cache *fakePageCache) getPages() []int64 {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return slices.Sorted(maps.Keys(cache.isLocked))
}

func (cache *fakePageCache) dropPages(_ uint64, offset, length int64) error {
	for _, page := range cache.getPages() {
		if position := page * minDropSize; position < offset || position >= offset+length {
			continue
		}
		cache.mutex.Lock()
		if cache.isLocked[page] {
			cache.mutex.Unlock()
			<-cache.unlocked
			cache.mutex.Lock()
		}
		delete(cache.isLocked, page)
		cache.mutex.Unlock()
	}
	return nil
}

func startTestWatchdog(t *testing.T, isLocked map[int64]bool, deadline time.Time) (*watchdog, *fakePageCache, *Slot) {
	table, err := NewHandleTable()
	require.NoError(t, err)
	index, _ := table.AddSlot()
	slot := &table.GetSlots()[index]
	slot.NodeID.Store(2)
	table.SetPageDeadline(slot, deadline)
	cache := &fakePageCache{isLocked: isLocked, unlocked: make(chan struct{})}
	instance := startWatchdog(table, testDropLimit, cache.dropPages)
	t.Cleanup(func() {
		instance.stop()
		close(cache.unlocked)
		time.Sleep(time.Second)
		assert.NoError(t, table.Close())
	})
	return instance, cache, slot
}

func TestWatchdogDropsPagesAtTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const term = 1234 * time.Millisecond
		instance, cache, slot := startTestWatchdog(t, map[int64]bool{0: false}, time.Now().Add(term))
		time.Sleep(term - time.Millisecond)
		instance.table.SetPageDeadline(slot, time.Now().Add(term))
		time.Sleep(term - time.Millisecond)
		assert.Len(t, cache.getPages(), 1)
		time.Sleep(time.Millisecond)
		synctest.Wait()
		assert.Empty(t, cache.getPages())
	})
}

func TestWatchdogDropsPagesBehindLockedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, cache, _ := startTestWatchdog(t, map[int64]bool{0: false, 1: true, 2: false, 700: true, 701: false, 1 << 30: false}, time.Now())
		time.Sleep(50 * time.Millisecond)
		assert.Equal(t, []int64{1, 700}, cache.getPages())
	})
}

func TestWatchdogGivesUpOnlyOnPausedDaemon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isLocked := make(map[int64]bool)
		for page := range int64(testDropLimit / 4) {
			isLocked[page<<29] = true
		}
		instance, _, _ := startTestWatchdog(t, isLocked, time.Now())
		for range 20 {
			instance.table.RecordHeartbeat()
			select {
			case <-instance.stuck:
				t.Fatal("the watchdog gave up on a running daemon")
			case <-time.After(heartbeatTimeout / 4):
			}
		}
		assert.LessOrEqual(t, instance.dropCount.Load(), int32(testDropLimit))
		select {
		case <-instance.stuck:
		case <-time.After(2 * heartbeatTimeout):
			t.Error("the watchdog did not report that it is stuck")
		}
	})
}
