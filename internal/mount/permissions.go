package mount

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/fusedev"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix"
)

// openExecuteFlag is __FMODE_EXEC, which marks the OPEN of an execve.
const openExecuteFlag = 0x20

// permissions is what the kernel's permission check reads. The zero value matches no inode.
type permissions struct {
	mode, uid, gid uint32
}

// unknownMode marks permissions that the kernel may not have stored.
const unknownMode = math.MaxUint32

func (known permissions) hasOwnerOf(other permissions) bool {
	return known.mode != unknownMode && known.uid == other.uid && known.gid == other.gid
}

// permissionState tracks whether the kernel has the latest permissions of an inode.
//
// The kernel discards a reply with attributes if its copy of the inode changed since the request
// began: by another reply, a notification or a write. It then checks permissions on the copy,
// however old that is. So from a change of permissions until a reply has surely been accepted:
//
//   - Replies have no timeout, so that no recall needs a notification.
//   - A GETATTR that may be discarded waits until the supervisor has made the kernel accept another one.
//   - After another mount has changed the owner, so does the first GETATTR, whoever sends it. Calls on
//     a descriptor check the owner without a request, and may come from any user.
//   - OPEN repeats the check, because a reload can fail. A GETATTR of a directory then fails with ESTALE.
type permissionState struct {
	latest     permissions
	changeTime time.Time
	// isPending is set while the kernel may have older permissions than latest.
	isPending bool
	// isOwnerPending is set, together with isPending, while the kernel may have an older user or group than latest.
	isOwnerPending bool
	// discardTime is the last event that can make the kernel discard a reply and keep older permissions.
	discardTime time.Time
	// unrecalledReplyTime is the last reply without a timeout. No recall orders it before the next change.
	unrecalledReplyTime time.Time
	// acceptTime is the first reply with latest that no such event has overlapped so far, or zero.
	acceptTime  time.Time
	lastSetAttr forcedReply
}

// forcedReply is the reply to a SETATTR, which the kernel never discards.
type forcedReply struct {
	permissions          permissions
	startTime, replyTime time.Time
}

// coversState reports whether the reply has state.latest or later permissions.
func (forced forcedReply) coversState(state *permissionState) bool {
	return forced.permissions == state.latest && !forced.replyTime.Before(state.changeTime) || forced.startTime.After(state.changeTime)
}

func (state *permissionState) noteDiscard(now time.Time) {
	state.updatePending(now)
	state.discardTime, state.acceptTime = now, time.Time{}
}

func (state *permissionState) updatePending(now time.Time) {
	if state.isPending && !state.acceptTime.IsZero() && now.Sub(state.acceptTime) > replyProcessingTimeout {
		state.isPending, state.isOwnerPending = false, false
	}
}

func (state *permissionState) mayDiscard(reply *reply) bool {
	return state.isPending && reply.startTime.Sub(state.discardTime) < replyProcessingTimeout
}

// noteReply records the permissions of a reply. It reports false, and records nothing, if
// they differ from those of an overlapping reply, since either may be the older.
func (state *permissionState) noteReply(reply *reply, attributes *client.Attributes, now time.Time) bool {
	state.updatePending(now)
	// The kernel accepts a SETATTR always, but only when its caller runs. It can discard another reply before then.
	isForced := reply.opcode == fusedev.OpcodeSetAttr
	replied := permissions{attributes.Mode, attributes.UID, attributes.GID}
	if isForced {
		state.changeTime, state.lastSetAttr = now, forcedReply{replied, reply.startTime, now}
	}
	switch {
	case replied == state.latest:
	case state.latest == permissions{} && reply.opcode != fusedev.OpcodeGetAttr:
		// The reply introduces the inode to the kernel.
		state.latest = replied
	case !isForced && state.changeTime.After(reply.fetchTime):
		return false
	default:
		if !isForced && !state.latest.hasOwnerOf(replied) {
			state.isOwnerPending = true
		}
		state.latest, state.changeTime, state.isPending, state.acceptTime = replied, now, true, time.Time{}
		if state.unrecalledReplyTime.After(state.discardTime) {
			state.discardTime = state.unrecalledReplyTime
		}
	}
	if state.isPending && state.acceptTime.IsZero() && (isForced || !state.mayDiscard(reply)) {
		state.acceptTime = now
	}
	return true
}

// reloadPermissions precedes the reply to a GETATTR of user uid, and follows its grantAttributes.
func (cache *attributeCache) reloadPermissions(reply *reply, inode client.Inode, uid uint32) error {
	cache.mu.Lock()
	node := cache.nodes.useNode(inode, time.Now())
	state := &node.permissions
	isOwnerPending, mayDiscard, changeTime := state.isOwnerPending, state.mayDiscard(reply), state.changeTime
	cache.mu.Unlock()
	if !isOwnerPending && (!mayDiscard || isUnrestrictedRoot(uid, &threadinfo.Caller{ThreadID: reply.threadID})) ||
		cache.mayBeSupervisor(uid, reply.threadID) {
		return nil
	}
	node.reloads.RLock()
	defer node.reloads.RUnlock()
	cache.metrics.countNotification("permissions")
	cache.reloadCount.Add(1)
	err := cache.kernel.ReloadPermissions(supervisor.Target{NodeID: cache.getNodeID(inode), ThreadID: reply.threadID, Path: cache.getPath(inode)})
	cache.reloadCount.Add(-1)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if err == nil && state.changeTime.Equal(changeTime) {
		state.isOwnerPending = false
	}
	return err
}

// requireCurrentPermissions precedes the reply to a GETATTR. No request repeats the check of a path search,
// so the kernel must walk the path again if it may keep older permissions of a directory.
func (handler *handler) requireCurrentPermissions(header *fuse.InHeader, identity client.Inode, isDirectory bool) error {
	cache := handler.cache
	getState := func() permissionState {
		cache.mu.Lock()
		defer cache.mu.Unlock()
		return cache.nodes.useNode(identity, time.Now()).permissions
	}
	repliedState := getState()
	err := cache.attributes.reloadPermissions(&handler.reply, identity, header.Uid)
	if err == nil {
		return nil
	}
	handler.logger.Warn("cannot reload the kernel's permissions", "inode", identity, "error", err)
	state := getState()
	if !isDirectory || !state.mayDiscard(&handler.reply) || isUnrestrictedRoot(header.Uid, &handler.caller) {
		return nil
	}
	// The retry must start after the events that can discard its reply.
	time.Sleep(replyProcessingTimeout)
	// A SETATTR with these permissions or later ones stores them as a reload would. A call on a descriptor has no retry.
	if forced := getState().lastSetAttr; forced.coversState(&repliedState) {
		time.Sleep(time.Until(forced.replyTime.Add(replyProcessingTimeout)))
		return nil
	}
	cache.names.recordKernelRetry(header.Pid)
	return syscall.ESTALE
}

// mayBeSupervisor reports whether a request may be part of a reload, which must not wait for another one.
// The supervisor is the daemon's parent. If it is unprivileged, fusermount3 has determined the namespace of threadID.
func (cache *attributeCache) mayBeSupervisor(uid, threadID uint32) bool {
	return uid == cache.ownUID && uid != 0 && cache.reloadCount.Load() > 0 || isSupervisorThread(threadID)
}

func isSupervisorThread(threadID uint32) bool {
	return unix.Tgkill(unix.Getppid(), int(threadID), 0) == nil
}

// waitForReloads precedes the reply to a direct write, which would make the kernel discard the reloaded permissions.
// Other writes hold page locks, for which a reload can wait.
func (node *node) waitForReloads() {
	node.reloads.Lock()
	defer node.reloads.Unlock()
}

// checkOpen repeats the kernel's permission check if that may have used older permissions.
func (handler *handler) checkOpen(input *fuse.OpenIn, inode client.Inode) error {
	latest, isPending := handler.cache.attributes.getPermissions(inode)
	if !isPending {
		return nil
	}
	caller, isRestricted := handler.readCaller(&input.InHeader)
	if !isRestricted || len(caller.ApprovedInodes) > 0 {
		return nil
	}
	access := posix.GetOpenAccess(int(input.Flags))
	if input.Flags&openExecuteFlag != 0 {
		access = access&^posix.AccessRead | posix.AccessExecute
	} else if access&posix.AccessRead != 0 && handler.caller.HasCapability(unix.CAP_DAC_READ_SEARCH) {
		access &^= posix.AccessRead
	}
	if !posix.HasAccess(&metapb.Attributes{Mode: latest.mode, Uid: latest.uid}, caller.UID, slices.Contains(caller.Groups, latest.gid), access) {
		return syscall.EACCES
	}
	return nil
}

func (cache *attributeCache) getPermissions(inode client.Inode) (latest permissions, isPending bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if node := cache.nodes.active[inode]; node != nil {
		return node.permissions.latest, node.permissions.isPending
	}
	return cache.nodes.retired[inode].permissions, false
}
