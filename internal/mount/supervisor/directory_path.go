package supervisor

import (
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// checkDirectoryPath fails with ENOENT unless the kernel's path of nodeID is name below that of parentID.
// It takes no directory lock and causes no lookup.
func (mount *kernelMount) checkDirectoryPath(nodeID, parentID uint64, name string) error {
	return mount.runWithoutDevice(func() error {
		parentPath, err := mount.readDirectoryPath(parentID)
		if err != nil {
			return err
		}
		nodePath, err := mount.readDirectoryPath(nodeID)
		if err == nil && nodePath != path.Join(parentPath, name) {
			return unix.ENOENT
		}
		return err
	})
}

func (mount *kernelMount) readDirectoryPath(nodeID uint64) (string, error) {
	descriptor, err := mount.openByHandle(encodeHandle(nodeID))
	if err != nil {
		return "", err
	}
	defer unix.Close(descriptor)
	return os.Readlink(fmt.Sprintf("/proc/thread-self/fd/%d", descriptor))
}
