package mount

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/process/wait"
)

// The kernel refreshes an inode before it checks access. It does not before it checks the owner, in setattr_prepare
// and check_sticky. The shards repeat what it allows, but a denial sends no request. So the LOOKUP of such a call
// must carry the current owner, and a name is cached only while its inode is leased; see [kernelCache].

// refreshingCalls send a GETATTR for attributes without a timeout before they use them.
// None of the numbers is that of a 32-bit call that checks an owner.
var refreshingCalls = []int{unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FACCESSAT2}

// mayCheckCachedOwner reports whether the attributes in the reply to a LOOKUP may decide its caller's permission.
func (handler *handler) mayCheckCachedOwner(header *fuse.InHeader) bool {
	if isUnrestrictedRoot(header.Uid, &handler.caller) {
		return false
	}
	call := handler.caller.GetSystemCall()
	return !call.IsKnown || !slices.Contains(refreshingCalls, call.Number)
}

// reloadOwner precedes the reply to a LOOKUP, whose attributes the kernel may discard; see [permissionState].
func (handler *handler) reloadOwner(header *fuse.InHeader, identity client.Inode) {
	if _, isPending := handler.cache.attributes.getPermissions(identity); isPending && handler.mayCheckCachedOwner(header) {
		// This fails if the kernel has evicted the inode, and then accepts the reply, or if an unprivileged mount cannot reach it.
		_ = handler.cache.attributes.reloadPermissions(&handler.reply, identity, header.Uid)
	}
}

// replaceOwner makes the kernel reload a watched file whose owner has become uid and gid, because fchmod, fchown and futimens
// check its copy. The reload waits for the recalls of other mounts, which may wait in this function too, so the wait is bounded.
func (cache *attributeCache) replaceOwner(inode client.Inode, uid, gid uint32) {
	const reloadTimeout = 300 * time.Millisecond
	if latest, _ := cache.getPermissions(inode); latest == (permissions{}) || latest.hasOwnerOf(permissions{uid: uid, gid: gid}) {
		return
	}
	reloaded := make(chan struct{})
	go func() {
		defer close(reloaded)
		cache.reloadCount.Add(1)
		defer cache.reloadCount.Add(-1)
		_ = cache.kernel.ReloadPermissions(supervisor.Target{NodeID: cache.getNodeID(inode)}) // After an error, the next GETATTR reloads it.
	}()
	wait.UntilClosed(reloaded, reloadTimeout)
}
