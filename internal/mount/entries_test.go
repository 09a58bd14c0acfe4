package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

func TestPresentNameIsOnlyExpiredAndOnlyAfterItsReply(t *testing.T) {
	const writeDelay = replyProcessingTimeout / 4
	for _, mode := range []uint32{syscall.S_IFDIR, syscall.S_IFREG} {
		for _, test := range []struct {
			threadID uint32
			state    threadinfo.SchedulingState
			expected time.Duration
		}{{1, threadinfo.SchedulingState{}, writeDelay}, {1, threadinfo.SchedulingState{IsHidden: true}, replyProcessingTimeout}, {0, threadinfo.SchedulingState{}, replyProcessingTimeout}} {
			runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
				fixture.readScheduling = func(uint32) threadinfo.SchedulingState { return test.state }
				lookup := fixture.newReply()
				lookup.threadID = test.threadID
				require.NotZero(t, fixture.names.grantEntry(lookup, testName, newLeasedEntry(mode, 1)))
				time.AfterFunc(writeDelay, func() { fixture.finishReply(lookup) })
				assert.InDelta(t, test.expected, fixture.recall(), float64(firstRetryDelay), "%+v", test)
				assert.Equal(t, []string{"entry a expire_only=true"}, fixture.kernel.takeNotifications())
			})
		}
	}
}

func TestKernelWithoutExpireOnlyCachesOnlyAbsentNames(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.table.SetCapabilities(fixture.table.GetCapabilities() &^ fuse.CAP_HAS_EXPIRE_ONLY)
		grantAbsence := func() time.Duration {
			return fixture.names.grantEntry(fixture.newReply(), testName, &client.Entry{NameValidUntil: time.Now().Add(time.Minute)})
		}
		require.NotZero(t, grantAbsence())
		assert.Zero(t, fixture.recall())
		assert.Equal(t, []string{"entry a expire_only=false"}, fixture.kernel.takeNotifications())

		require.NotZero(t, grantAbsence())
		assert.Zero(t, fixture.names.grantEntry(fixture.newReply(), testName, newLeasedEntry(syscall.S_IFDIR, 1)))
		fixture.recall()
		assert.Empty(t, fixture.kernel.takeNotifications())
	})
}

func TestNameIsCachedOnlyWhileItsInodeIsLeased(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		entry, overlapping := newLeasedEntry(syscall.S_IFREG, 1), fixture.newReply()
		require.NotZero(t, fixture.answerLookup(fixture.newReply(), entry)[0])
		fixture.Invalidate(client.Invalidation{Inodes: []client.Inode{testInode}})
		assert.Contains(t, fixture.kernel.takeNotifications(), "entry a expire_only=true")
		assert.Zero(t, fixture.answerLookup(overlapping, entry)[0])

		entry.PermissionsValidUntil = time.Time{}
		assert.Zero(t, fixture.answerLookup(fixture.newReply(), entry)[0])
	})
}

func TestReplyThatMayDropPagesGetsNoEntryTimeout(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		entry := newLeasedEntry(syscall.S_IFREG, 1)
		fixture.answerLookup(fixture.newReply(), entry)
		entry.Size++
		assert.Zero(t, fixture.answerLookup(fixture.newReply(), entry)[0])
		time.Sleep(replyProcessingTimeout)
		assert.NotZero(t, fixture.answerLookup(fixture.newReply(), entry)[0])
	})
}

func TestReplyThatOverridesNotificationsGetsNoAttributeTimeout(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		for _, opcode := range []uint32{fusedev.OpcodeSetAttr, fusedev.OpcodeLink, fusedev.OpcodeCreate} {
			forced := fixture.newReply()
			forced.opcode = opcode
			timeout, _ := fixture.attributes.grantAttributes(forced, testInode, &newLeasedEntry(syscall.S_IFREG, 1).Attributes, 0)
			assert.Zero(t, timeout, opcode)
		}
	})
}
