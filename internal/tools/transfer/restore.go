package transfer

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"

	"github.com/kivane/kivo/client"
)

// Restore makes destination in the configured volume a copy of source in one of its snapshots, with the same owners. Both
// paths start at the root, with or without VolumePrefix. An empty destination is the path that source had, whose
// missing parents are restored too. It skips and replaces files as Sync does.
func Restore(ctx context.Context, snapshotName, source, destination string, options Options, progress *Progress) error {
	options.IsRecursive, options.IsExactDestination, options.User = true, true, nil
	return runCommand(ctx, commandRestore, options, progress, func(ctx context.Context, t *transfer) error {
		connection, err := t.Connect(ctx, nil)
		if err != nil {
			return err
		}
		snapshot, err := connection.OpenSnapshot(ctx, snapshotName)
		if err != nil {
			return err
		}
		resolve := func(sourcePath string) (operand, string, error) {
			return t.resolveSnapshotPath(ctx, snapshot, sourcePath)
		}
		return t.restorePath(ctx, resolve, source, destination)
	})
}

// sourceResolver returns the operand at a path of a snapshot or a backup, and that path without symbolic links.
type sourceResolver func(sourcePath string) (operand, string, error)

func (t *transfer) restorePath(ctx context.Context, resolve sourceResolver, source, destination string) error {
	restored, sourcePath, err := resolve(strings.TrimPrefix(source, VolumePrefix))
	if err != nil {
		return err
	}
	if destination != "" {
		return t.copySources(ctx, []operand{restored}, VolumePrefix+"/"+strings.TrimLeft(strings.TrimPrefix(destination, VolumePrefix), "/"))
	}
	parentPath := path.Dir(sourcePath)
	if err := t.rejectSymlinkParents(ctx, parentPath); err != nil {
		return err
	}
	if t.IsDryRun {
		if _, err := t.openPath(ctx, VolumePrefix+parentPath, true); errors.Is(err, syscall.ENOENT) {
			planned := &target{directory: plannedDirectory{path: displayPath(VolumePrefix + parentPath)}}
			t.copyItems(ctx, planned, []item{{source: restored.entry, parent: planned, name: path.Base(sourcePath), isOperand: true}})
			planned.waitForAll()
			return nil
		}
	}
	if err := t.restoreParents(ctx, resolve, parentPath); err != nil {
		return err
	}
	return t.copySources(ctx, []operand{restored}, VolumePrefix+sourcePath)
}

func (t *transfer) resolveSnapshotPath(ctx context.Context, snapshot *client.Snapshot, sourcePath string) (operand, string, error) {
	inode, resolvedPath, err := snapshot.Resolve(ctx, sourcePath)
	parent := inode
	if err == nil && !inode.IsDirectory() {
		parent, _, err = snapshot.Resolve(ctx, path.Dir(resolvedPath))
	}
	if err != nil {
		return operand{}, "", fmt.Errorf("%q in snapshot %q: %w", sourcePath, snapshot.Name, err)
	}
	parentPath, name := resolvedPath, selfName
	if parent != inode {
		parentPath, name = path.Dir(resolvedPath), path.Base(resolvedPath)
	}
	opened := &snapshotDirectory{
		path: displayPath(snapshot.Name + ":" + parentPath), snapshot: snapshot, load: &t.load, inode: parent.Inode,
	}
	return operand{path: opened.getPath(name), parent: opened, name: name, entry: opened.newEntry(name, inode)}, resolvedPath, nil
}

// rejectSymlinkParents fails if a component of directoryPath, which has no symbolic link in the snapshot, is one in the live volume.
// Following it would replace and delete files in a tree that the user did not name.
func (t *transfer) rejectSymlinkParents(ctx context.Context, directoryPath string) error {
	parentPath := "/"
	for name := range strings.FieldsFuncSeq(directoryPath, func(character rune) bool { return character == '/' }) {
		parent, err := t.openPath(ctx, VolumePrefix+parentPath, true)
		if err != nil {
			return err
		}
		child, err := describeEntry(ctx, parent, name)
		if err != nil || child == nil {
			return err
		}
		parentPath = path.Join(parentPath, name)
		if child.getType() == syscall.S_IFLNK {
			return fmt.Errorf("%q is a symbolic link, and was a directory in the snapshot: remove it, or name the destination with --to",
				VolumePrefix+parentPath)
		}
	}
	return nil
}

// restoreParents creates the directory at directoryPath and its ancestors with their attributes in the source, as far as they are missing.
func (t *transfer) restoreParents(ctx context.Context, resolve sourceResolver, directoryPath string) error {
	if _, err := t.openPath(ctx, VolumePrefix+directoryPath, true); !errors.Is(err, syscall.ENOENT) || directoryPath == "/" {
		return err
	}
	if err := t.restoreParents(ctx, resolve, path.Dir(directoryPath)); err != nil {
		return err
	}
	source, _, err := resolve(directoryPath)
	if err != nil {
		return err
	}
	parent, err := t.openPath(ctx, VolumePrefix+path.Dir(directoryPath), true)
	if err != nil {
		return err
	}
	// No later run sets the attributes of a parent, so they precede its name. The next run reuses the temporary name.
	name := path.Base(directoryPath)
	temporaryName := getMarkerName(name) + "-parent"
	created, _, err := t.createDirectory(ctx, item{source: source.entry, parent: &target{directory: parent}, name: temporaryName})
	if err == nil {
		err = t.copyAttributes(ctx, source.entry, created)
	}
	if err == nil {
		err = parent.rename(ctx, temporaryName, name, client.RenameNoReplace)
	}
	if errors.Is(err, syscall.EEXIST) {
		err = parent.removeDirectory(ctx, temporaryName)
	} else if err == nil {
		t.recordChange(ActionCopy, parent, name)
	}
	// A concurrent restore has renamed or removed the temporary directory.
	if isAbsent(err) {
		_, err = t.openPath(ctx, VolumePrefix+directoryPath, true)
	}
	return err
}
