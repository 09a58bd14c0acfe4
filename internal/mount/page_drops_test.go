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

func TestDropSkipsPagesThatWaitForTheLease(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, flags := fixture.open(syscall.O_RDWR, 1)
		assert.Zero(t, flags&fuse.FOPEN_KEEP_CACHE)
		file.node.mapping.isLeasing = true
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
		fixture.mappings.failWaiters(file.node, syscall.EIO)
	})
}

func TestCachedWriteDropsOnlyPagesThatMayLackIt(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDWR, 1)
		copied := content.Range{Start: 0, End: content.PageSize + 10}
		assert.Equal(t, content.Range{Start: 0, End: content.PageSize}, file.node.content.NoteCachedWrite(copied, copied), "no lease")
		lease := &mappingLease{node: file.node}
		fixture.mappings.installLease(testInode, lease)
		fixture.pages.noteFill(file, lease, content.Range{Start: 0, End: content.PageSize})
		assert.Equal(t, copied, file.node.content.NoteCachedWrite(copied, copied), "a fill may have replaced the page")
		assert.Zero(t, file.node.content.NoteCachedWrite(copied, copied))
	})
}

func TestStoreBehindAnUnfinishedDropFailsItsWriteBack(t *testing.T) {
	for _, isRefilled := range []bool{false, true} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			file, _ := fixture.open(syscall.O_RDWR, 1)
			lease, page := &mappingLease{node: file.node}, content.Range{Start: 0, End: content.PageSize}
			fixture.mappings.installLease(testInode, lease)
			fixture.pages.noteFill(file, lease, page)
			// The page stays locked, by the write or by a thread that has stalled.
			defer fixture.kernel.block()()
			request := &writeRequest{data: make([]byte, 8)}
			fixture.pages.dropAfterWrite(file, file.node.content.NoteCachedWrite(request.getBytes(), request.getBytes()), request)
			if isRefilled {
				fixture.pages.noteFill(file, lease, page)
			}
			_, selected, err := fixture.pages.selectWriteBack(file.node, page)
			if isRefilled {
				require.NoError(t, err)
				assert.Equal(t, []content.Range{page}, selected.Parts)
			} else {
				assert.ErrorIs(t, err, content.ErrUnorderedStore)
			}
		})
	}
}
