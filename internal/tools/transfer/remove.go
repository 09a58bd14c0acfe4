package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/client/txn"
)

var (
	errMountRoot  = errors.New("refusing to remove the root of a volume or mount")
	errTenantRoot = errors.New("refusing to empty the root of a tenant, which cannot be removed: rename it, or delete the tenant")
)

// Remove removes paths of a volume, as rm does.
func Remove(ctx context.Context, paths []string, options Options, progress *Progress) error {
	return runCommand(txn.WithAncestryChecks(ctx), commandRemove, options, progress, func(ctx context.Context, t *transfer) error {
		operands, err := t.resolveOperands(ctx, paths, accessRemove)
		if err != nil {
			return err
		}
		files := map[directory][]client.DirectoryEntry{}
		var trees []operand
		for _, current := range operands {
			switch err := t.checkRemovable(current); {
			case err != nil:
				return fmt.Errorf("%q: %w", current.path, err)
			case current.entry == nil:
			case current.entry.IsDirectory():
				trees = append(trees, current)
			default:
				files[current.parent] = append(files[current.parent], current.entry.getDirectoryEntry())
			}
		}
		var group sync.WaitGroup
		for parent, entries := range files {
			t.spawn(&group, func() { t.removeEntries(ctx, &target{directory: parent}, entries) })
		}
		for _, tree := range trees {
			t.spawn(&group, func() { t.removeTree(ctx, tree.parent, tree.name, tree.entry.openDirectory) })
		}
		group.Wait()
		return nil
	})
}

func (t *transfer) checkRemovable(current operand) error {
	switch {
	case current.entry == nil && t.IgnoresMissing:
		return nil
	case current.entry == nil:
		return syscall.ENOENT
	case current.entry.name == selfName && current.entry.parent.isMountRoot():
		return errMountRoot
	case !isInVolume(current.parent):
		return errNoVolume
	case current.name == selfName:
		return errors.New(`refusing to remove "." or ".."`)
	case current.entry.IsDirectory() && !t.IsRecursive:
		return errNotRecursive
	}
	return nil
}

// removeEntries removes entries of parent with all below them. It reports each failure, and returns whether there was none.
func (t *transfer) removeEntries(ctx context.Context, parent *target, entries []client.DirectoryEntry) bool {
	parent.isChanged.Store(true)
	var group sync.WaitGroup
	var hasFailed atomic.Bool
	spawnRemoval := func(remove func() bool) {
		t.spawn(&group, func() {
			if ctx.Err() != nil || !remove() {
				hasFailed.Store(true)
			}
		})
	}
	var files []client.DirectoryEntry
	for _, child := range entries {
		if child.Type != syscall.S_IFDIR {
			files = append(files, child)
			continue
		}
		open := func(ctx context.Context) (directory, error) { return t.openForRemoval(ctx, parent.directory, child) }
		spawnRemoval(func() bool { return t.removeTree(ctx, parent.directory, child.Name, open) })
	}
	for page := range slices.Chunk(files, pageSize) {
		spawnRemoval(func() bool { return t.removeFiles(ctx, parent.directory, page) })
	}
	group.Wait()
	return !hasFailed.Load()
}

// openForRemoval lets a synchronization delete the read-only directories that it has copied.
func (t *transfer) openForRemoval(ctx context.Context, parent directory, child client.DirectoryEntry) (directory, error) {
	if t.User != nil && t.command != commandRemove {
		if found, _ := describeEntry(ctx, parent, child.Name); found != nil && found.IsDirectory() {
			if _, err := t.makeWritable(ctx, found); err != nil {
				return nil, err
			}
		}
	}
	return parent.openDirectory(ctx, child)
}

func (t *transfer) removeFiles(ctx context.Context, parent directory, files []client.DirectoryEntry) (isRemoved bool) {
	isRemoved = true
	files = slices.DeleteFunc(slices.Clone(files), func(file client.DirectoryEntry) bool {
		err := t.checkFileNotInput(ctx, parent, file)
		if err != nil {
			isRemoved = t.finishRemoval(ctx, parent, file.Name, err) && isRemoved
		}
		return err != nil
	})
	failures := make([]error, len(files))
	if !t.IsDryRun && len(files) > 0 {
		t.replacedLinks.removal.RLock()
		failures = parent.unlinkFiles(ctx, files)
		t.replacedLinks.removal.RUnlock()
	}
	for index, file := range files {
		isRemoved = t.finishRemoval(ctx, parent, file.Name, failures[index]) && isRemoved
	}
	return isRemoved
}

// removeTree removes the directory that open returns, which is name in parent.
func (t *transfer) removeTree(ctx context.Context, parent directory, name string, open func(context.Context) (directory, error)) (isRemoved bool) {
	opened, err := open(ctx)
	if err != nil {
		return t.finishRemoval(ctx, parent, name, err)
	}
	defer opened.close()
	if err := t.checkTreeRemovable(ctx, opened); err != nil {
		return t.finishRemoval(ctx, parent, name, err)
	}
	children, err := opened.listEntries(ctx, "")
	if err == nil && !t.removeEntries(ctx, &target{directory: opened}, children) {
		return false
	}
	// An empty directory need not be readable.
	if !t.IsDryRun {
		if removalErr := parent.removeDirectory(ctx, name); removalErr == nil || err == nil {
			err = removalErr
		}
	}
	return t.finishRemoval(ctx, parent, name, err)
}

// checkTreeRemovable precedes the removal of the entries of opened. Only rm, whose operands name what it removes, empties a tenant.
func (t *transfer) checkTreeRemovable(ctx context.Context, opened directory) error {
	if opened.isMountRoot() {
		return errMountRoot
	}
	if err := t.checkNotInput(opened.getID()); err != nil || t.command == commandRemove {
		return err
	}
	isTenantRoot, err := opened.isTenantRoot(ctx)
	if isTenantRoot {
		return errTenantRoot
	}
	return err
}

// finishRemoval records the outcome for name, and reports whether it is gone. Another client may have removed it first.
func (t *transfer) finishRemoval(ctx context.Context, parent directory, name string, err error) (isRemoved bool) {
	if err == nil {
		t.recordChange(ActionDelete, parent, name)
	} else if !isAbsent(err) {
		t.reportFailure(ctx, parent.getPath(name), err)
		return false
	}
	return true
}
