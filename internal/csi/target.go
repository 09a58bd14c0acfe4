package csi

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/mount/supervisor"
)

// From its first publish until it is unpublished, a target is the volume or refuses writes. The kubelet starts
// containers on whatever is at the path, so the node's directory below the mount is immutable, also for root and after
// a reboot. Where that is not possible, an empty read-only file system lies between that directory and the mount.

const (
	// immutableFlag is FS_IMMUTABLE_FL.
	immutableFlag = 0x10
	// placeholderSource names the read-only file system in the mount table.
	placeholderSource = "kivo-placeholder"
)

// protectTarget makes the directory at target refuse writes. It removes a mount that prevents this, so none may be in use.
func protectTarget(target string) error {
	immutableErr := setImmutable(target, true)
	if immutableErr == nil {
		return nil
	}
	if isVolumeMounted(target) {
		if err := supervisor.ForceUnmount(target); err != nil {
			return err
		}
	}
	if hasPlaceholderOnTop(target) {
		return nil
	}
	if err := unix.Mount(placeholderSource, target, "tmpfs", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, "mode=555,size=4k"); err != nil {
		return fmt.Errorf("protect %s from writes: set the immutable flag: %w; mount a read-only tmpfs: %w", target, immutableErr, err)
	}
	return nil
}

// removeTarget undoes protectTarget and removes the directory. The volume must have been unmounted.
func removeTarget(target string) error {
	if hasPlaceholderOnTop(target) {
		if err := supervisor.ForceUnmount(target); err != nil {
			return err
		}
	}
	// The file system may lack the flag, so this error counts only if the removal fails.
	immutableErr := setImmutable(target, false)
	if err := removeIfExists(target); err != nil {
		return errors.Join(err, immutableErr)
	}
	return nil
}

// setImmutable changes the flag of the node's directory at target, whatever is mounted on it.
// It fails for a directory with entries if isImmutable is set, because the flag does not extend to them.
func setImmutable(target string, isImmutable bool) error {
	directory, err := openCoveredDirectory(target)
	if err != nil {
		return err
	}
	defer directory.Close()
	descriptor := int(directory.Fd())
	flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS)
	if err == nil && (flags&immutableFlag != 0) != isImmutable {
		err = unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags^immutableFlag))
	}
	if err == nil && isImmutable {
		if _, err = directory.Readdirnames(1); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = unix.ENOTEMPTY
		}
	}
	if err != nil {
		return &fs.PathError{Op: "chattr", Path: target, Err: err}
	}
	return nil
}

// openCoveredDirectory sends no request to a mount at target. A clone of the parent's mount has no submounts.
func openCoveredDirectory(target string) (*os.File, error) {
	if !supervisor.IsMountPoint(target) {
		return os.OpenFile(target, os.O_RDONLY|unix.O_DIRECTORY, 0)
	}
	target = filepath.Clean(target)
	parent, err := unix.OpenTree(unix.AT_FDCWD, filepath.Dir(target), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil, &fs.PathError{Op: "open_tree", Path: filepath.Dir(target), Err: err}
	}
	defer unix.Close(parent)
	descriptor, err := unix.Openat(parent, filepath.Base(target), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: target, Err: err}
	}
	return os.NewFile(uintptr(descriptor), target), nil
}

// isVolumeMounted reports whether target shows a mount other than the placeholder. It never waits for a FUSE daemon.
func isVolumeMounted(target string) bool {
	return supervisor.IsMountPoint(target) && !hasPlaceholderOnTop(target)
}

func hasPlaceholderOnTop(target string) bool {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, target, unix.AT_STATX_DONT_SYNC, 0, &status) != nil {
		return false
	}
	placeholders, _ := mountinfo.GetMounts(func(info *mountinfo.Info) (isSkipped, isLast bool) {
		isMatch := info.Source == placeholderSource && info.Major == int(status.Dev_major) && info.Minor == int(status.Dev_minor)
		return !isMatch, isMatch
	})
	return len(placeholders) > 0
}
