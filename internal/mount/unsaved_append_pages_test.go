package mount

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnsavedAppendDropsPagesOnce(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		file, _ := fixture.open(syscall.O_RDONLY, 1)
		countDrops := func(version, size uint64, hasUnsavedAppends bool) int {
			fixture.fillPages(file)
			attributes := &newLeasedEntry(syscall.S_IFREG, version).Attributes
			attributes.Size, attributes.HasUnsavedAppends = size, hasUnsavedAppends
			fixture.pages.beginRefresh(fixture.newReply(), testInode, attributes)
			return len(fixture.kernel.takeNotifications())
		}
		assert.Equal(t, 1, countDrops(1, 20, true))
		assert.Zero(t, countDrops(1, 20, true))
		assert.Equal(t, 1, countDrops(1, 30, true))
		assert.Equal(t, 1, countDrops(2, 10, false))
		assert.Equal(t, 1, countDrops(2, 30, true), "the same size after a truncation")
	})
}
