package supervisor

import (
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// MoveEntryFlags marks the rename of MoveEntry. The kernel leaves this flag to the file system, and
// no daemon passes it to a shard, not even one that gets the request from another supervisor than its own.
const MoveEntryFlags = unix.RENAME_WHITEOUT

// MoveEntry makes the kernel move its entry of the directory nodeID to name in parentID. Unlike a lookup, it waits for the rename lock.
// The supervisor calls rename for that, which the daemon must answer without a change of the volume. It needs CAP_DAC_READ_SEARCH.
func (link *Link) MoveEntry(nodeID, parentID uint64, name string) error {
	return link.callSupervisor(messageHeader{Kind: kindMoveEntry, NodeID: nodeID, ParentID: parentID}, name)
}

func (mount *kernelMount) moveEntry(nodeID, parentID uint64, name string) error {
	return mount.runWithoutDevice(func() error {
		directory, err := mount.openByHandle(encodeHandle(nodeID))
		if err != nil {
			return err
		}
		defer unix.Close(directory)
		newParent, err := mount.openByHandle(encodeHandle(parentID))
		if err != nil {
			return err
		}
		defer unix.Close(newParent)
		oldParent, err := unix.Openat(directory, "..", unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(oldParent)
		if !mount.containsFile(oldParent) {
			return unix.EXDEV
		}
		if mount.hasHandle(oldParent, encodeHandle(parentID)) {
			// A lookup moves an entry within its parent without a lock.
			return nil
		}
		// The name of an invalidated entry ends in " (deleted)". Its lookup moves the entry there first.
		oldPath, err := os.Readlink(fmt.Sprintf("/proc/thread-self/fd/%d", directory))
		if err != nil {
			return err
		}
		return unix.Renameat2(oldParent, path.Base(oldPath), newParent, name, MoveEntryFlags)
	})
}
