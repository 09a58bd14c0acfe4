package compare

import (
	"slices"

	"golang.org/x/sys/unix"
)

// inode is an inode number of the local directory.
type inode uint64

// change is a successful step that a mount may still hold in its buffer.
type change struct {
	step
	inode inode
	// index is the number of steps that ran before it.
	index    int
	isAppend bool
}

func (c change) changesContent() bool {
	return c.kind.isAnyOf(callOpen, callWrite, callPwrite, callTruncate, callFtruncate, callFallocate)
}

// unsavedChanges tracks which changes the promises do not yet make visible to other mounts.
type unsavedChanges struct {
	changes   []change
	stepCount int
	// opens has the step that opened each descriptor.
	opens map[int]change
	// exclusiveHolders has the descriptor that holds LOCK_EX on each inode, and lastUnlocks the step that last released it.
	exclusiveHolders map[inode]int
	lastUnlocks      map[inode]change
}

func newUnsavedChanges() *unsavedChanges {
	return &unsavedChanges{
		opens: make(map[int]change), exclusiveHolders: make(map[inode]int), lastUnlocks: make(map[inode]change),
	}
}

func (u *unsavedChanges) isAppend(s step) bool {
	return s.kind.isAnyOf(callWrite, callPwrite) && u.opens[s.descriptor].flags&unix.O_APPEND != 0
}

func (u *unsavedChanges) markSaved(isSaved func(change) bool) {
	u.changes = slices.DeleteFunc(u.changes, isSaved)
}

// recordStep notes a successful step on target. isCreate reports that it was an open that created target.
func (u *unsavedChanges) recordStep(s step, target inode, isCreate bool) {
	u.stepCount++
	next := change{step: s, inode: target, index: u.stepCount, isAppend: u.isAppend(s)}
	switch s.kind {
	case callOpen:
		u.opens[s.descriptor] = next
		if !isCreate && s.flags&unix.O_TRUNC != 0 {
			u.changes = append(u.changes, next)
		}
	case callWrite, callPwrite:
		if u.opens[s.descriptor].flags&unix.O_DSYNC == 0 {
			u.changes = append(u.changes, next)
		}
	case callFtruncate, callFallocate, callFchmod, callFchown, callFutimens, callFsetxattr:
		u.changes = append(u.changes, next)
	case callFsync:
		u.markSaved(func(c change) bool { return c.mount == s.mount && c.inode == target })
	case callClose:
		u.markSaved(func(c change) bool { return c.descriptor == s.descriptor })
		u.recordUnlock(next)
	case callFlock:
		u.recordFlock(next)
	}
}

func (u *unsavedChanges) recordUnlock(unlock change) {
	if u.exclusiveHolders[unlock.inode] == unlock.descriptor {
		delete(u.exclusiveHolders, unlock.inode)
		u.lastUnlocks[unlock.inode] = unlock
	}
}

// recordFlock applies promise 8: the next holder sees what the last one wrote before unlocking, in any file.
func (u *unsavedChanges) recordFlock(lock change) {
	u.recordUnlock(lock)
	if lock.flags == unix.LOCK_EX {
		u.exclusiveHolders[lock.inode] = lock.descriptor
	}
	if unlock := u.lastUnlocks[lock.inode]; lock.flags != unix.LOCK_UN && unlock.mount != lock.mount {
		u.markSaved(func(c change) bool { return c.mount == unlock.mount && c.index < unlock.index })
	}
}

// listForeign returns the changes of inodes that mounts other than mount have not saved.
func (u *unsavedChanges) listForeign(mount int, inodes ...inode) []change {
	return slices.DeleteFunc(slices.Clone(u.changes), func(c change) bool { return c.mount == mount || !slices.Contains(inodes, c.inode) })
}

// isResultUnspecified reports whether s observes a change of target that may or may not be visible to it.
func (u *unsavedChanges) isResultUnspecified(s step, target inode) bool {
	return slices.ContainsFunc(u.listForeign(s.mount, target), func(c change) bool {
		switch s.kind {
		case callStat, callFstat:
			return c.kind != callFsetxattr
		case callPread, callReadFile:
			return c.changesContent()
		default:
			return s.kind == callGetxattrs && c.kind == callFsetxattr
		}
	})
}

// findBlocker returns a change that must be saved before s, because the promises otherwise leave the effect of s open.
// inodes are those that s names.
func (u *unsavedChanges) findBlocker(s step, inodes []inode) (blocker change, isFound bool) {
	for _, c := range u.listForeign(s.mount, inodes...) {
		switch {
		case c.kind.isAnyOf(callFchmod, callFchown):
			isFound = s.user != 0 && (s.path != "" || s.kind.isAnyOf(callFchmod, callFchown, callFutimens, callFsetxattr))
		case c.kind == callFsetxattr:
			isFound = s.kind == callRemovexattr || s.kind.isAnyOf(callSetxattr, callFsetxattr) && s.flags != 0
		case c.isAppend:
			// Unsaved appends of two mounts land in either order, which gives one content only if both are uniform.
			isFound = u.isAppend(s) && (s.value != 0 || c.value != 0)
		}
		if isFound {
			return c, true
		}
	}
	return change{}, false
}
