package dentry

import (
	"slices"
	"time"

	"github.com/kivane/kivo/client"
)

// EvictUnused examines as many of the least recently used records as exceed MaxNodeCount. It keeps those of
// the nodes in use, and those whose names may have a timeout. isInUse is called without a lock.
func (history *NameHistory) EvictUnused(isInUse func(client.Inode) bool) {
	var candidates []client.Inode
	history.mu.Lock()
	if excessCount := history.byInode.Len() - history.options.MaxNodeCount; excessCount > 0 {
		candidates = history.byInode.Keys()[:excessCount]
	}
	history.mu.Unlock()
	maxUseTime := time.Now().Add(-history.options.MaxTimeout - history.options.GracePeriod)
	for _, inode := range candidates {
		history.evictNode(inode, isInUse(inode), maxUseTime)
	}
}

func (history *NameHistory) evictNode(inode client.Inode, isInUse bool, maxUseTime time.Time) {
	history.mu.Lock()
	defer history.mu.Unlock()
	node, isKnown := history.byInode.Peek(inode)
	if !isKnown || node.useTime.After(maxUseTime) {
		return
	}
	expiry := node.getExpiry()
	if len(node.names) > 0 && !isInUse {
		latest := node.names[len(node.names)-1].name
		if sources, hasUnknown := history.getSourcesLocked(latest, false, node); len(sources) == 0 && !hasUnknown {
			node.slot.SettledNameHash.Store(hashName(latest))
		} else if !node.isEvictionDeferred {
			node.isEvictionDeferred, isInUse = true, true
			history.requestProbeLocked(latest.Directory, expiry)
		}
	}
	if isInUse {
		history.byInode.Get(inode)
		return
	}
	history.lostExpiry, history.hasEvictedNames = getLaterTime(history.lostExpiry, expiry), true
	history.byInode.Remove(inode)
}

// getExpiry returns the latest servedName.expiry of all sources.
func (node *nodeNames) getExpiry() time.Time {
	expiry := node.unknownExpiry
	for _, served := range node.names {
		expiry = getLaterTime(expiry, served.expiry)
	}
	return expiry
}

// watchConflictsLocked requests the probes that rule out the names of node as sources for each other, in this daemon and the next.
// A hidden caller that holds the directory's lock cannot make one, and would get an alias, which detaches the mounts on the name.
func (history *NameHistory) watchConflictsLocked(node *nodeNames) {
	expiry := node.getExpiry()
	for _, served := range node.names {
		history.requestProbeLocked(served.name.Directory, expiry)
		if slot := history.slots.byInode[served.name.Directory]; slot != nil {
			slot.HasConflictingNames.Store(true)
		}
	}
}

// probeRange has the first and the last expiry that a directory's probes must follow.
type probeRange struct{ first, last time.Time }

func (history *NameHistory) requestProbeLocked(directory client.Inode, expiry time.Time) {
	if IsAlias(directory) {
		return
	}
	if history.slots.byInode[directory] == nil {
		history.getNodeLocked(directory) // No reply adds the root.
	}
	times, isRequested := history.probeTimes[directory]
	if !isRequested || expiry.Before(times.first) {
		times.first = expiry
	}
	history.probeTimes[directory] = probeRange{times.first, getLaterTime(times.last, expiry)}
}

// HasProbes reports whether TakeDueProbes has a result now or later.
func (history *NameHistory) HasProbes() bool {
	history.mu.Lock()
	defer history.mu.Unlock()
	return len(history.probeTimes) > 0
}

// TakeDueProbes returns the directories in which a probe that begins after now would rule out sources; see NoteProbe.
func (history *NameHistory) TakeDueProbes(now time.Time) (directories []client.Inode) {
	history.mu.Lock()
	defer history.mu.Unlock()
	for directory, times := range history.probeTimes {
		if !times.first.Before(now) {
			continue
		}
		directories = append(directories, directory)
		if history.probeTimes[directory] = (probeRange{times.last, times.last}); times.last.Before(now) {
			delete(history.probeTimes, directory)
		}
	}
	return slices.DeleteFunc(directories, func(directory client.Inode) bool { return history.slots.byInode[directory] == nil })
}

// NoteProbe records that no rename was between its lookups in directory at some instant after startTime.
func (history *NameHistory) NoteProbe(directory client.Inode, startTime time.Time) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if history.slots.byInode[directory] != nil {
		node := history.getNodeLocked(directory)
		node.exclusionTime = getLaterTime(node.exclusionTime, startTime)
	}
}
