package mount

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/mount/content"
)

func TestStoreBehindAnUnfinishedDropFailsItsWriteBack(t *testing.T) {
	for _, isRefilled := range []bool{false, true} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			file, _ := fixture.open(syscall.O_RDWR, 1)
			lease, page := &mappingLease{node: file.node}, content.Range{Start: 0, End: content.PageSize}
			fixture.mappings.installLease(testInode, lease)
			fixture.pages.noteFill(file.node, lease, page)
			// The page stays locked, by the write or by a thread that has stalled.
			defer fixture.kernel.block()()
			request := &writeRequest{data: make([]byte, 8)}
			fixture.pages.dropAfterWrite(file, fixture.pages.noteCachedWrite(file.node, request.getBytes(), request.getBytes()), request)
			if isRefilled {
				fixture.pages.noteFill(file.node, lease, page)
			}
			_, parts, _, err := fixture.pages.selectWriteBack(file.node, page)
			if isRefilled {
				require.NoError(t, err)
				assert.Equal(t, []content.Range{page}, parts)
			} else {
				assert.ErrorIs(t, err, errUnorderedStore)
			}
		})
	}
}
