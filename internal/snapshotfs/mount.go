// Package snapshotfs is the read-only file system of kivo mount --snapshots. Its root has one directory for each snapshot.
// A snapshot never changes, so unlike package mount it needs no leases, and never invalidates the kernel's caches.
package snapshotfs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
)

const maxReadSize = 1 << 20

// Options describe one mount.
type Options struct {
	MountPoint string
	// Source is shown in the list of mounts.
	Source string
	// Subdirectory is the path that each snapshot's directory shows. A snapshot without it is left out.
	Subdirectory string
	IsNoExec     bool
	OnReady      func()
	Logger       *slog.Logger
}

// fileSystem is what the nodes of one mount share.
type fileSystem struct {
	// ctx is that of every request. A signal to the caller interrupts none, as on a local disk.
	ctx    context.Context
	client *client.Client
	logger *slog.Logger
}

// convertError logs an error that is no answer of a file system.
func (fileSystem *fileSystem) convertError(err error) syscall.Errno {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		return 0
	case isErrno && errno != syscall.EIO && errno != syscall.EINTR:
		return errno
	}
	fileSystem.logger.Warn("a read of a snapshot failed", "error", err)
	return syscall.EIO
}

// Serve mounts the snapshots of connection, and returns once they are unmounted. The end of ctx unmounts them.
func Serve(ctx context.Context, connection *client.Client, options Options) error {
	if info, err := os.Stat(options.MountPoint); err != nil {
		return fmt.Errorf("mount point: %w", err)
	} else if !info.IsDir() {
		return fmt.Errorf("mount point %s: %w", options.MountPoint, syscall.ENOTDIR)
	}
	root := &rootNode{fileSystem: &fileSystem{ctx, connection, options.Logger}, subdirectory: options.Subdirectory}
	if err := root.checkSubdirectory(); err != nil {
		return err
	}
	mountOptions := fuse.MountOptions{
		Name: "kivo-snapshots", FsName: options.Source, Options: []string{"ro", "default_permissions"}, AllowOther: true,
		DirectMount: true, DirectMountFlags: syscall.MS_RDONLY | syscall.MS_NOSUID | syscall.MS_NODEV, MaxWrite: maxReadSize,
		EnableSymlinkCaching: true, Logger: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	if options.IsNoExec {
		mountOptions.Options = append(mountOptions.Options, "noexec")
	}
	server, err := fs.Mount(options.MountPoint, root, &fs.Options{MountOptions: mountOptions, NullPermissions: true})
	if err != nil && os.Geteuid() != 0 {
		// Without user_allow_other in /etc/fuse.conf, only the mounting user gets access.
		mountOptions.AllowOther = false
		server, err = fs.Mount(options.MountPoint, root, &fs.Options{MountOptions: mountOptions, NullPermissions: true})
	}
	if err != nil {
		return fmt.Errorf("mount %s: %w", options.MountPoint, err)
	}
	options.OnReady()
	unmounted := make(chan struct{})
	go func() {
		server.Wait()
		close(unmounted)
	}()
	select {
	case <-unmounted:
		return nil
	case <-ctx.Done():
		return detachMount(options.MountPoint)
	}
}

// detachMount unmounts lazily, so that an open file cannot leave a dead mount behind.
func detachMount(mountPoint string) error {
	if syscall.Unmount(mountPoint, syscall.MNT_DETACH) == nil {
		return nil
	}
	if output, err := exec.Command("fusermount3", "-u", "-z", "--", mountPoint).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", mountPoint, err, output)
	}
	return nil
}
