package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/kivane/kivo/client"
)

// target is a directory of the destination.
type target struct {
	directory
	// copied is the source directory whose entries it gets. It is nil for the parent of the operands.
	copied *item
	// isChanged is set before any change of its entries, which changes its time.
	isChanged atomic.Bool
	// changes has the goroutines that may change its entries, and subtrees those that fill its subdirectories.
	changes, subtrees sync.WaitGroup
	// hasFiles is set once it, or an ancestor before its creation, has had a batch of files.
	hasFiles atomic.Bool
	// markers has those that an interrupted restore has left, by the name of their tree.
	markers map[string]*marker
	// isUnfinished is set if it or an ancestor has a marker, and hasFailedSubtree if a directory below it did not get its attributes.
	isUnfinished     bool
	hasFailedSubtree atomic.Bool
}

func (parent *target) waitForAll() {
	parent.changes.Wait()
	parent.subtrees.Wait()
}

// item is an inode of the source, and the name that its copy gets.
type item struct {
	source *entry
	parent *target
	name   string
	// existing is nil if the destination lacks the name.
	existing *entry
	// isOperand is set if the user named source.
	isOperand bool
	// links is set if source has several names.
	links *linkGroup
	// mustCopy is set if existing cannot serve as the copy, even if it matches.
	mustCopy bool
	// marker is set for the root of a tree that a restore has yet to finish.
	marker *marker
	// isKeptTree is set for a directory that existed before the run.
	isKeptTree bool
}

// plannedDirectory stands for a directory that a dry run would create. Nothing but its path is used.
type plannedDirectory struct {
	directory
	path displayPath
}

func (d plannedDirectory) getPath(name string) string { return d.path.getPath(name) }
func (d plannedDirectory) close()                     {}

var errIntoItself = errors.New("cannot copy a directory into itself")

// startDirectory creates the copy of a directory if it is missing, and starts to fill it.
func (t *transfer) startDirectory(ctx context.Context, current item) (err error) {
	isNew := current.existing == nil || !current.existing.IsDirectory()
	if isNew {
		err = t.retryAfterRelease(ctx, current.parent.directory, func() (err error) {
			isNew, err = t.createMarkedDirectory(ctx, &current)
			return err
		})
		if err != nil {
			current.parent.hasFailedSubtree.Store(true)
			return err
		}
	}
	current.isKeptTree = !isNew
	if current.isOperand && current.existing != nil {
		t.destinationRoots.Store(current.existing.id, nil)
	}
	t.spawn(&current.parent.subtrees, func() {
		err := t.fillDirectory(ctx, current, isNew)
		if err != nil {
			current.parent.hasFailedSubtree.Store(true)
		}
		t.reportFailure(ctx, current.source.getPath(), errors.Join(err, current.source.checkACL()))
	})
	return nil
}

// createDirectory returns nil in a dry run. isNew is false if another client has created the directory first.
func (t *transfer) createDirectory(ctx context.Context, current item) (created *entry, isNew bool, err error) {
	if err := t.freeName(ctx, current); err != nil || t.IsDryRun {
		return nil, true, err
	}
	// The final mode may deny its owner the creation of entries.
	mode := t.getExpected(current.source).Mode&permissionBits | syscall.S_IRWXU
	created, err = current.parent.createInode(ctx, current.name, t.describeNewInode(current.source, mode), "")
	if errors.Is(err, syscall.EEXIST) {
		if found, _ := describeEntry(ctx, current.parent.directory, current.name); found != nil && found.IsDirectory() {
			return found, false, nil
		}
	}
	return created, true, describeWriteError(err)
}

// openTarget opens the copy of a directory.
func (t *transfer) openTarget(ctx context.Context, current item) (*target, error) {
	if current.existing == nil {
		return &target{directory: plannedDirectory{path: displayPath(current.parent.getPath(current.name))}}, nil
	}
	if err := t.checkNotInput(current.existing.id); err != nil {
		return nil, err
	}
	isChanged, err := t.makeWritable(ctx, current.existing)
	if err != nil {
		return nil, err
	}
	opened := &target{isUnfinished: current.marker != nil || current.parent.isUnfinished}
	opened.isChanged.Store(isChanged)
	if opened.directory, err = current.existing.openDirectory(ctx); err != nil {
		return nil, err
	}
	// The entry of a mount point has another ID than the directory behind it.
	if err := cmp.Or(t.checkNotInput(opened.getID()), t.addLocalFileSystem(opened.directory)); err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

// fillDirectory copies the entries of a directory, and then its attributes, since each new entry changes its time.
func (t *transfer) fillDirectory(ctx context.Context, current item, isNew bool) error {
	source, err := current.source.openDirectory(ctx)
	if err != nil {
		return describeSourceError(err)
	}
	defer source.close()
	// The operands were checked, but a second mount or a concurrent move can still lead here.
	if _, isDestination := t.destinationRoots.Load(source.getID()); isDestination {
		return errIntoItself
	}
	// No path is checked in a snapshot, and a damaged one can have a cycle.
	for ancestor := current.parent.copied; ancestor != nil && t.command == commandRestore; ancestor = ancestor.parent.copied {
		if ancestor.source.id == current.source.id {
			return fmt.Errorf("the directory is its own ancestor %s", ancestor.source.getPath())
		}
	}
	children, err := source.listEntries(ctx, "")
	if err != nil {
		return describeSourceError(err)
	}
	isSwitched, err := t.checkSourcePosition(ctx, &current)
	if err != nil {
		return err
	}
	destination, err := t.openTarget(ctx, current)
	if err != nil {
		return err
	}
	defer destination.close()
	destination.copied = &current
	destination.hasFiles.Store(current.parent.hasFiles.Load())
	var present []client.DirectoryEntry
	if !isNew {
		if present, err = destination.listEntries(ctx, ""); err != nil {
			return err
		}
	}
	names := make([]string, len(children))
	for index, child := range children {
		names[index] = child.Name
	}
	if isSwitched {
		t.reportFailure(ctx, current.source.getPath(), t.checkListingComplete(ctx, &current, names))
	}
	isPresent := t.removeExtras(ctx, destination, t.separateMarkers(destination, present, names), names, isSwitched)
	for page := range slices.Chunk(names, pageSize) {
		if ctx.Err() == nil {
			t.spawn(&destination.changes, func() { t.copyPage(ctx, source, destination, page, isPresent) })
		}
	}
	// The final mode may deny the search that each change below the directory needs.
	// Nobody sees the attributes of an extracted directory early, so its trip otherwise overlaps those of its subtrees.
	defer destination.subtrees.Wait()
	if destination.changes.Wait(); t.command != commandExtract || current.source.Mode&syscall.S_IRWXU != syscall.S_IRWXU {
		destination.subtrees.Wait()
	}
	if err := t.finishDirectory(ctx, current, destination, isNew); err != nil {
		return err
	}
	if destination.hasFailedSubtree.Load() {
		current.parent.hasFailedSubtree.Store(true)
	} else if current.marker != nil && ctx.Err() == nil {
		return t.removeMarker(ctx, current.marker)
	}
	return nil
}

// finishDirectory gives destination the attributes of the source of current.
func (t *transfer) finishDirectory(ctx context.Context, current item, destination *target, isNew bool) error {
	// System calls would succeed after an interruption.
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if !isNew {
		hasAttributes := t.KeepsExisting && !destination.isUnfinished || !destination.isChanged.Load() && t.hasAttributes(current.existing, current.source)
		return t.updateAttributes(ctx, current.source, current.existing, hasAttributes)
	}
	if !t.IsDryRun {
		if err := t.copyAttributes(ctx, current.source, current.existing); err != nil {
			return err
		}
	}
	t.recordChange(ActionCopy, current.parent, current.name)
	return nil
}

// removeExtras starts the removal of the present entries that must go, and returns those that are among the sorted names.
func (t *transfer) removeExtras(ctx context.Context, destination *target, present []client.DirectoryEntry, names []string, isSwitched bool) (isPresent map[string]bool) {
	isPresent = make(map[string]bool, len(present))
	var extras []client.DirectoryEntry
	for _, child := range present {
		if _, isInSource := slices.BinarySearch(names, child.Name); isInSource {
			isPresent[child.Name] = true
		} else {
			extras = append(extras, child)
		}
	}
	if !t.DeletesExtras {
		leftovers := findLeftovers(extras, names)
		t.progress.Extra.Add(uint64(len(extras) - len(leftovers)))
		extras = leftovers
	} else if isSwitched && len(extras) > 0 {
		// The link's former target may be undergoing removal, while the source's path still has these names.
		t.reportFailure(ctx, destination.getPath(selfName), errSymlinkSwitched)
		return isPresent
	}
	if len(extras) > 0 {
		t.spawn(&destination.changes, func() { t.removeEntries(ctx, destination, extras) })
	}
	return isPresent
}

// copyPage copies names of one directory.
func (t *transfer) copyPage(ctx context.Context, source directory, destination *target, names []string, isPresent map[string]bool) {
	var existing []lookupResult
	if presentNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isPresent[name] }); len(presentNames) > 0 {
		existing = destination.describeEntries(ctx, presentNames)
	}
	items := make([]item, 0, len(names))
	for index, found := range source.describeEntries(ctx, names) {
		t.progress.Scanned.Add(1)
		current := item{source: found.entry, parent: destination, name: names[index], marker: destination.markers[names[index]]}
		if isPresent[current.name] {
			current.existing, found.err, existing = existing[0].entry, errors.Join(found.err, existing[0].err), existing[1:]
		}
		switch {
		case found.err != nil:
			destination.hasFailedSubtree.Store(true)
			t.reportFailure(ctx, source.getPath(current.name), found.err)
		case found.entry == nil:
			t.reportFailure(ctx, source.getPath(current.name), errUnstable)
		default:
			items = append(items, current)
		}
	}
	t.copyItems(ctx, destination, items)
}

// copyItems starts to copy at most pageSize items into destination. Small files share a batch.
func (t *transfer) copyItems(ctx context.Context, destination *target, items []item) {
	var batches sync.WaitGroup
	var batch, compared, newDirectories []item
	var batchSize uint64
	var hasBatch bool
	// These may wait for the first name of a file, so they start only after all first names of items.
	var dependents []item
	startBatch := func() {
		if full := batch; len(full) > 0 {
			hasBatch = true
			t.spawn(&batches, func() { t.copyBatch(ctx, full) })
		}
		batch, batchSize = nil, 0
	}
	for _, current := range items {
		if ctx.Err() != nil {
			break
		}
		if t.isKept(current) {
			t.progress.Unchanged.Add(1)
			continue
		}
		current.mustCopy = t.command == commandCopy
		switch isFurtherName := t.joinLinkGroup(ctx, &current); {
		case isFurtherName || current.source.IsDirectory() && current.existing != nil:
			dependents = append(dependents, current)
		case current.source.IsDirectory():
			newDirectories = append(newDirectories, current)
		case t.isBatched(current) && !t.mayReuse(current):
			if batch, batchSize = append(batch, current), batchSize+current.source.Size; batchSize >= maxBatchDataSize {
				startBatch()
			}
		case t.ComparesContent && current.source.Size <= maxSmallFileSize && t.mayReuse(current):
			compared = append(compared, current)
		default:
			t.spawn(&destination.changes, func() { t.copyFile(ctx, current) })
		}
	}
	if startBatch(); len(compared) > 0 {
		t.spawn(&destination.changes, func() { t.compareSmallFiles(ctx, compared) })
	}
	t.startDependents(ctx, dependents)
	// Files go first, because the subdirectories of a directory without files are placed in other shards. Those of an ancestor have that effect too.
	defer batches.Wait()
	if t.command != commandExtract || !destination.hasFiles.Load() {
		batches.Wait()
		destination.hasFiles.CompareAndSwap(false, hasBatch)
	}
	t.startDependents(ctx, newDirectories)
}

// startDependents starts to copy directories, and further names of files.
func (t *transfer) startDependents(ctx context.Context, items []item) {
	for _, current := range items {
		start := t.linkFile
		if current.source.IsDirectory() {
			start = t.startDirectory
		}
		t.spawn(&current.parent.changes, func() { t.reportFailure(ctx, current.source.getPath(), start(ctx, current)) })
	}
}
