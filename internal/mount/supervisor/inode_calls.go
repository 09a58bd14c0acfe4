package supervisor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// No notification sets the attributes of an inode, reads its size or takes its lock, so the supervisor makes system calls on it.

const (
	// fuseHandleType is FILEID_INO64_GEN. Such a handle holds the halves of a node ID and a generation.
	fuseHandleType = 0x81
	// maxReloadCount bounds the replies that the kernel may discard in one reloadPermissions.
	maxReloadCount = 16
	// unsupportedXattr is in the one namespace for which the kernel checks no permission, and which the daemon refuses.
	unsupportedXattr = "system.kivo"
)

// ErrLargerSize reports that the kernel's size of an inode exceeds a limit.
const ErrLargerSize = unix.EFBIG

// Target names an inode of the kernel.
type Target struct {
	NodeID uint64
	// ThreadID is a thread that has the inode open, or 0. Path leads from the root of the mount to the inode, or is "".
	// Without either, a call needs CAP_DAC_READ_SEARCH.
	ThreadID uint32
	Path     string
}

// runOnInode passes call an O_PATH descriptor, which is not flushed when a child process closes it.
// onBlocked is called at most once, if the walk of target.Path waits for a lock, whose holder may wait for the call.
func (mount *kernelMount) runOnInode(target Target, onBlocked func(), call func(descriptor int) error) error {
	return mount.runWithoutDevice(func() error {
		handle := encodeHandle(target.NodeID)
		descriptor, err := mount.openByHandle(handle)
		if err != nil && target.Path != "" {
			err = runWatched(onBlocked, func() (err error) {
				descriptor, err = mount.openByPath(target.Path, handle)
				return err
			})
		}
		if err != nil && target.ThreadID != 0 {
			descriptor, err = mount.openThroughThread(target.ThreadID, handle)
		}
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		return call(descriptor)
	})
}

func encodeHandle(nodeID uint64) []byte {
	handle, _ := binary.Append(nil, binary.NativeEndian, [3]uint32{uint32(nodeID >> 32), uint32(nodeID)}) // Fails only for types without a fixed size.
	return handle
}

func (mount *kernelMount) openByHandle(handle []byte) (int, error) {
	root, err := unix.Open(mount.path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	if !mount.containsFile(root) {
		return 0, unix.EXDEV
	}
	return unix.OpenByHandleAt(root, unix.NewFileHandle(fuseHandleType, handle), unix.O_PATH|unix.O_CLOEXEC)
}

// openThroughThread needs no privilege for a thread of the supervisor's own user.
func (mount *kernelMount) openThroughThread(threadID uint32, handle []byte) (int, error) {
	directory := fmt.Sprintf("/proc/%d/fd/", threadID)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		if descriptor, err := unix.Open(directory+entry.Name(), unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
			if mount.hasHandle(descriptor, handle) {
				return descriptor, nil
			}
			_ = unix.Close(descriptor)
		}
	}
	return 0, unix.EBADF
}

// openByPath stays inside the mount, and fails with EBADF if path leads to an inode that does not have handle.
func (mount *kernelMount) openByPath(path string, handle []byte) (int, error) {
	root, err := unix.Open(mount.path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV}
	descriptor, err := unix.Openat2(root, path, &how)
	if err == nil && !mount.hasHandle(descriptor, handle) {
		_ = unix.Close(descriptor)
		return 0, unix.EBADF
	}
	return descriptor, err
}

func (mount *kernelMount) hasHandle(descriptor int, handle []byte) bool {
	if !mount.containsFile(descriptor) {
		return false
	}
	actual, _, err := unix.NameToHandleAt(descriptor, "", unix.AT_EMPTY_PATH)
	return err == nil && bytes.Equal(actual.Bytes(), handle)
}

func (mount *kernelMount) containsFile(descriptor int) bool {
	status, err := getStatus(descriptor, unix.AT_STATX_DONT_SYNC)
	return err == nil && unix.Mkdev(status.Dev_major, status.Dev_minor) == mount.deviceNumber
}

// reloadPermissions returns when the kernel has stored a mode and an owner that the inode had during the call.
// It fails with EAGAIN if the kernel keeps discarding the daemon's replies.
func reloadPermissions(descriptor int) error {
	for range maxReloadCount {
		replied, err := getStatus(descriptor, unix.AT_STATX_FORCE_SYNC)
		if err != nil {
			return err
		}
		stored, err := getStatus(descriptor, unix.AT_STATX_DONT_SYNC)
		if err != nil || stored.Mode == replied.Mode && stored.Uid == replied.Uid && stored.Gid == replied.Gid {
			return err
		}
	}
	return unix.EAGAIN
}

func reloadAttributes(descriptor int) error {
	_, err := getStatus(descriptor, unix.AT_STATX_FORCE_SYNC)
	return err
}

func checkSize(descriptor int, limit uint64) error {
	stored, err := getStatus(descriptor, unix.AT_STATX_DONT_SYNC)
	if err == nil && stored.Size > limit {
		return ErrLargerSize
	}
	return err
}

// waitForInodeLock makes a call that takes the lock and then fails. No such call accepts an O_PATH descriptor.
func waitForInodeLock(descriptor int) error {
	if err := unix.Removexattr(fmt.Sprintf("/proc/thread-self/fd/%d", descriptor), unsupportedXattr); !errors.Is(err, unix.ENOTSUP) {
		return err
	}
	return nil
}

func getStatus(descriptor, flags int) (status unix.Statx_t, err error) {
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|flags, unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID|unix.STATX_SIZE, &status)
	return status, err
}
