package fsmodel

// EditKind is a way to change a file's content.
type EditKind int

// The kinds of edit.
const (
	EditWrite EditKind = iota
	EditAppend
	// EditTruncate sets the size to Edit.Offset.
	EditTruncate
)

// Edit is one change of a file's content.
type Edit struct {
	Kind   EditKind
	Offset uint64
	Data   []byte
}

// Description is what a user can see of an inode, apart from its times.
type Description struct {
	Mode, GID, LinkCount uint32
	// Content is the data of a regular file or the target of a symbolic link.
	Content []byte
	Xattrs  map[string]string
	Entries map[string]uint64
}

// FileSystem is one client of the file system under test. Errors wrap a syscall.Errno.
type FileSystem interface {
	// Create makes an inode of any type. target is set for a symbolic link.
	Create(directory uint64, name string, mode, gid uint32, target string) (inode uint64, err error)
	Link(inode uint64, fileType uint32, directory uint64, name string) error
	Unlink(directory uint64, name string) error
	RemoveDirectory(directory uint64, name string) error
	Rename(fromDirectory uint64, fromName string, toDirectory uint64, toName string, flags uint32) error
	// Edit opens a regular file, applies edits in order and closes it.
	Edit(inode uint64, edits []Edit) error
	SetPermissions(inode uint64, permissions uint32) error
	SetXattr(inode uint64, name, value string) error
	RemoveXattr(inode uint64, name string) error
	// Lookup returns 0 if the name is absent.
	Lookup(directory uint64, name string) (inode uint64, err error)
	Describe(inode uint64) (Description, error)
}
