package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
	"github.com/kivane/kivo/internal/mount/supervisor"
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
	// stamp is from the same attributes, and contentChangeTime is when it last differed from those before.
	stamp             contentStamp
	contentChangeTime time.Time
	// names holds the names of the inode that may have a timeout.
	names []client.Name
	// hasLostWrites is set once a loss may have made one of files unreadable.
	hasLostWrites bool
	// followsCreate is set if the last reply with attributes was that of a CREATE.
	followsCreate bool
	// isForgotten is set if the last news of the inode was a FORGET.
	isForgotten bool
	permissions permissionState
	links       linkState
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
	// content has a mutex of its own. Its events that return [content.Actions] also need the cache's; see [cacheCore.performLocked].
	content content.Inode
	// files holds the open files.
	files   []*openFile
	mapping mappingState
	appends appendState
	// isWatchStarted is set while each recall renews the lease; see [handler.startWatch].
	isWatchStarted bool
	// hasFirstWatch is set once the file has had a lease since isWatchStarted was set.
	hasFirstWatch bool
	// pin is nil, or is that of the latest watch.
	pin *client.ContentPin
	// writerPin is nil, or is that of the latest [fileSystem.pinWriteOnlyFile].
	writerPin *client.ContentPin
	// raiseConfirmed is nil, or is closed when the raises of the size are confirmed.
	raiseConfirmed chan struct{}
	// reloadTarget is that of the latest reload of the size.
	reloadTarget supervisor.Target
}

// contentStamp is what the kernel compares to decide whether a reply drops the pages of a file.
type contentStamp struct {
	size       uint64
	modifyTime int64
}

func (node *node) noteContent(attributes *client.Attributes, now time.Time) {
	stamp := contentStamp{attributes.Size, attributes.ModifyTime.UnixNano()}
	if stamp != node.stamp && node.stamp != (contentStamp{}) && !attributes.IsDirectory() {
		node.contentChangeTime = now
	}
	node.stamp = stamp
}

func (node *node) isInUse(now time.Time) bool {
	return len(node.names) > 0 || node.attributes.isInGracePeriod(now) || node.mapping.isLeasing || node.links.isRemoving(now) ||
		node.truncation.isInProgress() || node.content.IsInUse()
}

// addName makes a recall of the inode revoke name too. It reports false if that would be unreliable for the request of reply.
func (node *node) addName(reply *reply, name client.Name) bool {
	// For a new size or mtime the caller drops pages, and may sleep, before it starts the timeout.
	if reply.startTime.Sub(node.contentChangeTime) < replyProcessingTimeout {
		return false
	}
	if !slices.Contains(node.names, name) && len(node.names) < maxCachedNameCount {
		node.names = append(node.names, name)
	}
	return slices.Contains(node.names, name)
}
