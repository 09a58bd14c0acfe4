package dentry

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// An evicted name becomes unknown, which is a conflict for every target without a later barrier.
const (
	maxHistoryNodeCount = 1 << 17
	maxHistoryNameCount = 8
)

// servedName is a name that the kernel may have resolved to a node.
type servedName struct {
	name client.Name
	// replySequence orders the last reply from which a rename can have the name as its source, or is 0.
	replySequence uint64
	// changeTime is the highest ctime in those replies, in nanoseconds.
	changeTime int64
	// expiry is when the last timeout of the name has surely ended.
	expiry time.Time
}

type nodeNames struct {
	names []servedName // The latest is last.
	// unknownSequence is an upper bound of the replySequence of names that are not listed, or 0.
	unknownSequence uint64
	// isComplete is set if the kernel has no entry of the node under a name that is not listed.
	isComplete bool
	slot       *supervisor.NameSlot
	// mutationTime is when a request last began that held the lock of this directory.
	mutationTime time.Time
}

func (node *nodeNames) findName(name client.Name) int {
	return slices.IndexFunc(node.names, func(served servedName) bool { return served.name == name })
}

// History records the names under which a rename may hold each node as its source. Time alone removes none.
// A name is removed by FORGET or by a local mutation. A barrier rules it out for one target, and
// so does a mutation in its own or the target's directory after its timeout, because a rename holds both locks throughout.
//
// A conflict can cost the target its entry, and so the mounts on it. Barriers therefore last as long as their node.
type History struct {
	isInKernel func(client.Inode) bool
	// gracePeriod bounds the time by which an entry timeout in the kernel can outlast the daemon's record of it.
	gracePeriod time.Duration

	mu       sync.Mutex
	sequence uint64
	slots    nameSlotTable
	byInode  *simplelru.LRU[client.Inode, *nodeNames]
	byName   map[client.Name]client.Inode
}

// NewHistory adopts the name slots of previous daemons.
func NewHistory(shared *supervisor.HandleTable, gracePeriod time.Duration, isInKernel func(client.Inode) bool) *History {
	slots, lastSequence := adoptNameSlots(shared)
	history := &History{slots: slots, isInKernel: isInKernel, gracePeriod: gracePeriod, sequence: max(lastSequence, 1)}
	history.byName = make(map[client.Name]client.Inode)
	history.byInode, _ = simplelru.NewLRU(maxHistoryNodeCount, func(inode client.Inode, node *nodeNames) { // Fails only for a size below 1.
		for _, served := range node.names {
			history.unlistNameLocked(served.name, inode)
		}
	})
	return history
}

// GetLinkStamp returns 0 unless the inode has several names. Every link, unlink and rename advances
// the change time, so two entries with the same stamp were links of the inode at the same time.
func GetLinkStamp(entry *client.Entry) int64 {
	if entry.IsDirectory() || entry.LinkCount <= 1 {
		return 0
	}
	return entry.ChangeTime.UnixNano()
}

func (history *History) unlistNameLocked(name client.Name, inode client.Inode) {
	if history.byName[name] == inode {
		delete(history.byName, name)
	}
}

func (history *History) getNodeLocked(inode client.Inode) *nodeNames {
	node, isKnown := history.byInode.Get(inode)
	if isKnown {
		return node
	}
	slot := history.slots.findSlot(inode, 0)
	isNew := slot == nil
	if isNew {
		if slot = history.slots.addSlot(inode, 0); history.slots.isIncomplete && history.isInKernel(inode) {
			slot.Sequence.Store(1)
		}
	}
	node = &nodeNames{slot: slot, unknownSequence: slot.Sequence.Load(), isComplete: isNew && slot.Sequence.Load() == 0}
	history.byInode.Add(inode, node)
	return node
}

// listNameLocked moves or adds name to the end of node.names.
func (history *History) listNameLocked(name client.Name, inode client.Inode, node *nodeNames) *servedName {
	served := servedName{name: name}
	if index := node.findName(name); index >= 0 {
		served = node.names[index]
		node.names = slices.Delete(node.names, index, index+1)
	} else if len(node.names) == maxHistoryNameCount {
		node.unknownSequence, node.isComplete = max(node.unknownSequence, node.names[0].replySequence), false
		history.unlistNameLocked(node.names[0].name, inode)
		node.names = slices.Delete(node.names, 0, 1)
	}
	node.names = append(node.names, served)
	return &node.names[len(node.names)-1]
}

// AddName records that the reply to a lookup or a listing resolves name to entry, with an entry timeout.
// It returns the sequence of the reply, and the names that had no conflict before it and may be other links.
func (history *History) AddName(name client.Name, entry *client.Entry, timeout time.Duration) (sequence uint64, possibleLinks []client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	inode, stamp := entry.Inode, GetLinkStamp(entry)
	node := history.getNodeLocked(inode)
	sources, hasUnknown := history.getSourcesLocked(name, entry, node)
	if sequence = node.slot.Sequence.Load(); node.slot.LinkStamp.Load() == 0 {
		for _, other := range node.names {
			if stamp != 0 && other.name != name && history.byName[other.name] == inode && history.slots.getBarrier(other.name, inode) >= max(sequence, 1) {
				possibleLinks = append(possibleLinks, other.name)
			}
		}
		history.sequence++
		sequence = history.sequence
	}
	// The slots are valid after each store.
	if len(sources) == 0 && !hasUnknown {
		history.slots.raiseBarrier(name, inode, sequence)
	}
	node.slot.Sequence.Store(sequence)
	node.slot.LinkStamp.Store(stamp)
	history.slots.limitBarriers(inode, int(entry.LinkCount)+maxHistoryNameCount)

	served, expiry := history.addReferenceLocked(name, inode, node), time.Now()
	served.replySequence, served.changeTime = sequence, max(served.changeTime, entry.ChangeTime.UnixNano())
	if timeout > 0 {
		expiry = expiry.Add(timeout + history.gracePeriod)
	}
	if expiry.After(served.expiry) {
		served.expiry = expiry
	}
	return sequence, possibleLinks
}

// AddCreatedName records that the reply to a mutation resolves name to inode. It has no timeout, so no rename takes its source from it.
func (history *History) AddCreatedName(name client.Name, inode client.Inode) {
	history.mu.Lock()
	defer history.mu.Unlock()
	history.addReferenceLocked(name, inode, history.getNodeLocked(inode))
}

func (history *History) addReferenceLocked(name client.Name, inode client.Inode, node *nodeNames) *servedName {
	node.slot.LookupCount.Add(1)
	history.byName[name] = inode
	return history.listNameLocked(name, inode, node)
}

// AddMovedName records that a rename by this mount has moved an entry of inode to name, without a timeout.
func (history *History) AddMovedName(name client.Name, inode client.Inode) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if node, isKnown := history.byInode.Peek(inode); isKnown {
		history.listNameLocked(name, inode, node)
		history.byName[name] = inode
	}
}

// ListNames returns names under which the kernel may have entries of inode. IsKnown is false if it has forgotten the node.
func (history *History) ListNames(inode client.Inode) (names []client.Name, isComplete, isKnown bool) {
	history.mu.Lock()
	defer history.mu.Unlock()
	node, hasRecord := history.byInode.Peek(inode)
	if !hasRecord {
		return nil, false, history.slots.isIncomplete || history.slots.findSlot(inode, 0) != nil
	}
	for _, served := range node.names {
		names = append(names, served.name)
	}
	return names, node.isComplete, true
}

// NoteMutation is called by a request that holds the lock of directory.
func (history *History) NoteMutation(directory client.Inode) {
	history.NoteLockHolder(directory, time.Now())
}

// NoteLockHolder records that at lockTime the lock of directory had a holder other than a rename between its lookups.
func (history *History) NoteLockHolder(directory client.Inode, lockTime time.Time) {
	if IsAlias(directory) {
		return
	}
	history.mu.Lock()
	defer history.mu.Unlock()
	if node := history.getNodeLocked(directory); lockTime.After(node.mutationTime) {
		node.mutationTime = lockTime
	}
}

func (history *History) GetSequence() uint64 {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.sequence
}

// AddBarrier records that name resolved to inode, and no rename to name was in progress, at some time after sequence.
// A later rename cannot take an outdated source from the kernel's cache, because the change has ended its timeout.
func (history *History) AddBarrier(name client.Name, inode client.Inode, sequence uint64) {
	history.mu.Lock()
	defer history.mu.Unlock()
	history.slots.raiseBarrier(name, inode, sequence)
}

// GetInode returns the inode that name was last resolved to, or 0.
func (history *History) GetInode(name client.Name) client.Inode {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.byName[name]
}

// GetLatestName returns the last name that was resolved to inode, if it still is.
func (history *History) GetLatestName(inode client.Inode) (name client.Name, isKnown bool) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if node, hasRecord := history.byInode.Peek(inode); hasRecord && len(node.names) > 0 {
		name = node.names[len(node.names)-1].name
	}
	return name, history.byName[name] == inode
}

// DetachName records that name now resolves to an alias. A rename in progress may still hold its old node.
func (history *History) DetachName(name client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	delete(history.byName, name)
}

// RemoveName is called when this mount has changed name. It held the directory lock, so no rename from name is in progress.
func (history *History) RemoveName(name client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	inode := history.byName[name]
	delete(history.byName, name)
	node, isKnown := history.byInode.Peek(inode)
	if !isKnown {
		return
	}
	node.names = slices.DeleteFunc(node.names, func(served servedName) bool { return served.name == name })
	sequence := node.unknownSequence
	for _, served := range node.names {
		sequence = max(sequence, served.replySequence)
	}
	node.slot.LinkStamp.Store(0)
	node.slot.Sequence.Store(sequence)
}

// GetSources returns the names under which a rename to target, which a lookup
// has resolved to entry, may hold that inode. hasUnknown is set if there may be more.
func (history *History) GetSources(target client.Name, entry *client.Entry) (sources []client.Name, hasUnknown bool) {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.getSourcesLocked(target, entry, history.getNodeLocked(entry.Inode))
}

func (history *History) getSourcesLocked(target client.Name, entry *client.Entry, node *nodeNames) (sources []client.Name, hasUnknown bool) {
	stamp := GetLinkStamp(entry)
	if stamp != node.slot.LinkStamp.Load() {
		// A barrier of target also covers the later replies that share the node's sequence.
		node.slot.LinkStamp.Store(0)
	}
	barrierSequence := history.slots.getBarrier(target, entry.Inode)
	wasLockedAfter := func(directory client.Inode, expiry time.Time) bool {
		known, isKnown := history.byInode.Peek(directory)
		return isKnown && expiry.Before(known.mutationTime)
	}
	for _, served := range node.names {
		// A rename between two links rightly does nothing. Between two parents, the
		// rename lock keeps the kernel from making source and target one entry of a directory.
		isHarmless := stamp != 0 && served.changeTime == stamp || entry.IsDirectory() && served.name.Directory != target.Directory
		isExcluded := wasLockedAfter(target.Directory, served.expiry) || wasLockedAfter(served.name.Directory, served.expiry)
		if served.name != target && served.replySequence > barrierSequence && !isExcluded && !isHarmless {
			sources = append(sources, served.name)
		}
	}
	return sources, node.unknownSequence > barrierSequence
}

func (history *History) ForgetNode(inode client.Inode, lookupCount uint64) {
	history.mu.Lock()
	defer history.mu.Unlock()
	slot := history.slots.findSlot(inode, 0)
	if slot == nil {
		return
	}
	remainingCount := slot.LookupCount.Load() - min(lookupCount, slot.LookupCount.Load())
	if slot.LookupCount.Store(remainingCount); remainingCount == 0 && (!history.slots.isIncomplete || !history.isInKernel(inode)) {
		history.byInode.Remove(inode)
		history.slots.removeNode(inode)
	}
}
