// Package dentry records what the kernel's directory entry cache may hold: the names of each node, the position of each
// directory, and the additional node IDs of an inode. It only keeps records, and sends nothing to the kernel.
package dentry

import (
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// Tree remembers where the kernel has each directory, until it forgets the node or EvictUnused removes it.
// A directory node has one position in the kernel, even after its entry has been invalidated.
type Tree struct {
	// shared keeps the parents, but not the names, for later daemons.
	shared   *supervisor.HandleTable
	timeouts MoveTimeouts
	// maxCount is the number of positions above which EvictUnused removes some.
	maxCount int

	mu        sync.Mutex
	positions *simplelru.LRU[client.Inode, *Position]
	// byName lists the directories whose position has each name. Other mounts' changes can leave several.
	byName map[client.Name][]client.Inode
	// childCounts counts the positions in each directory.
	childCounts map[client.Inode]int
	// mutationCounts counts the requests in progress that hold the lock of each directory.
	mutationCounts map[client.Inode]int
	// attempts holds, by thread, a move that is not known to have succeeded. All threads outside the PID namespace are 0.
	attempts map[uint32]moveAttempt
	// pathVersion increases with each change that can affect the path of another directory.
	pathVersion uint64
	// The other fields only predict whether a move succeeds.

	// renameCount counts the requests in progress that hold the kernel's rename lock.
	renameCount int
	// renameTime is when such a request last ended, or a rename was last refused.
	renameTime time.Time
	// failureTime is when a move was last found to have failed.
	failureTime time.Time
}

// Position is where the kernel has a directory.
type Position struct {
	Name        client.Name
	lookupCount uint64
	// changeCount counts the changes of Name from one name to another.
	changeCount uint64
	// replyTime is that of the last reply that referenced the node.
	replyTime time.Time
	// isUncertain is set if a rename by this mount may have moved the node to any parent.
	isUncertain bool
	// isMoving is set while the result of the kernel's move of the node to name is unknown.
	isMoving bool
	// moverID is the thread of that move.
	moverID uint32
	path    pathSummary
	// Forgotten is closed when the position is removed.
	Forgotten chan struct{}
}

func (known *Position) countReply() {
	known.lookupCount, known.replyTime = known.lookupCount+1, time.Now()
}

// NewTree returns a tree without positions. shared has the parents that previous daemons knew.
func NewTree(shared *supervisor.HandleTable, maxCount int, timeouts MoveTimeouts) *Tree {
	tree := &Tree{
		shared:         shared,
		timeouts:       timeouts,
		maxCount:       maxCount,
		childCounts:    make(map[client.Inode]int),
		byName:         make(map[client.Name][]client.Inode),
		mutationCounts: make(map[client.Inode]int),
		attempts:       make(map[uint32]moveAttempt),
	}
	onRemove := func(directory client.Inode, removed *Position) {
		tree.setNameLocked(directory, removed, client.Name{})
		close(removed.Forgotten)
	}
	tree.positions, _ = simplelru.NewLRU(math.MaxInt, onRemove) // Fails only for a size below 1.
	return tree
}

// setNameLocked changes known.name and keeps byName and childCounts current. The zero name is not listed.
func (tree *Tree) setNameLocked(directory client.Inode, known *Position, name client.Name) {
	if known.Name == name {
		return
	}
	tree.invalidatePathsLocked(directory, known)
	if known.Name != (client.Name{}) {
		known.changeCount++
		if tree.childCounts[known.Name.Directory]--; tree.childCounts[known.Name.Directory] == 0 {
			delete(tree.childCounts, known.Name.Directory)
		}
	}
	if others := slices.DeleteFunc(tree.byName[known.Name], func(listed client.Inode) bool { return listed == directory }); len(others) > 0 {
		tree.byName[known.Name] = others
	} else {
		delete(tree.byName, known.Name)
	}
	if known.Name = name; name != (client.Name{}) {
		tree.byName[name] = append(tree.byName[name], directory)
		tree.childCounts[name.Directory]++
	}
}

// IsOverLimit reports whether EvictUnused may remove positions.
func (tree *Tree) IsOverLimit() bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	return tree.positions.Len() > tree.maxCount
}

// EvictUnused removes the least recently used positions above the limit, except those of directories that may be in use and of
// the ancestors of the remaining ones. mayBeInUse gets the time of the last reply that referenced a directory, and must not call the tree.
func (tree *Tree) EvictUnused(mayBeInUse func(client.Inode, time.Time) bool) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if tree.positions.Len() <= tree.maxCount {
		return
	}
	isVisited := make(map[client.Inode]bool)
	for _, directory := range tree.positions.Keys() {
		// An older parent goes with its last child.
		for isVisited[directory] = true; isVisited[directory] && tree.positions.Len() > tree.maxCount; {
			known, isKnown := tree.positions.Peek(directory)
			if !isKnown || known.isMoving || tree.childCounts[directory] > 0 || mayBeInUse(directory, known.replyTime) {
				break
			}
			parent := known.Name.Directory
			tree.positions.Remove(directory)
			directory = parent
		}
		if tree.positions.Len() <= tree.maxCount {
			return
		}
	}
}

// InvalidatePositions precedes a rename of name, which was last resolved to expected. Another thread's
// revalidation holds no lock, so it may have replaced the resolution that the rename uses.
func (tree *Tree) InvalidatePositions(name client.Name, expected client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	for _, directory := range tree.byName[name] {
		if known, isKnown := tree.positions.Peek(directory); isKnown && directory != expected {
			tree.setUncertainLocked(directory, known, true)
		}
	}
}

// ClaimPosition counts a reply that puts directory at name. It fails, and
// returns the current position, if the kernel has the node under another parent.
func (tree *Tree) ClaimPosition(directory client.Inode, name client.Name) (current Position, isClaimed bool) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	known, isKnown := tree.positions.Get(directory)
	if !isKnown {
		known = &Position{Forgotten: make(chan struct{})}
		tree.setNameLocked(directory, known, name)
		tree.positions.Add(directory, known)
		tree.shared.SetParentHint(uint64(directory), uint64(name.Directory))
	}
	if known.Name.Directory != name.Directory || known.isUncertain {
		return *known, false
	}
	tree.setNameLocked(directory, known, name)
	known.countReply()
	return *known, true
}

// MayBeElsewhere reports whether the position of directory is unknown, and its last parent was not that of name.
func (tree *Tree) MayBeElsewhere(directory client.Inode, name client.Name) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if tree.positions.Contains(directory) {
		return false
	}
	parent := client.Inode(tree.shared.GetParentHint(uint64(directory)))
	return parent != 0 && parent != name.Directory
}

// MoveDirectory follows a rename by this mount. It ignores an inode that is not a remembered directory.
func (tree *Tree) MoveDirectory(inode client.Inode, name client.Name) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Get(inode); isKnown {
		tree.setNameLocked(inode, known, name)
		tree.shared.SetParentHint(uint64(inode), uint64(name.Directory))
	}
}

func (tree *Tree) ForgetDirectory(inode client.Inode, lookupCount uint64) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Peek(inode); isKnown {
		if known.lookupCount -= min(lookupCount, known.lookupCount); known.lookupCount == 0 {
			tree.positions.Remove(inode)
		}
	}
}

// AddUncertainPosition records that the kernel has directory under an unknown name.
func (tree *Tree) AddUncertainPosition(directory client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if !tree.positions.Contains(directory) {
		known := &Position{lookupCount: 1, Forgotten: make(chan struct{})}
		tree.positions.Add(directory, known)
		tree.setUncertainLocked(directory, known, true)
	}
}

func (tree *Tree) HasPosition(inode client.Inode) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	return tree.positions.Contains(inode)
}

// GetName returns the last known position of directory, or the zero name.
func (tree *Tree) GetName(directory client.Inode) client.Name {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Peek(directory); isKnown {
		return known.Name
	}
	return client.Name{}
}

// GetChangeCount returns how often the position of directory has changed, or 0 if it has none.
func (tree *Tree) GetChangeCount(directory client.Inode) uint64 {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Peek(directory); isKnown {
		return known.changeCount
	}
	return 0
}

// GroupByParent returns the directories that have one of names as their position, or are among inodes. The key is 0 if the parent is unknown.
// isSelected gets the time of the last reply that referenced a directory, and must not call the tree.
func (tree *Tree) GroupByParent(names []client.Name, inodes []client.Inode, isSelected func(client.Inode, time.Time) bool,
) (byParent map[client.Inode][]client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	addDirectories := func(directories []client.Inode) {
		for _, directory := range directories {
			if known, isKnown := tree.positions.Peek(directory); isKnown && isSelected(directory, known.replyTime) {
				if byParent == nil {
					byParent = make(map[client.Inode][]client.Inode)
				}
				byParent[known.Name.Directory] = append(byParent[known.Name.Directory], directory)
			}
		}
	}
	addDirectories(inodes)
	for _, name := range names {
		addDirectories(tree.byName[name])
	}
	return byParent
}

// GetPath returns the kernel's path from root to directory, or "" if that is uncertain or too deep for a system call.
func (tree *Tree) GetPath(directory, root client.Inode) string {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if summary := tree.summarizePathLocked(directory, root); !summary.isCertain || summary.depth > maxPathDepth {
		return ""
	}
	ancestry, _ := tree.getAncestryLocked(directory, root)
	components := []string{"."}
	for _, name := range slices.Backward(ancestry) {
		components = append(components, name.Name)
	}
	return strings.Join(components, "/")
}

// ListPositionsBelow returns the positions of directory and of its ancestors, up to but without the highest one that is called name.
// It returns none if there is no such ancestor, or the path from root is uncertain.
func (tree *Tree) ListPositionsBelow(directory, root client.Inode, name string) []client.Name {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	ancestry, _ := tree.getAncestryLocked(directory, root)
	for index, position := range slices.Backward(ancestry) {
		if position.Name == name {
			return ancestry[:index]
		}
	}
	return nil
}

// getAncestryLocked returns the positions of directory and its ancestors below root.
func (tree *Tree) getAncestryLocked(directory, root client.Inode) (ancestry []client.Name, isKnown bool) {
	for directory != root {
		known, isKnown := tree.positions.Peek(directory)
		if !isKnown || known.isUncertain || len(ancestry) == tree.positions.Len() {
			return nil, false
		}
		ancestry, directory = append(ancestry, known.Name), known.Name.Directory
	}
	return ancestry, true
}
