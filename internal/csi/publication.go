package csi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	logFileName = "mounts.log"
	// exitTimeout bounds the wait for a mount's processes after it has been unmounted.
	exitTimeout      = supervisor.ShutdownTimeout + 3*time.Second
	exitPollInterval = 5 * time.Millisecond
)

// publication is the mount at one target path. Its files in the state directory outlive the plugin.
type publication struct {
	options Options
	target  string
	// statePath is the supervisor's state file, and flagsPath holds the flags that the request determined.
	statePath, flagsPath string
}

func newPublication(options Options, target string) publication {
	prefix := filepath.Join(options.StateDirectory, hashName(target))
	return publication{options: options, target: target, statePath: prefix + ".json", flagsPath: prefix + ".flags"}
}

// publish mounts the target, unless it is already mounted with the same flags.
// It removes a dead mount first. A mount on top of it would propagate to containers without the read-only flag of their bind mounts.
func (publication publication) publish(ctx context.Context, sessionName string, flags []string, checkDead func() (bool, error)) error {
	encodedFlags := []byte(strings.Join(flags, "\x00"))
	if err := supervisor.AbortAbandonedMount(publication.target, publication.statePath); err != nil {
		return status.Error(codes.Internal, err.Error())
	}
	isAlive := supervisor.IsMountPoint(publication.target)
	if isAlive {
		isDead, err := checkDead()
		if err != nil {
			return err
		}
		isAlive = !isDead
	}
	if isAlive {
		if recorded, err := os.ReadFile(publication.flagsPath); err != nil || !bytes.Equal(recorded, encodedFlags) {
			return status.Errorf(codes.AlreadyExists, "%s is mounted with another volume or other options", publication.target)
		}
		if _, err := supervisor.ReadState(publication.statePath); err != nil {
			return status.Errorf(codes.Aborted, "the mount at %s is still starting", publication.target)
		}
		return nil
	}
	err := errors.Join(supervisor.ForceUnmount(publication.target), removeIfExists(publication.statePath))
	if err == nil {
		err = errors.Join(os.MkdirAll(publication.target, 0o750), os.WriteFile(publication.flagsPath, encodedFlags, 0o600))
	}
	if err == nil {
		err = publication.runMount(ctx, sessionName, flags)
	}
	if err != nil {
		return status.Error(codes.Internal, err.Error())
	}
	return nil
}

func (publication publication) runMount(ctx context.Context, sessionName string, flags []string) error {
	options := publication.options
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, slices.Concat([]string{
		"mount", "--detach", "--config=" + options.ConfigPath, "--region=" + options.Region, "--name=" + sessionName,
		"--state-file=" + publication.statePath, "--log-file=" + filepath.Join(options.StateDirectory, logFileName),
	}, flags, []string{"--", publication.target})...)
	if options.MountCgroup != "" {
		cgroup, err := openCgroup(options.MountCgroup)
		if err != nil {
			return fmt.Errorf("cgroup for mounts: %w", err)
		}
		defer cgroup.Close()
		command.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(cgroup.Fd())}
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s (%w)", bytes.TrimSpace(output), err)
	}
	return nil
}

func openCgroup(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	return os.Open(path)
}

// unpublish needs no answer from the mount or the cluster. It waits for the daemon
// to return its leases and locks; if that fails, they expire.
func (publication publication) unpublish(ctx context.Context) error {
	if err := supervisor.ForceUnmount(publication.target); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, exitTimeout)
	defer cancel()
	// An interrupted call may have unmounted the target already.
	for isRunning := true; isRunning && ctx.Err() == nil; {
		time.Sleep(exitPollInterval)
		state, err := supervisor.ReadState(publication.statePath)
		isRunning = err == nil && syscall.Kill(state.SupervisorPID, 0) == nil
	}
	return errors.Join(removeIfExists(publication.target), removeIfExists(publication.statePath), removeIfExists(publication.flagsPath),
		removeIfExists(supervisor.GetLockRecordPath(publication.target, publication.statePath)))
}

func removeIfExists(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
