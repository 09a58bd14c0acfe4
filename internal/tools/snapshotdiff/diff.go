// Package snapshotdiff lists the paths that differ between two snapshots.
// It reads the changed inodes and the directories above them, and the rest of the tree only to find further links of a modified file.
package snapshotdiff

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
)

const (
	maxConcurrentDirectories = 32
	// batchSize bounds the descriptions of inodes that are in memory.
	batchSize = 4096
)

// Kind is a kind of Change.
type Kind string

// A path that names another inode is both removed and added.
const (
	Removed Kind = "removed"
	Added   Kind = "added"
	Renamed Kind = "renamed"
	// Modified means that a file was written, or that the mode, the owner, the extended attributes or a file's mtime differ.
	Modified Kind = "modified"
)

// Change is one difference.
type Change struct {
	Kind Kind
	// Path is in the second snapshot, unless Kind is Removed. A modified file is listed under each of its links.
	Path string
	// OldPath is the path in the first snapshot, if Kind is Renamed.
	OldPath     string
	IsDirectory bool
}

// link is a name that only one snapshot has for an inode.
type link struct {
	client.DirectoryEntry
	path string
}

// side is one of the two snapshots.
type side struct {
	*client.Snapshot
	paths *pathResolver

	mu    sync.Mutex
	links []link
}

type comparison struct {
	from, to *side
	// unlistedCounts has, for each modified inode, the number of its names that have not been found yet.
	unlistedCounts map[client.Inode]uint32
	// parents has the one directory that each modified inode records, if any.
	parents map[client.Inode]bool
	// changedDirectories are in both snapshots, and may have different entries.
	changedDirectories []client.Inode
}

// Compare returns what turns the snapshot from into the snapshot to, in order of path.
// All below an added or removed directory is listed, and nothing below one that was only renamed.
func Compare(ctx context.Context, from, to *client.Snapshot) ([]Change, error) {
	c := &comparison{
		from: &side{Snapshot: from, paths: newPathResolver(from)}, to: &side{Snapshot: to, paths: newPathResolver(to)},
		unlistedCounts: map[client.Inode]uint32{}, parents: map[client.Inode]bool{},
	}
	candidates, err := from.ListChangedInodes(ctx, to)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(candidates, batchSize) {
		if err := c.compareInodes(ctx, batch); err != nil {
			return nil, err
		}
	}
	if err := runConcurrently(ctx, c.changedDirectories, c.compareEntries); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.from.addDescendants(ctx, to), c.to.addDescendants(ctx, from)); err != nil {
		return nil, err
	}
	changes, err := c.listModifications(ctx)
	changes = append(changes, c.pairLinks()...)
	order := []Kind{Removed, Added, Renamed, Modified}
	slices.SortFunc(changes, func(a, b Change) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), slices.Index(order, a.Kind)-slices.Index(order, b.Kind))
	})
	return changes, err
}

func runConcurrently[Item any](ctx context.Context, items []Item, work func(context.Context, Item) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxConcurrentDirectories)
	for _, item := range items {
		workers.Go(func() error { return work(ctx, item) })
	}
	return workers.Wait()
}

func isLinked(inode *client.SnapshotInode) bool { return inode != nil && inode.LinkCount > 0 }

func isModified(before, after *client.SnapshotInode) bool {
	isWritten := before.ContentVersion != after.ContentVersion || !before.ModifyTime.Equal(after.ModifyTime)
	return isWritten && !after.IsDirectory() || before.Mode != after.Mode || before.UID != after.UID || before.GID != after.GID ||
		!maps.EqualFunc(before.Xattrs, after.Xattrs, bytes.Equal)
}

func (c *comparison) compareInodes(ctx context.Context, inodes []client.Inode) error {
	before, err := c.from.DescribeInodes(ctx, inodes)
	if err != nil {
		return err
	}
	after, err := c.to.DescribeInodes(ctx, inodes)
	if err != nil {
		return err
	}
	for index, inode := range inodes {
		if !isLinked(before[index]) || !isLinked(after[index]) {
			continue
		}
		if after[index].IsDirectory() && before[index].ContentVersion != after[index].ContentVersion {
			c.changedDirectories = append(c.changedDirectories, inode)
		}
		if isModified(before[index], after[index]) {
			c.unlistedCounts[inode], c.parents[after[index].Parent] = after[index].LinkCount, true
			if after[index].IsDirectory() {
				c.unlistedCounts[inode] = 1
			}
		}
	}
	return nil
}

func (c *comparison) compareEntries(ctx context.Context, directory client.Inode) error {
	before, err := c.from.ListDirectory(ctx, directory)
	if err != nil {
		return err
	}
	after, err := c.to.ListDirectory(ctx, directory)
	if err != nil {
		return err
	}
	return cmp.Or(c.from.addLinks(ctx, directory, subtractEntries(before, after)),
		c.to.addLinks(ctx, directory, subtractEntries(after, before)))
}

// subtractEntries returns the entries that others lacks. Both are in order of name.
func subtractEntries(entries, others []client.DirectoryEntry) (remaining []client.DirectoryEntry) {
	for _, entry := range entries {
		for len(others) > 0 && others[0].Name < entry.Name {
			others = others[1:]
		}
		if len(others) == 0 || others[0] != entry {
			remaining = append(remaining, entry)
		}
	}
	return remaining
}

func (s *side) addLinks(ctx context.Context, directory client.Inode, entries []client.DirectoryEntry) error {
	if len(entries) == 0 {
		return nil
	}
	directoryPath, err := s.paths.getPath(ctx, directory)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, entry := range entries {
		s.links = append(s.links, link{entry, path.Join(directoryPath, entry.Name)})
		if entry.Type == syscall.S_IFDIR && err == nil {
			s.paths.setPath(entry.Inode, path.Join(directoryPath, entry.Name))
		}
	}
	return err
}

// addDescendants adds the entries of the linked directories that other lacks, level by level.
func (s *side) addDescendants(ctx context.Context, other *client.Snapshot) error {
	// A damaged snapshot can have several entries for a directory.
	isListed := map[client.Inode]bool{}
	for visitedCount := 0; visitedCount < len(s.links); {
		var directories []client.Inode
		for ; visitedCount < len(s.links) && len(directories) < batchSize; visitedCount++ {
			if added := s.links[visitedCount]; added.Type == syscall.S_IFDIR && !isListed[added.Inode] {
				directories, isListed[added.Inode] = append(directories, added.Inode), true
			}
		}
		inOther, err := other.DescribeInodes(ctx, directories)
		if err != nil {
			return err
		}
		var unmatched []client.Inode
		for index, directory := range directories {
			if !isLinked(inOther[index]) {
				unmatched = append(unmatched, directory)
			}
		}
		if err := runConcurrently(ctx, unmatched, func(ctx context.Context, directory client.Inode) error {
			entries, err := ListEntries(ctx, s.Snapshot, directory)
			return cmp.Or(err, s.addLinks(ctx, directory, entries))
		}); err != nil {
			return err
		}
	}
	return nil
}

// pairLinks turns the loss and the gain of a name by one inode into a rename.
func (c *comparison) pairLinks() (changes []Change) {
	compareLinks := func(a, b link) int { return cmp.Or(cmp.Compare(a.Inode, b.Inode), cmp.Compare(a.path, b.path)) }
	removed, added := c.from.links, c.to.links
	slices.SortFunc(removed, compareLinks)
	slices.SortFunc(added, compareLinks)
	for len(removed)+len(added) > 0 {
		switch {
		case len(added) == 0 || len(removed) > 0 && removed[0].Inode < added[0].Inode:
			changes = append(changes, Change{Kind: Removed, Path: removed[0].path, IsDirectory: removed[0].Type == syscall.S_IFDIR})
			removed = removed[1:]
		case len(removed) == 0 || added[0].Inode < removed[0].Inode:
			changes = append(changes, Change{Kind: Added, Path: added[0].path, IsDirectory: added[0].Type == syscall.S_IFDIR})
			added = added[1:]
		default:
			changes = append(changes, Change{
				Kind: Renamed, Path: added[0].path, OldPath: removed[0].path, IsDirectory: added[0].Type == syscall.S_IFDIR,
			})
			removed, added = removed[1:], added[1:]
		}
	}
	return changes
}
