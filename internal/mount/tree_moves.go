package mount

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/client"
)

// beginMutation counts a request that holds the locks of two directories, which may be equal. end must precede its reply.
func (tree *directoryTree) beginMutation(first, second client.Inode) (end func()) {
	addCount := func(delta int) {
		tree.mu.Lock()
		defer tree.mu.Unlock()
		for _, directory := range [...]client.Inode{first, second} {
			if tree.mutationCounts[directory] += delta; tree.mutationCounts[directory] == 0 {
				delete(tree.mutationCounts, directory)
			}
		}
		if first != second {
			tree.renameCount, tree.renameTime = tree.renameCount+delta, time.Now()
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

// isMutating reports whether a request other than a lookup holds the lock of directory.
func (tree *directoryTree) isMutating(directory client.Inode) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	return tree.mutationCounts[directory] > 0
}

func (tree *directoryTree) noteRefusedRename() {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	tree.renameTime = time.Now()
}

// moveRequest is a lookup that finds directory under a new parent.
type moveRequest struct {
	directory, root client.Inode
	name            client.Name
	threadID        uint32
	mayBeRename     bool
}

type moveAttempt struct {
	directory client.Inode
	startTime time.Time
}

// beginMove counts a reply that makes the kernel move a directory, unless the move would probably fail or the
// caller may have no retry left. It waits up to directoryLockTimeout for renames and for the caller's previous move.
func (tree *directoryTree) beginMove(request moveRequest) bool {
	for deadline := time.Now().Add(directoryLockTimeout); ; time.Sleep(time.Millisecond) {
		if isBegun, mayRetry := tree.tryBeginMove(request, time.Now()); !mayRetry || time.Now().After(deadline) {
			return isBegun
		}
	}
}

func (tree *directoryTree) tryBeginMove(request moveRequest, now time.Time) (isBegun, mayRetry bool) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	directory, name := request.directory, request.name
	known, isKnown := tree.positions.Get(directory)
	if !isKnown || known.isMoving || now.Sub(tree.failureTime) < mutationQuietTime {
		return false, false
	}
	// The kernel may already be repeating a refused rename.
	if request.mayBeRename && now.Sub(tree.renameTime) < mutationQuietTime {
		return false, false
	}
	maps.DeleteFunc(tree.attempts, func(_ uint32, attempt moveAttempt) bool { return now.Sub(attempt.startTime) > renameRetryTimeout })
	if attempt, isUnconfirmed := tree.attempts[request.threadID]; isUnconfirmed {
		return false, now.Sub(attempt.startTime) < directoryLockTimeout
	}
	if tree.renameCount > 0 || tree.mutationCounts[known.name.Directory] > 0 {
		return false, true
	}
	// d_splice_alias fails with ELOOP if the kernel has the directory above its new parent.
	ancestry, isKnown := tree.getAncestryLocked(name.Directory, request.root)
	if !isKnown || slices.ContainsFunc(append(ancestry, name), func(ancestor client.Name) bool { return ancestor.Directory == directory }) {
		return false, false
	}
	tree.setNameLocked(directory, known, name)
	known.isMoving, known.isUncertain, known.moverID = true, true, request.threadID
	known.lookupCount++
	tree.attempts[request.threadID] = moveAttempt{directory, now}
	return true, false
}

// countRevalidation counts a reply that references directory and moves nothing.
func (tree *directoryTree) countRevalidation(directory client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Get(directory); isKnown {
		known.lookupCount++
	}
}

// listUnconfirmedMoves returns the targets of the unconfirmed moves of directory and of each thread, by directory.
func (tree *directoryTree) listUnconfirmedMoves(directory client.Inode) map[client.Inode]client.Name {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	targets := make(map[client.Inode]client.Name)
	addTarget := func(moved client.Inode) {
		if known, isKnown := tree.positions.Peek(moved); isKnown && known.isMoving {
			targets[moved] = known.name
		}
	}
	addTarget(directory)
	for _, attempt := range tree.attempts {
		addTarget(attempt.directory)
	}
	return targets
}

// confirmMove is called when the kernel has directory at name.
func (tree *directoryTree) confirmMove(directory client.Inode, name client.Name) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Get(directory); isKnown && known.isMoving && known.name == name {
		known.isMoving, known.isUncertain = false, false
		delete(tree.attempts, known.moverID)
		tree.shared.SetParentHint(uint64(directory), uint64(name.Directory))
	}
}

// cancelMove treats an unconfirmed move of directory as failed. Its caller has no retry left for another one.
func (tree *directoryTree) cancelMove(directory client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Peek(directory); isKnown && known.isMoving {
		known.isMoving, tree.failureTime = false, time.Now()
	}
}
