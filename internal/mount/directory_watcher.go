package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/dentry"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
	"github.com/kivane/kivo/internal/process/wait"
)

const (
	// maxWatchRetryDelay bounds the time between attempts to watch or move one directory.
	maxWatchRetryDelay = 10 * time.Second
	// A shard's time for a request grows with the depth of its inode, and a directory in use brings all its ancestors.
	// So at most maxDeepWatchCount attempts run below maxShallowDepth, and no other request queues behind more than those.
	maxShallowDepth, maxDeepWatchCount = 64, 8
)

// directoryWatcher makes the kernel follow other mounts' renames of the directories that are in use: working directories, open
// directories and their ancestors. getcwd and ".." send no request, and no notification moves an entry, so the supervisor looks up
// the new path. Its invariants are:
//
//   - A directory in use has a lease and a checked position, or a scan or a check of it is due.
//   - The recall of a directory that may be in use is acknowledged only after its parent has a [walkBarrier]. It cannot wait for
//     the move itself, because the outcome of the rename and every read of the new name wait for that acknowledgement.
//
// Directories that the kernel only caches cost no request: a scan finds those in use before any is checked.
type directoryWatcher struct {
	fileSystem *fileSystem
	// link is set before the first scan.
	link *supervisor.Link
	// walkSlot is full during a walk. Two moves between parents would fail on each other's rename lock.
	walkSlot chan struct{}
	// deepWatchSlots has a value for each attempt below maxShallowDepth.
	deepWatchSlots chan struct{}
	// walks has the paths of the walks in progress as keys of type *[]pathComponent. One that has timed out outlasts walkSlot.
	walks sync.Map
	// scheduleChanged holds at most one value.
	scheduleChanged chan struct{}

	mu       sync.Mutex
	schedule scanSchedule
	// used is the result of the last completed scan, which began at usedTime. The map is constant.
	used     map[client.Inode]bool
	usedTime time.Time
	// watches ends the retries of each directory that is watched or about to be.
	watches map[client.Inode]context.CancelFunc
	// barriers holds, by parent, those that no scan has taken.
	barriers map[client.Inode]*walkBarrier
	// displaced holds the time of each recent reply that may make the kernel invalidate or move the entry of a directory.
	displaced map[client.Inode]time.Time
}

func newDirectoryWatcher(fileSystem *fileSystem) *directoryWatcher {
	return &directoryWatcher{
		fileSystem:      fileSystem,
		walkSlot:        make(chan struct{}, 1),
		deepWatchSlots:  make(chan struct{}, maxDeepWatchCount),
		scheduleChanged: make(chan struct{}, 1),
		watches:         make(map[client.Inode]context.CancelFunc),
		barriers:        make(map[client.Inode]*walkBarrier),
		displaced:       make(map[client.Inode]time.Time),
	}
}

// handleRecall returns the directories that have got a barrier. Their attributes must be revoked before the acknowledgement.
func (watcher *directoryWatcher) handleRecall(invalidation *client.Invalidation) (parents []client.Inode) {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	byParent := watcher.fileSystem.tree.GroupByParent(invalidation.Names, invalidation.Inodes, watcher.mayBeInUseLocked)
	if len(byParent) == 0 {
		return nil
	}
	for parent, subdirectories := range byParent {
		for _, directory := range subdirectories {
			watcher.endWatchLocked(directory)
		}
		// The kernel moves the entry of its own rename.
		if invalidation.IsOwn || parent == 0 {
			continue
		}
		if watcher.barriers[parent] == nil {
			watcher.barriers[parent] = watcher.fileSystem.cache.attributes.addBarrier(parent, 0)
		}
		watcher.barriers[parent].subdirectories = append(watcher.barriers[parent].subdirectories, subdirectories...)
		parents = append(parents, parent)
	}
	if len(parents) > 0 {
		watcher.requestScanLocked(scanForBarrier)
	} else {
		watcher.requestScanLocked(scanInBackground)
	}
	return parents
}

// mayBeInUseLocked reports false if the last scan did not find directory, and no path walk can have entered it since.
func (watcher *directoryWatcher) mayBeInUseLocked(directory client.Inode, replyTime time.Time) bool {
	return watcher.used[directory] || !replyTime.Add(maxKernelTimeout+replyProcessingTimeout+scanDelay).Before(watcher.usedTime)
}

// handleExpiry is called when no recall will arrive for the directories for which isAffected returns true.
func (watcher *directoryWatcher) handleExpiry(isAffected func(client.Inode) bool) {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	for directory := range watcher.watches {
		if isAffected(directory) {
			watcher.endWatchLocked(directory)
		}
	}
	watcher.requestScanLocked(scanInBackground)
}

// recordResolution is called before a reply resolves name to identity, which is 0 for an absent name.
// The kernel invalidates the entry that its lookup began with, even if the supervisor has moved that entry since.
func (watcher *directoryWatcher) recordResolution(name client.Name, identity client.Inode) {
	previous := watcher.fileSystem.names.GetInode(name)
	if previous == 0 || previous == identity || !watcher.fileSystem.tree.HasPosition(previous) {
		return
	}
	watcher.markDisplaced(previous)
}

func (watcher *directoryWatcher) markDisplaced(directory client.Inode) {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	watcher.displaced[directory] = time.Now()
	watcher.requestScanLocked(scanInBackground)
}

// recordUnleasedLookup is called when a reply lets a process enter directory, and no recall may announce its next rename.
func (watcher *directoryWatcher) recordUnleasedLookup(directory client.Inode) {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	if watcher.watches[directory] == nil {
		watcher.requestScanLocked(scanInBackground)
	}
}

func (watcher *directoryWatcher) endWatchLocked(directory client.Inode) {
	if cancel := watcher.watches[directory]; cancel != nil {
		cancel()
		delete(watcher.watches, directory)
	}
}

// recordWaiter is called when a path walk waits for a barrier of parent.
func (watcher *directoryWatcher) recordWaiter(parent client.Inode) {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	if watcher.barriers[parent] != nil {
		watcher.requestScanLocked(scanForWaiter)
	}
}

func (watcher *directoryWatcher) requestScan() {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	watcher.requestScanLocked(scanInBackground)
}

func (watcher *directoryWatcher) requestScanLocked(priority scanPriority) {
	if watcher.schedule.addRequest(priority, time.Now()) {
		wait.Notify(watcher.scheduleChanged)
	}
}

// runScans finds the directories in use whenever one may lack a watch, until ctx ends.
func (watcher *directoryWatcher) runScans(ctx context.Context, link *supervisor.Link) {
	watcher.link = link
	if watcher.fileSystem.isRestart {
		watcher.requestScan()
	}
	for ctx.Err() == nil {
		var due <-chan time.Time
		watcher.mu.Lock()
		if watcher.schedule.priority != scanNotNeeded {
			due = time.After(time.Until(watcher.schedule.getDueTime()))
		}
		watcher.mu.Unlock()
		select {
		case <-due:
			watcher.scanDirectories(ctx)
		case <-watcher.scheduleChanged:
		case <-ctx.Done():
		}
	}
}

func (watcher *directoryWatcher) scanDirectories(ctx context.Context) {
	watcher.mu.Lock()
	barriers, displaced := watcher.barriers, maps.Clone(watcher.displaced)
	watcher.barriers = make(map[client.Inode]*walkBarrier)
	maps.DeleteFunc(watcher.displaced, func(_ client.Inode, replyTime time.Time) bool { return time.Since(replyTime) >= scanDelay })
	watcher.schedule.beginScan(time.Now())
	watcher.mu.Unlock()

	used := watcher.fileSystem.listUsedDirectories()

	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	watcher.schedule.endScan(time.Now())
	watcher.used, watcher.usedTime = used, watcher.schedule.startTime
	watcher.fileSystem.tree.EvictUnused(watcher.mayBeInUseLocked)
	for _, barrier := range barriers {
		go watcher.resolveBarrier(ctx, barrier, used)
	}
	for directory := range watcher.watches {
		if !used[directory] {
			watcher.endWatchLocked(directory)
		}
	}
	for directory := range used {
		if _, isDisplaced := displaced[directory]; isDisplaced || watcher.watches[directory] == nil {
			watcher.endWatchLocked(directory)
			watchContext, cancel := context.WithCancel(ctx)
			watcher.watches[directory] = cancel
			go watcher.watchDirectory(watchContext, directory, isDisplaced)
		}
	}
}

// resolveBarrier releases barrier once its subdirectories in use have their current positions.
// It has no timeout, because the outcome of a rename can take a lease term or a failover. A walk that waits for a kernel lock
// lets only those callers pass that may hold one. So that lock is released, and no path walk meets an outdated entry meanwhile.
func (watcher *directoryWatcher) resolveBarrier(ctx context.Context, barrier *walkBarrier, used map[client.Inode]bool) {
	var checks, moves sync.WaitGroup
	slices.Sort(barrier.subdirectories)
	for _, directory := range slices.Compact(barrier.subdirectories) {
		if !used[directory] {
			continue
		}
		checks.Add(1)
		moves.Go(func() {
			err := watcher.correctPosition(ctx, directory, false, false)
			checks.Done()
			if errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.ETIMEDOUT) {
				_ = watcher.correctPosition(ctx, directory, false, true) // watchDirectory repeats a failed check.
			}
		})
	}
	checks.Wait()
	close(barrier.checked)
	moves.Wait()
	watcher.fileSystem.cache.attributes.releaseBarrier(barrier)
}

// watchDirectory returns when directory has a lease and its current position, or when ctx ends.
func (watcher *directoryWatcher) watchDirectory(ctx context.Context, directory client.Inode, isDisplaced bool) {
	for backoff := (wait.Backoff{Min: directoryLockTimeout, Max: maxWatchRetryDelay}); ctx.Err() == nil; {
		isLeased, err := watcher.attemptWatch(ctx, directory, isDisplaced)
		if isDisplaced = isDisplaced && err != nil; errors.Is(err, syscall.ESTALE) || err == nil && isLeased {
			return
		}
		if wait.Sleep(ctx, backoff.Next()) == nil {
			// The scan ends ctx if directory is no longer in use.
			watcher.requestScan()
		}
	}
	if isDisplaced {
		watcher.markDisplaced(directory)
	}
}

func (watcher *directoryWatcher) attemptWatch(ctx context.Context, directory client.Inode, isDisplaced bool) (isLeased bool, _ error) {
	fileSystem := watcher.fileSystem
	if depth, _ := fileSystem.tree.DescribePath(directory, client.Inode(fileSystem.cache.root.Load())); depth > maxShallowDepth {
		select {
		case watcher.deepWatchSlots <- struct{}{}:
			defer func() { <-watcher.deepWatchSlots }()
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	// The lease comes first, so that it is recalled for every rename that the check misses.
	content, pin, err := fileSystem.inodes.PinContent(ctx, directory)
	if err != nil {
		return false, err
	}
	context.AfterFunc(ctx, pin.Release)
	return content.IsLeased, watcher.correctPosition(ctx, directory, isDisplaced, false)
}

// listUsedDirectories returns the working directories and open directories below the root, with their ancestors in the kernel.
func (fileSystem *fileSystem) listUsedDirectories() map[client.Inode]bool {
	workingDirectories, err := threadinfo.ListWorkingDirectories(fileSystem.table.GetDeviceNumber())
	if err != nil {
		fileSystem.logger.Warn("cannot list the working directories, which may then not follow renames", "error", err)
	}
	leaves, root := fileSystem.references.listOpenDirectories(), client.Inode(fileSystem.cache.root.Load())
	for _, inode := range workingDirectories {
		leaves = append(leaves, client.Inode(inode))
	}
	used := make(map[client.Inode]bool)
	for _, directory := range leaves {
		for directory != 0 && directory != root && !dentry.IsAlias(directory) && !used[directory] {
			used[directory], directory = true, fileSystem.tree.GetName(directory).Directory
		}
	}
	return used
}

// listOpenDirectories includes those that a previous daemon opened.
func (table *inodeReferenceTable) listOpenDirectories() (directories []client.Inode) {
	table.mu.Lock()
	defer table.mu.Unlock()
	for key, retained := range table.references {
		if key.directoryHandle != 0 {
			directories = append(directories, retained.inode)
		}
	}
	return directories
}
