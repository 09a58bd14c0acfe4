package dentry

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kivane/kivo/client"
)

// maxPathDepth is the most components that fit in PATH_MAX.
const maxPathDepth = unix.PathMax / 2

// pathSummary describes the positions from a root down to one directory. Each position caches it, so
// that the summaries of all ancestors of a directory together take one walk under the tree's mutex.
type pathSummary struct {
	// root and version are the argument and the Tree.pathVersion for which the summary holds. The zero value holds for none.
	root    client.Inode
	version uint64
	// depth counts the known positions, up to root or the first ancestor without one.
	depth int
	// isCertain is set if they lead to root, and none is uncertain.
	isCertain bool
}

// DescribePath returns the depth of directory below root as far as it is known, and whether the kernel's path to it is certain.
func (tree *Tree) DescribePath(directory, root client.Inode) (depth int, isCertain bool) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	summary := tree.summarizePathLocked(directory, root)
	return summary.depth, summary.isCertain
}

func (tree *Tree) summarizePathLocked(directory, root client.Inode) pathSummary {
	summary := pathSummary{root: root, version: tree.pathVersion}
	var outdated []*Position
	for directory != root {
		known, isKnown := tree.positions.Peek(directory)
		if !isKnown {
			break
		}
		if known.path.root == root && known.path.version == tree.pathVersion {
			summary = known.path
			break
		}
		// A cycle of outdated positions ends at this uncertain summary.
		known.path = summary
		outdated, directory = append(outdated, known), known.Name.Directory
	}
	summary.isCertain = summary.isCertain || directory == root
	for _, known := range slices.Backward(outdated) {
		summary.depth, summary.isCertain = summary.depth+1, summary.isCertain && !known.isUncertain
		known.path = summary
	}
	return summary
}

// invalidatePathsLocked accompanies each change of the name or the certainty of known, the position of directory.
func (tree *Tree) invalidatePathsLocked(directory client.Inode, known *Position) {
	if known.path = (pathSummary{}); tree.childCounts[directory] > 0 {
		tree.pathVersion++
	}
}

func (tree *Tree) setUncertainLocked(directory client.Inode, known *Position, isUncertain bool) {
	known.isUncertain = isUncertain
	tree.invalidatePathsLocked(directory, known)
}
