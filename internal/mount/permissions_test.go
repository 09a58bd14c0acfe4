package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

const testCallerID = 60001

// answerGetAttr returns the timeout, and whether the kernel was made to reload the permissions.
func (fixture *cacheFixture) answerGetAttr(started *reply, mode uint32, isLeased bool) (time.Duration, bool) {
	defer fixture.finishReply(started)
	started.opcode = opcodeGetAttr
	attributes := &newLeasedEntry(syscall.S_IFDIR, 1).Attributes
	if attributes.Mode |= mode; !isLeased {
		attributes.ValidUntil = time.Time{}
	}
	timeout, _ := fixture.grantAttributes(started, testInode, attributes, 0)
	fixture.kernel.takeNotifications()
	assert.NoError(fixture.t, fixture.reloadPermissions(started, testInode, testCallerID))
	return timeout, len(fixture.kernel.takeNotifications()) > 0
}

func TestChangedPermissionsAreNotCachedUntilTheKernelHasThem(t *testing.T) {
	for _, idleTime := range []time.Duration{2 * replySlack, time.Minute} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1))
			fixture.recall()
			time.Sleep(idleTime)
			fixture.removeLapsedRecords(time.Now())
			timeout, isReloaded := fixture.answerGetAttr(fixture.newReply(), 1, true)
			assert.Zero(t, timeout, "a notification would make the kernel discard this reply")
			assert.False(t, isReloaded)
			time.Sleep(2 * replySlack)
			timeout, _ = fixture.answerGetAttr(fixture.newReply(), 1, true)
			assert.Equal(t, maxKernelTimeout, timeout)
		})
	}
}

func TestReplyThatOverlapsOlderPermissionsWaitsForReload(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1))
		older, newer := fixture.newReply(), fixture.newReply()
		_, isReloaded := fixture.answerGetAttr(older, 0, false)
		assert.False(t, isReloaded)
		_, isReloaded = fixture.answerGetAttr(newer, 1, false)
		assert.True(t, isReloaded)

		time.Sleep(replySlack)
		_, isReloaded = fixture.answerGetAttr(fixture.newReply(), 1, false)
		assert.False(t, isReloaded)
	})
}

func TestReplyThatOvertakesAChmodWaitsForReload(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		entry := newLeasedEntry(syscall.S_IFDIR, 1)
		fixture.answerLookup(fixture.newReply(), entry)
		overlapping, chmod := fixture.newReply(), fixture.newReply()
		fixture.recall()
		chmod.opcode, entry.Mode = opcodeSetAttr, syscall.S_IFDIR|1
		fixture.grantAttributes(chmod, testInode, &entry.Attributes, 0)
		_, isReloaded := fixture.answerGetAttr(overlapping, 1, false)
		assert.True(t, isReloaded)

		time.Sleep(2 * replySlack)
		timeout, _ := fixture.answerGetAttr(fixture.newReply(), 1, true)
		assert.Equal(t, maxKernelTimeout, timeout)
	})
}

func TestOlderPermissionsDoNotFollowNewerOnes(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		older, entry := fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1)
		time.Sleep(time.Millisecond)
		fixture.answerGetAttr(fixture.newReply(), 1, true)
		timeout, isUnchanged := fixture.grantAttributes(older, testInode, &entry.Attributes, 1)
		assert.Zero(t, timeout)
		assert.False(t, isUnchanged)
		assert.EqualValues(t, syscall.S_IFDIR|1, entry.Mode)
	})
}

func TestFirstGetAttrAfterAChownOfAnotherMountWaitsForReload(t *testing.T) {
	for opcode, expectedCount := range map[uint32]int{opcodeLookup: 1, opcodeGetAttr: 1, opcodeSetAttr: 0} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			entry := newLeasedEntry(syscall.S_IFDIR, 1)
			fixture.answerLookup(fixture.newReply(), entry)
			revealing := fixture.newReply()
			revealing.opcode, entry.UID = opcode, testCallerID
			fixture.grantAttributes(revealing, testInode, &entry.Attributes, 0)
			countReloads := func(threadID int) int {
				started := fixture.newReply()
				started.threadID = uint32(threadID)
				assert.NoError(t, fixture.reloadPermissions(started, testInode, 0))
				return len(fixture.kernel.takeNotifications())
			}
			assert.Zero(t, countReloads(os.Getppid()), "the supervisor's request")
			assert.Equal(t, expectedCount, countReloads(0), "opcode %d", opcode)
			assert.Zero(t, countReloads(0), "the kernel has the owner")
		})
	}
}

func TestSystemCallClasses(t *testing.T) {
	unknown := parseSystemCall("")
	assert.True(t, unknown.mayBeRename())
	assert.False(t, unknown.isDescriptorChange())

	open := parseSystemCall(fmt.Sprintf("%d 0x3 0x1000 0x0 0x0 0x0 0x0 0x1 0x2\n", unix.SYS_OPENAT))
	assert.False(t, open.mayBeRename())
	assert.False(t, open.isCreate())
	assert.True(t, parseSystemCall(fmt.Sprintf("%d 0x3 0x1000 %#x 0x0", unix.SYS_OPENAT, unix.O_CREAT|unix.O_WRONLY)).isCreate())
	assert.True(t, parseSystemCall(fmt.Sprintf("%d 0x3 0x0 0x1000 0x0", unix.SYS_UTIMENSAT)).isDescriptorChange())
	assert.False(t, parseSystemCall(fmt.Sprintf("%d 0x3 0x1000 0x1000 0x0", unix.SYS_UTIMENSAT)).isDescriptorChange())
}

func TestStalledRequestRemembersTheNotificationThatOverlappedIt(t *testing.T) {
	runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1))
		stalled := fixture.newReply()
		fixture.recall()
		time.Sleep(time.Minute)
		fixture.removeLapsedRecords(stalled.startTime)
		_, isReloaded := fixture.answerGetAttr(stalled, 1, true)
		assert.True(t, isReloaded)
	})
}
