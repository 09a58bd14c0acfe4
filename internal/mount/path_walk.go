package mount

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

// timelessCalls return no attributes, so their GETATTR of a directory is a permission check.
// None of the numbers is that of a stat call of 32-bit programs.
var timelessCalls = []int{
	unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT, unix.SYS_SYMLINKAT,
}

// getRequestedAttributes answers a thread's GETATTR. The times of a directory under frequent writes have
// no lease, so every path through it would cost a request, although a walk reads only its permissions.
func (handler *handler) getRequestedAttributes(identity client.Inode, threadID uint32) (client.Attributes, error) {
	if attributes, isLeased := handler.inodes.GetLeasedPermissions(identity); isLeased {
		if call := readSystemCall(threadID); call.isKnown && slices.Contains(timelessCalls, call.number) {
			return attributes, nil
		}
	}
	return handler.refreshFile(identity)
}
