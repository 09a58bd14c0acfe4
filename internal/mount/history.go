package mount

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// maxHistoryNameCount bounds the names of one node. An evicted name or record becomes unknown, which counts as a conflict.
const maxHistoryNameCount = 8

// servedName is a name that the kernel may have resolved to a node.
type servedName struct {
	name client.Name
	// replySequence orders the last reply that resolved the name to the node.
	replySequence uint64
	// expiry is when the last timeout of the name has surely ended.
	expiry time.Time
	// barrierSequence is the last sequence at which no rename to the name is known to have been in progress.
	barrierSequence uint64
}

type nodeNames struct {
	names []servedName // The latest is last.
	// unknownSequence is an upper bound of the replySequence of names that are not listed, or 0.
	unknownSequence uint64
	// inheritedHash is that of a target for which a previous daemon has ruled out all its names, or 0.
	inheritedHash uint64
	slotIndex     int
	// lookupCount is exact unless isInherited is set.
	lookupCount uint64
	isInherited bool
	// mutationTime is when a request last began that held the lock of this directory.
	mutationTime time.Time
}

func (node *nodeNames) findName(name client.Name) int {
	return slices.IndexFunc(node.names, func(served servedName) bool { return served.name == name })
}

// nameHistory records the names under which a rename may hold each node as its source. Time alone removes none.
// A name is removed by FORGET or by a local mutation. A barrier rules it out for one target, and
// so does a mutation in the target's directory after its timeout, because a rename holds that lock throughout.
type nameHistory struct {
	shared     *supervisor.HandleTable
	isInKernel func(client.Inode) bool

	mu       sync.Mutex
	sequence uint64
	// isIncomplete is set if the kernel may hold a node that has no record.
	isIncomplete bool
	byInode      *simplelru.LRU[client.Inode, *nodeNames]
	byName       map[client.Name]client.Inode
	freeIndexes  []int
}

// newNameHistory adopts the name slots of previous daemons.
func newNameHistory(shared *supervisor.HandleTable, isInKernel func(client.Inode) bool) *nameHistory {
	history := &nameHistory{shared: shared, isInKernel: isInKernel, sequence: 1, byName: make(map[client.Name]client.Inode)}
	history.byInode, _ = simplelru.NewLRU(supervisor.MaxNameSlotCount, func(inode client.Inode, node *nodeNames) { // Fails only for a size below 1.
		for _, served := range node.names {
			history.unlistNameLocked(served.name, inode)
		}
		shared.GetNameSlots()[node.slotIndex].Inode.Store(0)
		history.freeIndexes = append(history.freeIndexes, node.slotIndex)
	})
	slots := shared.GetNameSlots()
	history.isIncomplete = len(slots) > 0
	for index := range slots {
		if inode := client.Inode(slots[index].Inode.Load()); inode != 0 {
			history.byInode.Add(inode, &nodeNames{unknownSequence: history.sequence, inheritedHash: slots[index].NameHash.Load(), slotIndex: index, isInherited: true})
		} else {
			history.freeIndexes = append(history.freeIndexes, index)
		}
	}
	return history
}

// hashName is nonzero, and equal in all daemons.
func hashName(name client.Name) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(name.Directory)), name.Name...))
	return max(hash.Sum64(), 1)
}

func (history *nameHistory) unlistNameLocked(name client.Name, inode client.Inode) {
	if history.byName[name] == inode {
		delete(history.byName, name)
	}
}

func (history *nameHistory) getNodeLocked(inode client.Inode) *nodeNames {
	node, isKnown := history.byInode.Get(inode)
	if isKnown {
		return node
	}
	node = &nodeNames{}
	if history.isIncomplete && history.isInKernel(inode) {
		node.unknownSequence, node.isInherited = history.sequence, true
	}
	if history.byInode.Len() == supervisor.MaxNameSlotCount {
		history.byInode.RemoveOldest()
		history.isIncomplete = true
	}
	node.slotIndex, _ = allocateIndex(&history.freeIndexes, history.shared.AddNameSlot) // Each slot in use has a record.
	slot := &history.shared.GetNameSlots()[node.slotIndex]
	slot.NameHash.Store(0)
	slot.Inode.Store(uint64(inode))
	history.byInode.Add(inode, node)
	return node
}

// listNameLocked moves or adds name to the end of node.names.
func (history *nameHistory) listNameLocked(name client.Name, inode client.Inode, node *nodeNames) *servedName {
	served := servedName{name: name}
	if index := node.findName(name); index >= 0 {
		served = node.names[index]
		node.names = slices.Delete(node.names, index, index+1)
	} else if len(node.names) == maxHistoryNameCount {
		node.unknownSequence, node.inheritedHash = max(node.unknownSequence, node.names[0].replySequence), 0
		history.unlistNameLocked(node.names[0].name, inode)
		node.names = slices.Delete(node.names, 0, 1)
	}
	node.names = append(node.names, served)
	return &node.names[len(node.names)-1]
}

// addName records that a reply resolves name to inode, with an entry timeout.
func (history *nameHistory) addName(name client.Name, inode client.Inode, timeout time.Duration) {
	history.mu.Lock()
	defer history.mu.Unlock()
	node := history.getNodeLocked(inode)
	node.lookupCount++
	history.sequence++
	served, expiry := history.listNameLocked(name, inode, node), time.Now()
	served.replySequence = history.sequence
	if timeout > 0 {
		expiry = expiry.Add(timeout + retentionTime)
	}
	if expiry.After(served.expiry) {
		served.expiry = expiry
	}
	history.byName[name] = inode
	var hash uint64
	if sources, hasUnknown := history.getSourcesLocked(name, node); len(sources) == 0 && !hasUnknown {
		hash = hashName(name)
	}
	history.shared.GetNameSlots()[node.slotIndex].NameHash.Store(hash)
}

// noteMutation is called by a request that holds the lock of directory.
func (history *nameHistory) noteMutation(directory client.Inode) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if !isAlias(directory) {
		history.getNodeLocked(directory).mutationTime = time.Now()
	}
}

func (history *nameHistory) getSequence() uint64 {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.sequence
}

// addBarrier records that name resolved to inode, and no rename to name was in progress, at some time after sequence.
// A later rename cannot take an outdated source from the kernel's cache, because the change has ended its timeout.
func (history *nameHistory) addBarrier(name client.Name, inode client.Inode, sequence uint64) {
	history.mu.Lock()
	defer history.mu.Unlock()
	served := history.listNameLocked(name, inode, history.getNodeLocked(inode))
	served.barrierSequence = max(served.barrierSequence, sequence)
}

// getInode returns the inode that name was last resolved to, or 0.
func (history *nameHistory) getInode(name client.Name) client.Inode {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.byName[name]
}

// getLatestName returns the last name that was resolved to inode, if it still is.
func (history *nameHistory) getLatestName(inode client.Inode) (name client.Name, isKnown bool) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if node, hasRecord := history.byInode.Peek(inode); hasRecord && len(node.names) > 0 {
		name = node.names[len(node.names)-1].name
	}
	return name, history.byName[name] == inode
}

// detachName records that name now resolves to an alias. A rename in progress may still hold its old node.
func (history *nameHistory) detachName(name client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	delete(history.byName, name)
}

// removeName is called when this mount has changed name. It held the directory lock, so no rename from name is in progress.
func (history *nameHistory) removeName(name client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if node, isKnown := history.byInode.Peek(history.byName[name]); isKnown {
		node.names = slices.DeleteFunc(node.names, func(served servedName) bool { return served.name == name })
	}
	delete(history.byName, name)
}

// getSources returns the names under which a rename to target may hold inode. hasUnknown is set if there may be more.
func (history *nameHistory) getSources(target client.Name, inode client.Inode) (sources []client.Name, hasUnknown bool) {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.getSourcesLocked(target, history.getNodeLocked(inode))
}

func (history *nameHistory) getSourcesLocked(target client.Name, node *nodeNames) (sources []client.Name, hasUnknown bool) {
	var barrierSequence uint64
	if index := node.findName(target); index >= 0 {
		barrierSequence = node.names[index].barrierSequence
	}
	var mutationTime time.Time
	if directory, isKnown := history.byInode.Peek(target.Directory); isKnown {
		mutationTime = directory.mutationTime
	}
	for _, served := range node.names {
		if served.name != target && served.replySequence > barrierSequence && !served.expiry.Before(mutationTime) {
			sources = append(sources, served.name)
		}
	}
	return sources, node.unknownSequence > barrierSequence && node.inheritedHash != hashName(target)
}

func (history *nameHistory) forgetNode(inode client.Inode, lookupCount uint64) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if node, isKnown := history.byInode.Peek(inode); isKnown {
		if node.lookupCount -= min(lookupCount, node.lookupCount); node.lookupCount == 0 && (!node.isInherited || !history.isInKernel(inode)) {
			history.byInode.Remove(inode)
		}
	}
}
