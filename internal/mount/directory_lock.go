package mount

import (
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// LOOKUP does not say which call it serves, but the lock of its directory tells: a rename holds it
// exclusively from before its first lookup until its reply, another lookup shares it, and a revalidation holds none.

// noteDirectoryLocks is called by a request that holds the locks of two directories, which may be equal. end must precede its reply.
func (fileSystem *fileSystem) noteDirectoryLocks(first, second client.Inode) (end func()) {
	fileSystem.names.NoteMutation(first)
	fileSystem.names.NoteMutation(second)
	return fileSystem.tree.BeginMutation(first, second)
}

// excludesRenames reports whether no rename was between its lookups in directory at some time during the call.
// It reports false if the lock is held exclusively or has a waiting writer, unless a request shows who holds it.
func (fileSystem *fileSystem) excludesRenames(directory client.Inode) bool {
	cache := fileSystem.cache
	if fileSystem.tree.IsMutating(directory) {
		return true
	}
	return cache.kernel.ProbeSharedLock(supervisor.Target{NodeID: cache.getNodeID(directory), Path: cache.getPath(directory)}) == nil
}

// isRevalidation reports whether the lookup of name that is in progress is known to hold no lock.
func (fileSystem *fileSystem) isRevalidation(name client.Name) bool {
	return fileSystem.tree.IsMutating(name.Directory) || fileSystem.probeEntry(name) || fileSystem.tree.IsMutating(name.Directory)
}

// isFirstLookup reports whether the kernel is known to have no entry for the lookup in progress. Only then does an error
// reach the call: a failed revalidation invalidates the entry, and a first lookup follows. It needs CAP_SYS_ADMIN.
func (handler *handler) isFirstLookup() bool {
	// This also waits until the thread sleeps. The stack of a running thread is unreliable.
	return handler.caller.GetSystemCall().IsKnown && threadinfo.IsFirstLookupStack(handler.caller.ReadStack())
}

// probeEntry reports whether the kernel has an entry for name, and its directory lock was free during the call.
func (fileSystem *fileSystem) probeEntry(name client.Name) bool {
	cache := fileSystem.cache
	if !cache.names.canExpireEntries() {
		return false
	}
	result := make(chan error, 1)
	go func() { result <- cache.kernel.InvalidateEntry(cache.getNodeID(name.Directory), name.Name, true) }()
	select {
	case err := <-result:
		return err == nil
	case <-time.After(directoryLockTimeout):
		return false
	}
}
