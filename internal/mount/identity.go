package mount

import (
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/process/wait"
)

// evictionTimeout bounds the wait for the lock of a moved directory's old parent. Its holder may wait for the lookup.
const evictionTimeout = 100 * time.Millisecond

// chooseIdentity returns the node for the reply to a thread's lookup. It is the
// inode number, unless a rename by another mount would make the kernel misbehave:
//
//   - The kernel looks up the source of a rename, then the target, and returns success
//     without a request if both are one node. If another mount performs the same rename
//     between the two lookups, both callers would succeed.
//   - The kernel moves a directory that turns up under a new parent only if it gets the rename
//     lock and the old parent's lock without waiting. Otherwise the lookup fails with ESTALE.
func (handler *handler) chooseIdentity(name client.Name, entry *client.Entry, threadID uint32) (client.Inode, error) {
	inode := entry.Inode
	// A directory keeps its identity where it can, because a change invalidates working directories and mounts in it.
	if identity := handler.aliases.reuseAlias(inode, name); identity != 0 {
		return identity, nil
	}
	otherNames := handler.names.getOtherNames(name, inode, handler.reply.startTime)
	hasOtherName := len(otherNames) > 0
	if !entry.IsDirectory() {
		// Hard links normally have several names at once.
		if hasOtherName && (entry.LinkCount <= 1 || readSystemCall(threadID).mayBeRename() && !handler.areLinks(otherNames, inode)) {
			return handler.aliases.addAlias(inode, client.Name{})
		}
		return inode, nil
	}
	if hasOtherName && readSystemCall(threadID).mayBeRename() || !handler.placeDirectory(inode, name) {
		return handler.aliases.addAlias(inode, name)
	}
	return inode, nil
}

// areLinks reports whether all names still resolve to inode. A rename between two links rightly does nothing.
func (handler *handler) areLinks(names []client.Name, inode client.Inode) bool {
	for _, name := range names {
		entry, err := handler.inodes.LookupName(handler.ctx, handler.aliases.getInode(name.Directory), name.Name)
		if err != nil || entry.Inode != inode {
			return false
		}
	}
	return true
}

// placeDirectory claims name as the position of directory. It evicts the node from
// under another parent first, and reports false if that is blocked or the node is in use.
func (handler *handler) placeDirectory(directory client.Inode, name client.Name) bool {
	cache := handler.cache
	if handler.tree.mayBeElsewhere(directory, name) && cache.isInKernel(directory) {
		return false
	}
	old, isClaimed := handler.tree.claimPosition(directory, name)
	if isClaimed {
		return true
	}
	deadline := time.Now().Add(evictionTimeout)
	evicted := make(chan struct{})
	go func() {
		defer close(evicted)
		cache.names.notifyEntry(old.name, entryGrant{}, false)
	}()
	if wait.UntilClosed(evicted, time.Until(deadline)) && !cache.isInKernel(directory) {
		wait.UntilClosed(old.forgotten, time.Until(deadline))
	}
	_, isClaimed = handler.tree.claimPosition(directory, name)
	return isClaimed
}

// recordName notes that a reply resolves name to identity.
func (handler *handler) recordName(name client.Name, identity client.Inode, timeout time.Duration) {
	if isAlias(identity) {
		handler.names.detachName(name)
	} else {
		handler.names.addName(name, identity, timeout)
	}
}

// getDirectoryMove returns a function that records the move of the directory at name, if it is one.
// The kernel has just looked the name up; see prepareRename.
func (handler *handler) getDirectoryMove(name client.Name) (moveTo func(client.Name)) {
	inode := handler.names.getInode(name)
	handler.tree.invalidatePositions(name, inode)
	if inode != 0 {
		return func(target client.Name) { handler.tree.moveDirectory(inode, target) }
	}
	identity := handler.aliases.findAlias(name)
	return func(target client.Name) { handler.aliases.moveAlias(identity, target) }
}
