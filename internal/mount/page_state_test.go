package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStoreBehindAnUnfinishedDropFailsItsWriteBack(t *testing.T) {
	for _, isRefilled := range []bool{false, true} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			file, _ := fixture.open(syscall.O_RDWR, 1)
			lease, page := &mappingLease{node: file.node}, byteRange{0, pageSize}
			fixture.mappings.installLease(testInode, lease)
			fixture.pages.noteFill(file.node, lease, page, 0)
			// The page stays locked, by the write or by a thread that has stalled.
			defer fixture.kernel.block()()
			request := &writeRequest{data: make([]byte, 8)}
			fixture.pages.dropAfterWrite(file, fixture.pages.noteCachedWrite(file.node, request.getBytes(), request.getBytes()), request)
			if isRefilled {
				fixture.pages.noteFill(file.node, lease, page, 0)
			}
			_, parts, _, err := fixture.pages.selectWriteBack(file.node, page)
			if isRefilled {
				require.NoError(t, err)
				assert.Equal(t, []byteRange{page}, parts)
			} else {
				assert.ErrorIs(t, err, errUnorderedStore)
			}
		})
	}
}

func TestRefillByAnotherThreadFailsOneRead(t *testing.T) {
	const reader, other = 1, 2
	lease, page, pinTime := &mappingLease{}, byteRange{pageSize, 2 * pageSize}, time.Now().Add(-time.Second)
	lease.noteRefillLocked(other, page)
	assert.False(t, lease.checkRefillsLocked(reader, pinTime, page), "the first fill")
	lease.validity.markCurrent(page)
	lease.validity.markSuperseded(page)
	lease.noteRefillLocked(other, byteRange{0, 2 * pageSize})
	assert.False(t, lease.checkRefillsLocked(other, pinTime, page), "the caller of the fill")
	assert.False(t, lease.checkRefillsLocked(reader, pinTime, byteRange{2 * pageSize, 3 * pageSize}), "another page")
	assert.False(t, lease.checkRefillsLocked(reader, time.Now().Add(time.Second), page), "a later pin")
	assert.True(t, lease.checkRefillsLocked(reader, pinTime, page))
	assert.False(t, lease.checkRefillsLocked(reader, pinTime, page), "the repeated call")
}
