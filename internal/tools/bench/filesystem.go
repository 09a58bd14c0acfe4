package bench

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

const (
	// closeTimeout bounds the end of a client session.
	closeTimeout = 10 * time.Second
	// directoryBufferSize is that of readdir(3) in the GNU C library.
	directoryBufferSize = 32 << 10
)

type file interface {
	io.ReaderAt
	io.WriteCloser
	io.WriterAt
	Sync() error
	// Lock takes an exclusive lock on the whole file. Unless isBlocking, a conflict is EAGAIN. Close releases the lock.
	Lock(isBlocking bool) error
}

// fileSystem is the part of a volume's interface that the workloads use. Names are relative to its root.
type fileSystem interface {
	OpenFile(name string, flags int) (file, error)
	Stat(name string) (fs.FileInfo, error)
	// ListNames returns the names in a directory, sorted.
	ListNames(name string) ([]string, error)
	MkdirAll(name string) error
	Rename(oldName, newName string) error
	Link(oldName, newName string) error
	Symlink(target, name string) error
	Readlink(name string) (string, error)
	Remove(name string) error
	Chmod(name string, mode fs.FileMode) error
	SetTimes(name string, value time.Time) error
	Close() error
}

// connect returns the file system of target. Calls through the Go API end with ctx.
func connect(ctx context.Context, target Target, name string) (fileSystem, error) {
	if target.MountPath != "" {
		_, err := os.Stat(target.MountPath)
		return mountFileSystem(target.MountPath), err
	}
	session, err := client.Connect(ctx, client.Options{ConfigPath: target.ConfigPath, Region: target.Region, Name: "bench-" + name})
	return &apiFileSystem{ctx, session}, err
}

type mountFileSystem string

func (m mountFileSystem) getPath(name string) string { return filepath.Join(string(m), name) }

func (m mountFileSystem) OpenFile(name string, flags int) (file, error) {
	descriptor, err := m.openDescriptor(name, flags)
	if err != nil {
		return nil, err
	}
	return mountFile{os.NewFile(uintptr(descriptor), name)}, nil
}

// openDescriptor avoids os.OpenFile, which would add calls to fcntl and epoll_ctl that a C program does not make.
func (m mountFileSystem) openDescriptor(name string, flags int) (int, error) {
	for {
		descriptor, err := unix.Open(m.getPath(name), flags|unix.O_CLOEXEC, 0o644)
		if err == nil {
			return descriptor, nil
		} else if !errors.Is(err, unix.EINTR) {
			return 0, &fs.PathError{Op: "open", Path: name, Err: err}
		}
	}
}

func (m mountFileSystem) Rename(oldName, newName string) error {
	// os.Rename would look the new name up once more.
	for {
		if err := unix.Rename(m.getPath(oldName), m.getPath(newName)); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("rename", err)
		}
	}
}

func (m mountFileSystem) Link(oldName, newName string) error {
	return os.Link(m.getPath(oldName), m.getPath(newName))
}

func (m mountFileSystem) Symlink(target, name string) error {
	return os.Symlink(target, m.getPath(name))
}

func (m mountFileSystem) Readlink(name string) (string, error) { return os.Readlink(m.getPath(name)) }

func (m mountFileSystem) Chmod(name string, mode fs.FileMode) error {
	return os.Chmod(m.getPath(name), mode)
}

func (m mountFileSystem) SetTimes(name string, value time.Time) error {
	return os.Chtimes(m.getPath(name), value, value)
}

func (m mountFileSystem) Stat(name string) (fs.FileInfo, error) { return os.Stat(m.getPath(name)) }

// ListNames makes the system calls of readdir(3). os.ReadDir has a quarter of its buffer, and allocates twice per name.
func (m mountFileSystem) ListNames(name string) (names []string, err error) {
	descriptor, err := m.openDescriptor(name, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	buffer := getTransferBuffer(directoryBufferSize)
	defer transferBuffers.Put(buffer)
	for records := (*buffer)[:directoryBufferSize]; ; {
		switch size, err := unix.Getdents(descriptor, records); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return nil, &fs.PathError{Op: "getdents", Path: name, Err: err}
		case size == 0:
			slices.Sort(names)
			return names, nil
		default:
			_, _, names = unix.ParseDirent(records[:size], -1, names)
		}
	}
}

func (m mountFileSystem) MkdirAll(name string) error { return os.MkdirAll(m.getPath(name), 0o755) }
func (m mountFileSystem) Remove(name string) error   { return os.Remove(m.getPath(name)) }
func (mountFileSystem) Close() error                 { return nil }

type mountFile struct{ *os.File }

func (f mountFile) Lock(isBlocking bool) error {
	mode := unix.LOCK_EX
	if !isBlocking {
		mode |= unix.LOCK_NB
	}
	for {
		if err := unix.Flock(int(f.Fd()), mode); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("flock", err)
		}
	}
}

type apiFileSystem struct {
	ctx     context.Context
	session *client.Client
}

func (a *apiFileSystem) OpenFile(name string, flags int) (file, error) {
	opened, err := a.session.OpenFile(a.ctx, name, flags, 0o644)
	return apiFile{opened, a.ctx}, err
}

func (a *apiFileSystem) Stat(name string) (fs.FileInfo, error) { return a.session.Stat(a.ctx, name) }

func (a *apiFileSystem) ListNames(name string) ([]string, error) {
	entries, err := a.session.ReadDir(a.ctx, name)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (a *apiFileSystem) MkdirAll(name string) error { return a.session.MkdirAll(a.ctx, name, 0o755) }
func (a *apiFileSystem) Remove(name string) error   { return a.session.Remove(a.ctx, name) }

func (a *apiFileSystem) Rename(oldName, newName string) error {
	return a.session.Rename(a.ctx, oldName, newName)
}

func (a *apiFileSystem) Link(oldName, newName string) error {
	return a.session.Link(a.ctx, oldName, newName)
}

func (a *apiFileSystem) Symlink(target, name string) error {
	return a.session.Symlink(a.ctx, target, name)
}

func (a *apiFileSystem) Readlink(name string) (string, error) { return a.session.Readlink(a.ctx, name) }

func (a *apiFileSystem) Chmod(name string, mode fs.FileMode) error {
	return a.session.Chmod(a.ctx, name, mode)
}

func (a *apiFileSystem) SetTimes(name string, value time.Time) error {
	return a.session.Chtimes(a.ctx, name, value, value)
}

func (a *apiFileSystem) Close() error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(a.ctx), closeTimeout)
	defer cancel()
	return a.session.Close(ctx)
}

type apiFile struct {
	*client.File
	ctx context.Context
}

func (f apiFile) Lock(isBlocking bool) error {
	return f.Handle().SetLock(f.ctx, client.Lock{Kind: client.LockKindFlock, Owner: rand.Uint64(), Mode: client.LockModeExclusive}, isBlocking)
}

// useFile opens name, calls use and closes the file.
func useFile(volume fileSystem, name string, flags int, use func(file) error) error {
	opened, err := volume.OpenFile(name, flags)
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}
