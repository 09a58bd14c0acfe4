package mount

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
	"github.com/kivane/kivo/internal/mount/threadinfo"
)

// kernelNotifier is implemented by [supervisor.Link].
type kernelNotifier interface {
	InvalidateAttributes(nodeID uint64) error
	CheckNode(nodeID uint64) error
	SendMarker(nodeID, marker uint64) error
	RaiseSize(nodeID, size uint64) error
	DropPages(nodeID uint64) error
	DropRange(nodeID, offset, size uint64, waitsForLocks bool) error
	WaitForExpiryDrops(nodeID uint64) error
	InvalidateEntry(directoryID uint64, name string, isExpireOnly bool) error
	ReloadPermissions(target supervisor.Target) error
	ReloadAttributes(target supervisor.Target) error
	CheckSize(target supervisor.Target, limit uint64) error
	WaitForInodeLock(target supervisor.Target) error
	WriteBackPages(target supervisor.Target) error
	HasCleanPages(nodeID uint64) bool
	SyncFile(target supervisor.Target) error
	CloseFile(target supervisor.Target, keepsPrivateFile bool)
	ProbeSharedLock(target supervisor.Target) error
	CheckParent(nodeID, parentID uint64) error
}

// cacheCore is what the parts of a [kernelCache] share. Their one mutex makes a recall atomic across names, attributes and pages.
type cacheCore struct {
	kernel     kernelNotifier
	table      *supervisor.HandleTable
	metrics    *metrics
	background *backgroundQueue
	// root is the inode of node 1.
	root           atomic.Uint64
	ownUID         uint32
	readScheduling func(threadID uint32) threadinfo.SchedulingState
	readSystemCall func(threadID uint32) threadinfo.SystemCall
	// hasLeftFileSystem is [threadinfo.HasLeftFileSystem].
	hasLeftFileSystem func(threadID uint32) bool
	// getPath returns the path of a node from the root of the mount, or "".
	getPath func(identity client.Inode) string
	// reportLostStores fails the mappings of file, if it can have a writable one.
	reportLostStores func(file *openFile)
	// reloadCount counts the reloads of permissions in progress.
	reloadCount atomic.Int32

	// mu also guards the fields of the parts, and is never held during a wait or a notification.
	mu             sync.Mutex
	recalls        recallLog
	nodes          nodeTable
	pendingReplies pendingReplyTable
	pins           pinnedBufferTable
}

// getIdentity returns the key of a node in the cache: its inode number, or an alias.
func (cache *cacheCore) getIdentity(nodeID uint64) client.Inode {
	if nodeID == fuse.FUSE_ROOT_ID || nodeID == remappedRootID {
		return client.Inode(cache.root.Load())
	}
	return client.Inode(nodeID)
}

func (cache *cacheCore) getNodeID(inode client.Inode) uint64 {
	if uint64(inode) == cache.root.Load() {
		return fuse.FUSE_ROOT_ID
	}
	return uint64(inode)
}

func (cache *cacheCore) isInKernel(identity client.Inode) bool {
	return !errors.Is(cache.kernel.CheckNode(cache.getNodeID(identity)), syscall.ENOENT)
}

// grantTimeoutLocked is [recallLog.grantTimeout], and records the reply as pending.
func (cache *cacheCore) grantTimeoutLocked(reply *reply, key client.Name, validUntil, now time.Time) time.Duration {
	timeout := cache.recalls.grantTimeout(reply, key, validUntil, now)
	if timeout > 0 {
		cache.pendingReplies.addKey(reply, key)
	}
	return timeout
}

// useNode returns the node of inode, which it adds if there is none.
func (cache *cacheCore) useNode(inode client.Inode) *node {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return cache.nodes.useNode(inode, time.Now())
}

// findNode returns nil if inode is neither open nor recently used.
func (cache *cacheCore) findNode(inode client.Inode) *node {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return cache.nodes.active[inode]
}

// noteDiscard follows a notification or a write, which can make the kernel discard a reply with attributes.
func (cache *cacheCore) noteDiscard(node *node) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	node.permissions.noteDiscard(time.Now())
}
