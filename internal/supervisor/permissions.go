package supervisor

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

const (
	// fuseHandleType is FILEID_INO64_GEN. Such a handle holds the halves of a node ID and a generation.
	fuseHandleType = 0x81
	// maxReloadCount bounds the replies that the kernel may discard in one reloadPermissions.
	maxReloadCount = 16
)

// reloadPermissions returns when the kernel has stored a mode and an owner that a node had during the call.
// It needs CAP_DAC_READ_SEARCH, and fails with EAGAIN if the kernel keeps discarding the daemon's replies.
func (mount *kernelMount) reloadPermissions(nodeID uint64) error {
	node, err := mount.openNode(nodeID)
	if err != nil {
		return err
	}
	defer unix.Close(node)
	for range maxReloadCount {
		replied, err := getAttributes(node, unix.AT_STATX_FORCE_SYNC)
		if err != nil {
			return err
		}
		stored, err := getAttributes(node, unix.AT_STATX_DONT_SYNC)
		if err != nil || stored.Mode == replied.Mode && stored.Uid == replied.Uid && stored.Gid == replied.Gid {
			return err
		}
	}
	return unix.EAGAIN
}

// reloadSize makes the kernel ask for the attributes of a node, and returns the size that it has stored afterwards.
func (mount *kernelMount) reloadSize(nodeID uint64) (uint64, error) {
	node, err := mount.openNode(nodeID)
	if err != nil {
		return 0, err
	}
	defer unix.Close(node)
	if _, err := getAttributes(node, unix.AT_STATX_FORCE_SYNC); err != nil {
		return 0, err
	}
	stored, err := getAttributes(node, unix.AT_STATX_DONT_SYNC)
	return stored.Size, err
}

// openNode returns an O_PATH descriptor through which to make the kernel ask for attributes, which no notification sets.
// Neither it nor that of the root is flushed when a child process closes it.
func (mount *kernelMount) openNode(nodeID uint64) (int, error) {
	root, err := unix.Open(mount.path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	if status, err := getAttributes(root, unix.AT_STATX_DONT_SYNC); err != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != mount.deviceNumber {
		return 0, unix.EXDEV
	}
	handle, _ := binary.Append(nil, binary.NativeEndian, [3]uint32{uint32(nodeID >> 32), uint32(nodeID)}) // Fails only for types without a fixed size.
	return unix.OpenByHandleAt(root, unix.NewFileHandle(fuseHandleType, handle), unix.O_PATH|unix.O_CLOEXEC)
}

func getAttributes(descriptor, flags int) (status unix.Statx_t, err error) {
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|flags, unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID|unix.STATX_SIZE, &status)
	return status, err
}
