package mount

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
)

// node is the kernel's view of an inode.
type node struct {
	attributes grant
	// lookupCount is a lower bound of the kernel's count, which predates the node.
	lookupCount uint64
	lastUse     time.Time
	// saveTime is the last close or fsync of the descriptor that created the file.
	saveTime time.Time
	// mode and parent are from the last attributes seen.
	mode   uint32
	parent client.Inode
	// content is from the same attributes, and contentChangeTime is when it last differed from those before.
	content           contentStamp
	contentChangeTime time.Time
	// names holds the names of the inode that may have a timeout.
	names []client.Name
	// isForgotten is set if the last news of the inode was a FORGET.
	isForgotten bool
	permissions permissionState
	// reloads is read-locked by each reload of the permissions. It is never taken under the cache's mutex.
	reloads sync.RWMutex
	// sizeCheck serializes refreshBeforeFill. It is never taken under the cache's mutex.
	sizeCheck sync.Mutex
	// truncation is the latest one, until it is known to have returned.
	truncation *truncation
	// resizes is read-locked while the kernel's size is raised, and guards truncationTime. It is never taken under the cache's mutex.
	resizes sync.RWMutex
	// truncationTime is when this mount last truncated the file.
	truncationTime time.Time
	pages          pageState
	size           sizeState
}

// contentStamp is what the kernel compares to decide whether a reply drops the pages of a file.
type contentStamp struct {
	size       uint64
	modifyTime int64
}

func (node *node) noteContent(attributes *client.Attributes, now time.Time) {
	content := contentStamp{attributes.Size, attributes.ModifyTime.UnixNano()}
	if content != node.content && node.content != (contentStamp{}) && !attributes.IsDirectory() {
		node.contentChangeTime = now
	}
	node.content = content
}

// retiredNode is what the kernel keeps of an inode after its timeouts.
type retiredNode struct {
	// permissions has unknownMode if the kernel's are unknown.
	permissions permissions
	hasPages    bool
	pageVersion uint64
	content     contentStamp
	sizeBound   uint64
	padding     padding
	// The other fields are those of pageState.
	knownSize    uint64
	hasKnownSize bool
}

func (cache *kernelCache) useNodeLocked(inode client.Inode, now time.Time) *node {
	used := cache.nodes[inode]
	if used == nil {
		used = &node{}
		retired := cache.retiredNodes[inode]
		delete(cache.retiredNodes, inode)
		used.permissions.latest, used.content = retired.permissions, retired.content
		if retired.hasPages {
			used.pages = pageState{isTracked: true, hasPages: true, oldestVersion: retired.pageVersion, latestVersion: retired.pageVersion}
		}
		used.pages.knownSize, used.pages.hasKnownSize = retired.knownSize, retired.hasKnownSize
		used.size.upperBound, used.size.padding = retired.sizeBound, retired.padding
		cache.nodes[inode] = used
	}
	used.lastUse, used.isForgotten = now, false
	return used
}

func (cache *kernelCache) forgetNode(inode client.Inode, lookupCount uint64) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	delete(cache.retiredNodes, inode)
	if node := cache.nodes[inode]; node != nil {
		node.lookupCount -= min(lookupCount, node.lookupCount)
		node.isForgotten = node.lookupCount == 0
	}
}

// getModeAndParent returns zeros if the inode is neither open nor recently used.
func (cache *kernelCache) getModeAndParent(inode client.Inode) (uint32, client.Inode) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if node := cache.nodes[inode]; node != nil {
		return node.mode, node.parent
	}
	return 0, 0
}

// removeLapsedRecords bounds the records by the open files and the requests of the last seconds. It returns the count of the rest.
// It keeps the nodes with events that requests which started at oldestStartTime or later must know.
func (cache *kernelCache) removeLapsedRecords(oldestStartTime time.Time) int {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(cache.entries, func(_ client.Name, entry entryGrant) bool { return !entry.isRetained(now) })
	maps.DeleteFunc(cache.renameSources, func(_ client.Name, deadline time.Time) bool { return now.After(deadline) })
	maps.DeleteFunc(cache.refusedRenames, func(_ renameCall, deadline time.Time) bool { return now.After(deadline) })
	maps.DeleteFunc(cache.nodes, func(inode client.Inode, node *node) bool {
		node.names = slices.DeleteFunc(node.names, func(name client.Name) bool { return !cache.entries[name].isRetained(now) })
		pages := &node.pages
		if len(node.names) > 0 || len(pages.files) > 0 || pages.mapping.isLeasing || pages.dropped != nil || node.size.loweringCount > 0 || node.truncation.isInProgress() || node.attributes.isRetained(now) || oldestStartTime.Sub(node.lastUse) < retentionTime {
			return false
		}
		if !node.isForgotten {
			cache.retireNodeLocked(inode, node, now)
		}
		return true
	})
	maps.DeleteFunc(cache.busyDirectories, func(_ client.Inode, deadline time.Time) bool { return now.After(deadline) })
	cache.prunePendingRepliesLocked(now)
	return len(cache.nodes) + len(cache.pendingReplies) + len(cache.entries) + len(cache.renameSources) + len(cache.busyDirectories)
}

func (cache *kernelCache) retireNodeLocked(inode client.Inode, node *node, now time.Time) {
	if len(cache.retiredNodes) == maxRetiredNodeCount {
		for evicted := range cache.retiredNodes {
			delete(cache.retiredNodes, evicted)
			break
		}
	}
	pages := &node.pages
	retired := retiredNode{
		permissions: node.permissions.latest, content: node.content,
		hasPages: pages.hasPages && pages.isReusable(), pageVersion: pages.oldestVersion,
		sizeBound: node.size.upperBound, padding: node.size.padding,
		knownSize: pages.knownSize, hasKnownSize: pages.hasKnownSize,
	}
	if node.permissions.updatePending(now); node.permissions.isPending {
		retired.permissions.mode = unknownMode
	}
	cache.retiredNodes[inode] = retired
}
