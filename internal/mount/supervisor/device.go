package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	devicePath = "/dev/fuse"
	// FileSystemType is the type of a mount in the mount table.
	FileSystemType = "fuse." + subtype
	subtype        = "kivo"
	// MaxTransferSize bounds the data of one READ or WRITE request, in bytes.
	MaxTransferSize     = 1 << 20
	unmountPollInterval = 5 * time.Second
	// cloneRequest is FUSE_DEV_IOC_CLONE.
	cloneRequest = 0x8004e500
)

// CheckDevice returns an error that names the cause if this process cannot use FUSE.
func CheckDevice() error {
	device, err := openDevice(devicePath)
	if err != nil {
		return err
	}
	if _, err := exec.LookPath(helperProgram); err != nil && !canMountDirectly() {
		return errors.Join(fmt.Errorf("FUSE is not usable: mounting needs CAP_SYS_ADMIN or %s (package fuse3)", helperProgram), device.Close())
	}
	if os.Geteuid() == 0 && !canMountDirectly() {
		return errors.Join(errors.New("FUSE is not usable: root lacks CAP_SYS_ADMIN; add the capability to the container"), device.Close())
	}
	return device.Close()
}

func canMountDirectly() bool { return hasCapability(unix.CAP_SYS_ADMIN) }

func hasCapability(capability int) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<capability) != 0
}

// openDevice opens the device in blocking mode, outside the runtime's poller.
func openDevice(path string) (*os.File, error) {
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, unix.ENODEV):
		return nil, fmt.Errorf("FUSE is not available: open %s: %w; load the fuse kernel module, or pass the device into the container", path, err)
	case err != nil:
		return nil, fmt.Errorf("FUSE is not usable by user %d: open %s: %w", os.Geteuid(), path, err)
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// cloneDevice returns a descriptor of the same connection with its own list of requests in progress.
func cloneDevice(device *os.File) (*os.File, error) {
	clone, err := openDevice(devicePath)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlSetPointerInt(int(clone.Fd()), cloneRequest, int(device.Fd())); err != nil {
		return nil, errors.Join(fmt.Errorf("clone the FUSE descriptor: %w", err), clone.Close())
	}
	return clone, nil
}

type kernelMount struct {
	path   string
	device *os.File
	// daemonDevice is the clone that all daemons serve. A request is answered through the clone from which it was read.
	daemonDevice *os.File
	// deviceNumber is st_dev of the mounted file system.
	deviceNumber uint64
	// closing is read-locked by the threads that read the descriptors of the devices. They can outlive the mount.
	closing sync.RWMutex
}

func mountDevice(options Options) (*kernelMount, error) {
	if err := AbortAbandonedMount(options.MountPoint, options.StateFile); err != nil {
		return nil, err
	}
	if err := cmp.Or(CheckDevice(), prepareMountPoint(options.MountPoint)); err != nil {
		return nil, err
	}
	mount := mountWithHelper
	if canMountDirectly() {
		mount = mountDirectly
	}
	device, err := mount(options)
	if err != nil {
		return nil, err
	}
	status, err := getCachedStatus(options.MountPoint)
	if err != nil {
		return nil, errors.Join(err, ForceUnmount(options.MountPoint), device.Close())
	}
	daemonDevice, err := cloneDevice(device)
	if err != nil {
		return nil, errors.Join(err, ForceUnmount(options.MountPoint), device.Close())
	}
	deviceNumber := unix.Mkdev(status.Dev_major, status.Dev_minor)
	return &kernelMount{path: options.MountPoint, device: device, daemonDevice: daemonDevice, deviceNumber: deviceNumber}, nil
}

func (mount *kernelMount) closeDevices() error {
	mount.closing.Lock()
	defer mount.closing.Unlock()
	return errors.Join(mount.daemonDevice.Close(), mount.device.Close())
}

// prepareMountPoint removes a mount whose processes have died, and refuses to cover a live one.
func prepareMountPoint(path string) error {
	if IsDeadMount(path) {
		if err := ForceUnmount(path); err != nil {
			return err
		}
	}
	info, err := os.Stat(path)
	if err != nil {
		return fmt.Errorf("mount point: %w", err)
	}
	if !info.IsDir() {
		return fmt.Errorf("mount point %s is not a directory", path)
	}
	var fileSystem unix.Statfs_t
	if IsMountPoint(path) && unix.Statfs(path, &fileSystem) == nil && fileSystem.Type == unix.FUSE_SUPER_MAGIC {
		return fmt.Errorf("mount point %s is already mounted", path)
	}
	return nil
}

// IsMountPoint reports whether a file system is mounted at path. It never waits for a FUSE daemon.
func IsMountPoint(path string) bool {
	status, err := getCachedStatus(path)
	return err == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// IsDeadMount reports whether path is in a FUSE mount whose connection has ended.
func IsDeadMount(path string) bool {
	err := unix.Statfs(path, new(unix.Statfs_t))
	if errors.Is(err, unix.ECONNABORTED) {
		// The connection, or only the daemon, has ended during the call.
		err = unix.Statfs(path, new(unix.Statfs_t))
	}
	return errors.Is(err, unix.ENOTCONN)
}

// getCachedStatus sends no FUSE request. Only the device number and the attribute flags are valid.
func getCachedStatus(path string) (unix.Statx_t, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return status, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return status, nil
}

func mountDirectly(options Options) (*os.File, error) {
	device, err := openDevice(devicePath)
	if err != nil {
		return nil, err
	}
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOATIME)
	if options.IsReadOnly {
		flags |= unix.MS_RDONLY
	}
	if options.IsNoExec {
		flags |= unix.MS_NOEXEC
	}
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,max_read=%d,default_permissions,allow_other",
		device.Fd(), unix.S_IFDIR, os.Geteuid(), os.Getegid(), MaxTransferSize)
	if err := unix.Mount(options.Source, options.MountPoint, FileSystemType, flags, data); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "mount", Path: options.MountPoint, Err: err}, device.Close())
	}
	return device, nil
}

// ForceUnmount detaches the mount at path, even if it is busy or its processes
// do not answer. It succeeds if nothing is mounted there.
func ForceUnmount(path string) error {
	err := unix.Unmount(path, unix.MNT_FORCE|unix.MNT_DETACH)
	switch {
	case err == nil, errors.Is(err, unix.EINVAL), errors.Is(err, unix.ENOENT):
		return nil
	case errors.Is(err, unix.EPERM):
		if !IsMountPoint(path) {
			return nil
		}
		return unmountWithHelper(path)
	default:
		return &fs.PathError{Op: "unmount", Path: path, Err: err}
	}
}

// unmount leaves alone whatever else has been mounted at the path.
func (mount *kernelMount) unmount() error {
	status, err := getCachedStatus(mount.path)
	if err != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != mount.deviceNumber {
		return nil //nolint:nilerr // A path that cannot be resolved no longer leads to this mount.
	}
	// The kernel reuses the device number of an unmounted file system at once.
	if mount.isDisconnected() && !IsDeadMount(mount.path) {
		return nil
	}
	return ForceUnmount(mount.path)
}

// isDisconnected reports whether the kernel has ended the connection.
func (mount *kernelMount) isDisconnected() bool {
	connection, err := mount.device.SyscallConn()
	if err != nil {
		return true
	}
	var isDisconnected bool
	err = connection.Control(func(descriptor uintptr) { isDisconnected = isDeviceDisconnected(int(descriptor)) })
	return err != nil || isDisconnected
}

// hasUnreadRequests reports whether the kernel has a request that no daemon has read.
func (mount *kernelMount) hasUnreadRequests() bool {
	events := []unix.PollFd{{Events: unix.POLLIN}}
	if connection, err := mount.device.SyscallConn(); err == nil {
		// After an error no event is set.
		_ = connection.Control(func(descriptor uintptr) {
			events[0].Fd = int32(descriptor)
			_, _ = unix.Poll(events, 0)
		})
	}
	return events[0].Revents&unix.POLLIN != 0
}

func isDeviceDisconnected(descriptor int) bool {
	events := []unix.PollFd{{Fd: int32(descriptor)}}
	_, _ = unix.Poll(events, 0)
	return events[0].Revents&unix.POLLERR != 0
}

// watchUnmount returns a channel that is closed when the connection has ended.
// It polls at intervals, because a blocked poll would wake up for every request.
// A running daemon notices an unmount at once.
func (mount *kernelMount) watchUnmount() <-chan struct{} {
	unmounted := make(chan struct{})
	go func() {
		defer close(unmounted)
		for !mount.isDisconnected() {
			time.Sleep(unmountPollInterval)
		}
	}()
	return unmounted
}

// raiseReadAhead lets sequential reads use whole requests. It needs root, and only affects throughput.
func (mount *kernelMount) raiseReadAhead(logger *slog.Logger) {
	path := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(mount.deviceNumber), unix.Minor(mount.deviceNumber))
	if err := os.WriteFile(path, []byte(strconv.Itoa(MaxTransferSize>>10)), 0); err != nil {
		logger.Debug("read-ahead stays at the kernel's default", "error", err)
	}
}
