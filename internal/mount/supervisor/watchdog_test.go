package supervisor

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testDropLimit = 128

// fakePageCache drops pages in order, and waits at a locked one, as the kernel does.
type fakePageCache struct {
	dropCount    atomic.Int32
	dropDuration atomic.Int64

	mu sync.Mutex
	// isLocked has a key for each cached page.
	isLocked map[int64]bool
	unlocked chan struct{}
}

func (cache *fakePageCache) getPages() []int64 {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return slices.Sorted(maps.Keys(cache.isLocked))
}

func (cache *fakePageCache) dropPages(_ uint64, offset, length int64) error {
	cache.dropCount.Add(1)
	time.Sleep(time.Duration(cache.dropDuration.Load()))
	for _, page := range cache.getPages() {
		if position := page * pageSize; position < offset || position >= offset+length {
			continue
		}
		cache.mu.Lock()
		if cache.isLocked[page] {
			cache.mu.Unlock()
			<-cache.unlocked
			cache.mu.Lock()
		}
		delete(cache.isLocked, page)
		cache.mu.Unlock()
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
	table.requestScan = instance.wake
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

func TestWatchdogNeedsFewDropsOnASlowHost(t *testing.T) {
	for name, test := range map[string]struct {
		isLocked     map[int64]bool
		dropDuration time.Duration
	}{
		"slow drops":  {map[int64]bool{0: false}, 3 * blockedDropTimeout / 2},
		"locked page": {map[int64]bool{0: false, 1: true, 2: false}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, cache, _ := startTestWatchdog(t, test.isLocked, time.Now().Add(time.Second))
				cache.dropDuration.Store(int64(test.dropDuration))
				time.Sleep(time.Second + 50*time.Millisecond)
				assert.Subset(t, []int64{1}, cache.getPages())
				assert.LessOrEqual(t, cache.dropCount.Load(), int32(2*splitFactor))
			})
		})
	}
}

// lockScatteredPages returns more locked pages than the watchdog can isolate by splitting, each followed by a cached one.
func lockScatteredPages() (isLocked map[int64]bool, locked []int64) {
	isLocked = make(map[int64]bool)
	for index := range int64(testDropLimit / 4) {
		isLocked[index<<29], isLocked[index<<29+1] = true, false
		locked = append(locked, index<<29)
	}
	return isLocked, locked
}

func recordRead(table *HandleTable, page int64) {
	index, _ := table.AddRequestPrefix()
	table.GetRequestPrefixes()[index] = RequestPrefix{Header: fuse.InHeader{Opcode: opcodeRead, NodeId: 2}, Offset: uint64(page * pageSize), Size: uint32(pageSize)}
}

func TestWatchdogDropsPagesAroundReadsInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isLocked, locked := lockScatteredPages()
		instance, cache, _ := startTestWatchdog(t, isLocked, time.Now().Add(time.Second))
		for _, page := range locked {
			recordRead(instance.table, page)
		}
		select {
		case <-instance.stuck:
			t.Fatal("the watchdog killed a daemon that has read its requests")
		case <-time.After(time.Minute):
		}
		assert.Equal(t, locked, cache.getPages())
		assert.EqualValues(t, 1, instance.dropCount.Load())
	})
}

func TestWatchdogGivesUpOnUnreadRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isLocked, _ := lockScatteredPages()
		instance, _, _ := startTestWatchdog(t, isLocked, time.Now())
		select {
		case <-instance.stuck:
		case <-time.After(2 * stuckTimeout):
			t.Error("the watchdog did not report that it is stuck")
		}
		assert.LessOrEqual(t, instance.dropCount.Load(), int32(testDropLimit))
	})
}

func TestWatchdogDropsPagesThatWereFilledBehindBlockedDrop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, cache, slot := startTestWatchdog(t, map[int64]bool{0: true}, time.Now())
		time.Sleep(time.Second)
		cache.mu.Lock()
		cache.isLocked[7] = false
		cache.mu.Unlock()
		instance.table.SetPageDeadline(slot, time.Now().Add(time.Second))
		time.Sleep(time.Second + 50*time.Millisecond)
		assert.Equal(t, []int64{0}, cache.getPages())
	})
}

func TestWatchdogMeetsDeadlineBeforeItsNextScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, cache, slot := startTestWatchdog(t, map[int64]bool{0: false}, time.Now().Add(time.Hour))
		synctest.Wait()
		instance.table.SetPageDeadline(slot, time.Now().Add(time.Millisecond))
		time.Sleep(time.Millisecond)
		synctest.Wait()
		assert.Empty(t, cache.getPages())
	})
}

// The drop for an old deadline goes on to pages that were filled under the new one.
func TestWaitForDropsIncludesBlockedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, cache, slot := startTestWatchdog(t, map[int64]bool{0: true, 1: false}, time.Now())
		time.Sleep(50 * time.Millisecond)
		instance.table.SetPageDeadline(slot, time.Now().Add(time.Hour))
		instance.waitForDrops(slot.NodeID.Load() + 1)
		var hasReturned atomic.Bool
		go func() {
			instance.waitForDrops(slot.NodeID.Load())
			hasReturned.Store(true)
		}()
		blockedCount := instance.dropCount.Load()
		require.Greater(t, blockedCount, int32(1), "the whole file and its parts")
		for range blockedCount {
			time.Sleep(time.Second)
			require.False(t, hasReturned.Load())
			cache.unlocked <- struct{}{}
		}
		synctest.Wait()
		assert.True(t, hasReturned.Load())
	})
}

// startBlockedFiles adds count expired files whose drops all block, followed by one whose drop sets isDropped.
func startBlockedFiles(t *testing.T, count int) (instance *watchdog, threadCount *atomic.Int32, isDropped *atomic.Bool) {
	table, err := NewHandleTable()
	require.NoError(t, err)
	for range count + 1 {
		index, _ := table.AddSlot()
		table.GetSlots()[index].NodeID.Store(uint64(index + 1))
		table.SetPageDeadline(&table.GetSlots()[index], time.Now())
	}
	threadCount, isDropped = new(atomic.Int32), new(atomic.Bool)
	unlocked := make(chan struct{})
	instance = startWatchdog(table, testDropLimit, func(nodeID uint64, offset, _ int64) error {
		if nodeID > uint64(count) {
			isDropped.Store(true)
		} else if offset == 0 {
			threadCount.Add(1)
			<-unlocked
		}
		return nil
	})
	t.Cleanup(func() {
		instance.stop()
		close(unlocked)
		time.Sleep(time.Second)
		assert.NoError(t, table.Close())
	})
	return instance, threadCount, isDropped
}

func TestWatchdogDropsFileBehindManyBlockedOnesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockedCount = 2*testDropLimit - 1
		_, _, isDropped := startBlockedFiles(t, blockedCount)
		time.Sleep(blockedCount * blockedDropDuration)
		assert.True(t, isDropped.Load())
	})
}

func TestWatchdogAddsNoThreadsForRestartedDaemons(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, threadCount, _ := startBlockedFiles(t, 10)
		time.Sleep(time.Second)
		expected := threadCount.Load()
		for range 5 {
			instance.expirePages()
			time.Sleep(time.Second)
		}
		assert.Equal(t, expected, threadCount.Load())
	})
}

func TestWatchdogBoundsItsThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance, threadCount, _ := startBlockedFiles(t, 10*testDropLimit)
		select {
		case <-instance.stuck:
		case <-time.After(2 * stuckTimeout):
			t.Error("the watchdog did not report that it is stuck")
		}
		assert.EqualValues(t, 2*testDropLimit, threadCount.Load())
	})
}

func TestWatchdogRecoversWhenTheNextDaemonReadsTheRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isLocked, locked := lockScatteredPages()
		instance, cache, _ := startTestWatchdog(t, isLocked, time.Now())
		<-instance.stuck
		instance.mu.Lock()
		for _, page := range locked {
			recordRead(instance.table, page)
		}
		instance.mu.Unlock()
		time.Sleep(stuckTimeout)
		assert.Equal(t, locked, cache.getPages())
		select {
		case <-instance.stuck:
			t.Error("the watchdog killed a daemon that has read its requests")
		case <-time.After(time.Minute):
		}
	})
}

func TestExpiryDurationGrowsWithCachedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 100_000
		instance, _, _ := startTestWatchdog(t, nil, time.Now().Add(time.Hour))
		synctest.Wait()
		table := instance.table
		assert.Less(t, table.GetExpiryDuration(), time.Millisecond)
		for range fileCount {
			index, _ := table.AddSlot()
			table.GetSlots()[index].NodeID.Store(2)
			table.SetPageDeadline(&table.GetSlots()[index], time.Now().Add(time.Hour))
		}
		time.Sleep(scanInterval)
		synctest.Wait()
		assert.Greater(t, table.GetExpiryDuration(), fileCount*fileDropDuration)
	})
}
