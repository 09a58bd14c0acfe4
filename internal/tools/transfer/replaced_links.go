package transfer

import (
	"context"
	"slices"
	"sync"
	"syscall"

	"github.com/kivane/kivo/client"
)

// inodePair is an inode of the source, and one of the destination that has the same path.
type inodePair struct{ source, existing client.Inode }

// replacedLinkTable counts the paths that each hard-linked source file shares with a file of the destination.
// Only a restore that a quota has refused fills it, once.
type replacedLinkTable struct {
	once       sync.Once
	nameCounts map[inodePair]uint32
	err        error
}

// replacesAllNames reports whether the run gives every name of current.existing to the copy of current.source, and so frees that file.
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
		table.nameCounts = map[inodePair]uint32{}
		table.err = t.countSharedNames(ctx, root.source, root.existing)
	})
	return table.nameCounts[inodePair{current.source.Inode, current.existing.Inode}] >= current.existing.LinkCount, table.err
}

// countSharedNames adds the paths below two directories to t.replacedLinks. What vanishes meanwhile is not counted.
func (t *transfer) countSharedNames(ctx context.Context, sourceEntry, existingEntry *entry) error {
	source, err := sourceEntry.openDirectory(ctx)
	if err != nil {
		return err
	}
	defer source.close()
	destination, err := existingEntry.openDirectory(ctx)
	if err != nil {
		return err
	}
	defer destination.close()
	children, err := destination.listEntries(ctx, "")
	if err != nil {
		return err
	}
	for page := range slices.Chunk(children, pageSize) {
		names := make([]string, len(page))
		for index, child := range page {
			names[index] = child.Name
		}
		for index, found := range source.describeEntries(ctx, names) {
			err := found.err
			switch child := page[index]; {
			case found.entry == nil:
			case found.entry.isHardLinked():
				t.replacedLinks.nameCounts[inodePair{found.entry.Inode, child.Inode}]++
			case found.entry.IsDirectory() && child.Type == syscall.S_IFDIR:
				var existing *entry
				if existing, err = describeEntry(ctx, destination, child.Name); existing != nil && existing.IsDirectory() {
					err = t.countSharedNames(ctx, found.entry, existing)
				}
			}
			if err != nil && !isAbsent(err) {
				return err
			}
		}
	}
	return nil
}
