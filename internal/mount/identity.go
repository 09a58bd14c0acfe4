package mount

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kivane/kivo/client"
)

const (
	// maxTrackedDirectoryCount bounds the directories whose position in the kernel's tree is remembered.
	maxTrackedDirectoryCount = 1 << 17
	// evictionTimeout bounds the wait for the lock of a moved directory's old parent. Its holder may wait for the lookup.
	evictionTimeout = 200 * time.Millisecond
	// maxDirectoryDepth bounds a walk over remembered positions, which may be outdated and form a cycle.
	maxDirectoryDepth = 2048
)

// directoryTree remembers where the kernel has each directory. It can hold only one position per node.
type directoryTree struct {
	positions *lru.Cache[client.Inode, client.Name]
	// moveCount counts the renames between directories that are in progress or ended within quietTime.
	moveCount atomic.Int64
}

func newDirectoryTree() *directoryTree {
	positions, _ := lru.New[client.Inode, client.Name](maxTrackedDirectoryCount) // Fails only for a size below 1.
	return &directoryTree{positions: positions}
}

// getOldPosition returns the kernel's position of directory if that has another parent than name.
func (tree *directoryTree) getOldPosition(directory client.Inode, name client.Name) (client.Name, bool) {
	position, isKnown := tree.positions.Peek(directory)
	return position, isKnown && position.Directory != name.Directory
}

// moveDirectory follows a rename by this mount. It ignores an inode that is not a remembered directory.
func (tree *directoryTree) moveDirectory(inode client.Inode, name client.Name) {
	if tree.positions.Contains(inode) {
		tree.positions.Add(inode, name)
	}
}

// beginMove notes a rename between directories, which holds the kernel's rename lock.
func (tree *directoryTree) beginMove() (end func()) {
	tree.moveCount.Add(1)
	return func() { time.AfterFunc(quietTime, func() { tree.moveCount.Add(-1) }) }
}

func (tree *directoryTree) isAncestor(ancestor, directory client.Inode) bool {
	for range maxDirectoryDepth {
		position, isKnown := tree.positions.Peek(directory)
		if directory == ancestor || !isKnown {
			break
		}
		directory = position.Directory
	}
	return directory == ancestor
}

// chooseIdentity returns the node for the reply to a thread's lookup. It is the
// inode number, unless a rename by another mount would make the kernel misbehave:
//
//   - The kernel looks up the source of a rename, then the target, and returns success
//     without a request if both are one node. If another mount performs the same rename
//     between the two lookups, both callers would be told that they won.
//   - The kernel moves a directory that turns up under a new parent only if it gets the rename
//     lock and the old parent's lock without waiting. Otherwise the lookup fails with ESTALE.
func (handler *handler) chooseIdentity(name client.Name, entry *client.Entry, threadID uint32) client.Inode {
	inode := entry.Inode
	hasOtherName := handler.names.hasOtherName(name, inode, handler.reply.startTime)
	if !entry.IsDirectory() {
		// Hard links normally have several names at once.
		if hasOtherName && (entry.LinkCount <= 1 || isRenaming(threadID)) {
			return handler.aliases.addAlias(inode, client.Name{})
		}
		return inode
	}
	// A directory keeps its identity where it can, because a change invalidates working directories and mounts in it.
	if identity := handler.aliases.reuseAlias(inode, name); identity != 0 {
		return identity
	}
	oldPosition, hasMoved := handler.tree.getOldPosition(inode, name)
	switch {
	case (hasOtherName || hasMoved) && isRenaming(threadID):
		return handler.aliases.addAlias(inode, client.Name{})
	case hasMoved && !handler.prepareMove(inode, oldPosition, name):
		return handler.aliases.addAlias(inode, name)
	default:
		return inode
	}
}

// prepareMove evicts a directory from its old position, and reports whether the kernel can now take it at name.
func (handler *handler) prepareMove(directory client.Inode, oldPosition, name client.Name) bool {
	cache := handler.cache
	if !cache.isInKernel(directory) {
		return true
	}
	evicted := make(chan struct{})
	go func() {
		defer close(evicted)
		cache.notifyEntry(oldPosition, entryGrant{}, false)
	}()
	if !waitUntil(evicted, time.Now().Add(evictionTimeout)) {
		return false
	}
	// A directory that is in use stays in the kernel, which then has to move it.
	return !cache.isInKernel(directory) ||
		handler.tree.moveCount.Load() == 0 && !cache.isMutating(oldPosition.Directory) && !handler.tree.isAncestor(directory, name.Directory)
}

// recordName notes that a reply resolves name to identity.
func (handler *handler) recordName(name client.Name, identity client.Inode, entry *client.Entry, timeout time.Duration) {
	if isAlias(identity) {
		handler.names.detachName(name)
		return
	}
	handler.names.addName(name, identity, timeout)
	if entry.IsDirectory() {
		handler.tree.positions.Add(identity, name)
	}
}

func (cache *kernelCache) isInKernel(identity client.Inode) bool {
	return !errors.Is(cache.kernel.InvalidateAttributes(cache.getNodeID(identity)), syscall.ENOENT)
}

// isMutating reports whether a request in progress holds the lock of directory.
func (cache *kernelCache) isMutating(directory client.Inode) bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for name := range cache.mutations {
		if name.Directory == directory {
			return true
		}
	}
	return false
}
