package threadinfo

import (
	"errors"
	"strconv"
	"syscall"
)

// ProcessIdentity distinguishes the processes that have had one ID. startTicks is 0 if /proc does not show the process.
type ProcessIdentity struct {
	Id         uint32
	StartTicks uint64
}

// ReadProcessIdentity falls back to threadID if /proc does not show the thread.
func ReadProcessIdentity(threadID uint32) ProcessIdentity {
	process := ProcessIdentity{Id: threadID}
	if id, err := strconv.ParseUint(ReadStatus(threadID).getField("Tgid"), 10, 32); err == nil {
		process.Id = uint32(id)
	}
	if stat, err := readThreadStat(process.Id); err == nil {
		process.StartTicks = stat.Starttime
	}
	return process
}

// MayEqual is false only if the processes are known to differ.
func (process ProcessIdentity) MayEqual(other ProcessIdentity) bool {
	return process.Id == other.Id && (process.StartTicks == other.StartTicks || process.StartTicks == 0 || other.StartTicks == 0)
}

// HasExited is false if that is unknown, as for a caller without a process ID.
func (process ProcessIdentity) HasExited() bool {
	return process.Id != 0 && errors.Is(syscall.Kill(int(process.Id), 0), syscall.ESRCH)
}
