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
//
// No notification sets attributes, so it makes the kernel ask. Neither descriptor is flushed when a child process closes it.
func (mount *kernelMount) reloadPermissions(nodeID uint64) error {
	root, err := unix.Open(mount.path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	if status, err := getPermissions(root, unix.AT_STATX_DONT_SYNC); err != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != mount.deviceNumber {
		return unix.EXDEV
	}
	handle, _ := binary.Append(nil, binary.NativeEndian, [3]uint32{uint32(nodeID >> 32), uint32(nodeID)}) // Fails only for types without a fixed size.
	node, err := unix.OpenByHandleAt(root, unix.NewFileHandle(fuseHandleType, handle), unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(node)
	for range maxReloadCount {
		replied, err := getPermissions(node, unix.AT_STATX_FORCE_SYNC)
		if err != nil {
			return err
		}
		stored, err := getPermissions(node, unix.AT_STATX_DONT_SYNC)
		if err != nil || stored.Mode == replied.Mode && stored.Uid == replied.Uid && stored.Gid == replied.Gid {
			return err
		}
	}
	return unix.EAGAIN
}

func getPermissions(descriptor, flags int) (status unix.Statx_t, err error) {
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|flags, unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID, &status)
	return status, err
}
