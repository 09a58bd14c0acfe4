package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/kivane/kivo/client"
)

// A directory gets its attributes after its entries, and Options.KeepsExisting changes no directory that it finds. So a run records
// that a missing tree is its own before it creates the root: by a marker, which is an empty directory beside that root. It removes the
// marker once every directory of the tree has its attributes. A regular file would keep the volume from spreading the tree over shards.

const markerPrefix = temporaryPrefix + "tree-"

func getMarkerName(name string) string {
	digest := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%s%x", markerPrefix, digest[:16])
}

// isKept reports whether Options.KeepsExisting leaves the destination of current as it is.
func (t *transfer) isKept(current item) bool {
	return t.KeepsExisting && current.existing != nil && (!current.existing.IsDirectory() || !current.source.IsDirectory())
}

// isKeptAfter reports whether err means that another program has taken the name, whose inode Options.KeepsExisting keeps.
func (t *transfer) isKeptAfter(err error) bool {
	return t.KeepsExisting && errors.Is(err, syscall.EEXIST)
}

// getRenameFlags returns the flags with which every copy is published.
func (t *transfer) getRenameFlags() client.RenameFlags {
	if t.KeepsExisting {
		return client.RenameNoReplace
	}
	return 0
}

// separateMarkers moves the markers that an interrupted restore has left for names from the listing present to destination.markers.
func (t *transfer) separateMarkers(destination *target, present []client.DirectoryEntry, names []string) []client.DirectoryEntry {
	isMarker := func(child client.DirectoryEntry) bool { return strings.HasPrefix(child.Name, markerPrefix) }
	if t.command != commandRestore || t.DeletesExtras || !slices.ContainsFunc(present, isMarker) {
		return present
	}
	namesByMarker := make(map[string]string, len(names))
	for _, name := range names {
		namesByMarker[getMarkerName(name)] = name
	}
	destination.markers = map[string]*marker{}
	return slices.DeleteFunc(present, func(child client.DirectoryEntry) bool {
		name, isFound := namesByMarker[child.Name]
		// The source has the marker too if it was saved during a restore.
		if _, isInSource := slices.BinarySearch(names, child.Name); !isFound || isInSource {
			return false
		}
		destination.markers[name] = &marker{destination, child.Name}
		return true
	})
}

// marker locates the marker of a tree.
type marker struct {
	parent *target
	name   string
}

// findOperandMarker sets the marker of current, the operand of a restore to destination.
func (t *transfer) findOperandMarker(ctx context.Context, current *item, destination operand) error {
	if t.command != commandRestore || !current.source.IsDirectory() || destination.name == selfName {
		return nil
	}
	// An existing local directory is its own parent in current.
	found, err := describeEntry(ctx, destination.parent, getMarkerName(destination.name))
	if found != nil {
		current.marker = &marker{&target{directory: destination.parent}, found.name}
	}
	return err
}

// createMarkedDirectory is createDirectory, after a marker if the run needs one.
func (t *transfer) createMarkedDirectory(ctx context.Context, current *item) (isNew bool, err error) {
	needsMarker := t.KeepsExisting && !t.IsDryRun && !current.parent.isUnfinished && current.marker == nil
	if needsMarker {
		name := getMarkerName(current.name)
		if _, err := current.parent.createInode(ctx, name, t.describeNewInode(current.source, syscall.S_IRWXU), ""); err != nil && !errors.Is(err, syscall.EEXIST) {
			return false, describeWriteError(err)
		}
		current.marker = &marker{current.parent, name}
	}
	created, isNew, err := t.createDirectory(ctx, *current)
	if err == nil {
		current.existing = created
	}
	// The name is another program's, or the directory was certainly not created.
	if needsMarker && (!isNew || errors.Is(err, syscall.EEXIST) || errors.Is(err, syscall.EDQUOT)) {
		err, current.marker = errors.Join(err, t.removeMarker(ctx, current.marker)), nil
	}
	return isNew, err
}

func (t *transfer) removeMarker(ctx context.Context, finished *marker) error {
	if t.IsDryRun {
		return nil
	}
	finished.parent.isChanged.Store(true)
	if err := finished.parent.removeDirectory(ctx, finished.name); !isAbsent(err) {
		return err
	}
	return nil
}

// joinLinkGroup is hardLinkTable.join. Under Options.KeepsExisting, a missing name is linked to an unchanged copy that the destination
// has under another name, wherever that is in the tree.
func (t *transfer) joinLinkGroup(ctx context.Context, current *item) (isFurtherName bool) {
	if t.KeepsExisting && current.source.isHardLinked() {
		select {
		case <-t.keptLinksFound:
		case t.keptLinkSearch <- struct{}{}:
			root := current
			for !root.isOperand {
				root = root.parent.copied
			}
			if root.isKeptTree {
				t.findKeptLinks(ctx, *root)
			}
			close(t.keptLinksFound)
		}
	}
	return t.hardLinks.join(current)
}

// findKeptLinks adds a finished group for each hard-linked file at or below current whose copy exists.
func (t *transfer) findKeptLinks(ctx context.Context, current item) {
	switch source, existing := current.source, current.existing; {
	case source == nil || existing == nil || ctx.Err() != nil:
	case source.IsDirectory() && existing.IsDirectory():
		t.reportFailure(ctx, source.getPath(), t.findKeptLinksBelow(ctx, current))
	case source.isHardLinked() && t.hasAttributes(existing, source):
		isReusable, err := t.isReusable(ctx, current)
		if t.reportFailure(ctx, source.getPath(), err); isReusable {
			t.hardLinks.addFinishedGroup(source, existing)
		}
	}
}

func (t *transfer) findKeptLinksBelow(ctx context.Context, current item) error {
	source, err := current.source.openDirectory(ctx)
	if err != nil {
		return err
	}
	defer source.close()
	destination, err := current.existing.openDirectory(ctx)
	if err != nil {
		return err
	}
	defer destination.close()
	present, err := destination.listEntries(ctx, "")
	var group sync.WaitGroup
	defer group.Wait()
	for page := range slices.Chunk(present, pageSize) {
		t.spawn(&group, func() {
			names := make([]string, len(page))
			for index, child := range page {
				names[index] = child.Name
			}
			sources, copies := source.describeEntries(ctx, names), destination.describeEntries(ctx, names)
			for index, name := range names {
				t.reportFailure(ctx, source.getPath(name), errors.Join(sources[index].err, copies[index].err))
				t.spawn(&group, func() { t.findKeptLinks(ctx, item{source: sources[index].entry, existing: copies[index].entry}) })
			}
		})
	}
	return err
}
