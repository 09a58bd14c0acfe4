package supervisor

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A thread that waits in a notification cannot be killed, and keeps the descriptors of its process open. If the daemon is dead too,
// no process answers the request for which it waits, and the kernel never ends the connection.

const (
	// abandonmentTimeout exceeds the time that a live supervisor leaves a mount without a daemon.
	abandonmentTimeout      = maxRestartDelay + 3*time.Second
	abandonmentPollInterval = 10 * time.Millisecond
)

// markServed takes a POSIX lock on the byte at the calling daemon's process ID, which ends with that daemon.
// The flock of the record lasts as long as any thread of the mount.
func (record *LockRecord) markServed() error {
	return unix.FcntlFlock(record.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(os.Getpid()), Len: 1})
}

// listDaemons returns the process IDs from startPID up to endPID, exclusive, whose lock of markServed exists.
func (record *LockRecord) listDaemons(startPID, endPID int) ([]int, error) {
	if startPID == endPID {
		return nil, nil
	}
	mark := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(startPID), Len: int64(endPID - startPID)}
	if err := unix.FcntlFlock(record.file.Fd(), unix.F_GETLK, &mark); err != nil || mark.Type == unix.F_UNLCK {
		return nil, err
	}
	pid := int(mark.Start)
	if mark.Len != 1 {
		return nil, fmt.Errorf("process %d has locked %d bytes of the lock record, expected 1", mark.Pid, mark.Len)
	}
	lower, lowerErr := record.listDaemons(startPID, pid)
	higher, higherErr := record.listDaemons(pid+1, endPID)
	return slices.Concat(lower, []int{pid}, higher), errors.Join(lowerErr, higherErr)
}

// staysAbandoned reports whether the mount has a thread, but no daemon, throughout abandonmentTimeout.
func (record *LockRecord) staysAbandoned() bool {
	for deadline := time.Now().Add(abandonmentTimeout); time.Now().Before(deadline); time.Sleep(abandonmentPollInterval) {
		mark := unix.Flock_t{Type: unix.F_WRLCK}
		if unix.FcntlFlock(record.file.Fd(), unix.F_GETLK, &mark) != nil || mark.Type != unix.F_UNLCK ||
			!errors.Is(unix.Flock(int(record.file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) {
			return false
		}
	}
	return true
}

// AbortAbandonedMount ends the connection of the mount at mountPoint if its killed supervisor keeps that open.
// The mount then counts for [IsDeadMount]. It sends no request. stateFile may be empty.
func AbortAbandonedMount(mountPoint, stateFile string) error {
	file, err := os.OpenFile(GetLockRecordPath(mountPoint, stateFile), os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil //nolint:nilerr // Without a record, no mount is known to be abandoned.
	}
	defer file.Close()
	record := &LockRecord{file}
	deviceNumber, isDescribed := record.describesMount(mountPoint)
	if !isDescribed || !record.staysAbandoned() {
		return nil
	}
	if err := abortConnection(mountPoint, deviceNumber); err != nil {
		return fmt.Errorf("abort the connection of the killed mount at %s: %w", mountPoint, err)
	}
	// The next mount inherits the session only once the last thread has exited.
	record.staysAbandoned()
	return nil
}

// describesMount reports whether the record belongs to this user and to the mount at mountPoint.
func (record *LockRecord) describesMount(mountPoint string) (deviceNumber uint64, isDescribed bool) {
	var recordStatus unix.Stat_t
	header, headerErr := record.readHeader()
	status, statusErr := getCachedStatus(mountPoint)
	err := errors.Join(headerErr, statusErr, unix.Fstat(int(record.file.Fd()), &recordStatus))
	return header.DeviceNumber, err == nil && int(recordStatus.Uid) == os.Geteuid() && unix.Mkdev(status.Dev_major, status.Dev_minor) == header.DeviceNumber
}

// AbortMount ends the connection of the mount at mountPoint, and leaves it there as a dead mount.
func AbortMount(mountPoint string) error {
	status, err := getCachedStatus(mountPoint)
	if err != nil {
		return err
	}
	if err := abortConnection(mountPoint, unix.Mkdev(status.Dev_major, status.Dev_minor)); err != nil {
		return fmt.Errorf("abort the connection of the mount at %s: %w", mountPoint, err)
	}
	return nil
}

func abortConnection(mountPoint string, deviceNumber uint64) error {
	// The descriptor keeps the mount busy, so it stays in place.
	root, err := unix.Open(mountPoint, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	if mount := (kernelMount{deviceNumber: deviceNumber}); !mount.containsFile(root) {
		return nil
	}
	switch err := unix.Unmount(mountPoint, unix.MNT_FORCE); {
	case errors.Is(err, unix.EBUSY):
		return nil
	case errors.Is(err, unix.EPERM):
		return os.WriteFile(fmt.Sprintf("/sys/fs/fuse/connections/%d/abort", unix.Minor(deviceNumber)), []byte("1"), 0)
	default:
		return err
	}
}
