package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/kivane/kivo/client"
)

// pageSize is the number of names that one worker handles, and the most files in one batch.
const pageSize = 256

// item is a name of the source, and what the destination has under it.
type item struct {
	*sourceEntry
	directory client.Inode
	// existing is nil if the destination lacks the name.
	existing *client.Description
}

func readNames(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// listDestination returns the entries of directory in byte order.
func (i *importer) listDestination(ctx context.Context, directory client.Inode) ([]client.DirectoryEntry, error) {
	var entries []client.DirectoryEntry
	for listing := i.inodes.OpenDirectory(directory); ; {
		page, err := listing.Read(ctx, uint64(len(entries)), false)
		if len(page) == 0 {
			return entries, err
		}
		entries = append(entries, page...)
	}
}

// importDirectory fills directory, and then sets its attributes, since each new entry changes its time.
func (i *importer) importDirectory(ctx context.Context, source *sourceEntry, directory client.Inode, isNew bool) error {
	names, err := readNames(source.path)
	if err != nil {
		return err
	}
	var present []client.DirectoryEntry
	if !isNew {
		if present, err = i.listDestination(ctx, directory); err != nil {
			return err
		}
	}
	var group sync.WaitGroup
	isPresent := make(map[string]bool, len(present))
	for _, entry := range present {
		if _, isInSource := slices.BinarySearch(names, entry.Name); isInSource {
			isPresent[entry.Name] = true
		} else if !i.DeletesExtras {
			i.progress.Extra.Add(1)
		} else {
			i.spawn(&group, func() {
				i.report(ctx, &sourceEntry{path: source.path + "/" + entry.Name}, i.removeTree(ctx, directory, entry))
			})
		}
	}
	for page := range slices.Chunk(names, pageSize) {
		if ctx.Err() == nil {
			i.spawn(&group, func() { i.report(ctx, source, i.importPage(ctx, source.path, directory, page, isPresent)) })
		}
	}
	group.Wait()

	current, err := i.inodes.Describe(ctx, directory)
	if err != nil {
		return err
	}
	if !isNew {
		return errors.Join(i.updateAttributes(ctx, source, current), source.checkACL())
	}
	if err = i.copyAttributes(ctx, source, current); err == nil {
		i.progress.Copied.Add(1)
	}
	return errors.Join(err, source.checkACL())
}

// importPage imports names of one directory. New small files share a batch; all other work is spawned.
func (i *importer) importPage(ctx context.Context, sourcePath string, directory client.Inode, names []string, isPresent map[string]bool) error {
	presentNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isPresent[name] })
	descriptions, err := i.describeEntries(ctx, directory, presentNames)
	if err != nil {
		return fmt.Errorf("reading %d entries of the destination: %w", len(presentNames), err)
	}
	var group sync.WaitGroup
	defer group.Wait()
	var batch, subdirectories []item
	var batchSize int64
	for _, name := range names {
		if ctx.Err() != nil {
			return nil
		}
		i.progress.Scanned.Add(1)
		source, err := statSource(sourcePath+"/"+name, name)
		current := item{sourceEntry: source, directory: directory}
		if isPresent[name] {
			current.existing, descriptions = descriptions[0], descriptions[1:]
		}
		switch {
		case err != nil:
			i.report(ctx, source, err)
		case source.getType() == syscall.S_IFDIR:
			subdirectories = append(subdirectories, current)
		case current.existing != nil || !isSmallFile(source) || source.isHardLinked():
			i.spawn(&group, func() { i.report(ctx, source, i.importItem(ctx, current)) })
		default:
			if batch, batchSize = append(batch, current), batchSize+source.stat.Size; batchSize >= maxBatchDataSize {
				full := batch
				i.spawn(&group, func() { i.importBatch(ctx, full) })
				batch, batchSize = nil, 0
			}
		}
	}
	i.importBatch(ctx, batch)
	// Files go first, because the subdirectories of a directory without files are placed in other shards.
	for _, current := range subdirectories {
		i.spawn(&group, func() { i.report(ctx, current.sourceEntry, i.importItem(ctx, current)) })
	}
	return nil
}

func (i *importer) importBatch(ctx context.Context, batch []item) {
	if len(batch) == 0 {
		return
	}
	for position, created := range i.copySmallFiles(ctx, batch) {
		i.report(ctx, batch[position].sourceEntry, errors.Join(created.Err, batch[position].checkACL()))
	}
}

func (i *importer) importItem(ctx context.Context, current item) error {
	switch {
	case current.getType() == syscall.S_IFDIR:
		return i.importSubdirectory(ctx, current)
	case current.isHardLinked():
		return i.importHardLink(ctx, current)
	}
	_, err := i.importFile(ctx, current, true)
	return errors.Join(err, current.checkACL())
}

func (i *importer) importSubdirectory(ctx context.Context, current item) error {
	if current.existing != nil && current.existing.IsDirectory() {
		return i.importDirectory(ctx, current.sourceEntry, current.existing.Inode, false)
	}
	if err := i.removeExisting(ctx, current); err != nil {
		return err
	}
	entry, err := i.inodes.MakeDirectory(ctx, current.directory, current.name, current.describeNewInode())
	if err != nil {
		return err
	}
	return i.importDirectory(ctx, current.sourceEntry, entry.Inode, true)
}

// removeExisting frees the name of current.
func (i *importer) removeExisting(ctx context.Context, current item) error {
	switch {
	case current.existing == nil:
		return nil
	case !current.existing.IsDirectory():
		return i.inodes.Unlink(ctx, current.directory, current.name)
	case i.DeletesExtras:
		return i.removeTree(ctx, current.directory, client.DirectoryEntry{Name: current.name, Inode: current.existing.Inode, Type: syscall.S_IFDIR})
	}
	if err := i.inodes.RemoveDirectory(ctx, current.directory, current.name); err != nil {
		return fmt.Errorf("the destination has a directory of this name, which only --delete replaces: %w", err)
	}
	return nil
}

func (i *importer) removeTree(ctx context.Context, directory client.Inode, entry client.DirectoryEntry) error {
	remove := i.inodes.Unlink
	if entry.Type == syscall.S_IFDIR {
		children, err := i.listDestination(ctx, entry.Inode)
		if err != nil {
			return err
		}
		var group sync.WaitGroup
		failures := make([]error, len(children))
		for position, child := range children {
			i.spawn(&group, func() { failures[position] = i.removeTree(ctx, entry.Inode, child) })
		}
		if group.Wait(); cmp.Or(failures...) != nil {
			return cmp.Or(failures...)
		}
		remove = i.inodes.RemoveDirectory
	}
	if err := remove(ctx, directory, entry.Name); err != nil {
		return fmt.Errorf("deleting %q from the destination: %w", entry.Name, err)
	}
	i.progress.Deleted.Add(1)
	return nil
}
