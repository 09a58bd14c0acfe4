package mount

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

// renameRetryTimeout is how long the source of a refused rename gets no timeout. The retry
// queues behind every other rename between directories, and each of those can block for a whole failover.
const renameRetryTimeout = time.Minute

// renameCall identifies a rename across the kernel's retry, whose path may lead to another directory.
type renameCall struct {
	// threadID is 0 for all threads outside the daemon's PID namespace.
	threadID   uint32
	sourceName string
}

func (handler *handler) Rename(_ <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	source, target := handler.getName(input.NodeId, oldName), handler.getName(input.Newdir, newName)
	var flags client.RenameFlags
	movedNames := []client.Name{source}
	switch input.Flags {
	case 0:
	case unix.RENAME_NOREPLACE:
		flags = client.RenameNoReplace
	case unix.RENAME_EXCHANGE:
		flags, movedNames = client.RenameExchange, append(movedNames, target)
	default:
		return fuse.EINVAL
	}
	if err := handler.checkWritable(); err != nil {
		return getStatus(err)
	}
	handler.cache.beginMutation(&handler.reply, source, target)
	expiry, needsRetry := handler.cache.prepareRename(input.Pid, movedNames)
	if needsRetry {
		return fuse.Status(syscall.ESTALE)
	}
	defer handler.cache.endRefusal(input.Pid, movedNames)
	moveSource, moveTarget := handler.getDirectoryMove(source), handler.getDirectoryMove(target)
	ctx := handler.withCaller(&input.InHeader, source, target)
	time.Sleep(time.Until(expiry))
	if handler.isRestart {
		// The timeouts that the previous daemon granted are unknown.
		time.Sleep(time.Until(handler.startTime.Add(maxKernelTimeout + replySlack)))
	}
	if err := handler.inodes.Rename(ctx, handler.getInode(input.NodeId), oldName, handler.getInode(input.Newdir), newName, flags); err != nil {
		return getStatus(err)
	}
	moveSource(target)
	if flags == client.RenameExchange {
		moveTarget(source)
	}
	for _, name := range [...]client.Name{source, target} {
		handler.cache.forgetEntry(name)
		handler.names.removeName(name)
	}
	return fuse.OK
}

// prepareRename keeps the kernel from moving a timeout to a name that no lease covers.
//
// The kernel moves an entry with its timeout, and a notification cannot reliably follow,
// because the next mutation in the directory blocks it. So a rename of names with a timeout
// fails once with ESTALE. The kernel then looks them up again, gets no timeout, and repeats the
// rename. If it has not done so, the rename must wait until expiry.
//
// The kernel retries once, so no call may be refused twice. Other threads can rename and create
// the source meanwhile, so only the refused thread's return, or the deadline, ends a refusal.
func (cache *kernelCache) prepareRename(threadID uint32, names []client.Name) (expiry time.Time, needsRetry bool) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	for _, name := range names {
		if entryExpiry := cache.entries[name].expiry; entryExpiry.After(now) && entryExpiry.After(expiry) {
			expiry = entryExpiry
		}
	}
	call := renameCall{threadID, names[0].Name}
	if _, isRetry := cache.refusedRenames[call]; expiry.IsZero() || isRetry {
		return expiry, false
	}
	cache.refusedRenames[call] = now.Add(renameRetryTimeout)
	for _, name := range names {
		cache.renameSources[name] = now.Add(renameRetryTimeout)
	}
	return time.Time{}, true
}

// endRefusal follows a rename that prepareRename has let pass.
func (cache *kernelCache) endRefusal(threadID uint32, names []client.Name) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	call := renameCall{threadID, names[0].Name}
	if _, isRetry := cache.refusedRenames[call]; !isRetry || threadID == 0 {
		return
	}
	delete(cache.refusedRenames, call)
	for _, name := range names {
		delete(cache.renameSources, name)
	}
}

// expectInheritedRetries keeps a restarted daemon from refusing a rename that its predecessor has refused.
// The kernel retries only once, and the names are unknown, so no present name gets a timeout meanwhile.
func (cache *kernelCache) expectInheritedRetries() {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.inheritedRetryDeadline = time.Now().Add(renameRetryTimeout)
}

// isAboutToMoveLocked reports whether a name must get no timeout, and notes that the reply ends the one that it has.
func (cache *kernelCache) isAboutToMoveLocked(name client.Name, inode client.Inode, now time.Time) bool {
	if _, isSource := cache.renameSources[name]; isSource {
		if entry, isGranted := cache.entries[name]; isGranted {
			entry.grant = grant{grantTime: now, expiry: now}
			cache.entries[name] = entry
		}
		return true
	}
	if inode != 0 && now.Before(cache.inheritedRetryDeadline) {
		return true
	}
	// A file that was just saved is often renamed next, which then needs no retry.
	node := cache.nodes[inode]
	return cache.mutations[name] != nil || node != nil && now.Sub(node.saveTime) < quietTime
}

func (cache *kernelCache) isRenameSource(name client.Name) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	_, isSource := cache.renameSources[name]
	return isSource
}
