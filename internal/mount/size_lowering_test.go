package mount

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The kernel ignores a lowering until a FALLOCATE is answered. If each waited for the other, the fill would time out and serve its padding.
func TestLoweringYieldsToAnAllocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const end = 100
		cache := &kernelCache{cacheCore: &cacheCore{}}
		cache.sizes = &sizeCache{cache.cacheCore}
		file, pages, deadline := &openFile{node: &node{}}, byteRange{0, pageSize}, time.Now().Add(maxLoweringTime)
		state := &file.node.size
		yield := func() bool { return cache.sizes.yieldToAllocation(file.node, pages, end, &deadline) }
		cache.sizes.beginLowering(file.node, pages, end)
		require.False(t, yield(), "no allocation is in progress")
		go (&handler{fileSystem: &fileSystem{cache: cache}}).admitAllocation(file, byteRange{0, 1})
		synctest.Wait()

		// A second lowering keeps the allocation waiting.
		cache.sizes.beginLowering(file.node, byteRange{}, end)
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
