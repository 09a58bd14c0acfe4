package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/mount/fusedev"
)

func TestPermissionCheckOfCreatedFileLeavesNothingToRevoke(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		answerRequest := func(opcode uint32) time.Duration {
			reply := fixture.newReply()
			reply.opcode = opcode
			timeout, _ := fixture.attributes.grantAttributes(reply, testInode, &newLeasedEntry(syscall.S_IFREG, 1).Attributes, 0)
			return timeout
		}
		assert.Zero(t, answerRequest(fusedev.OpcodeCreate))
		assert.Zero(t, answerRequest(fusedev.OpcodeGetAttr))
		fixture.recall()
		assert.Empty(t, fixture.kernel.takeNotifications())
		assert.Equal(t, maxKernelTimeout, answerRequest(fusedev.OpcodeGetAttr))
	})
}
