package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Copy copies sources to destination, as cp does with all attributes kept. The sources or the destination are in a volume.
func Copy(ctx context.Context, sources []string, destination string, options Options, progress *Progress) error {
	return runCommand(ctx, commandCopy, options, progress, func(ctx context.Context, t *transfer) error {
		return t.copyPaths(ctx, sources, destination)
	})
}

// Sync makes the directory destination match the directory source, and copies only what differs. It treats any other source as Copy does.
func Sync(ctx context.Context, source, destination string, options Options, progress *Progress) error {
	options.IsRecursive = true
	return runCommand(ctx, commandSync, options, progress, func(ctx context.Context, t *transfer) error {
		return t.copyPaths(ctx, []string{source}, destination)
	})
}

// Import is Sync from a local directory to a path of the configured volume, whose prefix is optional. It is created with its parents.
func Import(ctx context.Context, source, destination string, options Options, progress *Progress) error {
	options.IsRecursive, options.User = true, nil
	return runCommand(ctx, commandImport, options, progress, func(ctx context.Context, t *transfer) error {
		destination := strings.TrimPrefix(destination, VolumePrefix)
		if strings.HasPrefix(source, VolumePrefix) {
			source = "./" + source
		}
		if _, err := t.openPath(ctx, source, false); err != nil {
			return fmt.Errorf("source: %w", err)
		}
		connection, err := t.Connect(ctx, nil)
		if err != nil {
			return err
		}
		if err := connection.MkdirAll(ctx, destination, 0o755); err != nil {
			return fmt.Errorf("destination: %w", err)
		}
		return t.copyPaths(ctx, []string{strings.TrimRight(source, "/") + "/"}, VolumePrefix+destination)
	})
}

func (t *transfer) copyPaths(ctx context.Context, sourcePaths []string, destinationPath string) error {
	sources, err := t.resolveSources(ctx, sourcePaths)
	if err != nil {
		return err
	}
	return t.copySources(ctx, sources, destinationPath)
}

func (t *transfer) copySources(ctx context.Context, sources []operand, destinationPath string) error {
	return t.repeatAfterRefusals(ctx, func() error { return t.runPass(ctx, sources, destinationPath) })
}

func (t *transfer) runPass(ctx context.Context, sources []operand, destinationPath string) error {
	destinations, err := t.resolveOperands(ctx, []string{destinationPath}, accessWrite)
	if err != nil {
		return err
	}
	items, err := t.planCopies(ctx, sources, destinations[0])
	if err != nil {
		return err
	}
	if err := t.checkCopies(ctx, sources, items, destinations[0]); err != nil {
		return err
	}
	parent := items[0].parent
	if err := cmp.Or(t.findOperandMarker(ctx, &items[0], destinations[0]), t.addLocalFileSystem(parent.directory)); err != nil {
		return err
	}
	t.recordCanonicalPaths(ctx, sources)
	t.progress.Scanned.Add(uint64(len(items)))
	t.removeLeftovers(ctx, items)
	for page := range slices.Chunk(items, pageSize) {
		t.spawn(&parent.changes, func() { t.copyItems(ctx, parent, page) })
	}
	parent.waitForAll()
	t.commitPendingMarks(ctx)
	return nil
}

func (t *transfer) resolveSources(ctx context.Context, paths []string) ([]operand, error) {
	sources, err := t.resolveOperands(ctx, paths, accessRead)
	for index := range sources {
		source := &sources[index]
		if !t.IsRecursive {
			source.entry, err = t.followSymlinks(ctx, *source)
		}
		switch {
		case err != nil:
		case source.entry == nil:
			err = syscall.ENOENT
		case source.entry.IsDirectory() && !t.IsRecursive:
			err = errNotRecursive
		case source.entry.isSpecial() && !t.IsRecursive:
			err = errors.New("is a special file, whose data is not copied; --recursive copies the node")
		}
		if err != nil {
			return nil, fmt.Errorf("%q: %w", source.path, err)
		}
	}
	return sources, err
}

// planCopies returns an item for each source. All have the same parent.
func (t *transfer) planCopies(ctx context.Context, sources []operand, destination operand) ([]item, error) {
	first, existing := sources[0].entry, destination.entry
	isDirectory := existing != nil && existing.IsDirectory()
	if isDirectory && !t.IsExactDestination && (t.command == commandCopy || !first.IsDirectory()) {
		return t.planCopiesInto(ctx, sources, destination)
	}
	if len(sources) > 1 || existing == nil && !first.IsDirectory() && strings.HasSuffix(destination.path, "/") {
		return nil, fmt.Errorf("%q: %w", destination.path, syscall.ENOTDIR)
	}
	only := item{source: first, parent: &target{directory: destination.parent}, name: destination.name, existing: existing, isOperand: true}
	if existing != nil {
		only.parent.directory, only.name = existing.parent, existing.name
	}
	return []item{only}, nil
}

// planCopiesInto is planCopies for copies that keep their names in the directory destination.
func (t *transfer) planCopiesInto(ctx context.Context, sources []operand, destination operand) ([]item, error) {
	opened, err := t.openPath(ctx, destination.path, true)
	if err != nil {
		return nil, err
	}
	parent, items := &target{directory: opened}, make([]item, len(sources))
	var names []string
	pathsByName := map[string]string{}
	for _, source := range sources {
		if other, isTaken := pathsByName[source.name]; isTaken {
			return nil, fmt.Errorf("%q and %q would both be copied to %q", other, source.path, opened.getPath(source.name))
		}
		if pathsByName[source.name] = source.path; source.name != selfName {
			names = append(names, source.name)
		}
	}
	existing := t.describeNames(ctx, opened, names)
	for index, source := range sources {
		found := lookupResult{entry: destination.entry}
		if source.name != selfName {
			found, existing = existing[0], existing[1:]
		}
		if found.err != nil {
			return nil, found.err
		}
		items[index] = item{source: source.entry, parent: parent, name: source.name, existing: found.entry, isOperand: true}
	}
	return items, nil
}

// checkCopies refuses operands that are probably a mistake, or whose copy would never end or destroy its source.
func (t *transfer) checkCopies(ctx context.Context, sources []operand, items []item, destination operand) error {
	parent := items[0].parent.directory
	listAncestors := sync.OnceValues(func() (ancestry, error) { return parent.listAncestors(ctx) })
	for index, current := range items {
		source, existing := current.source, current.existing
		var isIntoItself bool
		var err error
		if source.IsDirectory() {
			t.inputs[source.id] = sources[index].path
			ancestors, err := listAncestors()
			if err == nil {
				isIntoItself, err = isInside(ctx, ancestors, source)
			}
			if err != nil {
				return err
			}
		}
		switch {
		case !isInVolume(parent) && !isInVolume(source.parent):
			err = fmt.Errorf("both are %w", errNoVolume)
		case existing != nil && existing.id == source.id:
			err = errors.New("they are the same file")
		case isIntoItself:
			err = errIntoItself
		case existing != nil && existing.IsDirectory() != source.IsDirectory():
			err = errors.New("only one of the two is a directory")
		case existing != nil && existing.IsDirectory() && t.DeletesExtras:
			err = t.checkDeletion(ctx, sources[index], destination)
		case existing != nil && existing.getType() != source.getType():
			err = t.checkTypeChange(ctx, sources[index], existing, destination)
		}
		if err != nil {
			return fmt.Errorf("%q to %q: %w", sources[index].path, parent.getPath(current.name), err)
		}
	}
	if t.DeletesExtras {
		return t.checkInputPaths(ctx, parent, items[0].existing)
	}
	return t.checkInputPaths(ctx, parent, nil)
}

// checkTypeChange precedes the replacement of the non-directory existing by one of another type.
// It refuses what cp would write through, as for /dev/null and /dev/stdout.
func (t *transfer) checkTypeChange(ctx context.Context, source operand, existing *entry, destination operand) error {
	switch {
	case existing.isSpecial():
		return errors.New("the destination is a special file, which would be replaced and not written to")
	case existing.getType() == syscall.S_IFLNK && existing == destination.entry && t.command == commandCopy && !t.IsExactDestination:
		return errors.New("the destination is a symbolic link: name its target, or add -T to replace the link")
	case source.entry.getType() == syscall.S_IFLNK:
		followed, err := t.followSymlinks(ctx, source)
		if followed != nil && followed.id == existing.id {
			return errors.New("the source is a symbolic link to the destination, whose data would be lost")
		}
		return ignoreUnresolvable(err)
	}
	return nil
}

// ignoreUnresolvable returns nil if err proves that a path leads to no inode for this user. Any other error leaves its target unknown.
func ignoreUnresolvable(err error) error {
	for _, errno := range []syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EACCES} {
		if errors.Is(err, errno) {
			return nil
		}
	}
	return err
}

// checkDeletion precedes the synchronization of two existing directories that deletes extras.
func (t *transfer) checkDeletion(ctx context.Context, source, destination operand) error {
	ancestors, err := source.entry.parent.listAncestors(ctx)
	if err != nil {
		return err
	}
	if err := refuseIfInside(ctx, ancestors, destination.entry, errors.New("the source is inside the destination, so --delete would remove it")); err != nil {
		return err
	}
	if source.name == selfName || strings.HasSuffix(source.path, "/") {
		return nil
	}
	// Without a trailing slash, rsync would synchronize that subdirectory, and delete nothing beside it.
	nested := displayPath(destination.path).getPath(source.name)
	if _, err := t.openPath(ctx, nested, false); err != nil {
		return ignoreUnresolvable(err)
	}
	if _, err := t.openPath(ctx, displayPath(source.path).getPath(source.name), false); err != nil {
		return fmt.Errorf("--delete would remove %q: name that as the destination, or end the source with a slash to confirm", nested)
	}
	return nil
}

// removeLeftovers removes the temporary files that a killed run has left for items. fillDirectory does that below them.
func (t *transfer) removeLeftovers(ctx context.Context, items []item) {
	var names []string
	for _, current := range items {
		if !current.source.IsDirectory() {
			names = append(names, current.name)
		}
	}
	if len(names) == 0 {
		return
	}
	// A directory can be writable without being readable.
	entries, _ := items[0].parent.listEntries(ctx, temporaryPrefix)
	t.removeEntries(ctx, items[0].parent, findLeftovers(entries, names))
}
