package supervisor

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"github.com/moby/sys/mountinfo"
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

// NodeDirectoryPrefix starts the name of a directory in the root that only the supervisor's lookups find.
// Its entries are the open regular files, named by their decimal node IDs.
const NodeDirectoryPrefix = ".kivo-nodes-"

// nodeDirectoryName is random, because the kernel's entry hides a file of that name from all users.
var nodeDirectoryName = NodeDirectoryPrefix + rand.Text()

// ErrLargerSize reports that the kernel's size of an inode exceeds a limit.
const ErrLargerSize = unix.EFBIG

// Target names an inode of the kernel.
type Target struct {
	NodeID uint64
	// ThreadID is a thread that has the inode open, or 0. Path leads from the root of the mount to the inode, or is "".
	// Without either, a call needs CAP_DAC_READ_SEARCH, unless the inode is an open regular file.
	ThreadID uint32
	Path     string
}

// runOnInode passes call an O_PATH descriptor, which is not flushed when a child process closes it.
// onBlocked is called if the walk of a path waits for a lock, whose holder may wait for the call.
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
			err = runWatched(onBlocked, func() (err error) {
				descriptor, err = mount.openByPath(fmt.Sprintf("%s/%d", nodeDirectoryName, target.NodeID), handle)
				return err
			})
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

// openRoot also finds a mount that has moved, by a rename of an ancestor or by mount --move.
func (mount *kernelMount) openRoot(flags int) (int, error) {
	openPath := func(path string) (int, error) {
		root, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
		if err == nil && !mount.containsFile(root) {
			_ = unix.Close(root)
			return 0, unix.EXDEV
		}
		return root, err
	}
	root, err := openPath(mount.path)
	if err == nil {
		return root, nil
	}
	mounts, _ := mountinfo.GetMounts(nil) // The first error says more.
	for _, info := range mounts {
		if info.Root == "/" && unix.Mkdev(uint32(info.Major), uint32(info.Minor)) == mount.deviceNumber {
			if root, err = openPath(info.Mountpoint); err == nil {
				break
			}
		}
	}
	return root, err
}

func (mount *kernelMount) openByHandle(handle []byte) (int, error) {
	root, err := mount.openRoot(unix.O_DIRECTORY)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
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
	root, err := mount.openRoot(unix.O_PATH)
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

// reloadPermissions returns when the kernel has stored a mode and an owner that the inode had during the call, and no false link count of 0.
// It fails with EAGAIN if the kernel keeps discarding the daemon's replies.
func reloadPermissions(descriptor int) error {
	for range maxReloadCount {
		replied, err := getStatus(descriptor, unix.AT_STATX_FORCE_SYNC)
		if err != nil {
			return err
		}
		stored, err := getStatus(descriptor, unix.AT_STATX_DONT_SYNC)
		if err != nil || stored.Mode == replied.Mode && stored.Uid == replied.Uid && stored.Gid == replied.Gid && (stored.Nlink != 0 || replied.Nlink == 0) {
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

// runOnOpenFile passes call a readable descriptor of the inode behind an O_PATH descriptor.
func runOnOpenFile(descriptor int, call func(file int) error) error {
	file, err := unix.Open(fmt.Sprintf("/proc/thread-self/fd/%d", descriptor), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	return call(file)
}

func getStatus(descriptor, flags int) (status unix.Statx_t, err error) {
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|flags, unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID|unix.STATX_SIZE|unix.STATX_NLINK, &status)
	return status, err
}
