package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// maxReadFileSize bounds the files that ReadFile loads, in bytes.
const maxReadFileSize = 1 << 32

// Open opens a file or directory for reading.
func (client *Client) Open(ctx context.Context, name string) (*File, error) {
	return client.OpenFile(ctx, name, os.O_RDONLY, 0)
}

// Create opens a file for reading and writing. It truncates the file, or creates it with mode 0644.
func (client *Client) Create(ctx context.Context, name string) (*File, error) {
	return client.OpenFile(ctx, name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
}

// OpenFile opens a file with the flags of package os, O_DIRECTORY and O_NOFOLLOW.
// No umask applies to mode. The methods of the File use ctx.
func (client *Client) OpenFile(ctx context.Context, name string, flags int, mode fs.FileMode) (*File, error) {
	return client.openFile(ctx, name, flags, flags, mode)
}

// openFile uses existingFlags instead of flags to open a regular file that exists.
func (client *Client) openFile(ctx context.Context, name string, flags, existingFlags int, mode fs.FileMode) (*File, error) {
	file := &File{ctx: ctx, inodes: client.inodes, name: name, isAppending: flags&os.O_APPEND != 0, mu: newContextMutex()}
	if err := retryStale(func() error { return client.openInto(ctx, file, flags, existingFlags, mode) }); err != nil {
		return nil, wrapPathError("open", name, err)
	}
	return file, nil
}

func (client *Client) openInto(ctx context.Context, file *File, flags, existingFlags int, mode fs.FileMode) error {
	isCreating := flags&os.O_CREATE != 0
	isExclusive := isCreating && flags&os.O_EXCL != 0
	found, attributes, err := client.newWalker().resolve(ctx, file.name, !isExclusive && flags&syscall.O_NOFOLLOW == 0)
	switch {
	case isCreating && errors.Is(err, syscall.ENOENT) && found.name != "":
		if found.mustBeDirectory {
			return syscall.EISDIR
		}
		file.handle, _, err = client.inodes.Create(ctx, found.directory, found.name, flags, client.newInode(mode))
		if !isExclusive && errors.Is(err, syscall.EEXIST) {
			return syscall.ESTALE
		}
		return err
	case err != nil:
		return err
	case isExclusive:
		return syscall.EEXIST
	case attributes.IsDirectory():
		if flags&(syscall.O_ACCMODE|os.O_CREATE|os.O_TRUNC) != 0 {
			return syscall.EISDIR
		}
		file.listing = client.inodes.OpenDirectory(attributes.Inode)
		return nil
	case flags&syscall.O_DIRECTORY != 0:
		return syscall.ENOTDIR
	case attributes.Mode&syscall.S_IFMT == syscall.S_IFLNK:
		return syscall.ELOOP
	}
	file.handle, attributes, err = client.inodes.Open(ctx, attributes.Inode, existingFlags)
	file.openSize = attributes.Size
	return err
}

// ReadFile returns the content of a file of at most 4 GiB.
func (client *Client) ReadFile(ctx context.Context, name string) ([]byte, error) {
	file, err := client.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	if file.handle == nil {
		return nil, wrapPathError("read", name, syscall.EISDIR)
	}
	defer file.handle.Release()
	// One read of more than the size returns one version of the file, so a file that has grown is read again.
	var content []byte
	for size := file.openSize; size <= maxReadFileSize; size = 2*size + 512 {
		content = slices.Grow(content[:0], int(size+1))[:size+1]
		count, err := file.handle.ReadAt(ctx, content, 0)
		if err != nil {
			return nil, wrapPathError("read", name, err)
		}
		if count < len(content) {
			return content[:count], nil
		}
	}
	return nil, wrapPathError("read", name, syscall.EFBIG)
}

// WriteFile replaces the content of a file, or creates it with mode. The content is durable when it returns nil.
// The truncation of an existing file commits with the first 4 MiB of data, unless the write buffer or a quota makes them wait.
func (client *Client) WriteFile(ctx context.Context, name string, data []byte, mode fs.FileMode) error {
	file, err := client.openFile(ctx, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, os.O_WRONLY, mode)
	if err != nil {
		return err
	}
	if isTruncated := file.handle.flags&os.O_TRUNC != 0; isTruncated {
		_, err = file.Write(data)
	} else {
		err = wrapPathError("write", name, file.handle.descriptor.Replace(ctx, data))
	}
	if closeErr := file.Close(); err == nil {
		err = closeErr
	}
	return err
}
