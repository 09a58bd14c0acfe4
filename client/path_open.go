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
	file := &File{ctx: ctx, inodes: client.inodes, name: name, isAppending: flags&os.O_APPEND != 0, mu: newContextMutex()}
	if err := retryStale(func() error { return client.openInto(ctx, file, flags, mode) }); err != nil {
		return nil, wrapPathError("open", name, err)
	}
	return file, nil
}

func (client *Client) openInto(ctx context.Context, file *File, flags int, mode fs.FileMode) error {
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
	file.handle, attributes, err = client.inodes.Open(ctx, attributes.Inode, flags)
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
func (client *Client) WriteFile(ctx context.Context, name string, data []byte, mode fs.FileMode) error {
	file, err := client.OpenFile(ctx, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if closeErr := file.Close(); err == nil {
		err = closeErr
	}
	return err
}
