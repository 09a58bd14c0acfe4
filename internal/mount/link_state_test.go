package mount

import (
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
)

func TestLinkCountOfZeroFollowsTheRemovalOfTheName(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		entry := newLeasedEntry(syscall.S_IFREG, 1)
		entry.LinkCount = 1
		fixture.answerLookup(fixture.newReply(), entry)
		fixture.prepareLinkCount(fixture.newReply(), testInode, &fuse.GetAttrIn{}, &entry.Attributes)
		assert.Empty(t, fixture.kernel.takeNotifications())

		entry.LinkCount = 0
		fixture.prepareLinkCount(fixture.newReply(), testInode, &fuse.GetAttrIn{Flags_: fuse.FUSE_GETATTR_FH}, &entry.Attributes)
		assert.Empty(t, fixture.kernel.takeNotifications(), "a read waits for no name")
		fixture.prepareLinkCount(fixture.newReply(), testInode, &fuse.GetAttrIn{}, &entry.Attributes)
		assert.Equal(t, []string{"entry " + testName.Name + " expire_only=true"}, fixture.kernel.takeNotifications())
	})
}
