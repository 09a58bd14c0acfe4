package supervisor

import "golang.org/x/sys/unix"

// checkParent fails with ENOENT unless the kernel has the directory nodeID below parentID.
// It takes no directory lock and causes no lookup, but can cause a GETATTR of the root and of the directory.
func (mount *kernelMount) checkParent(nodeID, parentID uint64) error {
	return mount.runWithoutDevice(func() error {
		directory, err := mount.openByHandle(encodeHandle(nodeID))
		if err != nil {
			return err
		}
		defer unix.Close(directory)
		parent, err := unix.Openat(directory, "..", unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(parent)
		if !mount.hasHandle(parent, encodeHandle(parentID)) {
			return unix.ENOENT
		}
		return nil
	})
}
