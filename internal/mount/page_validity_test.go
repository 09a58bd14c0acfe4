package mount

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWriteBackSkipsSupersededBytesUntilTheNextFill(t *testing.T) {
	var validity pageValidity
	page := byteRange{0, 4096}
	validity.markSuperseded(page)
	_, isLeased := validity.selectWriteBack(page)
	assert.False(t, isLeased, "the page was never filled")

	validity.markCurrent(page)
	validity.markSuperseded(byteRange{0, 10})
	validity.markSuperseded(byteRange{100, 200})
	parts, _ := validity.selectWriteBack(page)
	assert.Equal(t, []byteRange{{10, 100}, {200, 4096}}, parts)
	_, isLeased = validity.selectWriteBack(byteRange{0, 8192})
	assert.False(t, isLeased)

	validity.markCurrent(page)
	parts, _ = validity.selectWriteBack(page)
	assert.Equal(t, []byteRange{page}, parts)
}

func TestCompactionKeepsSupersededBytes(t *testing.T) {
	var validity pageValidity
	for index := range uint64(maxValidityRangeCount) {
		validity.markCurrent(newByteRange(index*8192, 4096))
	}
	validity.markSuperseded(byteRange{10, 20})
	require.True(t, validity.compact())
	assert.Len(t, validity.states, 3)
	parts, _ := validity.selectWriteBack(byteRange{0, 4096})
	assert.Equal(t, []byteRange{{0, 10}, {20, 4096}}, parts)

	for index := range uint64(maxValidityRangeCount) {
		validity.markSuperseded(newByteRange(index*8192, 1))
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
		go fixture.dropRange(testInode, file.node, byteRange{0, 3 * pageSize})
		assert.Equal(t, []string{fmt.Sprint("pages 7 at 0+", 3*pageSize)}, fixture.kernel.takeNotifications())

		go func() {
			_, err := (&fileSystem{cache: fixture.kernelCache}).enterMappingLease(t.Context(), file, byteRange{pageSize, 2 * pageSize})
			assert.ErrorIs(t, err, syscall.EIO)
		}()
		expected := []string{fmt.Sprint("pages 7 at 0+", pageSize), fmt.Sprint("pages 7 at ", 2*pageSize, "+", pageSize)}
		assert.ElementsMatch(t, expected, fixture.kernel.takeNotifications())
		fixture.mappings.failWaiters(&file.node.pages.mapping, syscall.EIO)
	})
}

func TestCachedWriteDropsOnlyPagesThatMayLackIt(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDWR, 1)
		copied := byteRange{0, pageSize + 10}
		assert.Equal(t, byteRange{0, pageSize}, fixture.pages.noteCachedWrite(file.node, copied, copied), "no lease")
		lease := &mappingLease{node: file.node}
		fixture.mappings.installLease(testInode, lease)
		fixture.pages.noteFill(file.node, lease, byteRange{0, pageSize})
		assert.Equal(t, copied, fixture.pages.noteCachedWrite(file.node, copied, copied), "a fill may have replaced the page")
		assert.Zero(t, fixture.pages.noteCachedWrite(file.node, copied, copied))
	})
}
