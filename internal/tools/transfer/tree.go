package transfer

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/backup"
)

// selfName is the name under which a directory describes and opens itself.
const selfName = "."

// fileID identifies an inode, by whichever mount or configuration it was reached.
type fileID struct {
	// fileSystem is the ID of a cluster, or the number of a local device.
	fileSystem string
	inode      client.Inode
}

// entry is an inode as it was when the run reached it. It is usable while parent is open.
type entry struct {
	*client.Description
	parent directory
	name   string
	id     fileID
	// aclName is set if the inode has an access control list, which the volume cannot enforce.
	aclName string
	// isTemporary is set for a regular file of a volume that this run has created under a temporary name.
	isTemporary bool
	// backupInode is set for an inode of a backup.
	backupInode *backup.Inode
}

func (e *entry) getPath() string    { return e.parent.getPath(e.name) }
func (e *entry) getType() uint32    { return e.Mode & syscall.S_IFMT }
func (e *entry) isHardLinked() bool { return e.LinkCount > 1 && !e.IsDirectory() }

// isSpecial reports whether the inode is a device node, a FIFO or a socket.
func (e *entry) isSpecial() bool {
	return !e.IsDirectory() && e.getType() != syscall.S_IFREG && e.getType() != syscall.S_IFLNK
}

func (e *entry) getDirectoryEntry() client.DirectoryEntry {
	return client.DirectoryEntry{Name: e.name, Inode: e.Inode, Type: e.getType()}
}

func (e *entry) openDirectory(ctx context.Context) (directory, error) {
	return e.parent.openDirectory(ctx, e.getDirectoryEntry())
}

// lookupResult has neither an entry nor an error for an absent name.
type lookupResult struct {
	entry *entry
	err   error
}

// directory is an open directory, local or in a volume. No method follows a symbolic link.
type directory interface {
	// getPath returns the path of name as the user would write it.
	getPath(name string) string
	getID() fileID
	isMountRoot() bool
	isTenantRoot(ctx context.Context) (bool, error)
	listAncestors(ctx context.Context) (ancestry, error)
	// getChildID returns the inode that has name now.
	getChildID(ctx context.Context, name string) (fileID, error)
	// listEntries returns the entries whose names start with prefix, in byte order.
	listEntries(ctx context.Context, prefix string) ([]client.DirectoryEntry, error)
	// describeEntries takes at most pageSize names, and returns a result for each.
	describeEntries(ctx context.Context, names []string) []lookupResult
	openDirectory(ctx context.Context, child client.DirectoryEntry) (directory, error)
	openFile(ctx context.Context, file *entry) (fileReader, error)
	readLink(ctx context.Context, symlink *entry) (string, error)

	// createInode creates a directory, a special file, or a symbolic link to symlinkTarget.
	createInode(ctx context.Context, name string, initial client.NewInode, symlinkTarget string) (*entry, error)
	// createFile creates a regular file under a name that nobody else uses.
	createFile(ctx context.Context, name string, initial client.NewInode) (fileWriter, *entry, error)
	// link accepts a file of the same file system whose parent is closed.
	link(ctx context.Context, file *entry, name string) error
	// rename accepts no flag but [client.RenameNoReplace].
	rename(ctx context.Context, oldName, newName string, flags client.RenameFlags) error
	exchange(ctx context.Context, firstName, secondName string) error
	// unlinkFiles takes at most pageSize entries, and returns an error or nil for each.
	unlinkFiles(ctx context.Context, files []client.DirectoryEntry) []error
	// removeTemporaryFile unlinks a file of this run, wherever the directory is by now.
	removeTemporaryFile(ctx context.Context, name string) error
	removeDirectory(ctx context.Context, name string) error
	setAttributes(ctx context.Context, child *entry, change client.AttributeChange) error
	setXattr(ctx context.Context, child *entry, name string, value []byte) error
	removeXattr(ctx context.Context, child *entry, name string) error
	close()
}

// fileReader is an open regular file.
type fileReader interface {
	// readRange fills buffer, and fails with errUnstable if the file ends before that.
	readRange(ctx context.Context, buffer []byte, offset int64) error
	// readAvailable fills less of buffer only if the file ended there during the call.
	readAvailable(ctx context.Context, buffer []byte, offset int64) (int, error)
	// seekSparse is lseek with SEEK_DATA or SEEK_HOLE.
	seekSparse(ctx context.Context, offset int64, isData bool) (int64, error)
	// getAttributes returns attributes that are no older than what was read.
	getAttributes(ctx context.Context) (client.Attributes, error)
	close()
}

// fileWriter is a new regular file.
type fileWriter interface {
	writeRange(ctx context.Context, data []byte, offset int64) error
	// finish sets the size and saves the file.
	finish(ctx context.Context, size int64) error
	close()
}

// displayPath is the path of a directory as the user would write it.
type displayPath string

func (path displayPath) getPath(name string) string {
	if name == selfName {
		return string(path)
	}
	return strings.TrimSuffix(string(path), "/") + "/" + name
}

// wrapError returns nil, or an error that names the path of name instead of any that err has.
func (path displayPath) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if pathErr, isPathErr := errors.AsType[*fs.PathError](err); isPathErr {
		err = pathErr.Err
	} else if linkErr, isLinkErr := errors.AsType[*os.LinkError](err); isLinkErr {
		err = linkErr.Err
	}
	return &fs.PathError{Op: operation, Path: path.getPath(name), Err: err}
}

// isAbsent reports whether err means that a name or an inode no longer exists. A missing configuration file says nothing about that.
func isAbsent(err error) bool {
	return (errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE)) && !errors.Is(err, errNoConnection)
}

// describeSourceError returns errUnstable if the source has vanished.
func describeSourceError(err error) error {
	if isAbsent(err) {
		return errUnstable
	}
	return err
}

func describeEntry(ctx context.Context, parent directory, name string) (*entry, error) {
	result := parent.describeEntries(ctx, []string{name})[0]
	return result.entry, result.err
}
