package devcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout  = 10 * time.Second
	pollInterval = 10 * time.Millisecond
	pidSuffix    = ".pid"
)

// process is a child that leads its own process group.
type process struct {
	name    string
	logPath string
	handle  *os.Process
	exited  chan struct{}
}

// startProcess runs kivo with arguments, and records its PID for killOrphans.
func startProcess(directory, executable, name string, arguments ...string) (*process, error) {
	logFile, err := OpenLog(directory, name)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	child := &process{name: name, logPath: logFile.Name(), handle: command.Process, exited: make(chan struct{})}
	pidPath := getRunPath(directory, name+pidSuffix)
	stat, err := readProcessStat(child.handle.Pid)
	if err == nil {
		err = os.WriteFile(pidPath, fmt.Appendf(nil, "%d %d\n", stat.PID, stat.Starttime), 0o644)
	}
	go func() {
		result := command.Wait()
		slog.Info("process exited", "name", name, "error", result)
		os.Remove(pidPath)
		close(child.exited)
	}()
	if err != nil {
		child.kill()
		return nil, err
	}
	return child, nil
}

// isRunning is false for a nil process.
func (child *process) isRunning() bool {
	if child == nil {
		return false
	}
	select {
	case <-child.exited:
		return false
	default:
		return true
	}
}

// signalGroup does nothing if the process has exited.
func (child *process) signalGroup(signal syscall.Signal) {
	if child.isRunning() {
		_ = syscall.Kill(-child.handle.Pid, signal)
	}
}

func (child *process) kill() {
	if child.isRunning() {
		child.signalGroup(syscall.SIGKILL)
		<-child.exited
	}
}

func (child *process) stop() {
	if !child.isRunning() {
		return
	}
	child.signalGroup(syscall.SIGCONT)
	_ = child.handle.Signal(syscall.SIGTERM)
	select {
	case <-child.exited:
	case <-time.After(stopTimeout):
		slog.Warn("process ignored SIGTERM", "name", child.name, "timeout", stopTimeout)
		child.kill()
	}
}

// probe calls check, or fails with the end of the log if the process has exited.
func (child *process) probe(check func() error) (hasExited bool, err error) {
	if !child.isRunning() {
		return true, fmt.Errorf("%s exited: %s (see %s)", child.name, readLastLine(child.logPath), child.logPath)
	}
	if err := check(); err != nil {
		return false, fmt.Errorf("%s is not ready: %w (see %s)", child.name, err, child.logPath)
	}
	return false, nil
}

// waitUntil polls check until it succeeds or the process exits.
func (child *process) waitUntil(ctx context.Context, check func() error) error {
	return pollUntil(ctx, func() (bool, error) {
		hasExited, err := child.probe(check)
		return hasExited || err == nil, err
	})
}

// pollUntil calls check until it is done or ctx ends, and returns its last error.
func pollUntil(ctx context.Context, check func() (isDone bool, err error)) error {
	for {
		isDone, err := check()
		if isDone {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return cmp.Or(err, ctx.Err())
		}
	}
}

func readLastLine(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	content = bytes.TrimSpace(content)
	return string(content[bytes.LastIndexByte(content, '\n')+1:])
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return entry.Stat()
}

// isPaused reports whether a signal has stopped the process.
func isPaused(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // A process that has exited has none.
	var states strings.Builder
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			states.WriteString(stat.State)
		}
	}
	return isGroupStopped(states.String())
}

// isGroupStopped reports whether no thread can run another instruction of its own, given one letter of proc_pid_stat(5) for each.
// A thread in state D stops when it leaves the kernel. That may be never, if it waits for a caller that waits for the stopped daemon.
func isGroupStopped(states string) bool {
	return strings.Contains(states, "T") && strings.Trim(states, "TD") == ""
}

// killOrphans kills the processes of an earlier run whose controller was killed.
// The recorded start time tells them from processes that reuse their PIDs.
func killOrphans(ctx context.Context, directory string) error {
	entries, err := os.ReadDir(getRunPath(directory, ""))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), pidSuffix) {
			continue
		}
		path := getRunPath(directory, entry.Name())
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var pid int
		var startTime uint64
		if _, err := fmt.Sscan(string(content), &pid, &startTime); err == nil {
			if err := killOrphan(ctx, pid, startTime); err != nil {
				return err
			}
		}
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func killOrphan(ctx context.Context, pid int, startTime uint64) error {
	return pollUntil(ctx, func() (bool, error) {
		// A zombie holds its files until its last other thread has exited.
		stat, err := readProcessStat(pid)
		if err != nil || stat.Starttime != startTime || (stat.State == "Z" && stat.NumThreads <= 1) {
			return true, nil
		}
		_ = syscall.Kill(-pid, syscall.SIGKILL)
		return false, fmt.Errorf("process %d of an earlier run does not exit", pid)
	})
}
