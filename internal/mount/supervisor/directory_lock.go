package supervisor

import (
	"math"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// EndOffset follows the last entry of a listing. The daemon answers a read from it without I/O.
const EndOffset = math.MaxInt64

// probeSharedLock returns nil if no thread held the lock of a directory exclusively at some time during the call.
// onBlocked is called at most once, if it waits for a lock. path leads from the root to the directory, and is used only without CAP_DAC_READ_SEARCH.
func (mount *kernelMount) probeSharedLock(nodeID uint64, path string, onBlocked func()) error {
	return mount.runWithoutDevice(func() error {
		return runWatched(onBlocked, func() error {
			handle := encodeHandle(nodeID)
			descriptor, err := mount.openByHandle(handle)
			if err != nil && path != "" {
				descriptor, err = mount.openMatchingPath(filepath.Join(mount.path, path), handle)
			}
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			return readAtEndOffset(descriptor)
		})
	})
}

// readAtEndOffset makes iterate_dir take the shared lock of the directory behind an O_PATH descriptor.
func readAtEndOffset(descriptor int) error {
	directory, err := unix.Openat(descriptor, ".", unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	if _, err := unix.Seek(directory, EndOffset, unix.SEEK_SET); err != nil {
		return err
	}
	_, err = unix.Getdents(directory, make([]byte, unix.NAME_MAX))
	return err
}
