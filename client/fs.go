package client

import (
	"context"
	"io/fs"
	"syscall"
)

// FS returns the volume as a read-only file system whose calls use ctx. It
// implements [fs.StatFS], [fs.ReadFileFS], [fs.ReadDirFS] and [fs.ReadLinkFS].
func (client *Client) FS(ctx context.Context) fs.FS { return fileSystem{ctx, client} }

type fileSystem struct {
	ctx    context.Context
	client *Client
}

// callWithValidPath calls call if name follows the rules of [fs.ValidPath].
func callWithValidPath[T any](system fileSystem, operation, name string, call func(context.Context, string) (T, error)) (T, error) {
	if !fs.ValidPath(name) {
		var zero T
		return zero, wrapPathError(operation, name, &causeError{syscall.EINVAL, fs.ErrInvalid})
	}
	return call(system.ctx, name)
}

func (system fileSystem) Open(name string) (fs.File, error) {
	file, err := callWithValidPath(system, "open", name, system.client.Open)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (system fileSystem) Stat(name string) (fs.FileInfo, error) {
	return callWithValidPath(system, "stat", name, system.client.Stat)
}

func (system fileSystem) Lstat(name string) (fs.FileInfo, error) {
	return callWithValidPath(system, "lstat", name, system.client.Lstat)
}

func (system fileSystem) ReadLink(name string) (string, error) {
	return callWithValidPath(system, "readlink", name, system.client.Readlink)
}

func (system fileSystem) ReadFile(name string) ([]byte, error) {
	return callWithValidPath(system, "open", name, system.client.ReadFile)
}

func (system fileSystem) ReadDir(name string) ([]fs.DirEntry, error) {
	return callWithValidPath(system, "readdir", name, system.client.ReadDir)
}
