package dentry

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// HistoryOptions configures a [NameHistory].
type HistoryOptions struct {
	// MaxNodeCount is the number of records above which EvictUnused removes some. MaxNameCount bounds the names of one.
	MaxNodeCount, MaxNameCount int
	// MaxTimeout bounds an entry timeout. GracePeriod bounds the time by which one can outlast the daemon's record of it.
	MaxTimeout, GracePeriod time.Duration
	// HasHiddenCallers is set if the lookup of any call may have to be taken for that of a rename.
	HasHiddenCallers bool
	IsInKernel       func(client.Inode) bool
}

// servedName is a name that the kernel may have resolved to a node.
type servedName struct {
	name client.Name
	// replyTime is that of the last reply from which a rename can have the name as its source, or zero.
	replyTime time.Time
	// expiry is when the last timeout of the name has surely ended.
	expiry time.Time
}

type nodeNames struct {
	names []servedName // The latest is last.
	// unknownExpiry is servedName.expiry of the sources that are not listed, or zero if there are none.
	unknownExpiry time.Time
	// isEvictionDeferred is set once an eviction has kept the record for a probe.
	isEvictionDeferred bool
	// isComplete is set if the kernel has no entry of the node under a name that is not listed.
	isComplete bool
	slot       *supervisor.NodeSlot
	// exclusionTime precedes the last instant at which no rename was known to be between its lookups in this directory.
	exclusionTime time.Time
	useTime       time.Time
}

func (node *nodeNames) findName(name client.Name) int {
	return slices.IndexFunc(node.names, func(served servedName) bool { return served.name == name })
}

// NameHistory records the names under which a rename may hold each node as its source. Time alone removes none.
// A name is removed by FORGET or by a local mutation. A mutation in its own or the target's
// directory after its timeout rules it out, because a rename holds both locks throughout.
//
// A probe that finds the lock free does the same; see TakeDueProbes.
//
// The names that an eviction or a restart of the daemon has lost are unknown sources, which are ruled out in the same way.
// The latest name of a node is settled if it has no conflict. That is kept as long as the node, so such a loss gives an unchanged name none.
type NameHistory struct {
	options HistoryOptions

	mu    sync.Mutex
	slots nodeSlotTable
	// byInode has no limit of its own; see EvictUnused.
	byInode *simplelru.LRU[client.Inode, *nodeNames]
	byName  map[client.Name]client.Inode
	// hasEvictedNames is set once a limit has removed a name.
	hasEvictedNames bool
	// lostExpiry is the latest servedName.expiry in the evicted records and those of previous daemons.
	lostExpiry time.Time
	// probeTimes holds, by directory, the times after which a probe of its lock would rule out sources.
	probeTimes map[client.Inode]probeRange
}

// NewNameHistory adopts the node slots of previous daemons.
func NewNameHistory(shared *supervisor.HandleTable, options HistoryOptions) *NameHistory {
	history := &NameHistory{
		options: options, slots: adoptNodeSlots(shared), byName: make(map[client.Name]client.Inode), probeTimes: make(map[client.Inode]probeRange),
	}
	history.byInode, _ = simplelru.NewLRU(math.MaxInt, func(inode client.Inode, node *nodeNames) { // Fails only for a size below 1.
		for _, served := range node.names {
			history.unlistNameLocked(served.name, inode)
		}
	})
	if history.lostExpiry = time.Now(); len(history.slots.byInode) > 0 || history.slots.isIncomplete {
		history.lostExpiry = history.lostExpiry.Add(options.MaxTimeout + options.GracePeriod)
	}
	for directory, slot := range history.slots.byInode {
		if slot.HasConflictingNames.Load() {
			history.requestProbeLocked(directory, history.lostExpiry)
		}
	}
	return history
}

func (history *NameHistory) unlistNameLocked(name client.Name, inode client.Inode) {
	if history.byName[name] == inode {
		delete(history.byName, name)
	}
}

func (history *NameHistory) getNodeLocked(inode client.Inode) *nodeNames {
	node, isKnown := history.byInode.Get(inode)
	if !isKnown {
		node = &nodeNames{slot: history.slots.byInode[inode], isComplete: true}
		if node.slot != nil || history.slots.isIncomplete && history.options.IsInKernel(inode) {
			node.unknownExpiry, node.isComplete = history.lostExpiry, false
		}
		if node.slot == nil {
			node.slot = history.slots.addSlot(inode)
		}
		history.byInode.Add(inode, node)
	}
	node.useTime, node.isEvictionDeferred = time.Now(), false
	return node
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

// listNameLocked moves or adds name to the end of node.names.
func (history *NameHistory) listNameLocked(name client.Name, inode client.Inode, node *nodeNames) *servedName {
	served := servedName{name: name}
	if index := node.findName(name); index >= 0 {
		served = node.names[index]
		node.names = slices.Delete(node.names, index, index+1)
	} else if len(node.names) == history.options.MaxNameCount {
		node.unknownExpiry = getLaterTime(node.unknownExpiry, node.names[0].expiry)
		node.isComplete, history.hasEvictedNames = false, true
		history.unlistNameLocked(node.names[0].name, inode)
		node.names = slices.Delete(node.names, 0, 1)
	}
	node.names = append(node.names, served)
	return &node.names[len(node.names)-1]
}

// AddName records that the reply to a lookup or a listing resolves name to entry, with an entry timeout.
func (history *NameHistory) AddName(name client.Name, entry *client.Entry, timeout time.Duration) {
	history.mu.Lock()
	defer history.mu.Unlock()
	node := history.getNodeLocked(entry.Inode)
	served := history.addReferenceLocked(name, entry.Inode, node)
	served.replyTime = node.useTime
	if timeout > 0 {
		timeout += history.options.GracePeriod
	}
	served.expiry = getLaterTime(served.expiry, served.replyTime.Add(timeout))

	sources, hasUnknown := history.getSourcesLocked(name, entry.IsDirectory(), node)
	settledHash := hashName(name)
	if len(sources) > 0 || hasUnknown {
		settledHash = 0
	}
	node.slot.SettledNameHash.Store(settledHash)
	if hasUnknown {
		history.requestProbeLocked(name.Directory, node.unknownExpiry)
	}
	if history.options.HasHiddenCallers && len(node.names) > 1 {
		history.watchConflictsLocked(node)
	}
}

// AddCreatedName records that the reply to a mutation resolves name to inode. It has no timeout, so no rename takes its source from it.
func (history *NameHistory) AddCreatedName(name client.Name, inode client.Inode) {
	history.mu.Lock()
	defer history.mu.Unlock()
	history.addReferenceLocked(name, inode, history.getNodeLocked(inode))
}

func (history *NameHistory) addReferenceLocked(name client.Name, inode client.Inode, node *nodeNames) *servedName {
	node.slot.LookupCount.Add(1)
	history.byName[name] = inode
	return history.listNameLocked(name, inode, node)
}

// AddMovedName records that a rename by this mount has moved an entry of inode to name, without a timeout.
func (history *NameHistory) AddMovedName(name client.Name, inode client.Inode) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if node, isKnown := history.byInode.Peek(inode); isKnown {
		history.listNameLocked(name, inode, node)
		history.byName[name] = inode
	}
}

// ListNames returns names under which the kernel may have entries of inode. isKnown is false if it has forgotten the node.
func (history *NameHistory) ListNames(inode client.Inode) (names []client.Name, isComplete, isKnown bool) {
	history.mu.Lock()
	defer history.mu.Unlock()
	node, hasRecord := history.byInode.Peek(inode)
	if !hasRecord {
		return nil, false, history.slots.isIncomplete || history.slots.byInode[inode] != nil
	}
	for _, served := range node.names {
		names = append(names, served.name)
	}
	return names, node.isComplete, true
}

// HasEvictedNames reports whether the kernel may have an entry from this daemon for a name that GetInode does not resolve.
func (history *NameHistory) HasEvictedNames() bool {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.hasEvictedNames
}

// NoteMutation is called by a request that holds the lock of directory.
func (history *NameHistory) NoteMutation(directory client.Inode) {
	if IsAlias(directory) {
		return
	}
	history.mu.Lock()
	defer history.mu.Unlock()
	history.getNodeLocked(directory).exclusionTime = time.Now()
}

// SettleName records that name resolved to inode, and then no rename to name was in progress, at some time after startTime.
// A later rename cannot take an outdated source from the kernel's cache, because the change has ended its timeout.
func (history *NameHistory) SettleName(name client.Name, inode client.Inode, startTime time.Time) {
	history.mu.Lock()
	defer history.mu.Unlock()
	isLater := func(served servedName) bool { return served.name != name && !served.replyTime.Before(startTime) }
	if node, isKnown := history.byInode.Peek(inode); isKnown && !slices.ContainsFunc(node.names, isLater) {
		node.slot.SettledNameHash.Store(hashName(name))
	}
}

// GetInode returns the inode that name was last resolved to, or 0.
func (history *NameHistory) GetInode(name client.Name) client.Inode {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.byName[name]
}

// GetLatestName returns the last name that was resolved to inode, if it still is.
func (history *NameHistory) GetLatestName(inode client.Inode) (name client.Name, isKnown bool) {
	history.mu.Lock()
	defer history.mu.Unlock()
	if node, hasRecord := history.byInode.Peek(inode); hasRecord && len(node.names) > 0 {
		name = node.names[len(node.names)-1].name
	}
	return name, history.byName[name] == inode
}

// DetachName records that name now resolves to an alias. A rename in progress may still hold its old node.
func (history *NameHistory) DetachName(name client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	delete(history.byName, name)
}

// RemoveName is called when this mount has changed name. It held the directory lock, so no rename from name is in progress.
func (history *NameHistory) RemoveName(name client.Name) {
	history.mu.Lock()
	defer history.mu.Unlock()
	inode := history.byName[name]
	delete(history.byName, name)
	node, isKnown := history.byInode.Peek(inode)
	if !isKnown {
		return
	}
	node.names = slices.DeleteFunc(node.names, func(served servedName) bool { return served.name == name })
}

// GetSources returns the names under which a rename to target, which a lookup
// has resolved to entry, may hold that inode. hasUnknown is set if there may be more.
func (history *NameHistory) GetSources(target client.Name, entry *client.Entry) (sources []client.Name, hasUnknown bool) {
	history.mu.Lock()
	defer history.mu.Unlock()
	return history.getSourcesLocked(target, entry.IsDirectory(), history.getNodeLocked(entry.Inode))
}

func (history *NameHistory) getSourcesLocked(target client.Name, isDirectory bool, node *nodeNames) (sources []client.Name, hasUnknown bool) {
	if node.slot.SettledNameHash.Load() == hashName(target) {
		return nil, false
	}
	wasLockedAfter := func(directory client.Inode, expiry time.Time) bool {
		known, isKnown := history.byInode.Peek(directory)
		return isKnown && expiry.Before(known.exclusionTime)
	}
	for _, served := range node.names {
		// Between two parents, the rename lock keeps the kernel from making source and target one entry of a directory.
		isHarmless := isDirectory && served.name.Directory != target.Directory
		isExcluded := wasLockedAfter(target.Directory, served.expiry) || wasLockedAfter(served.name.Directory, served.expiry)
		if served.name != target && !served.replyTime.IsZero() && !isExcluded && !isHarmless {
			sources = append(sources, served.name)
		}
	}
	return sources, !node.unknownExpiry.IsZero() && !wasLockedAfter(target.Directory, node.unknownExpiry)
}

func (history *NameHistory) ForgetNode(inode client.Inode, lookupCount uint64) {
	history.mu.Lock()
	defer history.mu.Unlock()
	slot := history.slots.byInode[inode]
	if slot == nil {
		return
	}
	remainingCount := slot.LookupCount.Load() - min(lookupCount, slot.LookupCount.Load())
	if slot.LookupCount.Store(remainingCount); remainingCount == 0 && (!history.slots.isIncomplete || !history.options.IsInKernel(inode)) {
		history.byInode.Remove(inode)
		history.slots.freeSlot(slot)
	}
}
