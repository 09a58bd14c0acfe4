package mount

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/supervisor"
)

// maxTrackedDirectoryCount bounds the directories whose position is remembered.
const maxTrackedDirectoryCount = 1 << 17

// directoryTree remembers where the kernel has each directory, until it forgets the node.
// A directory node has one position in the kernel, even after its entry has been invalidated.
type directoryTree struct {
	// shared keeps the parents, but not the names, for later daemons.
	shared *supervisor.HandleTable

	mutex     sync.Mutex
	positions *simplelru.LRU[client.Inode, *position]
}

type position struct {
	name        client.Name
	lookupCount uint64
	// forgotten is closed when the position is removed.
	forgotten chan struct{}
}

func newDirectoryTree(shared *supervisor.HandleTable) *directoryTree {
	onRemove := func(_ client.Inode, removed *position) { close(removed.forgotten) }
	positions, _ := simplelru.NewLRU(maxTrackedDirectoryCount, onRemove) // Fails only for a size below 1.
	return &directoryTree{shared: shared, positions: positions}
}

// claimPosition counts a reply that puts directory at name. It fails, and
// returns the current position, if the kernel has the node under another parent.
func (tree *directoryTree) claimPosition(directory client.Inode, name client.Name) (current position, isClaimed bool) {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	known, isKnown := tree.positions.Get(directory)
	if !isKnown {
		known = &position{name: name, forgotten: make(chan struct{})}
		tree.positions.Add(directory, known)
		tree.shared.SetParentHint(uint64(directory), uint64(name.Directory))
	}
	if known.name.Directory != name.Directory {
		return *known, false
	}
	known.name = name
	known.lookupCount++
	return *known, true
}

// mayBeElsewhere reports whether the position of directory is unknown, and its last parent was not that of name.
func (tree *directoryTree) mayBeElsewhere(directory client.Inode, name client.Name) bool {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	if tree.positions.Contains(directory) {
		return false
	}
	parent := client.Inode(tree.shared.GetParentHint(uint64(directory)))
	return parent != 0 && parent != name.Directory
}

// moveDirectory follows a rename by this mount. It ignores an inode that is not a remembered directory.
func (tree *directoryTree) moveDirectory(inode client.Inode, name client.Name) {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	if known, isKnown := tree.positions.Get(inode); isKnown {
		known.name = name
		tree.shared.SetParentHint(uint64(inode), uint64(name.Directory))
	}
}

func (tree *directoryTree) forgetDirectory(inode client.Inode, lookupCount uint64) {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	if known, isKnown := tree.positions.Peek(inode); isKnown {
		if known.lookupCount -= min(lookupCount, known.lookupCount); known.lookupCount == 0 {
			tree.positions.Remove(inode)
		}
	}
}
