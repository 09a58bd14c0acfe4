package supervisor

import "golang.org/x/sys/unix"

// WalkPath makes the kernel look up each name of target.Path, which moves the entries of the directories that it has elsewhere.
// It fails with EBADF if the path leads to another node than target.NodeID, and with EXDEV at a mount point.
// Unless waitsForLocks, it fails with EBUSY as soon as the walk waits for the lock of a directory; the walk then completes later.
func (link *Link) WalkPath(target Target, waitsForLocks bool) error {
	var size uint64
	if waitsForLocks {
		size = blockingWalkSize
	}
	return link.callOnInode(kindWalkPath, target, size)
}

// blockingWalkSize is messageHeader.Size of a walk that waits for locks.
const blockingWalkSize = 1

func (mount *kernelMount) walkPath(target Target, onBlocked func()) error {
	return mount.runWithoutDevice(func() error {
		return runWatched(onBlocked, func() error {
			descriptor, err := mount.openByPath(target.Path, encodeHandle(target.NodeID))
			if err != nil {
				return err
			}
			return unix.Close(descriptor)
		})
	})
}

func (daemon *daemonProcess) walkPath(request message) {
	daemon.runNotification(request.ID, daemon.walkSlots, func() error {
		return daemon.supervisor.mount.walkPath(request.getTarget(), func() {
			if request.Size != blockingWalkSize {
				daemon.sendResult(request.ID, unix.EBUSY)
			}
		})
	})
}

// GetDeviceNumber returns st_dev of the mount.
func (table *HandleTable) GetDeviceNumber() uint64 { return table.layout.resume.deviceNumber }
