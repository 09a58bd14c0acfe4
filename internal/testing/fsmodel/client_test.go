package fsmodel_test

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/testing/fsmodel"
)

// maxLinkCountLag is how long a directory's link count may lag behind another client's changes.
const maxLinkCountLag = time.Second

// clientFileSystem implements fsmodel.FileSystem on the Go API.
type clientFileSystem struct {
	ctx    context.Context
	inodes *client.InodeClient
}

func (fs *clientFileSystem) Create(directory uint64, name string, mode, gid uint32, target string) (uint64, error) {
	var entry client.Entry
	var err error
	parent, initial := client.Inode(directory), client.NewInode{Mode: mode, GID: gid}
	switch mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		entry, err = fs.inodes.MakeDirectory(fs.ctx, parent, name, initial)
	case syscall.S_IFLNK:
		entry, err = fs.inodes.Symlink(fs.ctx, parent, name, target, initial)
	case syscall.S_IFREG:
		// An absent name gets a buffered create, and a present one tests O_EXCL.
		flags := syscall.O_WRONLY
		if _, err := fs.inodes.Lookup(fs.ctx, parent, name); err == nil {
			flags |= syscall.O_EXCL
		}
		var handle *client.Handle
		if handle, entry, err = fs.inodes.Create(fs.ctx, parent, name, flags, initial); err == nil {
			defer handle.Release()
			err = handle.Flush(fs.ctx)
		}
	default:
		entry, err = fs.inodes.MakeNode(fs.ctx, parent, name, initial)
	}
	return uint64(entry.Inode), err
}

func (fs *clientFileSystem) Link(inode uint64, _ uint32, directory uint64, name string) error {
	_, err := fs.inodes.Link(fs.ctx, client.Inode(inode), client.Inode(directory), name)
	return err
}

func (fs *clientFileSystem) Unlink(directory uint64, name string) error {
	return fs.inodes.Unlink(fs.ctx, client.Inode(directory), name)
}

func (fs *clientFileSystem) RemoveDirectory(directory uint64, name string) error {
	return fs.inodes.RemoveDirectory(fs.ctx, client.Inode(directory), name)
}

func (fs *clientFileSystem) Rename(fromDirectory uint64, fromName string, toDirectory uint64, toName string, flags uint32) error {
	return fs.inodes.Rename(fs.ctx, client.Inode(fromDirectory), fromName, client.Inode(toDirectory), toName, client.RenameFlags(flags))
}

func (fs *clientFileSystem) open(inode uint64, flags int) (*client.Handle, error) {
	if _, err := fs.inodes.GetAttributes(fs.ctx, client.Inode(inode)); err != nil {
		return nil, err
	}
	handle, _, err := fs.inodes.Open(fs.ctx, client.Inode(inode), flags)
	return handle, err
}

func (fs *clientFileSystem) Edit(inode uint64, edits []fsmodel.Edit) error {
	handle, err := fs.open(inode, syscall.O_RDWR)
	if err != nil {
		return err
	}
	defer handle.Release()
	for _, edit := range edits {
		switch edit.Kind {
		case fsmodel.EditWrite:
			err = handle.WriteAt(fs.ctx, edit.Data, int64(edit.Offset))
		case fsmodel.EditAppend:
			err = handle.Append(fs.ctx, edit.Data)
		case fsmodel.EditTruncate:
			err = handle.Truncate(fs.ctx, int64(edit.Offset))
		}
		if err != nil {
			return err
		}
	}
	return handle.Flush(fs.ctx)
}

func (fs *clientFileSystem) SetPermissions(inode uint64, permissions uint32) error {
	_, err := fs.inodes.SetAttributes(fs.ctx, client.Inode(inode), client.AttributeChange{Mode: &permissions})
	return err
}

func (fs *clientFileSystem) SetXattr(inode uint64, name, value string) error {
	return fs.inodes.SetXattr(fs.ctx, client.Inode(inode), name, []byte(value), 0)
}

func (fs *clientFileSystem) RemoveXattr(inode uint64, name string) error {
	return fs.inodes.RemoveXattr(fs.ctx, client.Inode(inode), name)
}

func (fs *clientFileSystem) Lookup(directory uint64, name string) (uint64, error) {
	entry, err := fs.inodes.Lookup(fs.ctx, client.Inode(directory), name)
	if errors.Is(err, syscall.ENOENT) {
		return 0, nil
	}
	return uint64(entry.Inode), err
}

func (fs *clientFileSystem) Describe(inode uint64) (fsmodel.Description, error) {
	attributes, err := fs.inodes.GetAttributes(fs.ctx, client.Inode(inode))
	if err != nil {
		return fsmodel.Description{}, err
	}
	description := fsmodel.Description{Mode: attributes.Mode, GID: attributes.GID, LinkCount: attributes.LinkCount}
	switch attributes.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		err = fs.describeDirectory(attributes.Inode, &description)
	case syscall.S_IFREG:
		description.Content, err = fs.readFile(inode, attributes.Size)
	case syscall.S_IFLNK:
		var target string
		target, err = fs.inodes.ReadLink(fs.ctx, attributes.Inode)
		description.Content = []byte(target)
	}
	if err != nil {
		return fsmodel.Description{}, err
	}
	description.Xattrs, err = fs.readXattrs(attributes.Inode)
	return description, err
}

func (fs *clientFileSystem) describeDirectory(directory client.Inode, description *fsmodel.Description) error {
	description.Entries = map[string]uint64{}
	listing, listedLinkCount := fs.inodes.OpenDirectory(directory), uint32(2)
	for {
		entries, err := listing.Read(fs.ctx, uint64(len(description.Entries)), true)
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			break
		}
		for _, entry := range entries {
			description.Entries[entry.Name] = uint64(entry.Inode)
			if entry.Type == syscall.S_IFDIR {
				listedLinkCount++
			}
		}
	}
	if description.LinkCount == listedLinkCount {
		return nil
	}
	time.Sleep(maxLinkCountLag)
	attributes, err := fs.inodes.GetAttributes(fs.ctx, directory)
	description.LinkCount = attributes.LinkCount
	return err
}

// readFile reads past size, so that data beyond it shows.
func (fs *clientFileSystem) readFile(inode, size uint64) ([]byte, error) {
	handle, err := fs.open(inode, syscall.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer handle.Release()
	content := make([]byte, size+1)
	count, err := handle.ReadAt(fs.ctx, content, 0)
	return content[:count], err
}

func (fs *clientFileSystem) readXattrs(inode client.Inode) (map[string]string, error) {
	names, err := fs.inodes.ListXattrs(fs.ctx, inode)
	if err != nil {
		return nil, err
	}
	xattrs := map[string]string{}
	for _, name := range names {
		value, err := fs.inodes.GetXattr(fs.ctx, inode, name)
		if err != nil {
			return nil, err
		}
		xattrs[name] = string(value)
	}
	return xattrs, nil
}
