package mount

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// maxTrackedDirectoryCount bounds the directories whose position is remembered.
const maxTrackedDirectoryCount = 1 << 17

// directoryTree remembers where the kernel has each directory, until it forgets the node.
// A directory node has one position in the kernel, even after its entry has been invalidated.
type directoryTree struct {
	// shared keeps the parents, but not the names, for later daemons.
	shared *supervisor.HandleTable

	mu        sync.Mutex
	positions *simplelru.LRU[client.Inode, *position]
	// byName lists the directories whose position has each name. Other mounts' changes can leave several.
	byName map[client.Name][]client.Inode
	// mutationCounts counts the requests in progress that hold the lock of each directory.
	mutationCounts map[client.Inode]int
	// attempts holds, by thread, a move that is not known to have succeeded. All threads outside the PID namespace are 0.
	attempts map[uint32]moveAttempt
	// The other fields only predict whether a move succeeds.

	// renameCount counts the requests in progress that hold the kernel's rename lock.
	renameCount int
	// renameTime is when such a request last ended, or a rename was last refused.
	renameTime time.Time
	// failureTime is when a move was last found to have failed.
	failureTime time.Time
}

type position struct {
	name        client.Name
	lookupCount uint64
	// isUncertain is set if a rename by this mount may have moved the node to any parent.
	isUncertain bool
	// isMoving is set while the result of the kernel's move of the node to name is unknown.
	isMoving bool
	// moverID is the thread of that move.
	moverID uint32
	// forgotten is closed when the position is removed.
	forgotten chan struct{}
}

func newDirectoryTree(shared *supervisor.HandleTable) *directoryTree {
	tree := &directoryTree{shared: shared, byName: make(map[client.Name][]client.Inode), mutationCounts: make(map[client.Inode]int), attempts: make(map[uint32]moveAttempt)}
	onRemove := func(directory client.Inode, removed *position) {
		tree.setNameLocked(directory, removed, client.Name{})
		close(removed.forgotten)
	}
	tree.positions, _ = simplelru.NewLRU(maxTrackedDirectoryCount, onRemove) // Fails only for a size below 1.
	return tree
}

// setNameLocked changes known.name and keeps byName current. The zero name is not listed.
func (tree *directoryTree) setNameLocked(directory client.Inode, known *position, name client.Name) {
	if known.name == name {
		return
	}
	if others := slices.DeleteFunc(tree.byName[known.name], func(listed client.Inode) bool { return listed == directory }); len(others) > 0 {
		tree.byName[known.name] = others
	} else {
		delete(tree.byName, known.name)
	}
	if known.name = name; name != (client.Name{}) {
		tree.byName[name] = append(tree.byName[name], directory)
	}
}

// invalidatePositions precedes a rename of name, which was last resolved to expected. Another thread's
// revalidation holds no lock, so it may have replaced the resolution that the rename uses.
func (tree *directoryTree) invalidatePositions(name client.Name, expected client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	for _, directory := range tree.byName[name] {
		if known, isKnown := tree.positions.Peek(directory); isKnown && directory != expected {
			known.isUncertain = true
		}
	}
}

// claimPosition counts a reply that puts directory at name. It fails, and
// returns the current position, if the kernel has the node under another parent.
func (tree *directoryTree) claimPosition(directory client.Inode, name client.Name) (current position, isClaimed bool) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	known, isKnown := tree.positions.Get(directory)
	if !isKnown {
		known = &position{forgotten: make(chan struct{})}
		tree.setNameLocked(directory, known, name)
		tree.positions.Add(directory, known)
		tree.shared.SetParentHint(uint64(directory), uint64(name.Directory))
	}
	if known.name.Directory != name.Directory || known.isUncertain {
		return *known, false
	}
	tree.setNameLocked(directory, known, name)
	known.lookupCount++
	return *known, true
}

// mayBeElsewhere reports whether the position of directory is unknown, and its last parent was not that of name.
func (tree *directoryTree) mayBeElsewhere(directory client.Inode, name client.Name) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if tree.positions.Contains(directory) {
		return false
	}
	parent := client.Inode(tree.shared.GetParentHint(uint64(directory)))
	return parent != 0 && parent != name.Directory
}

// moveDirectory follows a rename by this mount. It ignores an inode that is not a remembered directory.
func (tree *directoryTree) moveDirectory(inode client.Inode, name client.Name) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Get(inode); isKnown {
		tree.setNameLocked(inode, known, name)
		tree.shared.SetParentHint(uint64(inode), uint64(name.Directory))
	}
}

func (tree *directoryTree) forgetDirectory(inode client.Inode, lookupCount uint64) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Peek(inode); isKnown {
		if known.lookupCount -= min(lookupCount, known.lookupCount); known.lookupCount == 0 {
			tree.positions.Remove(inode)
		}
	}
}

// addUncertainPosition records that the kernel has directory under an unknown name.
func (tree *directoryTree) addUncertainPosition(directory client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if !tree.positions.Contains(directory) {
		tree.positions.Add(directory, &position{lookupCount: 1, isUncertain: true, forgotten: make(chan struct{})})
	}
}

func (tree *directoryTree) hasPosition(inode client.Inode) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	return tree.positions.Contains(inode)
}

// getName returns the last known position of directory, or the zero name.
func (tree *directoryTree) getName(directory client.Inode) client.Name {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Peek(directory); isKnown {
		return known.name
	}
	return client.Name{}
}

// getPath returns the kernel's path from root to directory, or "" if that is uncertain.
func (tree *directoryTree) getPath(directory, root client.Inode) string {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	ancestry, isKnown := tree.getAncestryLocked(directory, root)
	if !isKnown {
		return ""
	}
	components := []string{"."}
	for _, name := range slices.Backward(ancestry) {
		components = append(components, name.Name)
	}
	return strings.Join(components, "/")
}

// getAncestryLocked returns the positions of directory and its ancestors below root.
func (tree *directoryTree) getAncestryLocked(directory, root client.Inode) (ancestry []client.Name, isKnown bool) {
	for directory != root {
		known, isKnown := tree.positions.Peek(directory)
		if !isKnown || known.isUncertain || len(ancestry) == tree.positions.Len() {
			return nil, false
		}
		ancestry, directory = append(ancestry, known.name), known.name.Directory
	}
	return ancestry, true
}
