package mount

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
)

// permissionOnlySyscalls return no attributes, so their GETATTR of a directory is a permission check.
// None of the numbers is that of a stat call of 32-bit programs.
var permissionOnlySyscalls = []int{
	unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT, unix.SYS_SYMLINKAT,
}

// getRequestedAttributes answers a thread's GETATTR. The times of a directory under frequent writes have
// no lease, so every path through it would cost a request, although a walk reads only its permissions.
func (handler *handler) getRequestedAttributes(identity client.Inode) (client.Attributes, error) {
	if inode := handler.aliases.GetInode(identity); handler.inodes.LacksTimes(inode) && handler.isCheckingPermissions() {
		return handler.inodes.GetPermissions(handler.ctx, inode)
	}
	return handler.refreshFile(identity)
}

// isForRead reports whether the request names a descriptor, which Linux does for a regular file before a read or a seek, and never for stat.
func isForRead(input *fuse.GetAttrIn) bool { return input.Flags()&fuse.FUSE_GETATTR_FH != 0 }

// isCheckingPermissions reports whether the caller is known to wait for a directory's GETATTR that returns no attributes
// to the program. The request does not say so, and in a stat call only the kernel stack tells the walk from its end.
func (handler *handler) isCheckingPermissions() bool {
	// This also waits until the thread sleeps. The stack of a running thread is unreliable.
	call := handler.caller.GetSystemCall()
	return call.IsKnown &&
		(slices.Contains(permissionOnlySyscalls, call.Number) || isPermissionStack(handler.caller.ReadStack()))
}

// isPermissionStack interprets /proc/PID/stack, which needs CAP_SYS_ADMIN. The kernel calls both functions through pointers, so neither is inlined.
func isPermissionStack(stack string) bool {
	return strings.Contains(stack, " fuse_permission+") && !strings.Contains(stack, " fuse_getattr+")
}
