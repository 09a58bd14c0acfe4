package mount

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// The kernel ignores a lowering until a FALLOCATE is answered. If each waited for the other, the fill would time out and serve its padding.
func TestLoweringYieldsToAnAllocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const end = 100
		cache := &kernelCache{cacheCore: &cacheCore{}}
		cache.sizes = &sizeCache{cache.cacheCore}
		file, pages, deadline := &openFile{node: &node{}}, content.Range{Start: 0, End: content.PageSize}, time.Now().Add(maxLoweringTime)
		state := &file.node.size
		yield := func() bool { return cache.sizes.yieldToAllocation(file.node, pages, end, &deadline) }
		cache.sizes.beginLowering(file.node, pages, end)
		require.False(t, yield(), "no allocation is in progress")
		go (&handler{fileSystem: &fileSystem{cache: cache}}).admitAllocation(file, content.Range{Start: 0, End: 1})
		synctest.Wait()

		// A second lowering keeps the allocation waiting.
		cache.sizes.beginLowering(file.node, content.Range{}, end)
		require.True(t, yield())
		require.Equal(t, deadline, time.Now())
		require.False(t, yield(), "the deadline has passed")
		cache.sizes.endLowering(file.node)
		require.Nil(t, state.extension)

		// A reload does not, because it may wait for the fill.
		state.beginLowering(end)
		state.reloadSizes = []uint64{end}
		deadline = time.Now().Add(time.Millisecond)
		require.True(t, yield())
		require.NotNil(t, state.extension)
		require.Equal(t, time.Now().Add(maxLoweringTime), deadline)
		require.Equal(t, 2, state.loweringCount)
	})
}

func TestRaiseWaitsForAPaddedReaderThatGetsNoProcessor(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		scheduleTime, padded := fixture.starveThreads(), &node{}
		fixture.sizes.notePaddedReader(padded, 1)
		fixture.sizes.beginRaise(testInode, padded, 100, false)
		require.WithinRange(t, time.Now(), scheduleTime, scheduleTime.Add(replySlack))
		require.Empty(t, padded.size.paddedReaders)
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
			file := &openFile{inode: testInode, node: &node{}}
			file.node.size.noteSize(500)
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
