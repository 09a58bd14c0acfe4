package mount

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

// threadStatus is the content of /proc/PID/status, for what FUSE requests do not say about their caller.
type threadStatus string

// readThreadStatus returns an empty status for a thread outside the daemon's PID namespace.
func readThreadStatus(threadID uint32) threadStatus {
	return threadStatus(readThreadFile(threadID, "status"))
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

// schedulingState is what the scheduler says of one thread. It is the zero value for one that has exited.
type schedulingState struct {
	// isHidden is set, and nothing else, if the thread exists and /proc does not show it.
	isHidden   bool
	isRunnable bool
	// cpuTicks is its user and system time, in ticks of 10 ms.
	cpuTicks uint64
}

func readSchedulingState(threadID uint32) schedulingState {
	stat, err := readThreadStat(threadID)
	if err != nil {
		return schedulingState{isHidden: !errors.Is(syscall.Kill(int(threadID), 0), syscall.ESRCH)}
	}
	return schedulingState{isRunnable: stat.State == "R", cpuTicks: uint64(stat.UTime + stat.STime)}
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
func (status threadStatus) getField(name string) string {
	_, rest, _ := strings.Cut(string(status), "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// getPendingSignals returns the unblocked signals that are pending on the thread or its process.
func (status threadStatus) getPendingSignals() (signalSet, error) {
	var sets [3]signalSet
	for index, name := range [...]string{"SigPnd", "ShdPnd", "SigBlk"} {
		set, err := strconv.ParseUint(status.getField(name), 16, 64)
		if err != nil {
			return 0, fmt.Errorf("field %s of a thread status: %w", name, err)
		}
		sets[index] = signalSet(set)
	}
	return (sets[0] | sets[1]) &^ sets[2], nil
}

// getGroups returns the supplementary groups.
func (status threadStatus) getGroups() []uint32 {
	var groups []uint32
	for text := range strings.FieldsSeq(status.getField("Groups")) {
		if group, err := strconv.ParseUint(text, 10, 32); err == nil {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

// getCapabilities returns the effective capabilities.
func (status threadStatus) getCapabilities() (uint64, error) {
	return strconv.ParseUint(status.getField("CapEff"), 16, 64)
}

// hasCapability reports whether threadID, which has status, holds capability over every inode.
// Any user has all capabilities in a user namespace of their own.
func (status threadStatus) hasCapability(threadID uint32, capability uint) bool {
	capabilities, _ := status.getCapabilities()
	return capabilities&(1<<capability) != 0 && hasOwnIDMaps(threadID)
}
