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
// The lease is pinned, so that no limit of the cluster evicts it. A file that was opened under a lease gets its pin after pinDelay.

// pinDelay spares the files that are open only briefly a request.
const pinDelay = time.Second

// Invalidate implements [client.CacheObserver].
func (observer observer) Invalidate(invalidation client.Invalidation) {
	ctx, cancel := newRecallContext()
	defer cancel()
	invalidation.Listings = slices.Concat(invalidation.Listings, observer.directoryWatcher.handleRecall(&invalidation))
	observer.kernelCache.Invalidate(invalidation)
	isUnwatched := func(inode client.Inode) bool { return !observer.pages.isWatchStarted(inode) }
	observer.watchFiles(ctx, slices.DeleteFunc(slices.Clone(invalidation.Inodes), isUnwatched))
}

// ExpireLeases implements [client.CacheObserver].
func (observer observer) ExpireLeases(isAffected func(client.Inode) bool) {
	observer.kernelCache.ExpireLeases(isAffected)
	observer.directoryWatcher.handleExpiry(isAffected)
}

// watchInheritedFiles precedes the first reply of a daemon, after which sendfile and mappings must not end at an older size.
func (fileSystem *fileSystem) watchInheritedFiles() {
	ctx, cancel := context.WithTimeout(context.Background(), maxWatchTime)
	defer cancel()
	fileSystem.watchFiles(ctx, fileSystem.cache.pages.getUnwatchedFiles())
}

// watchFiles runs watchFile for each of inodes, in parallel.
func (fileSystem *fileSystem) watchFiles(ctx context.Context, inodes []client.Inode) {
	var group errgroup.Group
	group.SetLimit(maxParallelRenewals)
	for _, inode := range inodes {
		group.Go(func() error {
			fileSystem.watchFile(ctx, inode)
			return nil
		})
	}
	_ = group.Wait()
}

// waitForFirstWatch precedes the reply to an open for reading.
func (handler *handler) waitForFirstWatch(inode client.Inode) {
	if !handler.cache.pages.hasFirstWatch(inode) {
		handler.watchFile(handler.ctx, inode)
	}
}

// startWatch precedes a fill, whose file a previous daemon may have opened.
func (handler *handler) startWatch(inode client.Inode) {
	if !handler.cache.pages.isWatchStarted(inode) {
		handler.runWatch(handler.ctx, inode, true)
	}
}

// startCreatorWatch replaces waitForFirstWatch while the create of the file is buffered, and reports whether it is.
// The watch waits for that commit, so the write lease keeps other mounts from changing the file meanwhile.
func (fileSystem *fileSystem) startCreatorWatch(handle *client.Handle, inode client.Inode) bool {
	hold := handle.HoldCreateLease()
	if hold == nil {
		return false
	}
	go func() {
		defer hold.Release()
		fileSystem.watchFile(context.Background(), inode)
	}()
	return true
}

// watchFile returns when inode is watched or has no reader, or when ctx, the session or the inode has ended.
func (fileSystem *fileSystem) watchFile(ctx context.Context, inode client.Inode) {
	fileSystem.runWatch(ctx, inode, false)
}

// runWatch is watchFile. A caller that holdsPageLocks may block the drop of older pages, so it waits for that only for maxWatchTime.
// It acknowledges nothing, and its own pages get current data.
func (fileSystem *fileSystem) runWatch(ctx context.Context, inode client.Inode, holdsPageLocks bool) {
	startTime := time.Now()
	// A change that was about to apply may have ended the lease.
	for backoff := (wait.Backoff{Min: time.Millisecond, Max: replyProcessingTimeout}); ctx.Err() == nil; _ = wait.Sleep(ctx, backoff.Next()) {
		if isFinished, err := fileSystem.attemptWatch(ctx, inode, startTime, holdsPageLocks); isFinished || err != nil {
			return
		}
	}
}

func (fileSystem *fileSystem) attemptWatch(ctx context.Context, inode client.Inode, startTime time.Time, holdsPageLocks bool) (isFinished bool, _ error) {
	cache, request := fileSystem.cache, &reply{}
	cache.beginReply(request, 0, time.Now())
	node := cache.pages.beginWatch(inode)
	if node == nil {
		return true, nil
	}
	watched, pin, err := fileSystem.inodes.PinContent(ctx, inode)
	if err != nil {
		return false, err
	}
	cache.pages.replacePin(inode, node, pin, watched.IsLeased)
	dropped := cache.pages.observeWatch(request, inode, node, watched)
	refreshed := make(chan struct{})
	go func() {
		defer close(refreshed)
		if dropped != nil {
			<-dropped
		}
		cache.sizes.raiseSize(inode, watched.Size, request.fetchTime, false)
	}()
	if holdsPageLocks {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxWatchTime)
		defer cancel()
	}
	cache.pages.waitForRecalledPages(ctx, pageDrop{inode, node, refreshed})
	cache.attributes.replaceOwner(inode, watched.UID, watched.GID)
	// A node of cluster version 4 grants no lease while this mount's own writes overlap, and those do not wait for the acknowledgement.
	return watched.IsLeased || pin == nil && time.Since(startTime) > maxWatchTime, nil
}

// pinFile pins the lease that an open found. Each change recalls that, so the kernel needs no update.
func (fileSystem *fileSystem) pinFile(ctx context.Context, inode client.Inode) {
	if node := fileSystem.cache.pages.beginWatch(inode); node != nil {
		if watched, pin, err := fileSystem.inodes.PinContent(ctx, inode); err == nil {
			fileSystem.cache.pages.replacePin(inode, node, pin, watched.IsLeased)
		}
	}
}

// pinWriteOnlyFile pins a lease on inode unless that has a reader, whose watch does so. No recall renews this pin: the next lock refreshes the file.
func (fileSystem *fileSystem) pinWriteOnlyFile(ctx context.Context, inode client.Inode) {
	if node := fileSystem.cache.findNode(inode); node != nil && node.content.GetFileCounts().Readers == 0 {
		if watched, pin, err := fileSystem.inodes.PinContent(ctx, inode); err == nil {
			fileSystem.cache.pages.replaceWriterPin(node, pin, watched.IsLeased)
		}
	}
}

// replaceWriterPin gives pin, which may be nil, to node until the last file that uses its size is closed.
func (cache *pageCache) replaceWriterPin(node *node, pin *client.ContentPin, isLeased bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if !isLeased || node.content.GetFileCounts().SizeUsers == 0 {
		pin.Release()
		return
	}
	node.writerPin.Release()
	node.writerPin = pin
}

// replacePin gives pin, which may be nil, to node until its last reader is closed.
func (cache *pageCache) replacePin(inode client.Inode, node *node, pin *client.ContentPin, isLeased bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if !isLeased || node.content.GetFileCounts().Readers == 0 {
		pin.Release()
		return
	}
	node.pin.Release()
	node.pin = pin
	delete(cache.unpinnedFiles, inode)
}

// getUnpinnedFiles returns the files that have needed a pin for pinDelay, and need no watch.
func (cache *pageCache) getUnpinnedFiles() (inodes []client.Inode) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	for inode, openTime := range cache.unpinnedFiles {
		if _, isUnwatched := cache.unwatchedFiles[inode]; !isUnwatched && time.Since(openTime) >= pinDelay {
			inodes = append(inodes, inode)
		}
	}
	return inodes
}

func (cache *pageCache) hasFirstWatch(inode client.Inode) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node := cache.nodes.active[inode]
	return node != nil && node.hasFirstWatch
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
	node.hasFirstWatch = node.hasFirstWatch || watched.IsLeased && node.isWatchStarted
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
