package supervisor

import (
	"math"

	"golang.org/x/sys/unix"
)

// EndOffset follows the last entry of a listing. The daemon answers a read from it without I/O.
const EndOffset = math.MaxInt64

// probeSharedLock returns nil if no thread held the lock of a directory exclusively at some time during the call.
// onBlocked is called if it waits for a lock.
func (mount *kernelMount) probeSharedLock(target Target, onBlocked func()) error {
	return mount.runOnInode(target, onBlocked, func(descriptor int) error {
		return runWatched(onBlocked, func() error { return readAtEndOffset(descriptor) })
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
