package mount

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// The kernel ignores a lowering until a FALLOCATE is answered. If each waited for the other, the fill would time out and serve its padding.
func TestLoweringYieldsToAnAllocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const end = 100
		cache := &kernelCache{cacheCore: &cacheCore{}}
		cache.sizes = &sizeCache{cache.cacheCore}
		file, pages, deadline := &openFile{node: &node{}}, content.Range{Start: 0, End: content.PageSize}, time.Now().Add(maxLoweringTime)
		state := &file.node.content
		yield := func() bool { return file.node.yieldToAllocation(pages, end, &deadline) }
		file.node.beginLowering(pages, end)
		require.False(t, yield(), "no allocation is in progress")
		go (&handler{fileSystem: &fileSystem{cache: cache}}).admitAllocation(file, content.Range{Start: 0, End: 1})
		synctest.Wait()

		// A second lowering keeps the allocation waiting.
		file.node.beginLowering(content.Range{}, end)
		require.True(t, yield())
		require.Equal(t, deadline, time.Now())
		require.False(t, yield(), "the deadline has passed")
		state.EndLowering()
		require.Nil(t, state.GetExtensionBeyond(0))

		// A reload does not, because it may wait for the fill.
		state.BeginReload(end)
		deadline = time.Now().Add(time.Millisecond)
		require.True(t, yield())
		require.NotNil(t, state.GetExtensionBeyond(0))
		require.Equal(t, time.Now().Add(maxLoweringTime), deadline)
		state.EndReload(end)
		require.True(t, state.IsInUse(), "the fill has resumed its lowering")
		state.EndLowering()
		require.False(t, state.IsInUse())
	})
}

func TestRaiseWaitsForAPaddedReaderThatGetsNoProcessor(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		scheduleTime, padded := fixture.starveThreads(), fixture.useNode(testInode)
		padded.content.AddPaddedReader(1)
		fixture.sizes.beginRaise(testInode, padded, 100, false)
		require.WithinRange(t, time.Now(), scheduleTime, scheduleTime.Add(replyProcessingTimeout))
		require.Empty(t, padded.content.GetPaddedReaders())
	})
}

// sizeKernel keeps a larger size until it has been checked checkCount times.
type sizeKernel struct {
	*fakeKernel
	checkCount atomic.Int64
}

func (kernel *sizeKernel) CheckSize(supervisor.Target, uint64) error {
	if kernel.checkCount.Add(-1) >= 0 {
		return supervisor.ErrLargerSize
	}
	return nil
}

func TestShortFillFailsOnlyIfTheKernelKeepsALargerSize(t *testing.T) {
	for checkCount, expected := range map[int64]error{10: nil, 1 << 30: syscall.EINTR} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			kernel := &sizeKernel{fakeKernel: fixture.kernel}
			kernel.checkCount.Store(checkCount)
			fixture.cacheCore.kernel = kernel
			file := &openFile{inode: testInode, node: fixture.useNode(testInode)}
			file.node.content.NoteReply(content.Reply{Size: 500})
			reader := &handler{fileSystem: &fileSystem{cache: fixture.kernelCache}}
			reader.ctx = t.Context()
			_, err := reader.readWithinSize(file, nil, content.Range{Start: 0, End: content.PageSize}, func() (int, error) {
				time.Sleep(2 * maxLoweringTime)
				return 100, nil
			})
			require.Equal(t, expected, err)
		})
	}
}

func TestReadFailsIfItsReplyWouldWakeAnAppenderThatRaisesTheSize(t *testing.T) {
	if writesBackCopies() {
		t.Skip("this kernel drops no page after a direct write")
	}
	pread, pageFault := threadinfo.SystemCall{IsKnown: true, Number: unix.SYS_PREAD64}, threadinfo.SystemCall{IsKnown: true, Number: -1}
	for name, test := range map[string]struct {
		isAppenderBlocked bool
		call              threadinfo.SystemCall
		expected          error
	}{
		"read":              {true, pread, syscall.EINTR},
		"finished appender": {false, pread, nil},
		"page fault":        {true, pageFault, nil},
		"unknown call":      {true, threadinfo.SystemCall{}, nil},
	} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			defer fixture.kernel.block()()
			fixture.readScheduling = func(uint32) threadinfo.SchedulingState {
				return threadinfo.SchedulingState{IsUninterruptible: test.isAppenderBlocked}
			}
			fixture.readSystemCall = func(uint32) threadinfo.SystemCall { return test.call }
			file := &openFile{inode: testInode, node: fixture.useNode(testInode)}
			server := &handler{fileSystem: &fileSystem{cache: fixture.kernelCache}}
			server.admitExtension(file, content.Range{Start: 400, End: 500}, false)
			fixture.finishReply(&server.reply)
			_, err := server.readWithinSize(file, nil, content.Range{Start: 0, End: content.PageSize}, func() (int, error) { return 100, nil })
			require.Equal(t, test.expected, err, name)
		})
	}
}

func TestRaiseWaitsForAPaddedReaderAfterALongStall(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		scheduleTime, padded := time.Now().Add(10*notificationGracePeriod), fixture.useNode(testInode)
		fixture.readScheduling = func(threadID uint32) threadinfo.SchedulingState {
			return threadinfo.SchedulingState{IsRunnable: threadID == 1 && time.Now().Before(scheduleTime)}
		}
		for threadID := range uint32(3) {
			fixture.sizes.addPaddedReader(padded, threadID+1)
			time.Sleep(2 * notificationGracePeriod)
		}
		require.Len(t, padded.content.GetPaddedReaders(), 2, "thread 2 has slept")
		fixture.sizes.beginRaise(testInode, padded, 100, false)
		require.WithinRange(t, time.Now(), scheduleTime, scheduleTime.Add(replyProcessingTimeout))
	})
}
