package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// processIDBits holds every process ID up to PID_MAX_LIMIT.
	processIDBits = 22
	// exitingFlags is PF_EXITING | PF_SIGNALED.
	exitingFlags = 0x4 | 0x400
)

// mutatingSyscalls are those in which a process of a mount takes a request, fails one, or changes the lock record or the state file.
var mutatingSyscalls = []int{unix.SYS_READV, unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}

// processIdentity combines a process ID with the start time of the process, because IDs are reused. No process has identity 0.
type processIdentity uint64

// taskStatus is part of the stat file of a thread.
type taskStatus struct {
	state      string
	startTicks uint64
	// isExiting is set once the thread will not return to user space.
	isExiting bool
}

// readTaskStatus parses directory/stat. The error matches fs.ErrNotExist if the thread has been reaped.
func readTaskStatus(directory string) (taskStatus, error) {
	data, err := os.ReadFile(directory + "/stat")
	if errors.Is(err, unix.ESRCH) {
		return taskStatus{}, fs.ErrNotExist
	} else if err != nil {
		return taskStatus{}, err
	}
	// The indexes are the field numbers of proc_pid_stat(5), minus 3.
	const stateIndex, flagsIndex, startTimeIndex, signalIndex = 0, 6, 19, 28
	fields := strings.Fields(string(data[strings.LastIndexByte(string(data), ')')+1:]))
	if len(fields) <= signalIndex {
		return taskStatus{}, fmt.Errorf("%s/stat has %d fields after the name, expected more than %d", directory, len(fields), signalIndex)
	}
	flags, flagsErr := strconv.ParseUint(fields[flagsIndex], 10, 64)
	startTicks, startErr := strconv.ParseUint(fields[startTimeIndex], 10, 64)
	pendingSignals, signalErr := strconv.ParseUint(fields[signalIndex], 10, 64)
	isExiting := flags&exitingFlags != 0 || pendingSignals&(1<<(unix.SIGKILL-1)) != 0
	return taskStatus{state: fields[stateIndex], startTicks: startTicks, isExiting: isExiting}, errors.Join(flagsErr, startErr, signalErr)
}

func getProcessDirectory(pid int) string { return "/proc/" + strconv.Itoa(pid) }

func identifyProcess(pid int) (processIdentity, error) {
	status, err := readTaskStatus(getProcessDirectory(pid))
	if err != nil {
		return 0, fmt.Errorf("identify process %d: %w", pid, err)
	}
	return processIdentity(status.startTicks<<processIDBits | uint64(pid)), nil
}

func (identity processIdentity) getPID() int { return int(identity & (1<<processIDBits - 1)) }

// readStatus returns the status of the main thread. The error matches fs.ErrNotExist if the process has been reaped.
func (identity processIdentity) readStatus() (taskStatus, error) {
	status, err := readTaskStatus(getProcessDirectory(identity.getPID()))
	if err == nil && status.startTicks != uint64(identity>>processIDBits) {
		return status, fs.ErrNotExist
	}
	return status, err
}

// isTerminated reports whether the process is known to have exited or been killed. Unlike
// a pidfd, it does not wait for threads that are blocked in the kernel behind a request.
func (identity processIdentity) isTerminated() bool {
	status, err := identity.readStatus()
	return errors.Is(err, fs.ErrNotExist) || err == nil && status.isExiting
}

// isHalted reports whether the process is terminated, and no remaining thread can change the state of the mount.
// Such threads wait for a request, so they exit only after a successor has answered it.
func (identity processIdentity) isHalted() bool {
	if status, err := identity.readStatus(); err != nil || !status.isExiting {
		return errors.Is(err, fs.ErrNotExist)
	}
	directory := getProcessDirectory(identity.getPID()) + "/task/"
	threads, err := os.ReadDir(directory)
	return err == nil && !slices.ContainsFunc(threads, func(thread os.DirEntry) bool { return !isThreadHalted(directory + thread.Name()) })
}

func isThreadHalted(directory string) bool {
	status, err := readTaskStatus(directory)
	if err != nil || status.state != "D" {
		return errors.Is(err, fs.ErrNotExist) || status.state == "Z"
	}
	number, err := readSyscallNumber(directory)
	return err == nil && !slices.Contains(mutatingSyscalls, number)
}

// readSyscallNumber returns the system call in which the thread at directory sleeps, or -1 if it sleeps elsewhere.
// The error matches strconv.ErrSyntax if the thread is running.
func readSyscallNumber(directory string) (int, error) {
	call, err := os.ReadFile(directory + "/syscall")
	if err != nil {
		return 0, err
	}
	field, _, _ := strings.Cut(string(call), " ")
	return strconv.Atoi(field)
}

// openPIDFD returns a non-blocking pidfd of the process.
func (identity processIdentity) openPIDFD() (int, error) {
	pidfd, err := unix.PidfdOpen(identity.getPID(), unix.PIDFD_NONBLOCK)
	if err != nil {
		return 0, fmt.Errorf("pidfd_open of process %d: %w", identity.getPID(), err)
	}
	if _, err := identity.readStatus(); err != nil {
		return 0, errors.Join(fmt.Errorf("process %d: %w", identity.getPID(), err), unix.Close(pidfd))
	}
	return pidfd, nil
}

// sendSignal has no effect if the process has been reaped.
func (identity processIdentity) sendSignal(signal unix.Signal) {
	if pidfd, err := identity.openPIDFD(); err == nil {
		_ = unix.PidfdSendSignal(pidfd, signal, nil, 0)
		_ = unix.Close(pidfd)
	}
}
