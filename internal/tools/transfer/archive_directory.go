package transfer

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/archivetree"
)

// archiveOwner holds the attributes that an archive's inodes get from the process and from the destination.
type archiveOwner struct {
	uid, gid, umask uint32
	// directoryBits is S_ISGID below a set-group-ID directory.
	directoryBits uint32
}

// archiveDirectory is a directory of an archive. Like snapshotDirectory, it has only the methods of a source.
type archiveDirectory struct {
	directory
	path  displayPath
	inode *archivetree.Inode
	owner archiveOwner
}

func getArchiveID(inode *archivetree.Inode) fileID {
	return fileID{"archive", client.Inode(inode.Number)}
}

func (d *archiveDirectory) getPath(name string) string { return d.path.getPath(name) }
func (d *archiveDirectory) getID() fileID              { return getArchiveID(d.inode) }
func (d *archiveDirectory) close()                     {}

func (d *archiveDirectory) getInode(name string) *archivetree.Inode {
	if name == selfName {
		return d.inode
	}
	return d.inode.Children[name]
}

func (d *archiveDirectory) newEntry(name string) *entry {
	inode := d.getInode(name)
	attributes := client.Attributes{
		Inode: client.Inode(inode.Number), Mode: inode.Mode &^ d.owner.umask, UID: d.owner.uid, GID: d.owner.gid, LinkCount: inode.LinkCount,
		AccessTime: inode.ModifyTime, ModifyTime: inode.ModifyTime,
	}
	switch inode.Mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		attributes.Mode |= d.owner.directoryBits
	case syscall.S_IFREG:
		attributes.Size = uint64(inode.Content.Size())
	default:
		attributes.Mode = inode.Mode
	}
	return &entry{Description: &client.Description{Attributes: attributes}, parent: d, name: name, id: getArchiveID(inode)}
}

func (d *archiveDirectory) listEntries(_ context.Context, prefix string) (entries []client.DirectoryEntry, _ error) {
	for name, child := range d.inode.Children {
		if strings.HasPrefix(name, prefix) {
			entries = append(entries, client.DirectoryEntry{Name: name, Inode: client.Inode(child.Number), Type: child.Mode & syscall.S_IFMT})
		}
	}
	slices.SortFunc(entries, func(first, second client.DirectoryEntry) int { return strings.Compare(first.Name, second.Name) })
	return entries, nil
}

func (d *archiveDirectory) describeEntries(_ context.Context, names []string) []lookupResult {
	results := make([]lookupResult, len(names))
	for index, name := range names {
		results[index].entry = d.newEntry(name)
	}
	return results
}

func (d *archiveDirectory) openDirectory(_ context.Context, child client.DirectoryEntry) (directory, error) {
	return &archiveDirectory{path: displayPath(d.getPath(child.Name)), inode: d.getInode(child.Name), owner: d.owner}, nil
}

func (d *archiveDirectory) openFile(_ context.Context, file *entry) (fileReader, error) {
	return &immutableReader{source: file, file: archiveFile{d.getInode(file.name).Content}, wrapError: d.path.wrapError, closeFile: func() {}}, nil
}

func (d *archiveDirectory) readLink(_ context.Context, symlink *entry) (string, error) {
	return d.getInode(symlink.name).SymlinkTarget, nil
}

// archiveFile implements immutableFile. It has no holes.
type archiveFile struct{ content *io.SectionReader }

func (file archiveFile) ReadAt(_ context.Context, buffer []byte, offset int64) (int, error) {
	count, err := file.content.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (file archiveFile) SeekSparse(_ context.Context, offset int64, isData bool) (int64, error) {
	if isData {
		return offset, nil
	}
	return file.content.Size(), nil
}
