package snapshotdiff

import (
	"context"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/kivane/kivo/client"
)

// listModifications finds as many names of each modified inode as it has links. It lists the recorded parents, and then,
// since no index leads from an inode to its other links, searches the tree until none is missing.
func (c *comparison) listModifications(ctx context.Context) (changes []Change, _ error) {
	if c.unlistedCounts[client.RootInode] > 0 {
		changes = append(changes, Change{Kind: Modified, Path: "/", IsDirectory: true})
		delete(c.unlistedCounts, client.RootInode)
	}
	// Only the root has no parent, and a file that has lost the two links whose directories it recorded.
	delete(c.parents, 0)
	var mu sync.Mutex
	addNamesLocked := func(directoryPath string, entries []client.DirectoryEntry) {
		for _, entry := range entries {
			if c.unlistedCounts[entry.Inode] == 0 {
				continue
			}
			changes = append(changes, Change{Kind: Modified, Path: path.Join(directoryPath, entry.Name), IsDirectory: entry.Type == syscall.S_IFDIR})
			if c.unlistedCounts[entry.Inode]--; c.unlistedCounts[entry.Inode] == 0 {
				delete(c.unlistedCounts, entry.Inode)
			}
		}
	}
	err := runConcurrently(ctx, slices.Collect(maps.Keys(c.parents)), func(ctx context.Context, parent client.Inode) error {
		parentPath, err := c.to.paths.getPath(ctx, parent)
		if err != nil {
			return err
		}
		entries, err := ListEntries(ctx, c.to.Snapshot, parent)
		mu.Lock()
		defer mu.Unlock()
		addNamesLocked(parentPath, entries)
		return err
	})

	// A damaged snapshot can have several entries for a directory.
	isQueued := map[client.Inode]bool{client.RootInode: true}
	pending := []link{{client.DirectoryEntry{Inode: client.RootInode}, "/"}}
	for err == nil && len(c.unlistedCounts) > 0 && len(pending) > 0 {
		remainingCount := max(0, len(pending)-batchSize)
		batch := slices.Clone(pending[remainingCount:])
		pending = pending[:remainingCount]
		err = runConcurrently(ctx, batch, func(ctx context.Context, directory link) error {
			entries, err := ListEntries(ctx, c.to.Snapshot, directory.Inode)
			mu.Lock()
			defer mu.Unlock()
			if !c.parents[directory.Inode] {
				addNamesLocked(directory.path, entries)
			}
			for _, entry := range entries {
				if entry.Type == syscall.S_IFDIR && !isQueued[entry.Inode] {
					pending, isQueued[entry.Inode] = append(pending, link{entry, path.Join(directory.path, entry.Name)}), true
				}
			}
			return err
		})
	}
	for inode := range c.unlistedCounts {
		changes = append(changes, Change{Kind: Modified, Path: formatInode(inode)})
	}
	return changes, err
}
