package client

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Options configures a [Client].
type Options struct {
	// ConfigPath names the client configuration file.
	ConfigPath string
	// Region is the name of the region that the client runs in. It overrides the configuration file.
	Region string
	// Name identifies the client in the list of sessions.
	Name string
	// CacheSize bounds cached metadata and data, in bytes. 0 selects DefaultCacheSize.
	CacheSize int64
	// WriteBufferSize bounds buffered writes, in bytes. 0 selects DefaultWriteBufferSize.
	WriteBufferSize int64
	// Observer, if not nil, is told when leases end.
	Observer CacheObserver
	// Dial, if not nil, opens the connections to nodes.
	Dial       func(ctx context.Context, address string) (net.Conn, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Defaults of [Options], in bytes.
const (
	DefaultCacheSize       = 256 << 20
	DefaultWriteBufferSize = 128 << 20
)

var errPending = syscall.ENOSYS

// GetErrno returns the errno in err: 0 for nil, EIO if there is none.
func GetErrno(err error) syscall.Errno {
	if errno, ok := errors.AsType[syscall.Errno](err); ok || err == nil {
		return errno
	}
	return syscall.EIO
}

type Client struct{}

func Connect(ctx context.Context, options Options) (*Client, error) { return nil, errPending }

// Close commits buffered writes until ctx ends, returns leases and locks, and ends the session.
func (client *Client) Close(ctx context.Context) error { return errPending }
func (client *Client) Inodes() *InodeClient            { return nil }
func (client *Client) FS(ctx context.Context) fs.FS    { return nil }

func (client *Client) Open(ctx context.Context, name string) (*File, error)   { return nil, errPending }
func (client *Client) Create(ctx context.Context, name string) (*File, error) { return nil, errPending }
func (client *Client) OpenFile(ctx context.Context, name string, flags int, mode fs.FileMode) (*File, error) {
	return nil, errPending
}
func (client *Client) ReadFile(ctx context.Context, name string) ([]byte, error) {
	return nil, errPending
}
func (client *Client) WriteFile(ctx context.Context, name string, data []byte, mode fs.FileMode) error {
	return errPending
}

// Stat follows symbolic links. FileInfo.Sys returns *Attributes.
func (client *Client) Stat(ctx context.Context, name string) (fs.FileInfo, error) {
	return nil, errPending
}
func (client *Client) Lstat(ctx context.Context, name string) (fs.FileInfo, error) {
	return nil, errPending
}
func (client *Client) ReadDir(ctx context.Context, name string) ([]fs.DirEntry, error) {
	return nil, errPending
}
func (client *Client) Mkdir(ctx context.Context, name string, mode fs.FileMode) error {
	return errPending
}
func (client *Client) MkdirAll(ctx context.Context, name string, mode fs.FileMode) error {
	return errPending
}
func (client *Client) Remove(ctx context.Context, name string) error             { return errPending }
func (client *Client) RemoveAll(ctx context.Context, name string) error          { return errPending }
func (client *Client) Rename(ctx context.Context, oldName, newName string) error { return errPending }
func (client *Client) RenameWithFlags(ctx context.Context, oldName, newName string, flags RenameFlags) error {
	return errPending
}
func (client *Client) Link(ctx context.Context, oldName, newName string) error { return errPending }
func (client *Client) Symlink(ctx context.Context, target, name string) error  { return errPending }
func (client *Client) Readlink(ctx context.Context, name string) (string, error) {
	return "", errPending
}
func (client *Client) Chmod(ctx context.Context, name string, mode fs.FileMode) error {
	return errPending
}
func (client *Client) Chown(ctx context.Context, name string, uid, gid int) error  { return errPending }
func (client *Client) Lchown(ctx context.Context, name string, uid, gid int) error { return errPending }
func (client *Client) Chtimes(ctx context.Context, name string, accessTime, modifyTime time.Time) error {
	return errPending
}
func (client *Client) Truncate(ctx context.Context, name string, size int64) error { return errPending }

// Resolve returns the attributes of the inode at name, following symbolic links.
func (client *Client) Resolve(ctx context.Context, name string) (Attributes, error) {
	return Attributes{}, errPending
}

// File is an open file. Its methods use the context that was passed to OpenFile.
type File struct{}

func (file *File) Handle() *Handle                                 { return nil }
func (file *File) Read(buffer []byte) (int, error)                 { return 0, errPending }
func (file *File) ReadAt(buffer []byte, offset int64) (int, error) { return 0, errPending }
func (file *File) Write(data []byte) (int, error)                  { return 0, errPending }
func (file *File) WriteAt(data []byte, offset int64) (int, error)  { return 0, errPending }
func (file *File) Seek(offset int64, whence int) (int64, error)    { return 0, errPending }
func (file *File) Truncate(size int64) error                       { return errPending }
func (file *File) Stat() (fs.FileInfo, error)                      { return nil, errPending }
func (file *File) ReadDir(count int) ([]fs.DirEntry, error)        { return nil, errPending }
func (file *File) Sync() error                                     { return errPending }
func (file *File) Close() error                                    { return errPending }

// InodeClient is the inode-based API.
type InodeClient struct{}

// Lookup fails with ENOENT for an absent name; Entry.NameValidUntil is then still set.
func (inodes *InodeClient) Lookup(ctx context.Context, directory Inode, name string) (Entry, error) {
	return Entry{}, errPending
}

// LookupName is Lookup, but attributes whose ValidUntil is zero may be outdated.
// It saves a trip for a caller that calls GetAttributes next in that case.
func (inodes *InodeClient) LookupName(ctx context.Context, directory Inode, name string) (Entry, error) {
	return Entry{}, errPending
}

// LookupCached returns the entry if name and inode are both leased. It never waits.
func (inodes *InodeClient) LookupCached(directory Inode, name string) (Entry, bool) {
	return Entry{}, false
}
func (inodes *InodeClient) GetAttributes(ctx context.Context, inode Inode) (Attributes, error) {
	return Attributes{}, errPending
}
func (inodes *InodeClient) SetAttributes(ctx context.Context, inode Inode, change AttributeChange) (Attributes, error) {
	return Attributes{}, errPending
}
func (inodes *InodeClient) ReadLink(ctx context.Context, inode Inode) (string, error) {
	return "", errPending
}
func (inodes *InodeClient) MakeDirectory(ctx context.Context, directory Inode, name string, initial NewInode) (Entry, error) {
	return Entry{}, errPending
}
func (inodes *InodeClient) MakeNode(ctx context.Context, directory Inode, name string, initial NewInode) (Entry, error) {
	return Entry{}, errPending
}
func (inodes *InodeClient) Symlink(ctx context.Context, directory Inode, name, target string, initial NewInode) (Entry, error) {
	return Entry{}, errPending
}
func (inodes *InodeClient) Link(ctx context.Context, inode, directory Inode, name string) (Entry, error) {
	return Entry{}, errPending
}
func (inodes *InodeClient) Unlink(ctx context.Context, directory Inode, name string) error {
	return errPending
}
func (inodes *InodeClient) RemoveDirectory(ctx context.Context, directory Inode, name string) error {
	return errPending
}
func (inodes *InodeClient) Rename(ctx context.Context, oldDirectory Inode, oldName string, newDirectory Inode, newName string, flags RenameFlags) error {
	return errPending
}
func (inodes *InodeClient) GetXattr(ctx context.Context, inode Inode, name string) ([]byte, error) {
	return nil, errPending
}
func (inodes *InodeClient) ListXattrs(ctx context.Context, inode Inode) ([]string, error) {
	return nil, errPending
}
func (inodes *InodeClient) SetXattr(ctx context.Context, inode Inode, name string, value []byte, flags XattrFlags) error {
	return errPending
}
func (inodes *InodeClient) RemoveXattr(ctx context.Context, inode Inode, name string) error {
	return errPending
}
func (inodes *InodeClient) GetUsage(ctx context.Context) (Usage, error) { return Usage{}, errPending }

// Create creates and opens a regular file, after a lookup found name absent. It
// fails with EEXIST if flags has O_EXCL and the name exists, or if the client
// already knows that the name exists; the caller then looks it up again.
func (inodes *InodeClient) Create(ctx context.Context, directory Inode, name string, flags int, initial NewInode) (*Handle, Entry, error) {
	return nil, Entry{}, errPending
}

// Open opens a regular file with the access mode and O_TRUNC, O_APPEND, O_SYNC and
// O_DSYNC in flags. The handle sees at least the state that the last Lookup or
// GetAttributes of the inode returned; call one first for close-to-open consistency.
func (inodes *InodeClient) Open(ctx context.Context, inode Inode, flags int) (*Handle, Attributes, error) {
	return nil, Attributes{}, errPending
}

// OpenDirectory starts a listing. It never waits.
func (inodes *InodeClient) OpenDirectory(directory Inode) *Listing { return nil }

// Listing streams the names of a directory in byte order, without "." and "..". It needs no closing.
type Listing struct{}

// Read returns some entries starting at index, and none at the end. Index 0
// starts a new listing. The caller must not modify the result. If withAttributes is
// set, attributes are fetched too where they can be leased; see LookupCached.
func (listing *Listing) Read(ctx context.Context, index uint64, withAttributes bool) ([]DirectoryEntry, error) {
	return nil, errPending
}

// Handle is an open regular file.
type Handle struct{}

// Inode returns the file's inode. It changes once if a create was bound to an
// existing file; the first number stays an alias while the file is open.
func (handle *Handle) Inode() Inode { return 0 }

// ReadAt fills buffer, and returns a smaller count and no error at the end of the file.
func (handle *Handle) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return 0, errPending
}

// WriteAt buffers a copy of data at offset, whatever the open flags are.
func (handle *Handle) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return errPending
}

// Append buffers a copy of data, which lands whole at the end of the file if it has at most 4 MiB.
func (handle *Handle) Append(ctx context.Context, data []byte) error { return errPending }

// Truncate buffers a change of the size.
func (handle *Handle) Truncate(ctx context.Context, size int64) error { return errPending }

// Sync makes the file's buffered changes durable, for fsync.
func (handle *Handle) Sync(ctx context.Context) error { return errPending }

// Flush is Sync for close: it does nothing on a handle that changed nothing.
func (handle *Handle) Flush(ctx context.Context) error { return errPending }

// Release ends the handle. It never waits; buffered changes commit in the background.
func (handle *Handle) Release() {}
