package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/posix"
	"github.com/kivane/kivo/internal/process/wait"
)

// pathComponent is a directory with its name in the volume.
type pathComponent struct {
	directory client.Inode
	name      client.Name
}

// correctPosition returns nil once the kernel has directory at a name that it had during the call, or if it has none inside the mount.
// With isDisplaced, the kernel may have invalidated the entry at the right position. ESTALE means that directory has been collected.
// Unless waitsForLocks, it fails with EBUSY or ETIMEDOUT if the supervisor's walk is blocked.
func (watcher *directoryWatcher) correctPosition(ctx context.Context, directory client.Inode, isDisplaced, waitsForLocks bool) error {
	fileSystem := watcher.fileSystem
	// This waits for the outcome of a rename whose other shards may not have recalled the name yet.
	attributes, err := fileSystem.inodes.GetPermissions(ctx, directory)
	if err != nil {
		return err
	}
	position, root := fileSystem.tree.GetName(directory), client.Inode(fileSystem.cache.root.Load())
	if _, isCertain := fileSystem.tree.DescribePath(directory, root); isCertain && !isDisplaced && position.Directory == attributes.Parent {
		if isCurrent, err := fileSystem.resolvesTo(ctx, position, directory); isCurrent || err != nil {
			return err
		}
	}
	path, err := fileSystem.findPath(ctx, directory, root)
	if len(path) == 0 {
		return err
	}
	err = watcher.moveEntries(ctx, path, waitsForLocks)
	// The holder of a directory's lock may itself wait for a barrier, so the walk gets only one more attempt.
	if errors.Is(err, syscall.EBUSY) && wait.Sleep(ctx, directoryLockTimeout) == nil {
		err = watcher.moveEntries(ctx, path, waitsForLocks)
	}
	return err
}

func (fileSystem *fileSystem) resolvesTo(ctx context.Context, name client.Name, directory client.Inode) (bool, error) {
	entry, err := fileSystem.inodes.LookupName(ctx, name.Directory, name.Name)
	if errors.Is(err, syscall.ENOENT) {
		return false, nil
	}
	return entry.Inode == directory, err
}

// findPath returns the components from below root down to directory, or none if directory is removed or is not below root.
// It fails with EAGAIN if one of them is renamed during the call.
func (fileSystem *fileSystem) findPath(ctx context.Context, directory, root client.Inode) (path []pathComponent, _ error) {
	for directory != root {
		if len(path) == posix.MaxDirectoryDepth {
			return nil, syscall.ELOOP
		}
		attributes, err := fileSystem.inodes.GetPermissions(ctx, directory)
		if err != nil || attributes.LinkCount == 0 || directory == fileSystem.inodes.GetRoot() {
			return nil, err
		}
		name, err := fileSystem.findName(ctx, attributes.Parent, directory)
		if err != nil {
			return nil, err
		}
		path, directory = append(path, pathComponent{directory, name}), attributes.Parent
	}
	slices.Reverse(path)
	return path, nil
}

// findName searches the listing of parent, unless directory has kept the name that the kernel knows. An inode does not store its name.
func (fileSystem *fileSystem) findName(ctx context.Context, parent, directory client.Inode) (client.Name, error) {
	if known := (client.Name{Directory: parent, Name: fileSystem.tree.GetName(directory).Name}); known.Name != "" {
		if isCurrent, err := fileSystem.resolvesTo(ctx, known, directory); isCurrent || err != nil {
			return known, err
		}
	}
	listing := fileSystem.inodes.OpenDirectory(parent)
	for entryCount := uint64(0); ; {
		entries, err := listing.Read(ctx, entryCount, false)
		if len(entries) == 0 {
			return client.Name{}, cmp.Or(err, error(syscall.EAGAIN))
		}
		if index := slices.IndexFunc(entries, func(entry client.DirectoryEntry) bool { return entry.Inode == directory }); index >= 0 {
			return client.Name{Directory: parent, Name: entries[index].Name}, nil
		}
		entryCount += uint64(len(entries))
	}
}

// moveEntries brings each directory of path there.
func (watcher *directoryWatcher) moveEntries(ctx context.Context, path []pathComponent, waitsForLocks bool) error {
	select {
	case watcher.walkSlot <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	var err error
	walked := make(chan struct{})
	go func() {
		defer close(walked)
		err = watcher.walkPath(path, waitsForLocks)
	}()
	// A walk through a stopped shard must not keep the slot.
	isWalked := wait.UntilClosed(walked, maxWalkBarrierTime)
	<-watcher.walkSlot
	if !isWalked && !waitsForLocks {
		return syscall.ETIMEDOUT
	}
	<-walked
	return err
}

// isOutdatedWalk reports whether a walk of the supervisor expects name to resolve to another inode than current, which is 0 for an absent name.
// The true reply would invalidate the entry that the walk was to keep, and detach the mounts below it.
func (watcher *directoryWatcher) isOutdatedWalk(name client.Name, current client.Inode) (isOutdated bool) {
	watcher.walks.Range(func(key, _ any) bool {
		path, _ := key.(*[]pathComponent)
		isOutdated = slices.ContainsFunc(*path, func(component pathComponent) bool { return component.name == name && component.directory != current })
		return !isOutdated
	})
	return isOutdated
}

// walkPath has the supervisor look up path, which makes d_splice_alias move each of its directories there.
func (watcher *directoryWatcher) walkPath(path []pathComponent, waitsForLocks bool) error {
	names := make([]string, len(path))
	for index, component := range path {
		names[index] = component.name.Name
	}
	watcher.walks.Store(&path, nil)
	err := watcher.link.WalkPath(supervisor.Target{NodeID: uint64(path[len(path)-1].directory), Path: strings.Join(names, "/")}, waitsForLocks)
	watcher.walks.Delete(&path)
	switch {
	case err == nil:
		for _, component := range path {
			watcher.fileSystem.confirmMove(component.directory, component.name)
		}
	case errors.Is(err, syscall.EXDEV):
		// The walk has moved the entry of a mount point, and no path leads below it.
		return nil
	case errors.Is(err, syscall.ESTALE):
		// __d_unalias did not get a lock.
		return syscall.EAGAIN
	}
	return err
}
