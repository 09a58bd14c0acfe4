package mount

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
)

// maxTrackedDirectoryCount bounds the directories whose position is remembered. The kernel has to move the others itself.
const maxTrackedDirectoryCount = 1 << 17

// directoryTree remembers where the kernel has each directory, until it forgets the node.
// A directory node has one position in the kernel, even after its entry has been invalidated.
type directoryTree struct {
	mutex     sync.Mutex
	positions *simplelru.LRU[client.Inode, *position]
}

type position struct {
	name        client.Name
	lookupCount uint64
	// forgotten is closed when the position is removed.
	forgotten chan struct{}
}

func newDirectoryTree() *directoryTree {
	onRemove := func(_ client.Inode, removed *position) { close(removed.forgotten) }
	positions, _ := simplelru.NewLRU(maxTrackedDirectoryCount, onRemove) // Fails only for a size below 1.
	return &directoryTree{positions: positions}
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
	}
	if known.name.Directory != name.Directory {
		return *known, false
	}
	known.name = name
	known.lookupCount++
	return *known, true
}

// moveDirectory follows a rename by this mount. It ignores an inode that is not a remembered directory.
func (tree *directoryTree) moveDirectory(inode client.Inode, name client.Name) {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	if known, isKnown := tree.positions.Get(inode); isKnown {
		known.name = name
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
