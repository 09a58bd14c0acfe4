package transfer

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/kivane/kivo/client"
)

// inodePair is an inode of the source, and one of the destination that has the same path.
type inodePair struct{ source, existing client.Inode }

// replacedLinkTable counts the names that the run takes from each hard-linked file of the destination.
// Only a restore that a quota has refused fills it, once in each pass.
type replacedLinkTable struct {
	once sync.Once
	// removal is read-locked for each deletion, and locked for the walk, so that linkCounts and deletedCounts describe one state.
	removal sync.RWMutex
	// linkCounts and deletedCounts have the link count of each such file, and the number of its names that the source lacks.
	linkCounts, deletedCounts map[client.Inode]uint32
	sharedCounts              map[inodePair]uint32
	err                       error
}

// replacesAllNames reports whether the run deletes every name of current.existing or gives it to the copy of current.source, and so frees that file.
func (t *transfer) replacesAllNames(ctx context.Context, current item) (bool, error) {
	root := current.parent.copied
	if !current.existing.isHardLinked() || root == nil {
		return !current.existing.isHardLinked(), nil
	}
	for root.parent.copied != nil {
		root = root.parent.copied
	}
	table := &t.replacedLinks
	table.once.Do(func() {
		table.removal.Lock()
		defer table.removal.Unlock()
		table.linkCounts, table.deletedCounts, table.sharedCounts = map[client.Inode]uint32{}, map[client.Inode]uint32{}, map[inodePair]uint32{}
		table.err = t.countRemovedNames(ctx, root.source, root.existing)
	})
	// A file that had only one name left at the walk has a link count of 0 in the table.
	inode := current.existing.Inode
	return table.sharedCounts[inodePair{current.source.Inode, inode}]+table.deletedCounts[inode] >= table.linkCounts[inode], table.err
}

// countRemovedNames adds the paths below the directory existingEntry to t.replacedLinks. sourceEntry is nil if the run deletes it.
// What vanishes meanwhile is not counted.
func (t *transfer) countRemovedNames(ctx context.Context, sourceEntry, existingEntry *entry) error {
	destination, err := existingEntry.openDirectory(ctx)
	if err != nil {
		return err
	}
	defer destination.close()
	describeSources := func(_ context.Context, names []string) []lookupResult { return make([]lookupResult, len(names)) }
	if sourceEntry != nil {
		source, err := sourceEntry.openDirectory(ctx)
		if err != nil {
			return err
		}
		defer source.close()
		describeSources = source.describeEntries
	}
	children, err := destination.listEntries(ctx, "")
	if err != nil {
		return err
	}
	for page := range slices.Chunk(children, pageSize) {
		names := make([]string, len(page))
		for index, child := range page {
			names[index] = child.Name
		}
		sources := describeSources(ctx, names)
		for index, existing := range destination.describeEntries(ctx, names) {
			err := cmp.Or(sources[index].err, existing.err)
			if err == nil && existing.entry != nil {
				err = t.countRemovedName(ctx, sources[index].entry, existing.entry)
			}
			if err != nil && !isAbsent(err) {
				return err
			}
		}
	}
	return nil
}

// countRemovedName counts the path of existing, and those below it. source is nil if the source lacks that path.
func (t *transfer) countRemovedName(ctx context.Context, source, existing *entry) error {
	table := &t.replacedLinks
	switch {
	case existing.IsDirectory() && source != nil && source.IsDirectory():
		return t.countRemovedNames(ctx, source, existing)
	case existing.IsDirectory() && t.DeletesExtras:
		return t.countRemovedNames(ctx, nil, existing)
	case existing.isHardLinked():
		table.linkCounts[existing.Inode] = max(table.linkCounts[existing.Inode], existing.LinkCount)
		if source != nil {
			table.sharedCounts[inodePair{source.Inode, existing.Inode}]++
		} else if t.DeletesExtras {
			table.deletedCounts[existing.Inode]++
		}
	}
	return nil
}
