package disk_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/disk"
)

// runWatchdog calls test with a function that reads a byte of a file, after the delay of its offset in milliseconds.
func runWatchdog(t *testing.T, test func(t *testing.T, watchdog *disk.Watchdog, read func(delay time.Duration))) {
	synctest.Test(t, func(t *testing.T) {
		watchdog := disk.NewWatchdog()
		file, err := watchdog.Watch(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			time.Sleep(time.Duration(operation.Offset) * time.Millisecond)
			return nil
		}))).Create("file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { watchdog.Run(ctx) })
		defer running.Wait()
		defer cancel()
		test(t, watchdog, func(delay time.Duration) { _, _ = file.ReadAt(make([]byte, 1), delay.Milliseconds()) })
	})
}

func getHungAccess(watchdog *disk.Watchdog) disk.Access {
	hung, _ := watchdog.GetHang()
	return hung
}

func requireOpen(t *testing.T, nextHang <-chan struct{}) {
	select {
	case <-nextHang:
		require.Fail(t, "the watchdog reported a hang")
	default:
	}
}

func TestCacheHitsDoNotHideAHang(t *testing.T) {
	runWatchdog(t, func(t *testing.T, watchdog *disk.Watchdog, read func(time.Duration)) {
		var stuck sync.WaitGroup
		stuck.Go(func() { read(time.Minute) })
		for range 3000 {
			read(time.Millisecond)
		}
		assert.Equal(t, disk.Reads, getHungAccess(watchdog))
		assert.False(t, watchdog.HasFailed())
		time.Sleep(disk.FailureTimeout)
		assert.True(t, watchdog.HasFailed())
		stuck.Wait()
		time.Sleep(time.Second)
		assert.Zero(t, getHungAccess(watchdog))
		assert.False(t, watchdog.HasFailed())
	})
}

func TestLongQueueIsNoHang(t *testing.T) {
	runWatchdog(t, func(t *testing.T, watchdog *disk.Watchdog, read func(time.Duration)) {
		_, nextHang := watchdog.GetHang()
		var queue sync.WaitGroup
		for index := range 120 {
			queue.Go(func() { read(time.Duration(index) * time.Second) })
		}
		queue.Wait()
		requireOpen(t, nextHang)
	})
}

func TestSteadilySlowDiskHangsOnlyOnce(t *testing.T) {
	runWatchdog(t, func(t *testing.T, watchdog *disk.Watchdog, read func(time.Duration)) {
		read(5 * time.Second)
		_, nextHang := watchdog.GetHang()
		for range 50 {
			read(5 * time.Second)
		}
		requireOpen(t, nextHang)
	})
}
