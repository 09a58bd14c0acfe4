package client

import (
	"context"
	"slices"

	"github.com/kivane/kivo/internal/client/metacache"
	"github.com/kivane/kivo/internal/volume"
)

// AreLinks reports whether all names held inode at one instant during the call. It can also report
// false if the inode changes during the call. It sends no request if all names are leased.
//
// The attributes of an [Entry] prove nothing about its name, because the two are read at different times.
func (inodes *InodeClient) AreLinks(ctx context.Context, inode Inode, names []Name) (bool, error) {
	keys := make([]volume.Key, len(names))
	for index, name := range names {
		keys[index] = volume.NameKey(volume.InodeID(name.Directory), name.Name)
	}
	areLinks, err := inodes.proveLinks(ctx, volume.InodeID(inode), keys)
	return areLinks, convertError(err)
}

func (inodes *InodeClient) proveLinks(ctx context.Context, inode volume.InodeID, keys []volume.Key) (bool, error) {
	views, isFound, err := inodes.lookupLinks(ctx, inode, keys)
	if !isFound {
		return false, err
	}
	// A view whose lease is still valid has been true since its lookup.
	if slices.EqualFunc(keys, views, func(key volume.Key, view metacache.NameView) bool {
		current, _ := inodes.cache.GetName(key)
		return view.IsLeased() && current.IsLeased() && current.Stamp.Tick == view.Stamp.Tick && current.Inode == inode
	}) {
		return true, nil
	}
	// Every link, unlink and rename advances the inode's version, so no name changes between two reads of the same one.
	before, err := inodes.metadata.GetInode(ctx, inodes.newCurrentQuery(inode))
	if err != nil {
		return false, err
	}
	if _, isFound, err = inodes.lookupLinks(ctx, inode, keys); !isFound {
		return false, err
	}
	after, err := inodes.metadata.GetInode(ctx, inodes.newCurrentQuery(inode))
	return err == nil && after.Attributes.GetVersion() == before.Attributes.GetVersion(), err
}

// lookupLinks reports whether each of keys held inode at some instant during the call.
func (inodes *InodeClient) lookupLinks(ctx context.Context, inode volume.InodeID, keys []volume.Key) (views []metacache.NameView, isFound bool, _ error) {
	start := inodes.cache.NextTick()
	for _, key := range keys {
		view, err := inodes.metadata.Lookup(ctx, key, start)
		if err != nil || view.Inode != inode {
			return nil, false, err
		}
		views = append(views, view)
	}
	return views, true, nil
}
