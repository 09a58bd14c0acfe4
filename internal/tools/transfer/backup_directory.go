package transfer

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/tools/backup"
)

// maxBackupBlockSize bounds transfer.blockMemory for a backup, which reads ahead by itself.
const maxBackupBlockSize = 8 * blockSize

// RestoreBackup is Restore from a backup, whose paths have no symbolic links. The volume may be that of any cluster.
// A restore of the root to itself then also creates the backup's tenants.
func RestoreBackup(ctx context.Context, reader *backup.Reader, source, destination string, options Options, progress *Progress) error {
	options.IsRecursive, options.IsExactDestination, options.User = true, true, nil
	return runCommand(ctx, commandRestore, options, progress, func(ctx context.Context, t *transfer) error {
		t.keepsCSIMarkers, t.blockMemory = destination == "", semaphore.NewWeighted(maxBackupBlockSize)
		resolve := func(sourcePath string) (operand, string, error) { return resolveBackupPath(ctx, reader, sourcePath) }
		err := t.restorePath(ctx, resolve, source, destination)
		if err != nil || destination != "" || t.IsDryRun || path.Clean("/"+strings.TrimPrefix(source, VolumePrefix)) != "/" {
			return err
		}
		connection, err := t.Connect(ctx, nil)
		if err != nil {
			return err
		}
		return reader.RestoreTenants(ctx, connection, func(rootPath string, err error) { t.reportFailure(ctx, VolumePrefix+rootPath, err) })
	})
}

// ExtractBackup is RestoreBackup to a path of this host. It needs no cluster.
func ExtractBackup(ctx context.Context, reader *backup.Reader, source, localPath string, options Options, progress *Progress) error {
	options.IsRecursive, options.IsExactDestination = true, true
	return runCommand(ctx, commandRestore, options, progress, func(ctx context.Context, t *transfer) error {
		t.blockMemory = semaphore.NewWeighted(maxBackupBlockSize)
		restored, _, err := resolveBackupPath(ctx, reader, strings.TrimPrefix(source, VolumePrefix))
		if err != nil {
			return err
		}
		return t.copySources(ctx, []operand{restored}, localPath)
	})
}

func resolveBackupPath(ctx context.Context, reader *backup.Reader, sourcePath string) (operand, string, error) {
	resolvedPath := path.Clean("/" + sourcePath)
	inode, err := reader.Resolve(ctx, resolvedPath)
	parent, parentPath, name := inode, resolvedPath, selfName
	if err == nil && !inode.IsDirectory() {
		parentPath, name = path.Dir(resolvedPath), path.Base(resolvedPath)
		parent, err = reader.Resolve(ctx, parentPath)
	}
	if err != nil {
		return operand{}, "", fmt.Errorf("%q in backup %s: %w", sourcePath, reader.Name, err)
	}
	opened := &backupDirectory{path: displayPath(reader.Name + ":" + parentPath), reader: reader, inode: parent.Inode}
	return operand{path: opened.getPath(name), parent: opened, name: name, entry: opened.newEntry(name, inode)}, resolvedPath, nil
}

// backupDirectory is a directory of a backup. Like snapshotDirectory, it has only the methods of a source.
type backupDirectory struct {
	directory
	path   displayPath
	reader *backup.Reader
	inode  client.Inode
}

func (d *backupDirectory) getPath(name string) string                      { return d.path.getPath(name) }
func (d *backupDirectory) getID() fileID                                   { return fileID{"backup", d.inode} }
func (d *backupDirectory) isMountRoot() bool                               { return false }
func (d *backupDirectory) listAncestors(context.Context) (ancestry, error) { return ancestry{}, nil }
func (d *backupDirectory) close()                                          {}

func (d *backupDirectory) newEntry(name string, inode *backup.Inode) *entry {
	return &entry{Description: &inode.Description, parent: d, name: name, id: fileID{"backup", inode.Inode}, backupInode: inode}
}

func (d *backupDirectory) listEntries(ctx context.Context, prefix string) ([]client.DirectoryEntry, error) {
	entries, err := d.reader.ListDirectory(ctx, d.inode)
	entries = slices.DeleteFunc(entries, func(child client.DirectoryEntry) bool { return !strings.HasPrefix(child.Name, prefix) })
	return entries, d.path.wrapError("list", selfName, err)
}

func (d *backupDirectory) describeEntries(ctx context.Context, names []string) []lookupResult {
	results := make([]lookupResult, len(names))
	for index, name := range names {
		inode, err := d.reader.Lookup(ctx, d.inode, name)
		if results[index].err = d.path.wrapError("stat", name, err); inode != nil {
			results[index].entry = d.newEntry(name, inode)
		}
	}
	return results
}

func (d *backupDirectory) openDirectory(_ context.Context, child client.DirectoryEntry) (directory, error) {
	return &backupDirectory{path: displayPath(d.getPath(child.Name)), reader: d.reader, inode: child.Inode}, nil
}

func (d *backupDirectory) openFile(_ context.Context, file *entry) (fileReader, error) {
	opened := d.reader.OpenFile(file.backupInode)
	return &immutableReader{source: file, file: opened, wrapError: d.path.wrapError, closeFile: opened.Close}, nil
}

func (d *backupDirectory) readLink(_ context.Context, symlink *entry) (string, error) {
	return symlink.backupInode.SymlinkTarget, nil
}
