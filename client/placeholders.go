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
// is then known to be right. So this client shows a placeholder at the first component of its path that is missing. That is listed
// without a type, and can be unlinked or replaced. Every other use of it fails with EIO, as does the move of a directory above it.
//
// Linux unlinks only a name whose lookup succeeds. So LookupName returns a symbolic link whose attributes and target cannot be read.

// AddRoot declares that a gateway exports directory, so that no path leads through its parent.
// A create returns before its commit only if the client has looked up each directory between it and a root.
func (inodes *InodeClient) AddRoot(directory Inode) { inodes.writes.AddRoot(volume.InodeID(directory)) }

// nameResolver returns the state of a name.
type nameResolver func(volume.Key) (metacache.NameView, error)

// newNameResolver takes the names for which getKnown succeeds from it, so that placeholders agree with an answer that the caller already has.
func (inodes *InodeClient) newNameResolver(ctx context.Context, getKnown func(volume.Key) (metacache.NameView, bool)) nameResolver {
	return func(key volume.Key) (metacache.NameView, error) {
		if view, isKnown := getKnown(key); isKnown {
			return view, nil
		}
		return inodes.lookupKey(ctx, key, inodes.cache.NextTick())
	}
}

func (inodes *InodeClient) isRemoved(ctx context.Context, directory volume.InodeID) (bool, error) {
	attributes, err := inodes.getAttributes(ctx, inodes.newCurrentQuery(directory))
	if errors.Is(err, syscall.ESTALE) {
		return true, nil
	}
	return attributes.LinkCount == 0, err
}

// checkNotRemoved fails with the error of lost if directory has been removed. A program may still be in it, and miss the file there.
func (inodes *InodeClient) checkNotRemoved(ctx context.Context, directory volume.InodeID, lost *writeback.LostCreate) error {
	isRemoved, err := inodes.isRemoved(ctx, directory)
	if err == nil && isRemoved {
		return lost.Err()
	}
	return err
}

// locatePlaceholder returns the name of the placeholder of lost, or the zero key if it has none.
// It follows the path from the deepest directory that still exists.
func (inodes *InodeClient) locatePlaceholder(ctx context.Context, lost *writeback.LostCreate, resolve nameResolver) (volume.Key, error) {
	creates := inodes.writes.LostCreates()
	if marks := inodes.writes.Marks(); marks.IsPending(lost.Inode) {
		if err := marks.Commit(ctx, lost.Inode); err != nil {
			return volume.Key{}, err
		}
	}
	if current := creates.FindByInode(lost.Inode); current == nil || lost.IsMarkPending && current.IsSuperseded {
		return volume.Key{}, nil
	}
	components, index := append([]volume.Key{lost.Name}, lost.Path.ListComponents()...), 0
	for ; ; index++ {
		if index == len(components) {
			return volume.Key{}, nil
		}
		if isRemoved, err := inodes.isRemoved(ctx, components[index].Inode); err != nil {
			return volume.Key{}, err
		} else if !isRemoved {
			break
		}
	}
	key := components[index]
	for ; index > 0; index-- {
		view, err := resolve(key)
		if err != nil || view.Type != syscall.S_IFDIR {
			return key, err
		}
		key = volume.NameKey(view.Inode, components[index-1].Name)
	}
	if key != lost.Name {
		creates.MoveToDirectory(lost, key.Inode)
	}
	view, err := resolve(key)
	if err != nil || view.Inode == 0 {
		return key, err
	}
	creates.NoteHolder(key, view.Inode)
	return volume.Key{}, nil
}

// lookupWithPlaceholders is lookupKey. It also returns the lost creates whose placeholder has that name.
func (inodes *InodeClient) lookupWithPlaceholders(ctx context.Context, key volume.Key, start metacache.Tick) (metacache.NameView, []*writeback.LostCreate, error) {
	candidates := inodes.writes.LostCreates().ListByComponent(key.Name)
	view, err := inodes.lookupKey(ctx, key, start)
	if err != nil || len(candidates) == 0 || view.Type == syscall.S_IFDIR {
		return view, nil, err
	}
	if err := inodes.checkNotRemoved(ctx, key.Inode, candidates[0]); err != nil {
		return view, nil, err
	}
	resolve := inodes.newNameResolver(ctx, func(other volume.Key) (metacache.NameView, bool) { return view, other == key })
	var hidden []*writeback.LostCreate
	for _, lost := range candidates {
		if position, err := inodes.locatePlaceholder(ctx, lost, resolve); err != nil {
			return view, nil, err
		} else if position == key {
			hidden = append(hidden, lost)
		}
	}
	return view, hidden, nil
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
	resolve := inodes.newNameResolver(ctx, func(other volume.Key) (metacache.NameView, bool) { return top, other == key })
	for _, lost := range candidates {
		var ancestors []Inode
		position, err := inodes.locatePlaceholder(ctx, lost, resolve)
		if err == nil && position.Inode != 0 {
			ancestors, err = inodes.ListAncestors(ctx, Inode(position.Inode))
		}
		if err != nil {
			return err
		} else if slices.Contains(ancestors, Inode(top.Inode)) {
			return lost.Err()
		}
	}
	return nil
}

// getPlaceholderEntry returns the placeholder of lost. It has no lease.
func (inodes *InodeClient) getPlaceholderEntry(ctx context.Context, lost *writeback.LostCreate) (Entry, error) {
	inode, err := inodes.writes.GetPlaceholder(ctx, lost)
	return Entry{Attributes: Attributes{Inode: Inode(inode), Mode: syscall.S_IFLNK | 0o777, UID: lost.UID, GID: lost.GID, LinkCount: 1}}, err
}

// addPlaceholders inserts those in the range of the scan's page.
func (listing *Listing) addPlaceholders(ctx context.Context) error {
	scan, inodes := listing.scan, listing.inodes
	if err := inodes.checkNotRemoved(ctx, listing.directory, scan.hiddenCreates[0]); err != nil {
		return err
	}
	isInPage := func(key volume.Key) bool {
		return key.Inode == listing.directory && key.Name > scan.afterName && (scan.isEnd || key.Name <= scan.lastName)
	}
	findEntry := func(entries []DirectoryEntry, name string) (int, bool) {
		return slices.BinarySearchFunc(entries, name, func(entry DirectoryEntry, name string) int { return strings.Compare(entry.Name, name) })
	}
	stored := scan.page
	resolve := inodes.newNameResolver(ctx, func(key volume.Key) (view metacache.NameView, isKnown bool) {
		if index, isFound := findEntry(stored, key.Name); isFound {
			view.Inode, view.Type = volume.InodeID(stored[index].Inode), stored[index].Type
		}
		return view, isInPage(key)
	})
	page := slices.Clone(stored)
	// The first lost create of a name decides its inode, as in a lookup.
	for _, lost := range slices.Backward(scan.hiddenCreates) {
		position, err := inodes.locatePlaceholder(ctx, lost, resolve)
		if err != nil {
			return err
		} else if !isInPage(position) {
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
		page[index] = DirectoryEntry{Name: position.Name, Inode: Inode(inode)}
	}
	scan.page = page
	return nil
}
