package objectstore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// PartialInfix follows the name of an object in that of its temporary file.
	PartialInfix = ".partial-"
	// lockName is the file whose lock serializes calls of Replace.
	lockName = "lock"
	// lockTimeout bounds the wait for a holder of that lock that has been paused.
	lockTimeout, lockPollInterval = time.Minute, 10 * time.Millisecond
)

// directoryStore keeps each object in a file below this path. The first write creates the directory, but not its parent.
type directoryStore string

func (store directoryStore) getPath(name string) string { return filepath.Join(string(store), name) }

func (store directoryStore) Read(ctx context.Context, name string) ([]byte, string, error) {
	data, err := store.ReadRange(ctx, name, 0, MaxObjectSize+1)
	return data, fmt.Sprintf("%x", sha256.Sum256(data)), cmp.Or(err, checkObjectSize(name, len(data)))
}

func (store directoryStore) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := os.Open(store.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(0, min(size, info.Size()-offset)))
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(directory.Sync(), directory.Close())
}

// inheritOwner gives what root has created at path to the owner of the store, whose later commands could not access it otherwise.
func (store directoryStore) inheritOwner(path string) error {
	var status syscall.Stat_t
	if err := syscall.Stat(string(store), &status); err != nil || os.Geteuid() != 0 || status.Uid == 0 {
		return err
	}
	// A server that maps root to another user refuses this, and has chosen the owner itself.
	if err := os.Lchown(path, int(status.Uid), int(status.Gid)); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// makeDirectory makes the directory name exist durably, even if a concurrent or a killed call has created it.
func (store directoryStore) makeDirectory(name string) error {
	if name != "." {
		if err := store.makeDirectory(filepath.Dir(name)); err != nil {
			return err
		}
	}
	if err := os.Mkdir(store.getPath(name), 0o700); errors.Is(err, fs.ErrExist) && name == "." {
		return nil // Its parent may be unreadable.
	} else if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return cmp.Or(store.inheritOwner(store.getPath(name)), syncDirectory(filepath.Dir(store.getPath(name))))
}

func (store directoryStore) Write(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := store.makeDirectory(filepath.Dir(name)); err != nil {
		return err
	}
	path := store.getPath(name)
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+PartialInfix)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = cmp.Or(err, store.inheritOwner(file.Name()), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // A prune removes it otherwise.
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func acquireLock(ctx context.Context, file *os.File) error {
	ctx, cancel := context.WithTimeoutCause(ctx, lockTimeout, fmt.Errorf("another command has held it for %v: resume or end that one", lockTimeout))
	defer cancel()
	for {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return err
		}
		if wait.Sleep(ctx, lockPollInterval) != nil {
			return context.Cause(ctx)
		}
	}
}

// DiscardRanges leaves a file with further links as it is, since those may belong to a copy of the store.
func (store directoryStore) DiscardRanges(name string, header []byte, selectRanges func() []Range) error {
	file, err := os.OpenFile(store.getPath(name), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var status syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &status); err != nil || status.Nlink > 1 {
		return err
	}
	if _, err := io.ReadFull(file, header); err != nil {
		return err
	}
	for _, discarded := range selectRanges() {
		if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, discarded.Offset, discarded.Size); err != nil {
			return os.NewSyscallError("fallocate", err)
		}
	}
	return nil
}

func (store directoryStore) Replace(ctx context.Context, name string, data []byte, version string) error {
	if err := store.makeDirectory("."); err != nil {
		return err
	}
	lock, err := os.OpenFile(store.getPath(lockName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := cmp.Or(store.inheritOwner(lock.Name()), acquireLock(ctx, lock)); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	_, currentVersion, err := store.Read(ctx, name)
	if errors.Is(err, ErrNotFound) {
		currentVersion = ""
	} else if err != nil {
		return err
	}
	if currentVersion != version {
		return ErrConflict
	}
	return store.Write(ctx, name, data)
}

func (store directoryStore) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		err := fs.WalkDir(os.DirFS(string(store)), cmp.Or(directory, "."), func(name string, entry fs.DirEntry, err error) error {
			if name == "lost+found" {
				return fs.SkipDir
			}
			var info fs.FileInfo
			if err == nil && !entry.IsDir() && name != lockName {
				info, err = entry.Info()
			}
			switch {
			case errors.Is(err, fs.ErrNotExist):
				return nil
			case err == nil && info != nil && !yield(Object{name, info.Size()}, nil):
				return fs.SkipAll
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			yield(Object{}, err)
		}
	}
}

func (store directoryStore) Delete(ctx context.Context, name string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.Remove(store.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
