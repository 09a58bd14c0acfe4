package transfer

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/kivane/kivo/client"
)

// snapshotDirectory is a directory of a snapshot. It is only ever a source, so it has none of the methods that change a directory.
type snapshotDirectory struct {
	directory
	path     displayPath
	snapshot *client.Snapshot
	load     *volumeLoad
	inode    client.Inode
}

func (d *snapshotDirectory) getPath(name string) string { return d.path.getPath(name) }
func (d *snapshotDirectory) getID() fileID              { return d.newID(d.inode) }
func (d *snapshotDirectory) isMountRoot() bool          { return false }
func (d *snapshotDirectory) close()                     {}

func (d *snapshotDirectory) newID(inode client.Inode) fileID {
	return fileID{"snapshot " + d.snapshot.Name, inode}
}

func (d *snapshotDirectory) newEntry(name string, inode *client.SnapshotInode) *entry {
	return &entry{Description: &inode.Description, parent: d, name: name, id: d.newID(inode.Inode)}
}

// wrapError keeps a deleted snapshot from being taken for a source that has vanished.
func (d *snapshotDirectory) wrapError(operation, name string, err error) error {
	if errors.Is(err, client.ErrSnapshotDeleted) {
		err = client.ErrSnapshotDeleted
	}
	return d.path.wrapError(operation, name, err)
}

// listAncestors returns none, since no destination is among them.
func (d *snapshotDirectory) listAncestors(context.Context) (ancestry, error) { return ancestry{}, nil }

func (d *snapshotDirectory) listEntries(ctx context.Context, prefix string) ([]client.DirectoryEntry, error) {
	entries, err := d.snapshot.ListDirectory(ctx, d.inode)
	lacksPrefix := func(child client.DirectoryEntry) bool { return !strings.HasPrefix(child.Name, prefix) }
	return slices.DeleteFunc(entries, lacksPrefix), d.wrapError("list", selfName, err)
}

func (d *snapshotDirectory) describeEntries(ctx context.Context, names []string) []lookupResult {
	results := make([]lookupResult, len(names))
	inodes, err := d.readInodes(ctx, names)
	for index, name := range names {
		if err != nil {
			results[index].err = d.wrapError("stat", name, err)
		} else if inodes[index] != nil {
			results[index].entry = d.newEntry(name, inodes[index])
		}
	}
	return results
}

func (d *snapshotDirectory) readInodes(ctx context.Context, names []string) ([]*client.SnapshotInode, error) {
	if err := d.load.reads.Acquire(ctx, int64(len(names))); err != nil {
		return nil, err
	}
	defer d.load.reads.Release(int64(len(names)))
	return d.snapshot.DescribeEntries(ctx, d.inode, names)
}

func (d *snapshotDirectory) openDirectory(_ context.Context, child client.DirectoryEntry) (directory, error) {
	return &snapshotDirectory{path: displayPath(d.getPath(child.Name)), snapshot: d.snapshot, load: d.load, inode: child.Inode}, nil
}

func (d *snapshotDirectory) openFile(_ context.Context, file *entry) (fileReader, error) {
	return &immutableReader{source: file, file: d.snapshot.OpenFile(file.Description), wrapError: d.wrapError, closeFile: func() {}}, nil
}

func (d *snapshotDirectory) readLink(ctx context.Context, symlink *entry) (string, error) {
	inode, err := d.snapshot.Describe(ctx, symlink.Inode)
	if err != nil {
		return "", d.wrapError("read link", symlink.name, err)
	}
	return inode.SymlinkTarget, nil
}
