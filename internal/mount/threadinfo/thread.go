// Package threadinfo reads from /proc what FUSE requests do not say about their caller: its credentials, its system call,
// its signals and its scheduler state. The daemon reads a caller's state nowhere else.
package threadinfo

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
)

// Status is the content of /proc/PID/status, for what FUSE requests do not say about their caller.
type Status string

// ReadStatus returns an empty status for a thread outside the daemon's PID namespace.
func ReadStatus(threadID uint32) Status {
	return Status(readThreadFile(threadID, "status"))
}

// isProcOwn reports whether /proc belongs to the daemon's PID namespace. Otherwise its numbers name other threads.
var isProcOwn = sync.OnceValue(func() bool {
	self, _ := os.Readlink("/proc/self")
	return self == strconv.Itoa(os.Getpid())
})

// readThreadFile returns "" if the file cannot be read.
func readThreadFile(threadID uint32, name string) string {
	if threadID == 0 || !isProcOwn() {
		return ""
	}
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", threadID, name))
	return string(content)
}

// SchedulingState is what the scheduler says of one thread. It is the zero value for one that has exited.
type SchedulingState struct {
	// IsHidden is set, and nothing else, if the thread exists and /proc does not show it.
	IsHidden   bool
	IsRunnable bool
	// IsUninterruptible is the state D, as in a wait for the lock of a page.
	IsUninterruptible bool
	// CPUTicks is its user and system time, in ticks of 10 ms.
	CPUTicks uint64
}

// ReadSchedulingState does not wait for the thread.
func ReadSchedulingState(threadID uint32) SchedulingState {
	stat, err := readThreadStat(threadID)
	if err != nil {
		return SchedulingState{IsHidden: !errors.Is(syscall.Kill(int(threadID), 0), syscall.ESRCH)}
	}
	return SchedulingState{IsRunnable: stat.State == "R", IsUninterruptible: stat.State == "D", CPUTicks: uint64(stat.UTime + stat.STime)}
}

var openProc = sync.OnceValues(procfs.NewDefaultFS)

// readThreadStat reads the thread's own entry: /proc/TID/stat has the times of the whole process.
func readThreadStat(threadID uint32) (procfs.ProcStat, error) {
	proc, err := openProc()
	if err != nil || !isProcOwn() {
		return procfs.ProcStat{}, os.ErrNotExist
	}
	thread, err := proc.Thread(int(threadID), int(threadID))
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return thread.Stat()
}

// getField is not misled by the name of the thread, in which the kernel escapes newlines.
func (status Status) getField(name string) string {
	_, rest, _ := strings.Cut(string(status), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// GetPendingSignals returns the unblocked signals that are pending on the thread or its process.
func (status Status) GetPendingSignals() (SignalSet, error) {
	var sets [3]SignalSet
	for index, name := range [...]string{"SigPnd", "ShdPnd", "SigBlk"} {
		set, err := strconv.ParseUint(status.getField(name), 16, 64)
		if err != nil {
			return 0, fmt.Errorf("field %s of a thread status: %w", name, err)
		}
		sets[index] = SignalSet(set)
	}
	return (sets[0] | sets[1]) &^ sets[2], nil
}

// GetGroups returns the supplementary groups.
func (status Status) GetGroups() []uint32 {
	var groups []uint32
	for text := range strings.FieldsSeq(status.getField("Groups")) {
		if group, err := strconv.ParseUint(text, 10, 32); err == nil {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

// GetCapabilities returns the effective capabilities.
func (status Status) GetCapabilities() (uint64, error) {
	return strconv.ParseUint(status.getField("CapEff"), 16, 64)
}

// SignalSet has bit n-1 set for signal n, as in /proc/PID/status.
type SignalSet uint64

// ReadStack returns the kernel stack of a thread, or "" without CAP_SYS_ADMIN. That of a running thread is unreliable.
func ReadStack(threadID uint32) string { return readThreadFile(threadID, "stack") }

// IsFirstLookupStack reports whether a thread with the kernel stack waits for a LOOKUP that revalidates no entry.
func IsFirstLookupStack(stack string) bool { return strings.Contains(stack, " fuse_lookup+") }
