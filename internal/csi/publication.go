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

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

const (
	logFileName      = "mounts.log"
	stateSuffix      = ".json"
	subdirectoryFlag = "--subdir="
	// exitTimeout bounds the wait for a mount's processes after it has been unmounted.
	exitTimeout      = supervisor.ShutdownTimeout + 3*time.Second
	exitPollInterval = 5 * time.Millisecond
)

// publication is the mount at one target path. Its files in the state directory outlive the plugin.
type publication struct {
	*nodeService
	volumeID, target string
	// statePath is the supervisor's state file. flagsPath holds the flags that
	// the request determined, and exists while containers may use the target.
	statePath, flagsPath string
}

func (service *nodeService) newPublication(volumeID, target string) publication {
	prefix := filepath.Join(service.options.StateDirectory, hashName(target))
	return publication{nodeService: service, volumeID: volumeID, target: target, statePath: prefix + stateSuffix, flagsPath: prefix + ".flags"}
}

// publish mounts the target, unless it is already mounted with the same flags.
func (publication publication) publish(ctx context.Context, sessionName string, flags []string) error {
	isAlive, err := publication.checkMount(ctx)
	if err != nil {
		return err
	}
	recordedFlags, flagsErr := os.ReadFile(publication.flagsPath)
	if !isAlive {
		if err := publication.startMount(ctx, sessionName, flags); err != nil {
			return publication.handleFailedMount(ctx, err, errors.Is(flagsErr, fs.ErrNotExist))
		}
	} else if flagsErr != nil || !bytes.Equal(recordedFlags, encodeFlags(flags)) {
		return status.Errorf(codes.AlreadyExists, "%s is mounted with another volume or other options", publication.target)
	} else if _, err := supervisor.ReadState(publication.statePath); err != nil {
		return status.Errorf(codes.Aborted, "the mount at %s is still starting", publication.target)
	} else {
		// An earlier release has left the directory writable. Without the flag, it is protected when the mount is replaced.
		_ = setImmutable(publication.target, true)
	}
	publication.standbys.logFailure(publication.standbys.startStandby(publication.statePath))
	return nil
}

func encodeFlags(flags []string) []byte { return []byte(strings.Join(flags, "\x00")) }

// hasVolume reports whether the target was published with the publication's volume.
func (publication publication) hasVolume() bool {
	recordedFlags, err := os.ReadFile(publication.flagsPath)
	return err == nil && slices.Contains(strings.Split(string(recordedFlags), "\x00"), subdirectoryFlag+publication.volumeID)
}

// checkMount reports whether the target has a mount that must stay. It fails if the cluster cannot serve the replacement of another.
func (publication publication) checkMount(ctx context.Context) (isAlive bool, err error) {
	if publication.standbys.getStandby(publication.statePath) == nil {
		if err := supervisor.AbortAbandonedMount(publication.target, publication.statePath); err != nil {
			return false, status.Error(codes.Unavailable, err.Error())
		}
	}
	if !isVolumeMounted(publication.target) {
		return false, nil
	}
	// The kubelet repeats this call, so a mount that does not answer must not block it, or the unpublishing after it.
	if _, err := publication.probeMount(ctx, publication.target); !errors.Is(err, errMountDiscarded) && !errors.Is(err, unix.ENOTCONN) {
		return true, nil
	}
	// A container cannot start on a dead mount, but would stay on an empty directory for its lifetime.
	return false, findVolume(ctx, publication.options, publication.volumeID)
}

// startMount leaves a dead mount for the new supervisor to remove just before it mounts. A mount
// on top of it would propagate to containers without the read-only flag of their bind mounts.
func (publication publication) startMount(ctx context.Context, sessionName string, flags []string) (err error) {
	if isVolumeMounted(publication.target) {
		err = supervisor.AbortMount(publication.target)
	} else {
		err = os.MkdirAll(publication.target, 0o750)
	}
	if err := errors.Join(err, removeIfExists(publication.statePath)); err != nil {
		return err
	}
	publication.standbys.stopStandby(publication.statePath)
	if err := errors.Join(protectTarget(publication.target), os.WriteFile(publication.flagsPath, encodeFlags(flags), 0o600)); err != nil {
		return err
	}
	return publication.runMount(ctx, sessionName, flags)
}

// handleFailedMount returns the error of the call. After a final code, the kubelet deletes the record without which it cannot unpublish,
// and the target. So that code is only for a first publish that has left nothing behind.
func (publication publication) handleFailedMount(ctx context.Context, failure error, isFirstPublish bool) error {
	// If ctx has ended, the supervisor may still be starting.
	if !isFirstPublish || ctx.Err() != nil {
		return status.Error(codes.Unavailable, failure.Error())
	}
	if err := publication.unpublish(ctx); err != nil {
		return status.Error(codes.Unavailable, errors.Join(failure, err).Error())
	}
	// The mount reports its failure only as text.
	if err := findVolume(ctx, publication.options, publication.volumeID); status.Code(err) == codes.NotFound {
		return err
	}
	return status.Error(codes.Internal, failure.Error())
}

func (publication publication) runMount(ctx context.Context, sessionName string, flags []string) error {
	options := publication.options
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, slices.Concat([]string{
		"mount", "--detach", "--resumable", "--config=" + options.ConfigPath, "--region=" + options.Region, "--name=" + sessionName,
		"--state-file=" + publication.statePath, "--log-file=" + filepath.Join(options.StateDirectory, logFileName),
	}, flags, []string{"--", publication.target})...)
	command.SysProcAttr = &syscall.SysProcAttr{}
	closeCgroup, err := supervisor.SetCgroup(command.SysProcAttr, options.MountCgroup)
	if err != nil {
		return err
	}
	defer closeCgroup()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s (%w)", bytes.TrimSpace(output), err)
	}
	return nil
}

// unpublish needs no answer from the mount or the cluster. It waits for the daemon
// to return its leases and locks; if that fails, they expire.
func (publication publication) unpublish(ctx context.Context) error {
	if err := supervisor.ForceUnmount(publication.target); err != nil {
		return err
	}
	publication.standbys.stopStandby(publication.statePath)
	ctx, cancel := context.WithTimeout(ctx, exitTimeout)
	defer cancel()
	// An interrupted call may have unmounted the target already.
	for isRunning := true; isRunning && ctx.Err() == nil; {
		time.Sleep(exitPollInterval)
		state, err := supervisor.ReadState(publication.statePath)
		isRunning = err == nil && syscall.Kill(state.SupervisorPID, 0) == nil
	}
	return errors.Join(removeTarget(publication.target), removeIfExists(publication.statePath), removeIfExists(publication.flagsPath),
		removeIfExists(supervisor.GetLockRecordPath(publication.target, publication.statePath)))
}

func removeIfExists(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
