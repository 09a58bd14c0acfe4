package mount

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/process/wait"
)

// The kernel sends no request for a cached page, or for sendfile, a page fault or an asynchronous read beyond its size.
// So a file that is open for reading is watched: the mount keeps a lease on it, and acknowledges a recall only
// when it has the next lease, and the kernel has dropped the older pages and has the new size.

// Invalidate implements [client.CacheObserver].
func (observer observer) Invalidate(invalidation client.Invalidation) {
	deadline := time.Now().Add(maxWatchTime)
	invalidation.Listings = slices.Concat(invalidation.Listings, observer.directoryWatcher.handleRecall(&invalidation))
	observer.kernelCache.Invalidate(invalidation)
	isUnwatched := func(inode client.Inode) bool { return !observer.pages.isWatchStarted(inode) }
	observer.watchFiles(slices.DeleteFunc(slices.Clone(invalidation.Inodes), isUnwatched), deadline)
}

// ExpireLeases implements [client.CacheObserver].
func (observer observer) ExpireLeases(isAffected func(client.Inode) bool) {
	observer.kernelCache.ExpireLeases(isAffected)
	observer.directoryWatcher.handleExpiry(isAffected)
}

// watchInheritedFiles precedes the first reply of a daemon, after which sendfile and mappings must not end at an older size.
func (fileSystem *fileSystem) watchInheritedFiles() {
	fileSystem.watchFiles(fileSystem.cache.pages.getUnwatchedFiles(), time.Now().Add(maxWatchTime))
}

// watchFiles runs watchFile for each of inodes, in parallel.
func (fileSystem *fileSystem) watchFiles(inodes []client.Inode, deadline time.Time) {
	var group errgroup.Group
	group.SetLimit(maxParallelRenewals)
	for _, inode := range inodes {
		group.Go(func() error {
			fileSystem.watchFile(context.Background(), inode, deadline)
			return nil
		})
	}
	_ = group.Wait()
}

// startWatch precedes the reply to an open for reading, and a fill of a file that a previous daemon opened.
func (handler *handler) startWatch(inode client.Inode) {
	if !handler.cache.pages.isWatchStarted(inode) {
		handler.watchFile(handler.ctx, inode, time.Now().Add(maxWatchTime))
	}
}

// startCreatorWatch replaces startWatch while the create of the file is buffered, and reports whether it is.
// The watch waits for that commit, so the write lease keeps other mounts from changing the file meanwhile.
func (fileSystem *fileSystem) startCreatorWatch(handle *client.Handle, inode client.Inode) bool {
	hold := handle.HoldCreateLease()
	if hold == nil {
		return false
	}
	go func() {
		defer hold.Release()
		fileSystem.watchFile(context.Background(), inode, time.Now().Add(maxWatchTime))
	}()
	return true
}

// watchFile returns when inode is watched or has no reader, or at deadline.
func (fileSystem *fileSystem) watchFile(ctx context.Context, inode client.Inode, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// A replica grants no lease while a change of the file is about to apply.
	for backoff := (wait.Backoff{Min: time.Millisecond, Max: replyProcessingTimeout}); ctx.Err() == nil; _ = wait.Sleep(ctx, backoff.Next()) {
		if isFinished, err := fileSystem.attemptWatch(ctx, inode); isFinished || err != nil {
			return
		}
	}
}

func (fileSystem *fileSystem) attemptWatch(ctx context.Context, inode client.Inode) (isFinished bool, _ error) {
	cache, request := fileSystem.cache, &reply{}
	cache.beginReply(request, 0, time.Now())
	node := cache.pages.beginWatch(inode)
	if node == nil {
		return true, nil
	}
	watched, err := fileSystem.inodes.WatchContent(ctx, inode)
	if err != nil {
		return false, err
	}
	dropped := cache.pages.observeWatch(request, inode, node, watched)
	refreshed := make(chan struct{})
	go func() {
		defer close(refreshed)
		if dropped != nil {
			<-dropped
		}
		cache.sizes.raiseSize(inode, watched.Size, request.fetchTime, false)
	}()
	deadline, _ := ctx.Deadline()
	cache.pages.waitForRecalledPages(pageDrop{inode, node, refreshed}, deadline)
	cache.attributes.replaceOwner(inode, watched.UID, watched.GID)
	return watched.IsLeased, nil
}

// beginWatch returns nil if inode needs no watch.
func (cache *pageCache) beginWatch(inode client.Inode) *node {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[inode]
	if node == nil || node.content.GetFileCounts().Readers == 0 || cache.recalls.isStopped {
		return nil
	}
	node.isWatchStarted = true
	return node
}

// observeWatch starts to drop the pages that are older than watched. It returns the drop in progress, or nil.
func (cache *pageCache) observeWatch(request *reply, inode client.Inode, node *node, watched client.WatchedContent) <-chan struct{} {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.performLocked(inode, node, node.content.ObserveVersion(watched.Version))
	if watched.IsLeased && !cache.recalls.overlaps(request, getInodeKey(inode)) {
		delete(cache.unwatchedFiles, inode)
	}
	return node.content.GetDrop()
}

func (cache *pageCache) isWatchStarted(inode client.Inode) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[inode]
	return node != nil && node.isWatchStarted
}

func (cache *pageCache) getUnwatchedFiles() []client.Inode {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return slices.Collect(maps.Keys(cache.unwatchedFiles))
}
