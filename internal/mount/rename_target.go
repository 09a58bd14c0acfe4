package mount

import (
	"context"
	"errors"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// maxRenameRecordCount bounds each table of renameTargets.
	maxRenameRecordCount = 256
	// maxTargetLookupDelay bounds the time from the answer about a source to the kernel's lookup of the target.
	maxTargetLookupDelay = 100 * time.Millisecond
)

// renameTargets saves a round trip of a rename in a directory whose names have no leases, such as a spool.
//
// The kernel looks up the source and then the target, and meanwhile admits no other rename between directories.
// So the target is looked up beside the source, in the directory where the last rename from there went. Without
// a lease that answer is valid only for calls that began before it, so it goes to that thread's same call alone.
type renameTargets struct {
	mutex sync.Mutex
	// directories maps the source directory of a recent rename to its target directory.
	directories *simplelru.LRU[client.Inode, client.Inode]
	byThread    *simplelru.LRU[uint32, *targetLookup]
}

// targetLookup is the lookup of the expected target of call.
type targetLookup struct {
	call     renamePaths
	name     client.Name
	deadline time.Time
	// isAbsent is set before done is closed.
	isAbsent bool
	done     chan struct{}
}

// waitForAbsence reports false if the target exists, its lookup fails or ctx ends.
func (lookup *targetLookup) waitForAbsence(ctx context.Context) bool {
	select {
	case <-lookup.done:
		return lookup.isAbsent
	case <-ctx.Done():
		return false
	}
}

func newRenameTargets() *renameTargets {
	// NewLRU fails only for a size below 1.
	directories, _ := simplelru.NewLRU[client.Inode, client.Inode](maxRenameRecordCount, nil)
	byThread, _ := simplelru.NewLRU[uint32, *targetLookup](maxRenameRecordCount, nil)
	return &renameTargets{directories: directories, byThread: byThread}
}

// recordRename follows the lookups of a thread's rename.
func (targets *renameTargets) recordRename(threadID uint32, source, target client.Inode) {
	targets.mutex.Lock()
	defer targets.mutex.Unlock()
	targets.directories.Add(source, target)
	targets.byThread.Remove(threadID)
}

// beginLookup takes the thread's target lookup, if any, and returns where renames from directory go, or 0.
func (targets *renameTargets) beginLookup(threadID uint32, directory client.Inode) (pending *targetLookup, targetDirectory client.Inode) {
	targets.mutex.Lock()
	defer targets.mutex.Unlock()
	pending, _ = targets.byThread.Peek(threadID)
	targets.byThread.Remove(threadID)
	targetDirectory, _ = targets.directories.Peek(directory)
	return pending, targetDirectory
}

func (targets *renameTargets) addLookup(threadID uint32, started *targetLookup) {
	targets.mutex.Lock()
	defer targets.mutex.Unlock()
	started.deadline = time.Now().Add(maxTargetLookupDelay)
	targets.byThread.Add(threadID, started)
}

// lookupName is LookupName for a thread's LOOKUP.
func (handler *handler) lookupName(threadID uint32, name client.Name) (client.Entry, error) {
	pending, targetDirectory := handler.renameTargets.beginLookup(threadID, name.Directory)
	if pending != nil && pending.name == name && time.Now().Before(pending.deadline) && pending.call == readRenamePaths(threadID) {
		if pending.waitForAbsence(handler.ctx) {
			handler.metrics.overlappedLookups.Inc()
			return client.Entry{}, syscall.ENOENT
		}
		targetDirectory = 0
	}
	var started *targetLookup
	if targetDirectory != 0 && !handler.inodes.IsNameLeased(name.Directory, name.Name) {
		started = handler.startTargetLookup(threadID, name, targetDirectory)
	}
	entry, err := handler.inodes.LookupName(handler.ctx, name.Directory, name.Name)
	// A directory or a symbolic link could be an earlier component of either path.
	if started != nil && err == nil && entry.Mode&syscall.S_IFMT == syscall.S_IFREG {
		handler.renameTargets.addLookup(threadID, started)
	}
	return entry, err
}

// startTargetLookup returns nil unless the thread is renaming source.
func (handler *handler) startTargetLookup(threadID uint32, source client.Name, directory client.Inode) *targetLookup {
	call := readRenamePaths(threadID)
	target := client.Name{Directory: directory, Name: path.Base(call.target)}
	if call.source == "" || path.Base(call.source) != source.Name || target == source {
		return nil
	}
	// The kernel may not look up a leased target, and a repetition of the call could then get this
	// answer. Only an exchange, which needs its target, would fail because of an outdated absence.
	isExchange := call.number == unix.SYS_RENAMEAT2 && call.arguments[4]&unix.RENAME_EXCHANGE != 0
	if isExchange || handler.inodes.IsNameLeased(target.Directory, target.Name) {
		return nil
	}
	started, inodes, ctx := &targetLookup{call: call, name: target, done: make(chan struct{})}, handler.inodes, handler.ctx
	go func() {
		// The request of the source ends first.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), volume.LeaseTerm)
		defer cancel()
		defer close(started.done)
		_, err := inodes.LookupName(ctx, target.Directory, target.Name)
		started.isAbsent = errors.Is(err, syscall.ENOENT)
	}()
	return started
}
