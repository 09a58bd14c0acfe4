package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

const testCallerID = 60001

// permissionChange is a chmod or chown of a directory.
type permissionChange func(*client.Attributes)

func keepPermissions(*client.Attributes) {}

// runForEachPermissionChange runs test for each attribute that the kernel's permission check reads.
func runForEachPermissionChange(t *testing.T, test func(t *testing.T, fixture *cacheFixture, change permissionChange, isChown bool)) {
	for name, change := range map[string]permissionChange{
		"mode": func(attributes *client.Attributes) { attributes.Mode |= 1 },
		"uid":  func(attributes *client.Attributes) { attributes.UID = 1 },
		"gid":  func(attributes *client.Attributes) { attributes.GID = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, func(t *testing.T, fixture *cacheFixture) { test(t, fixture, change, name != "mode") })
		})
	}
}

// answerGetAttr returns the timeout, and whether the kernel was made to reload the permissions.
func (fixture *cacheFixture) answerGetAttr(started *reply, change permissionChange, isLeased bool) (time.Duration, bool) {
	defer fixture.finishReply(started)
	started.opcode = fusedev.OpcodeGetAttr
	attributes := &newLeasedEntry(syscall.S_IFDIR, 1).Attributes
	if change(attributes); !isLeased {
		attributes.ValidUntil = time.Time{}
	}
	timeout, _ := fixture.attributes.grantAttributes(started, testInode, attributes, 0)
	fixture.kernel.takeNotifications()
	assert.NoError(fixture.t, fixture.attributes.reloadPermissions(started, testInode, testCallerID))
	return timeout, len(fixture.kernel.takeNotifications()) > 0
}

func TestChangedPermissionsAreNotCachedUntilTheKernelHasThem(t *testing.T) {
	for _, idleTime := range []time.Duration{2 * replyProcessingTimeout, time.Minute} {
		runForEachPermissionChange(t, func(t *testing.T, fixture *cacheFixture, change permissionChange, isChown bool) {
			fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1))
			fixture.recall()
			time.Sleep(idleTime)
			fixture.removeExpiredRecords(time.Now())
			timeout, isReloaded := fixture.answerGetAttr(fixture.newReply(), change, true)
			assert.Zero(t, timeout, "a notification would make the kernel discard this reply")
			assert.Equal(t, isChown, isReloaded)
			time.Sleep(2 * replyProcessingTimeout)
			timeout, _ = fixture.answerGetAttr(fixture.newReply(), change, true)
			assert.Equal(t, maxKernelTimeout, timeout)
		})
	}
}

func TestReplyThatOverlapsOlderPermissionsWaitsForReload(t *testing.T) {
	runForEachPermissionChange(t, func(t *testing.T, fixture *cacheFixture, change permissionChange, _ bool) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1))
		older, newer := fixture.newReply(), fixture.newReply()
		_, isReloaded := fixture.answerGetAttr(older, keepPermissions, false)
		assert.False(t, isReloaded)
		_, isReloaded = fixture.answerGetAttr(newer, change, false)
		assert.True(t, isReloaded)

		time.Sleep(replyProcessingTimeout)
		_, isReloaded = fixture.answerGetAttr(fixture.newReply(), change, false)
		assert.False(t, isReloaded)
	})
}

func TestReplyThatOvertakesASetAttrWaitsForReload(t *testing.T) {
	runForEachPermissionChange(t, func(t *testing.T, fixture *cacheFixture, change permissionChange, _ bool) {
		entry := newLeasedEntry(syscall.S_IFDIR, 1)
		fixture.answerLookup(fixture.newReply(), entry)
		overlapping, setAttr := fixture.newReply(), fixture.newReply()
		fixture.recall()
		setAttr.opcode = fusedev.OpcodeSetAttr
		change(&entry.Attributes)
		fixture.attributes.grantAttributes(setAttr, testInode, &entry.Attributes, 0)
		_, isReloaded := fixture.answerGetAttr(overlapping, change, false)
		assert.True(t, isReloaded)

		time.Sleep(2 * replyProcessingTimeout)
		timeout, _ := fixture.answerGetAttr(fixture.newReply(), change, true)
		assert.Equal(t, maxKernelTimeout, timeout)
	})
}

func TestOlderPermissionsDoNotFollowNewerOnes(t *testing.T) {
	runForEachPermissionChange(t, func(t *testing.T, fixture *cacheFixture, change permissionChange, _ bool) {
		older, entry := fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1)
		expected := entry.Attributes
		change(&expected)
		time.Sleep(time.Millisecond)
		fixture.answerGetAttr(fixture.newReply(), change, true)
		timeout, isUnchanged := fixture.attributes.grantAttributes(older, testInode, &entry.Attributes, 1)
		assert.Zero(t, timeout)
		assert.False(t, isUnchanged)
		assert.Equal(t, permissions{expected.Mode, expected.UID, expected.GID}, permissions{entry.Mode, entry.UID, entry.GID})
	})
}

func TestFirstGetAttrAfterAChownOfAnotherMountWaitsForReload(t *testing.T) {
	for opcode, expectedCount := range map[uint32]int{fusedev.OpcodeLookup: 1, fusedev.OpcodeGetAttr: 1, fusedev.OpcodeSetAttr: 0} {
		runCacheTest(t, func(t *testing.T, fixture *cacheFixture) {
			entry := newLeasedEntry(syscall.S_IFDIR, 1)
			fixture.answerLookup(fixture.newReply(), entry)
			revealing := fixture.newReply()
			revealing.opcode, entry.UID = opcode, testCallerID
			fixture.attributes.grantAttributes(revealing, testInode, &entry.Attributes, 0)
			countReloads := func(threadID int) int {
				started := fixture.newReply()
				started.threadID = uint32(threadID)
				assert.NoError(t, fixture.attributes.reloadPermissions(started, testInode, 0))
				return len(fixture.kernel.takeNotifications())
			}
			assert.Zero(t, countReloads(os.Getppid()), "the supervisor's request")
			assert.Equal(t, expectedCount, countReloads(0), "opcode %d", opcode)
			assert.Zero(t, countReloads(0), "the kernel has the owner")
		})
	}
}

func TestSystemCallClasses(t *testing.T) {
	unknown := threadinfo.ParseSystemCall("")
	assert.True(t, unknown.MayBeRename())
	assert.False(t, unknown.IsDescriptorChange())

	open := threadinfo.ParseSystemCall(fmt.Sprintf("%d 0x3 0x1000 0x0 0x0 0x0 0x0 0x1 0x2\n", unix.SYS_OPENAT))
	assert.False(t, open.MayBeRename())
	assert.False(t, open.IsCreate())
	assert.True(t, threadinfo.ParseSystemCall(fmt.Sprintf("%d 0x3 0x1000 %#x 0x0", unix.SYS_OPENAT, unix.O_CREAT|unix.O_WRONLY)).IsCreate())
	assert.True(t, threadinfo.ParseSystemCall(fmt.Sprintf("%d 0x3 0x0 0x1000 0x0", unix.SYS_UTIMENSAT)).IsDescriptorChange())
	assert.False(t, threadinfo.ParseSystemCall(fmt.Sprintf("%d 0x3 0x1000 0x1000 0x0", unix.SYS_UTIMENSAT)).IsDescriptorChange())
}

func TestStalledRequestRemembersTheNotificationThatOverlappedIt(t *testing.T) {
	runForEachPermissionChange(t, func(t *testing.T, fixture *cacheFixture, change permissionChange, _ bool) {
		fixture.answerLookup(fixture.newReply(), newLeasedEntry(syscall.S_IFDIR, 1))
		stalled := fixture.newReply()
		fixture.recall()
		time.Sleep(time.Minute)
		fixture.removeExpiredRecords(stalled.startTime)
		_, isReloaded := fixture.answerGetAttr(stalled, change, true)
		assert.True(t, isReloaded)
	})
}

func TestOnlyACurrentSetAttrReplacesAReload(t *testing.T) {
	changeTime := time.Now()
	before, after := changeTime.Add(-time.Second), changeTime.Add(time.Second)
	latest, other := permissions{mode: 0o700}, permissions{mode: 0o777}
	state := &permissionState{latest: latest, changeTime: changeTime}
	assert.True(t, forcedReply{latest, before, changeTime}.coversState(state), "the change itself")
	assert.True(t, forcedReply{latest, before, after}.coversState(state), "a GETATTR has revealed the change first")
	assert.True(t, forcedReply{other, after, after}.coversState(state), "a later change")
	assert.False(t, forcedReply{other, before, after}.coversState(state), "a late reply of an earlier change")
	assert.False(t, forcedReply{latest, before, before}.coversState(state), "other mounts have changed the mode and restored it")
}
