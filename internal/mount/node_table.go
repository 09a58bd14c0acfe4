package mount

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/content"
)

// maxRetiredNodeCount bounds the unused inodes whose pages and permissions are remembered.
const maxRetiredNodeCount = 1 << 18

// nodeTable holds what the kernel knows of inodes. The cache's mutex guards it.
type nodeTable struct {
	// active holds the inodes that are open or were used recently.
	active map[client.Inode]*node
	// retired holds the inodes that have left active, until the kernel forgets them.
	retired map[client.Inode]retiredNode
}

// retiredNode is what the kernel keeps of an inode after its timeouts.
type retiredNode struct {
	// permissions has unknownMode if the kernel's are unknown.
	permissions permissions
	stamp       contentStamp
	content     content.Summary
}

func (table *nodeTable) useNode(inode client.Inode, now time.Time) *node {
	used := table.active[inode]
	if used == nil {
		used = &node{}
		retired := table.retired[inode]
		delete(table.retired, inode)
		used.permissions.latest, used.stamp = retired.permissions, retired.stamp
		used.content.Init(time.Now, retired.content)
		table.active[inode] = used
	}
	used.lastUse, used.isForgotten = now, false
	return used
}

func (table *nodeTable) forgetNode(inode client.Inode, lookupCount uint64) {
	delete(table.retired, inode)
	if node := table.active[inode]; node != nil {
		node.lookupCount -= min(lookupCount, node.lookupCount)
		node.isForgotten = node.lookupCount == 0
	}
}

// retireUnusedNodes keeps the nodes with events that requests which started at oldestStartTime or later must know.
func (table *nodeTable) retireUnusedNodes(entries *entryTable, oldestStartTime, now time.Time) {
	maps.DeleteFunc(table.active, func(inode client.Inode, node *node) bool {
		node.names = slices.DeleteFunc(node.names, func(name client.Name) bool { return !entries.grants[name].isInGracePeriod(now) })
		if node.isInUse(now) || oldestStartTime.Sub(node.lastUse) < notificationGracePeriod {
			return false
		}
		if !node.isForgotten {
			table.retireNode(inode, node, now)
		}
		return true
	})
}

func (table *nodeTable) retireNode(inode client.Inode, node *node, now time.Time) {
	if len(table.retired) == maxRetiredNodeCount {
		for evicted := range table.retired {
			delete(table.retired, evicted)
			break
		}
	}
	retired := retiredNode{permissions: node.permissions.latest, stamp: node.stamp, content: node.content.Summarize()}
	if node.permissions.updatePending(now); node.permissions.isPending {
		retired.permissions.mode = unknownMode
	}
	table.retired[inode] = retired
}
