package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kivane/kivo/internal/client/writeback"
)

// File is an open file or directory, like an [os.File]. Its methods use the context that it was opened with.
type File struct {
	ctx    context.Context
	inodes *InodeClient
	name   string
	// Exactly one of handle and listing is set.
	handle      *Handle
	listing     *Listing
	isAppending bool
	openSize    uint64
	isClosed    atomic.Bool

	// mu guards position, which counts bytes in a file and entries in a directory.
	mu       contextMutex
	position int64
	// isAtEnd is set after an append, whose end position is not known before its commit.
	isAtEnd bool
}

// Name returns the path that the file was opened with.
func (file *File) Name() string { return file.name }

// Handle returns the handle of a regular file, for locks and calls with a context of their own. It is nil for a directory.
func (file *File) Handle() *Handle { return file.handle }

// run calls call unless the file is closed, and wraps its error. io.EOF stays as it is.
func (file *File) run(operation string, call func() error) error {
	if file.isClosed.Load() {
		return wrapPathError(operation, file.name, &causeError{syscall.EBADF, fs.ErrClosed})
	}
	err := call()
	if err == io.EOF { //nolint:errorlint // Only the unwrapped value marks the end.
		return err
	}
	return wrapPathError(operation, file.name, err)
}

// runOnHandle is run for a call that needs a regular file.
func (file *File) runOnHandle(operation string, call func() error) error {
	return file.run(operation, func() error {
		if file.handle == nil {
			return syscall.EISDIR
		}
		return call()
	})
}

// runLocked calls call with mu held.
func (file *File) runLocked(call func() error) error {
	if err := file.mu.lock(file.ctx); err != nil {
		return err
	}
	defer file.mu.unlock()
	return call()
}

// Read implements [io.Reader]. Each call sees all data that was saved before it, by any client.
func (file *File) Read(buffer []byte) (count int, err error) {
	err = file.runOnHandle("read", func() error {
		return file.runLocked(func() (err error) {
			if err := file.resolvePositionLocked(); err != nil {
				return err
			}
			count, err = file.readCurrent(buffer, file.position)
			file.position += int64(count)
			if err == nil && count == 0 && len(buffer) > 0 {
				return io.EOF
			}
			return err
		})
	})
	return count, err
}

// ReadAt implements [io.ReaderAt].
func (file *File) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = file.runOnHandle("read", func() (err error) {
		if count, err = file.readCurrent(buffer, offset); err == nil && count < len(buffer) {
			return io.EOF
		}
		return err
	})
	return count, err
}

func (file *File) readCurrent(buffer []byte, offset int64) (int, error) {
	return file.handle.read(file.ctx, buffer, offset, file.handle.inodes.newCurrentQuery(file.handle.descriptor.ID()), true)
}

// Write implements [io.Writer]. The data is durable after Sync or Close.
func (file *File) Write(data []byte) (int, error) {
	return getWrittenCount(data, file.runOnHandle("write", func() error {
		return file.runLocked(func() error {
			if file.isAppending {
				file.isAtEnd = file.isAtEnd || len(data) > 0
				return file.handle.Append(file.ctx, data)
			}
			err := file.handle.WriteAt(file.ctx, data, file.position)
			count, _ := getWrittenCount(data, err)
			file.position += int64(count)
			return err
		})
	}))
}

// WriteAt implements [io.WriterAt]. It fails with EINVAL on a file opened with O_APPEND.
func (file *File) WriteAt(data []byte, offset int64) (int, error) {
	return getWrittenCount(data, file.runOnHandle("write", func() error {
		if file.isAppending {
			return syscall.EINVAL
		}
		return file.handle.WriteAt(file.ctx, data, offset)
	}))
}

func getWrittenCount(data []byte, err error) (int, error) {
	if partial, isPartial := errors.AsType[*writeback.PartialWriteError](err); isPartial {
		return partial.WrittenSize, err
	} else if err != nil {
		return 0, err
	}
	return len(data), nil
}

// Seek implements [io.Seeker]. After an append, the position is the size that the file has when it is next used.
func (file *File) Seek(offset int64, whence int) (position int64, err error) {
	err = file.run("seek", func() error {
		return file.runLocked(func() (err error) {
			switch whence {
			case io.SeekStart:
			case io.SeekCurrent:
				err = file.resolvePositionLocked()
				offset += file.position
			case io.SeekEnd:
				var attributes Attributes
				attributes, err = file.getAttributes()
				offset += int64(attributes.Size)
			default:
				err = syscall.EINVAL
			}
			if err != nil {
				return err
			}
			if offset < 0 {
				return syscall.EINVAL
			}
			position, file.position, file.isAtEnd = offset, offset, false
			return nil
		})
	})
	return position, err
}

func (file *File) resolvePositionLocked() error {
	if !file.isAtEnd {
		return nil
	}
	attributes, err := file.getAttributes()
	if err == nil {
		file.position, file.isAtEnd = int64(attributes.Size), false
	}
	return err
}

func (file *File) getAttributes() (Attributes, error) {
	if file.handle == nil {
		return file.inodes.GetAttributes(file.ctx, Inode(file.listing.directory))
	}
	return file.inodes.GetAttributes(file.ctx, Inode(file.handle.descriptor.ID()))
}

// Stat describes the file.
func (file *File) Stat() (fs.FileInfo, error) {
	var attributes Attributes
	err := file.run("stat", func() (err error) {
		attributes, err = file.getAttributes()
		return err
	})
	return newFileInfo(path.Base(file.name), attributes, err)
}

// Truncate sets the size. The change is durable after Sync or Close.
func (file *File) Truncate(size int64) error {
	return file.runOnHandle("truncate", func() error { return file.handle.Truncate(file.ctx, size) })
}

// ReadDir implements [fs.ReadDirFile]. Entries are in byte order of their names.
func (file *File) ReadDir(count int) (entries []fs.DirEntry, err error) {
	err = file.run("readdir", func() error {
		if file.listing == nil {
			return syscall.ENOTDIR
		}
		return file.runLocked(func() error {
			for count <= 0 || len(entries) < count {
				offset, err := file.listing.seekIndex(file.ctx, uint64(file.position), false)
				if err != nil {
					return err
				}
				page := file.listing.scan.page[offset:]
				if len(page) == 0 {
					if count > 0 && len(entries) == 0 {
						return io.EOF
					}
					return nil
				}
				if count > 0 {
					page = page[:min(len(page), count-len(entries))]
				}
				entries = (&entryOrigin{file.ctx, file.inodes, file.name}).appendEntries(entries, page)
				file.position += int64(len(page))
			}
			return nil
		})
	})
	return entries, err
}

// Sync makes the changes of the file durable, or those of a directory's entries.
func (file *File) Sync() error {
	return file.run("sync", func() error {
		if file.handle == nil {
			return file.inodes.SyncDirectory(file.ctx, Inode(file.listing.directory))
		}
		return file.handle.Sync(file.ctx)
	})
}

// Close makes the changes of the file durable and releases its locks. The file is closed even if that fails.
func (file *File) Close() error {
	if file.isClosed.Swap(true) {
		return wrapPathError("close", file.name, &causeError{syscall.EBADF, fs.ErrClosed})
	}
	if file.handle == nil {
		return nil
	}
	defer file.handle.Release()
	closeTime := time.Now()
	return wrapPathError("close", file.name, cmp.Or(file.handle.Flush(file.ctx), file.handle.releaseLocksAfterClose(file.ctx, closeTime)))
}
