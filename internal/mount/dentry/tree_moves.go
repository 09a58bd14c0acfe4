package dentry

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/client"
)

// MoveTimeouts holds the durations by which a [Tree] predicts whether a move succeeds.
type MoveTimeouts struct {
	// Lock bounds the wait for renames, and for the caller's previous move.
	Lock time.Duration
	// Quiet is how long no move begins after a rename or a failed move.
	Quiet time.Duration
	// Retry is how long an unconfirmed move counts against its thread.
	Retry time.Duration
}

// BeginMutation counts a request that holds the locks of two directories, which may be equal. end must precede its reply.
func (tree *Tree) BeginMutation(first, second client.Inode) (end func()) {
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

// IsMutating reports whether a request other than a lookup holds the lock of directory.
func (tree *Tree) IsMutating(directory client.Inode) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	return tree.mutationCounts[directory] > 0
}

func (tree *Tree) NoteRefusedRename() {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	tree.renameTime = time.Now()
}

// HasUnconfirmedMove reports whether a move may have failed the thread's lookup, which would then be in the kernel's retry.
func (tree *Tree) HasUnconfirmedMove(threadID uint32) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	attempt, isUnconfirmed := tree.attempts[threadID]
	return isUnconfirmed && time.Since(attempt.startTime) <= tree.timeouts.Retry
}

// MoveRequest is a lookup that finds directory under a new parent.
type MoveRequest struct {
	Directory, Root client.Inode
	Name            client.Name
	ThreadID        uint32
	MayBeRename     bool
}

type moveAttempt struct {
	directory client.Inode
	startTime time.Time
}

// BeginMove counts a reply that makes the kernel move a directory, unless the move would probably fail or the
// caller may have no retry left. It waits up to MoveTimeouts.Lock for renames and for the caller's previous move.
func (tree *Tree) BeginMove(request MoveRequest) bool {
	for deadline := time.Now().Add(tree.timeouts.Lock); ; time.Sleep(time.Millisecond) {
		if isBegun, mayRetry := tree.tryBeginMove(request, time.Now()); !mayRetry || time.Now().After(deadline) {
			return isBegun
		}
	}
}

func (tree *Tree) tryBeginMove(request MoveRequest, now time.Time) (isBegun, mayRetry bool) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	directory, name := request.Directory, request.Name
	known, isKnown := tree.positions.Get(directory)
	if !isKnown || known.isMoving || now.Sub(tree.failureTime) < tree.timeouts.Quiet {
		return false, false
	}
	// The kernel may already be repeating a refused rename.
	if request.MayBeRename && now.Sub(tree.renameTime) < tree.timeouts.Quiet {
		return false, false
	}
	maps.DeleteFunc(tree.attempts, func(_ uint32, attempt moveAttempt) bool { return now.Sub(attempt.startTime) > tree.timeouts.Retry })
	if attempt, isUnconfirmed := tree.attempts[request.ThreadID]; isUnconfirmed {
		return false, now.Sub(attempt.startTime) < tree.timeouts.Lock
	}
	if tree.renameCount > 0 || tree.mutationCounts[known.Name.Directory] > 0 {
		return false, true
	}
	// d_splice_alias fails with ELOOP if the kernel has the directory above its new parent.
	ancestry, isKnown := tree.getAncestryLocked(name.Directory, request.Root)
	if !isKnown || slices.ContainsFunc(append(ancestry, name), func(ancestor client.Name) bool { return ancestor.Directory == directory }) {
		return false, false
	}
	tree.setNameLocked(directory, known, name)
	tree.setUncertainLocked(directory, known, true)
	known.isMoving, known.moverID = true, request.ThreadID
	known.countReply()
	tree.attempts[request.ThreadID] = moveAttempt{directory, now}
	return true, false
}

// JoinMove counts a reply that repeats another thread's unconfirmed move to request.Name, and reports false if there is none.
// A lookup that has waited for that move revalidates its entry under the directory's lock, so it does not show a failure.
// Only a thread's second lookup does.
func (tree *Tree) JoinMove(request MoveRequest) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	known, isKnown := tree.positions.Get(request.Directory)
	if !isKnown || !known.isMoving || known.Name != request.Name {
		return false
	}
	_, hasAttempt := tree.attempts[request.ThreadID]
	move := tree.attempts[known.moverID]
	if hasAttempt || move.directory != request.Directory || time.Since(move.startTime) > tree.timeouts.Retry {
		return false
	}
	known.countReply()
	tree.attempts[request.ThreadID] = moveAttempt{request.Directory, time.Now()}
	return true
}

// CountRevalidation counts a reply that references directory and moves nothing.
func (tree *Tree) CountRevalidation(directory client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Get(directory); isKnown {
		known.countReply()
	}
}

// ListUnconfirmedMoves returns the targets of the unconfirmed moves of directory and of each thread, by directory.
func (tree *Tree) ListUnconfirmedMoves(directory client.Inode) map[client.Inode]client.Name {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	targets := make(map[client.Inode]client.Name)
	addTarget := func(moved client.Inode) {
		if known, isKnown := tree.positions.Peek(moved); isKnown && known.isMoving {
			targets[moved] = known.Name
		}
	}
	addTarget(directory)
	for _, attempt := range tree.attempts {
		addTarget(attempt.directory)
	}
	return targets
}

// IsInMovingDirectory reports whether an ancestor of name has an unconfirmed move.
func (tree *Tree) IsInMovingDirectory(name client.Name) bool {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	for range tree.positions.Len() {
		known, isKnown := tree.positions.Peek(name.Directory)
		if !isKnown || known.isMoving {
			return isKnown
		}
		name = known.Name
	}
	return false
}

// ConfirmMove is called when the kernel has directory at name.
func (tree *Tree) ConfirmMove(directory client.Inode, name client.Name) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Get(directory); isKnown && known.isMoving && known.Name == name {
		tree.setUncertainLocked(directory, known, false)
		known.isMoving = false
		maps.DeleteFunc(tree.attempts, func(_ uint32, attempt moveAttempt) bool { return attempt.directory == directory })
		tree.shared.SetParentHint(uint64(directory), uint64(name.Directory))
	}
}

// CancelMove treats an unconfirmed move of directory as failed. Its caller has no retry left for another one.
func (tree *Tree) CancelMove(directory client.Inode) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	if known, isKnown := tree.positions.Peek(directory); isKnown && known.isMoving {
		known.isMoving, tree.failureTime = false, time.Now()
	}
}
