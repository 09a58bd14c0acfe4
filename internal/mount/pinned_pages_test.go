package mount

import (
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// beginMappedRead returns the handler of a direct read whose process maps the test inode, which has a mapping lease.
func (fixture *cacheFixture) beginMappedRead() (*handler, *node) {
	file, _ := fixture.open(syscall.O_RDWR, 1)
	fixture.mappings.installLease(testInode, &mappingLease{identity: testInode, node: file.node})
	reader := &handler{fileSystem: &fileSystem{cache: fixture.kernelCache}, request: request{ctx: fixture.t.Context(), reply: *fixture.newReply()}}
	// No thread has this ID, so /proc says nothing about the caller.
	reader.reply.threadID = math.MaxInt32
	fixture.mappings.beginDirectRead(&reader.reply, content.Range{Start: 0, End: 1})
	read := reader.reply.directRead
	read.listing.Do(func() {
		read.pinned = threadinfo.PinnedMappings{Buffers: map[uint64][]threadinfo.AddressRange{uint64(testInode): nil}, IsComplete: true}
	})
	return reader, file.node
}

func TestDropsWaitForTheCallerOfAnAnsweredRead(t *testing.T) {
	for name, drop := range map[string]func(*cacheFixture, *node){
		"range": func(fixture *cacheFixture, node *node) { fixture.dropRange(testInode, node, content.WholeFile) },
		"file":  func(fixture *cacheFixture, _ *node) { fixture.pages.discardPages(testInode) },
	} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
				var hasRun atomic.Bool
				fixture.readScheduling = func(uint32) threadinfo.SchedulingState { return threadinfo.SchedulingState{IsRunnable: !hasRun.Load()} }
				reader, node := fixture.beginMappedRead()
				require.NoError(t, reader.admitDirectRead(nil))
				fixture.kernel.takeNotifications()
				go drop(fixture, node)
				time.Sleep(2 * maxReadWaitTime)
				assert.Empty(t, fixture.kernel.takeNotifications(), "before the reply")
				fixture.finishReply(&reader.reply)
				time.Sleep(2 * maxReadWaitTime)
				assert.Empty(t, fixture.kernel.takeNotifications(), "before the caller has run")
				assert.NotNil(t, node.mapping.lockHold, "writes stay excluded too")
				hasRun.Store(true)
				time.Sleep(time.Second)
				assert.Len(t, fixture.kernel.takeNotifications(), 1)
				assert.Nil(t, node.mapping.lockHold)
			})
		})
	}
}

func TestAdmissionFollowsTheDropsOfTheSupervisor(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		reader, node := fixture.beginMappedRead()
		unblock, result := fixture.kernel.block(), make(chan error)
		go func() { result <- reader.admitDirectRead(nil) }()
		assert.Equal(t, []string{"expiry 7"}, fixture.kernel.takeNotifications())
		unblock()
		require.NoError(t, <-result)
		assert.Equal(t, node.getPageDeadline(), reader.reply.pageDeadline, "the reply must precede the next expiry")
		fixture.finishReply(&reader.reply)
	})
}

func TestDropDuringTheCheckOfAReadRepeatsIt(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		reader, node := fixture.beginMappedRead()
		unblock, result := fixture.kernel.block(), make(chan error)
		go func() { result <- reader.admitDirectRead(nil) }()
		synctest.Wait()
		require.NoError(t, fixture.runDrop(node, func() error { return nil }))
		unblock()
		require.NoError(t, <-result)
		assert.Equal(t, []string{"expiry 7", "lock 7", "expiry 7"}, fixture.kernel.takeNotifications())
		fixture.finishReply(&reader.reply)
	})
}

func TestWriteBackLogForgetsNoRefill(t *testing.T) {
	var log writeBackLog
	page, startTime := content.Range{Start: content.PageSize, End: 2 * content.PageSize}, time.Now()
	log.noteFill(page)
	log.noteWriteBack(page, startTime)
	log.noteFill(content.Range{Start: 0, End: content.PageSize})
	assert.Equal(t, writeBackLog{{page, startTime, false}}, log, "the first fill, and another page")
	log.noteFill(content.Range{Start: 0, End: 2 * content.PageSize})
	for index := range uint64(2 * maxWriteBackCount) {
		log.noteWriteBack(content.Range{Start: index * content.PageSize, End: (index + 1) * content.PageSize}, startTime.Add(time.Second))
	}
	require.Len(t, log, maxWriteBackCount)
	assert.Equal(t, writeBackEntry{content.Range{Start: 0, End: (maxWriteBackCount + 1) * content.PageSize}, startTime.Add(time.Second), true}, log[0])
}

func TestDropThatOvertakesAnAnsweredReadReportsCleanedPages(t *testing.T) {
	for _, isCleaned := range []bool{false, true} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			var reportCount atomic.Int32
			fixture.reportLostStores = func(*openFile) { reportCount.Add(1) }
			fixture.readScheduling = func(uint32) threadinfo.SchedulingState { return threadinfo.SchedulingState{IsUninterruptible: true} }
			reader, node := fixture.beginMappedRead()
			read := reader.reply.directRead
			require.NoError(t, reader.admitDirectRead(nil))
			read.pinned.Buffers[uint64(testInode)] = make([]threadinfo.AddressRange, 1)
			if isCleaned {
				fixture.mappings.repairWriteBack(node, 0, []byte{0})
			}
			fixture.finishReply(&reader.reply)
			time.Sleep(5 * maxReadWaitTime)
			require.Zero(t, reportCount.Load(), "no drop waits")
			fixture.dropRange(testInode, node, content.WholeFile)
			require.Equal(t, isCleaned, reportCount.Load() == 1)
		})
	}
}
