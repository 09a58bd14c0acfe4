package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/wait"
)

// terminationPollInterval bounds the time to notice a killed supervisor that has a thread blocked in the kernel.
const terminationPollInterval = 500 * time.Millisecond

// ErrNoResumableSupervisor reports that a state file does not name a running supervisor with [Options.IsResumable].
var ErrNoResumableSupervisor = errors.New("no resumable supervisor is running")

// Standby keeps the connection and the handle table of a mount open in a third process, and replaces each supervisor that exits.
// Calls on the mount wait meanwhile, as they do for a new daemon.
//
// A successor runs the executable of its predecessor, because the layout of the table differs between releases. A standby
// thus depends only on [State], resumedVariable and the order of the descriptors, which later releases must keep.
type Standby struct {
	stateFile    string
	deviceNumber uint64
	current      processIdentity
	arguments    []string
	// descriptors has the executable, then the FUSE device, then the others of [State.Descriptors].
	// As an os.File, the daemon's non-blocking device would wake up this process for every request.
	descriptors []int
}

// StandbyOptions configures [Standby.Run].
type StandbyOptions struct {
	// LogPath receives the standard error of successors.
	LogPath string
	// Cgroup, if not empty, is the cgroup v2 directory in which successors start.
	Cgroup string
	Logger *slog.Logger
}

// OpenStandby duplicates the descriptors of the supervisor that has written stateFile, even if it is paused.
// It needs permission to trace that process.
func OpenStandby(stateFile string) (*Standby, error) {
	state, err := ReadState(stateFile)
	if err != nil {
		return nil, err
	}
	standby := &Standby{stateFile: stateFile, deviceNumber: state.DeviceNumber, current: processIdentity(state.SupervisorIdentity)}
	if len(state.Descriptors) == 0 {
		return nil, ErrNoResumableSupervisor
	}
	err = standby.copyFromSupervisor(state.Descriptors)
	// If the process is still running, it was also the one from which /proc has answered.
	if standby.current.isTerminated() || err == nil && standby.isDisconnected() {
		err = ErrNoResumableSupervisor
	}
	if err != nil {
		standby.Close()
		return nil, err
	}
	return standby, nil
}

func (standby *Standby) copyFromSupervisor(descriptors []int) error {
	pidfd, err := standby.current.openPIDFD()
	if err != nil {
		return err
	}
	defer unix.Close(pidfd)
	directory := getProcessDirectory(standby.current.getPID())
	commandLine, err := os.ReadFile(directory + "/cmdline")
	if err != nil {
		return err
	}
	standby.arguments = strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")
	// A state file outlives a reboot, after which identities repeat.
	if !slices.Contains(standby.arguments, "--state-file="+standby.stateFile) {
		return ErrNoResumableSupervisor
	}
	executable, err := unix.Open(directory+"/exe", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s/exe: %w", directory, err)
	}
	standby.descriptors = []int{executable}
	for _, descriptor := range descriptors {
		duplicate, err := unix.PidfdGetfd(pidfd, descriptor, 0)
		if err != nil {
			return fmt.Errorf("pidfd_getfd of descriptor %d in process %d: %w", descriptor, standby.current.getPID(), err)
		}
		standby.descriptors = append(standby.descriptors, duplicate)
	}
	return nil
}

func (standby *Standby) isDisconnected() bool { return isDeviceDisconnected(standby.descriptors[1]) }

// Close closes the duplicates. It must not be concurrent with Run.
func (standby *Standby) Close() {
	for _, descriptor := range standby.descriptors {
		_ = unix.Close(descriptor) // Nothing has been written through it.
	}
}

// Run replaces supervisors until the connection or ctx ends. They keep running afterwards.
func (standby *Standby) Run(ctx context.Context, options StandbyOptions) {
	backoff := wait.Backoff{Min: minRestartDelay, Max: maxRestartDelay}
	for {
		startTime := time.Now()
		waitForTermination(ctx, standby.current)
		if time.Since(startTime) > stableRunTime {
			backoff.Reset()
		}
		if wait.Sleep(ctx, backoff.Next()) != nil || standby.isDisconnected() {
			return
		}
		// Another standby may have started a successor, which makes later ones exit.
		state, _ := ReadState(standby.stateFile)
		if recorded := processIdentity(state.SupervisorIdentity); state.DeviceNumber == standby.deviceNumber && !recorded.isTerminated() {
			standby.current = recorded
		} else if err := standby.startSuccessor(options); err != nil {
			options.Logger.Error("cannot replace a mount supervisor; retrying", "state_file", standby.stateFile, "error", err)
		} else {
			options.Logger.Warn("replaced a mount supervisor that had exited", "state_file", standby.stateFile, "pid", standby.current.getPID())
		}
	}
}

// waitForTermination also returns when ctx ends.
func waitForTermination(ctx context.Context, process processIdentity) {
	exited := make(chan struct{})
	// Without a pidfd, the polling suffices.
	if descriptor, err := process.openPIDFD(); err == nil {
		pidfd := os.NewFile(uintptr(descriptor), "pidfd")
		defer pidfd.Close()
		connection, _ := pidfd.SyscallConn() // Fails only for a nil file.
		go func() {
			if connection.Read(func(uintptr) bool { return process.isTerminated() }) == nil {
				close(exited)
			}
		}()
	}
	for ctx.Err() == nil && !process.isTerminated() {
		select {
		case <-exited:
		case <-ctx.Done():
		// All standbys of a process wake up together.
		case <-time.After(time.Until(time.Now().Truncate(terminationPollInterval).Add(terminationPollInterval))):
		}
	}
}

func (standby *Standby) startSuccessor(options StandbyOptions) error {
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	logFile, err := OpenLogFile(options.LogPath)
	if err != nil {
		options.Logger.Warn("the next mount supervisor has no log", "error", err)
		logFile = null
	}
	defer logFile.Close()
	attributes := &syscall.ProcAttr{
		Env:   append(os.Environ(), resumedVariable+"=1"),
		Files: []uintptr{null.Fd(), null.Fd(), logFile.Fd()},
		Sys:   &syscall.SysProcAttr{Setsid: true},
	}
	for _, descriptor := range standby.descriptors {
		attributes.Files = append(attributes.Files, uintptr(descriptor))
	}
	closeCgroup, err := SetCgroup(attributes.Sys, options.Cgroup)
	if err != nil {
		return err
	}
	defer closeCgroup()
	pid, err := syscall.ForkExec(fmt.Sprintf("/proc/self/fd/%d", resumedExecutableDescriptor), standby.arguments, attributes)
	if err != nil {
		return fmt.Errorf("start the mount supervisor: %w", err)
	}
	// The ID is not reused before the process is reaped.
	standby.current, err = identifyProcess(pid)
	go func() {
		process, _ := os.FindProcess(pid) // Never fails on Linux.
		_, _ = process.Wait()
	}()
	return err
}
