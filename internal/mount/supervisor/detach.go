package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

const (
	// detachedVariable is set in the environment of a process that StartDetached started.
	detachedVariable = "KIVO_MOUNT_DETACHED"
	// outcomeDescriptor is the pipe on which that process reports readiness or an error.
	outcomeDescriptor = 3
	readyOutcome      = "\x00"
)

// StartDetached runs this executable with arguments in a new session, and
// returns once it has called [Starter.Report]. The process logs to logFile.
func StartDetached(arguments []string, logFile *os.File) error {
	command := newSelfCommand(arguments)
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	command.Env = append(os.Environ(), detachedVariable+"=1")
	command.ExtraFiles = []*os.File{writer}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Stderr = logFile
	if err := errors.Join(command.Start(), writer.Close()); err != nil {
		return fmt.Errorf("start the mount supervisor: %w", err)
	}
	outcome, err := io.ReadAll(io.LimitReader(reader, maxMessageSize))
	if err == nil && string(outcome) == readyOutcome {
		return command.Process.Release()
	}
	exitErr := command.Wait()
	if len(outcome) > 0 {
		return errors.New(string(outcome))
	}
	return errors.Join(errors.New("the mount supervisor exited before it was ready"), err, exitErr)
}

// OpenLogFile opens the log of a detached mount, which other mounts may share.
func OpenLogFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
}

// SetCgroup makes a process with attributes start in the cgroup v2 directory at path, unless that is empty. It creates the directory.
func SetCgroup(attributes *syscall.SysProcAttr, path string) (closeCgroup func(), err error) {
	if path == "" {
		return func() {}, nil
	}
	var cgroup *os.File
	if err = os.MkdirAll(path, 0o755); err == nil {
		cgroup, err = os.Open(path)
	}
	if err != nil {
		return nil, fmt.Errorf("cgroup for mounts: %w", err)
	}
	attributes.UseCgroupFD, attributes.CgroupFD = true, int(cgroup.Fd())
	return func() { _ = cgroup.Close() }, nil
}

// Starter is the process that waits in [StartDetached].
type Starter struct {
	pipe *os.File
}

// FindStarter returns nil unless this process was started by [StartDetached].
func FindStarter() *Starter {
	if os.Getenv(detachedVariable) == "" {
		return nil
	}
	_ = os.Unsetenv(detachedVariable)
	syscall.CloseOnExec(outcomeDescriptor)
	restoreProcessName()
	return &Starter{pipe: os.NewFile(outcomeDescriptor, "outcome")}
}

// Report makes StartDetached return failure. It does nothing on a nil Starter and after the first call.
func (starter *Starter) Report(failure error) {
	if starter == nil {
		return
	}
	outcome := readyOutcome
	if failure != nil {
		outcome = failure.Error()
	}
	// Writing fails only if the starter has exited or the pipe is closed.
	_, _ = starter.pipe.WriteString(outcome)
	_ = starter.pipe.Close()
}
