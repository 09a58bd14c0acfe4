package mount

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/mount/content"
)

func TestWriteBackSkipsSupersededBytesUntilTheNextFill(t *testing.T) {
	var validity pageValidity
	page := content.Range{Start: 0, End: 4096}
	validity.markSuperseded(page)
	_, isLeased := validity.selectWriteBack(page)
	assert.False(t, isLeased, "the page was never filled")

	validity.markCurrent(page)
	validity.markSuperseded(content.Range{Start: 0, End: 10})
	validity.markSuperseded(content.Range{Start: 100, End: 200})
	parts, _ := validity.selectWriteBack(page)
	assert.Equal(t, []content.Range{{Start: 10, End: 100}, {Start: 200, End: 4096}}, parts)
	_, isLeased = validity.selectWriteBack(content.Range{Start: 0, End: 8192})
	assert.False(t, isLeased)

	validity.markCurrent(page)
	parts, _ = validity.selectWriteBack(page)
	assert.Equal(t, []content.Range{page}, parts)
}

func TestCompactionKeepsSupersededBytes(t *testing.T) {
	var validity pageValidity
	for index := range uint64(maxValidityRangeCount) {
		validity.markCurrent(content.NewRange(index*8192, 4096))
	}
	validity.markSuperseded(content.Range{Start: 10, End: 20})
	require.True(t, validity.compact())
	assert.Len(t, validity.states, 3)
	parts, _ := validity.selectWriteBack(content.Range{Start: 0, End: 4096})
	assert.Equal(t, []content.Range{{Start: 0, End: 10}, {Start: 20, End: 4096}}, parts)

	for index := range uint64(maxValidityRangeCount) {
		validity.markSuperseded(content.NewRange(index*8192, 1))
	}
	assert.False(t, validity.compact())
}

func TestDropSkipsPagesThatWaitForTheLease(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, flags := fixture.open(syscall.O_RDWR, 1)
		assert.Zero(t, flags&fuse.FOPEN_KEEP_CACHE)
		file.node.pages.mapping.isLeasing = true
		unblock := fixture.kernel.block()
		defer unblock()
		go fixture.dropRange(testInode, file.node, content.Range{Start: 0, End: 3 * content.PageSize})
		assert.Equal(t, []string{fmt.Sprint("pages 7 at 0+", 3*content.PageSize)}, fixture.kernel.takeNotifications())

		go func() {
			_, err := (&fileSystem{cache: fixture.kernelCache}).enterMappingLease(t.Context(), file, content.Range{Start: content.PageSize, End: 2 * content.PageSize})
			assert.ErrorIs(t, err, syscall.EIO)
		}()
		expected := []string{fmt.Sprint("pages 7 at 0+", content.PageSize), fmt.Sprint("pages 7 at ", 2*content.PageSize, "+", content.PageSize)}
		assert.ElementsMatch(t, expected, fixture.kernel.takeNotifications())
		fixture.mappings.failWaiters(&file.node.pages.mapping, syscall.EIO)
	})
}

func TestCachedWriteDropsOnlyPagesThatMayLackIt(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDWR, 1)
		copied := content.Range{Start: 0, End: content.PageSize + 10}
		assert.Equal(t, content.Range{Start: 0, End: content.PageSize}, fixture.pages.noteCachedWrite(file.node, copied, copied), "no lease")
		lease := &mappingLease{node: file.node}
		fixture.mappings.installLease(testInode, lease)
		fixture.pages.noteFill(file.node, lease, content.Range{Start: 0, End: content.PageSize})
		assert.Equal(t, copied, fixture.pages.noteCachedWrite(file.node, copied, copied), "a fill may have replaced the page")
		assert.Zero(t, fixture.pages.noteCachedWrite(file.node, copied, copied))
	})
}
