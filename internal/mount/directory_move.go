package mount

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/dentry"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

// newNameStack matches the kernel stack of mkdir, mknod, symlink, link or bind in the lookup of a new name that has no entry.
// A path walk calls fuse_lookup from other functions.
var newNameStack = regexp.MustCompile(` fuse_lookup\b.*\n.* lookup_one_qstr_excl(?s:.*) filename_create\b`)

// chooseDirectoryNode lets the kernel move the directory of entry to name if that is likely to succeed, and returns an alias otherwise.
// A failed move costs the caller the kernel's one retry.
func (handler *handler) chooseDirectoryNode(entry *client.Entry, name client.Name, threadID uint32) (client.Inode, error) {
	tree, directory := handler.tree, entry.Inode
	if uint64(directory) == handler.cache.root.Load() {
		// Another mount has moved the root below one of its former descendants, and fuse_lookup refuses the root's node.
		return handler.aliases.AddAlias(dentry.Alias{Inode: directory, Name: name, FileType: syscall.S_IFDIR})
	}
	if tree.MayBeElsewhere(directory, name) && handler.cache.isInKernel(directory) {
		tree.AddUncertainPosition(directory)
	}
	if _, isClaimed := tree.ClaimPosition(directory, name); isClaimed {
		return directory, nil
	}
	handler.confirmMovesByParent(directory)
	handler.waitForParentMove(name)
	if _, isClaimed := tree.ClaimPosition(directory, name); isClaimed {
		return directory, nil
	}
	call := handler.caller.GetSystemCall()
	if call.IsKnown && newNameStack.MatchString(threadinfo.ReadStack(threadID)) {
		// The kernel would not repeat this call after a failed move, and any node would make it fail with EEXIST.
		return 0, syscall.EEXIST
	}
	// This precedes isRevalidation, whose notification can keep waiting for the lock.
	mayMove := !call.MayBeRename() || !call.IsKnown && (isSupervisorThread(threadID) || handler.excludesRenames(name.Directory))
	mayMove = mayMove && !handler.cache.names.removeEndedRetry(threadID).isForMove
	request := dentry.MoveRequest{
		Directory: directory, Root: client.Inode(handler.cache.root.Load()), Name: name, ThreadID: threadID, MayBeRename: call.MayBeRename(),
	}
	if mayMove && tree.JoinMove(request) {
		return handler.followMove(request), nil
	}
	if handler.isRevalidation(name) {
		// A revalidation moves nothing. If the entry has another node, a second lookup follows.
		tree.CountRevalidation(directory)
		handler.confirmMove(directory, name)
		return directory, nil
	}
	if mayMove && handler.cache.names.canExpireEntries() && tree.BeginMove(request) {
		return handler.followMove(request), nil
	}
	// Another thread's move may have been confirmed during the probes.
	if _, isClaimed := tree.ClaimPosition(directory, name); isClaimed {
		return directory, nil
	}
	tree.CancelMove(directory)
	if isSupervisorThread(threadID) {
		// The supervisor can try again. An eviction or an alias would cost the directory's users their paths.
		return 0, syscall.EAGAIN
	}
	if handler.claimDirectoryPosition(directory, name) {
		return directory, nil
	}
	// Callers other than a rename keep their alias, because a change invalidates working directories and mounts in it.
	isSingleUse := call.IsKnown && call.MayBeRename()
	return handler.aliases.AddAlias(dentry.Alias{Inode: directory, Name: name, FileType: syscall.S_IFDIR, IsSingleUse: isSingleUse})
}

// followMove returns the node for a reply that may make the kernel move a directory, and watches that move.
func (handler *handler) followMove(request dentry.MoveRequest) client.Inode {
	if request.MayBeRename {
		handler.cache.names.recordKernelRetry(request.ThreadID)
	}
	go handler.watchMove(request.Directory, request.Name)
	return request.Directory
}

// checkOtherNodes precedes the open of a directory through identity. The kernel keeps the flock of a directory per node and sends no
// request for it, so the open fails with ESTALE while another node may hold one. The kernel's retry can move that node.
func (handler *handler) checkOtherNodes(directory, identity client.Inode) error {
	if handler.aliases.IsEmpty() || !handler.directories.isOpenThroughOtherNode(directory, identity) {
		return nil
	}
	// A line of /proc/locks has "MAJOR:MINOR:INODE START". Locks of processes that /proc hides are omitted.
	locks, _ := os.ReadFile("/proc/locks")
	if !bytes.Contains(locks, fmt.Appendf(nil, ":%d ", directory)) {
		return nil
	}
	handler.aliases.RetireAlias(identity)
	return syscall.ESTALE
}

// confirmMovesByParent precedes a decision about directory. A completed move that counted as failed would cost its directory,
// or the next one that its thread moves, its node. watchMove alone cannot prevent that, because it needs the lock of the new parent.
func (fileSystem *fileSystem) confirmMovesByParent(directory client.Inode) {
	// A check needs the attributes of the root and of its directory, whose shards may have stopped.
	const parentCheckTimeout = time.Second
	cache, checked := fileSystem.cache, make(chan struct{})
	go func() {
		defer close(checked)
		var checks sync.WaitGroup
		for moved, name := range fileSystem.tree.ListUnconfirmedMoves(directory) {
			checks.Go(func() {
				if cache.kernel.CheckParent(cache.getNodeID(moved), cache.getNodeID(name.Directory)) == nil {
					fileSystem.tree.ConfirmMove(moved, name)
				}
			})
		}
		checks.Wait()
	}()
	wait.UntilClosed(checked, parentCheckTimeout)
}

// waitForParentMove lets watchMove confirm a move above name. Without file handles nothing else can, and no probe has a path until then.
func (fileSystem *fileSystem) waitForParentMove(name client.Name) {
	for deadline := time.Now().Add(directoryLockTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if !fileSystem.tree.IsInMovingDirectory(name) {
			return
		}
	}
}

// watchMove confirms the move of directory once the kernel has an entry for name.
func (fileSystem *fileSystem) watchMove(directory client.Inode, name client.Name) {
	for delay := time.Millisecond; delay < directoryLockTimeout; delay *= 4 {
		time.Sleep(delay)
		if fileSystem.probeEntry(name) {
			fileSystem.confirmMove(directory, name)
			return
		}
	}
}

// confirmMove is called when the kernel has an entry for name. After a failed move, that can be from a later lookup with another result.
func (fileSystem *fileSystem) confirmMove(directory client.Inode, name client.Name) {
	if fileSystem.names.GetInode(name) == directory {
		fileSystem.tree.ConfirmMove(directory, name)
	}
}

// claimDirectoryPosition claims name as the position of directory. It evicts the node from
// under another parent first, and reports false if that is blocked or the node is in use.
func (handler *handler) claimDirectoryPosition(directory client.Inode, name client.Name) bool {
	cache := handler.cache
	old, isClaimed := handler.tree.ClaimPosition(directory, name)
	if isClaimed {
		return true
	}
	deadline := time.Now().Add(directoryLockTimeout)
	evicted := make(chan struct{})
	go func() {
		defer close(evicted)
		// If the old name has another inode, its lookup has already dropped the entry of directory.
		if handler.names.GetInode(old.Name) == directory {
			cache.names.notifyEntry(old.Name, entryGrant{}, false)
		}
	}()
	if wait.UntilClosed(evicted, time.Until(deadline)) && !cache.isInKernel(directory) {
		wait.UntilClosed(old.Forgotten, time.Until(deadline))
	}
	_, isClaimed = handler.tree.ClaimPosition(directory, name)
	return isClaimed
}

// getDirectoryMove returns a function that records the move of the directory at name, if it is one.
// The kernel has just looked the name up; see prepareRename.
func (handler *handler) getDirectoryMove(name client.Name) (moveTo func(client.Name)) {
	inode := handler.names.GetInode(name)
	handler.tree.InvalidatePositions(name, inode)
	if inode != 0 {
		return func(target client.Name) { handler.tree.MoveDirectory(inode, target) }
	}
	identity := handler.aliases.FindAlias(name)
	return func(target client.Name) { handler.aliases.MoveAlias(identity, target) }
}
