package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/client/writeback"
	"github.com/kivane/kivo/internal/volume"
)

// A lost create is hidden while no other file is known to have had its name, and it cannot be restored. Neither "absent" nor "present"
// is then known to be right. So this client shows a placeholder at the first component of its path that is missing. That is listed,
// and can be unlinked or replaced. Every other use of it fails with EIO, as does the move of a directory above it.
//
// Linux unlinks only a name whose lookup succeeds. So LookupName returns a symbolic link whose attributes and target cannot be read.

// AddRoot declares that a gateway exports directory, so that no path leads through its parent.
// A create returns before its commit only if the client has looked up each directory between it and a root.
func (inodes *InodeClient) AddRoot(directory Inode) { inodes.writes.AddRoot(volume.InodeID(directory)) }

// HasLostCreates reports whether a call may end a create of [InheritedState.CreatedName] without a handle. It never waits.
func (inodes *InodeClient) HasLostCreates() bool { return !inodes.writes.LostCreates().IsEmpty() }

// placeholderLocator follows the paths of lost creates for one call. It reads each name and directory once, since many creates can share them.
type placeholderLocator struct {
	inodes *InodeClient
	// getKnownName has the names that the caller has read. The placeholders must agree with those states.
	getKnownName func(volume.Key) (_ metacache.NameView, isKnown bool)
	names        map[volume.Key]metacache.NameView
	isRemoved    map[volume.InodeID]bool
}

func (inodes *InodeClient) newPlaceholderLocator(getKnownName func(volume.Key) (metacache.NameView, bool)) *placeholderLocator {
	return &placeholderLocator{inodes, getKnownName, map[volume.Key]metacache.NameView{}, map[volume.InodeID]bool{}}
}

func (locator *placeholderLocator) resolveName(ctx context.Context, key volume.Key) (view metacache.NameView, err error) {
	view, isKnown := locator.getKnownName(key)
	if !isKnown {
		view, isKnown = locator.names[key]
	}
	if !isKnown {
		view, err = locator.inodes.lookupKey(ctx, key, locator.inodes.cache.NextTick())
		locator.names[key] = view
	}
	return view, err
}

func (locator *placeholderLocator) readRemoval(ctx context.Context, directory volume.InodeID) (bool, error) {
	inodes, creates := locator.inodes, locator.inodes.writes.LostCreates()
	isRemoved, isKnown := locator.isRemoved[directory]
	if isKnown || creates.IsRemoved(directory) {
		return isRemoved || !isKnown, nil
	}
	attributes, err := inodes.getAttributes(ctx, inodes.newCurrentQuery(directory))
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return false, err
	}
	if locator.isRemoved[directory] = attributes.LinkCount == 0; locator.isRemoved[directory] {
		creates.NoteRemoval(directory)
	}
	return locator.isRemoved[directory], nil
}

// checkNotRemoved fails with the error of lost if directory has been removed. A program may still be in it, and miss the file there.
func (locator *placeholderLocator) checkNotRemoved(ctx context.Context, directory volume.InodeID, lost *writeback.LostCreate) error {
	isRemoved, err := locator.readRemoval(ctx, directory)
	if isRemoved {
		return lost.Err()
	}
	return err
}

// locatePlaceholder returns the name of the placeholder of lost. It returns the zero key if there is none, or if isSelected rejects its name.
// It follows the path from the deepest directory that still exists.
func (locator *placeholderLocator) locatePlaceholder(ctx context.Context, lost *writeback.LostCreate, isSelected func(volume.Key) (bool, error)) (volume.Key, error) {
	writes := locator.inodes.writes
	if err := writes.Marks().Commit(ctx, lost.Inode); err != nil {
		return volume.Key{}, err
	}
	if current := writes.LostCreates().FindByInode(lost.Inode); current == nil || lost.IsMarkPending && current.IsSuperseded {
		return volume.Key{}, nil
	}
	key, isLast, err := locator.followPath(ctx, lost)
	if err != nil || key.Inode == 0 {
		return volume.Key{}, err
	}
	if isSelected, err := isSelected(key); err != nil || !isSelected {
		return volume.Key{}, err
	}
	switch view, err := locator.resolveName(ctx, key); {
	case err != nil:
		return volume.Key{}, err
	case view.Inode == 0 || !isLast && view.Type == syscall.S_IFLNK:
		// A path through that link could lead to any directory.
		return key, nil
	case isLast:
		writes.LostCreates().NoteHolder(key, view.Inode)
	default:
		// Another file has replaced the whole tree.
		writes.EndLostCreate(lost)
	}
	return volume.Key{}, nil
}

// followPath returns the first name in the path of lost that has no directory, or the zero key if its root is removed. isLast is set for the file's own name.
// It moves the rest of the path into the directories that have replaced its own.
func (locator *placeholderLocator) followPath(ctx context.Context, lost *writeback.LostCreate) (key volume.Key, isLast bool, _ error) {
	writes, components, index := locator.inodes.writes, append([]volume.Key{lost.Name}, lost.Path.ListComponents()...), 0
	for ; ; index++ {
		if index == len(components) {
			return volume.Key{}, false, nil
		}
		if isRemoved, err := locator.readRemoval(ctx, components[index].Inode); err != nil {
			return volume.Key{}, false, err
		} else if !isRemoved {
			break
		}
	}
	for key = components[index]; index > 0; index-- {
		writes.NoteDirectory(components[index-1].Inode, key)
		view, err := locator.resolveName(ctx, key)
		if err != nil || view.Type != syscall.S_IFDIR {
			return key, false, err
		}
		writes.NoteDirectory(view.Inode, key)
		key = volume.NameKey(view.Inode, components[index-1].Name)
	}
	if key != lost.Name {
		writes.MoveToDirectory(lost, key.Inode)
	}
	return key, true, nil
}

// lookupWithPlaceholders is lookupKey. It also returns the lost creates whose placeholder has that name.
func (inodes *InodeClient) lookupWithPlaceholders(ctx context.Context, key volume.Key, start metacache.Tick) (metacache.NameView, []*writeback.LostCreate, error) {
	candidates := inodes.writes.LostCreates().ListByComponent(key.Name)
	view, err := inodes.lookupKey(ctx, key, start)
	if err != nil || len(candidates) == 0 || view.Type == syscall.S_IFDIR {
		return view, nil, err
	}
	hidden, err := inodes.selectPlaceholders(ctx, key, view, candidates)
	return view, hidden, err
}

// selectPlaceholders returns the candidates whose placeholder has the name key, which has the state view.
func (inodes *InodeClient) selectPlaceholders(ctx context.Context, key volume.Key, view metacache.NameView, candidates []*writeback.LostCreate,
) (hidden []*writeback.LostCreate, _ error) {
	locator := inodes.newPlaceholderLocator(func(other volume.Key) (metacache.NameView, bool) { return view, other == key })
	if err := locator.checkNotRemoved(ctx, key.Inode, candidates[0]); err != nil {
		return nil, err
	}
	for _, lost := range candidates {
		if position, err := locator.locatePlaceholder(ctx, lost, func(other volume.Key) (bool, error) { return other == key, nil }); err != nil {
			return nil, err
		} else if position == key {
			hidden = append(hidden, lost)
		}
	}
	return hidden, nil
}

// findPlaceholders returns the lost creates whose placeholder has the name key. It does not block unless the name may have one.
func (inodes *InodeClient) findPlaceholders(ctx context.Context, key volume.Key) ([]*writeback.LostCreate, error) {
	if !inodes.writes.LostCreates().MayAffect(key) {
		return nil, nil
	}
	if err := inodes.writes.WaitForCreates(ctx, key); err != nil {
		return nil, err
	}
	_, hidden, err := inodes.lookupWithPlaceholders(ctx, key, inodes.cache.NextTick())
	return hidden, err
}

// checkNoPlaceholder fails if the name key has a placeholder.
func (inodes *InodeClient) checkNoPlaceholder(ctx context.Context, key volume.Key) error {
	hidden, err := inodes.findPlaceholders(ctx, key)
	if len(hidden) > 0 {
		return hidden[0].Err()
	}
	return err
}

// checkNoPlaceholderBelow fails if the directory under the name key has a placeholder at any depth.
func (inodes *InodeClient) checkNoPlaceholderBelow(ctx context.Context, key volume.Key) error {
	candidates := inodes.writes.LostCreates().ListHidden()
	if len(candidates) == 0 {
		return nil
	}
	top, err := inodes.lookupKey(ctx, key, inodes.cache.NextTick())
	if err != nil || top.Type != syscall.S_IFDIR {
		return err
	}
	locator := inodes.newPlaceholderLocator(func(other volume.Key) (metacache.NameView, bool) { return top, other == key })
	ancestors := map[volume.InodeID][]Inode{}
	isBelow := func(position volume.Key) (_ bool, err error) {
		if ancestors[position.Inode] == nil {
			ancestors[position.Inode], err = inodes.ListAncestors(ctx, Inode(position.Inode))
		}
		return slices.Contains(ancestors[position.Inode], Inode(top.Inode)), err
	}
	for _, lost := range candidates {
		if position, err := locator.locatePlaceholder(ctx, lost, isBelow); err != nil {
			return err
		} else if position.Inode != 0 {
			return lost.Err()
		}
	}
	return nil
}

// checkNoPlaceholderInside precedes the removal of the name key. A directory with a placeholder is not empty.
func (inodes *InodeClient) checkNoPlaceholderInside(ctx context.Context, key volume.Key) error {
	err := inodes.checkNoPlaceholderBelow(ctx, key)
	if errors.Is(err, writeback.ErrLostCreate) {
		return syscall.ENOTEMPTY
	}
	return err
}

// getPlaceholderEntry returns the placeholder of lost. It has no lease.
func (inodes *InodeClient) getPlaceholderEntry(ctx context.Context, lost *writeback.LostCreate) (Entry, error) {
	inode, err := inodes.writes.GetPlaceholder(ctx, lost)
	return Entry{Attributes: Attributes{Inode: Inode(inode), Mode: syscall.S_IFLNK | 0o777, UID: lost.UID, GID: lost.GID, LinkCount: 1}}, err
}

// addPlaceholders inserts those in the range of the scan's page.
func (listing *Listing) addPlaceholders(ctx context.Context) error {
	scan, inodes := listing.scan, listing.inodes
	isInPage := func(key volume.Key) bool {
		return key.Inode == listing.directory && key.Name > scan.afterName && (scan.isEnd || key.Name <= scan.lastName)
	}
	findEntry := func(entries []DirectoryEntry, name string) (int, bool) {
		return slices.BinarySearchFunc(entries, name, func(entry DirectoryEntry, name string) int { return strings.Compare(entry.Name, name) })
	}
	stored := scan.page
	locator := inodes.newPlaceholderLocator(func(key volume.Key) (view metacache.NameView, isKnown bool) {
		if index, isFound := findEntry(stored, key.Name); isFound {
			view.Inode, view.Type = volume.InodeID(stored[index].Inode), stored[index].Type
		}
		return view, isInPage(key)
	})
	if err := locator.checkNotRemoved(ctx, listing.directory, scan.hiddenCreates[0]); err != nil {
		return err
	}
	page := slices.Clone(stored)
	// The first lost create of a name decides its inode, as in a lookup.
	for _, lost := range slices.Backward(scan.hiddenCreates) {
		position, err := locator.locatePlaceholder(ctx, lost, func(key volume.Key) (bool, error) { return isInPage(key), nil })
		if err != nil {
			return err
		} else if position.Inode == 0 {
			continue
		}
		inode, err := inodes.writes.GetPlaceholder(ctx, lost)
		if err != nil {
			return err
		}
		index, isFound := findEntry(page, position.Name)
		if !isFound {
			page = slices.Insert(page, index, DirectoryEntry{})
		}
		// A program skips the name of a regular file that it does not want. It must call stat for an unknown type, which fails.
		page[index] = DirectoryEntry{Name: position.Name, Inode: Inode(inode)}
		if inodes.writes.LostCreates().FindByName(position) != nil {
			page[index].Type = syscall.S_IFREG
		}
	}
	scan.page = page
	return nil
}
