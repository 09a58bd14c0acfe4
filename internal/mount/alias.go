package mount

import (
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// aliasBit, which no inode number has, marks an additional node ID of an inode; see [handler.chooseIdentity].
// The kernel gets no timeouts for an alias or the names in it, so no invalidation has to reach it.
const aliasBit client.Inode = 1 << 63

func isAlias(identity client.Inode) bool { return identity&aliasBit != 0 }

type alias struct {
	inode       client.Inode
	lookupCount uint64
	slotIndex   int
	name        client.Name
	// isSingleUse is set if only one lookup returns the alias. Otherwise all lookups of name do.
	isSingleUse bool
	fileType    uint32
	// barrierSequence is that of the lookup of an invisible caller, until a request shows that it was no rename.
	barrierSequence uint64
	// lookupTime is a time during that lookup. The kernel keeps a new node only from a lookup that holds the directory's lock.
	lookupTime time.Time
}

// aliasTable holds the aliases that the kernel has not forgotten, and mirrors them in the supervisor's table.
type aliasTable struct {
	shared *supervisor.HandleTable

	mu sync.Mutex
	// last starts at random, so that aliases differ from those of previous daemons.
	last    client.Inode
	aliases map[client.Inode]*alias
	byName  map[client.Name]client.Inode
	// byDirectory lists the aliases of each directory that this daemon has added.
	byDirectory map[client.Inode][]client.Inode
	freeIndexes []int
}

// newAliasTable adopts the aliases of previous daemons. They are not handed out again, so their first FORGET is their last.
func newAliasTable(shared *supervisor.HandleTable) *aliasTable {
	table := &aliasTable{
		shared:  shared,
		last:    aliasBit | client.Inode(rand.Uint64()>>2),
		aliases: make(map[client.Inode]*alias),
		byName:  make(map[client.Name]client.Inode),

		byDirectory: make(map[client.Inode][]client.Inode),
	}
	slots := shared.GetAliasSlots()
	for index := range slots {
		if identity := client.Inode(slots[index].NodeID.Load()); identity != 0 {
			table.aliases[identity] = &alias{inode: client.Inode(slots[index].Inode.Load()), fileType: slots[index].FileType.Load(), lookupCount: 1, slotIndex: index}
		} else {
			table.freeIndexes = append(table.freeIndexes, index)
		}
	}
	return table
}

// getInode returns the inode behind an identity that the kernel holds.
func (table *aliasTable) getInode(identity client.Inode) client.Inode {
	if !isAlias(identity) {
		return identity
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	if alias := table.aliases[identity]; alias != nil {
		return alias.inode
	}
	return 0
}

// addAlias returns a new identity with one kernel reference.
// It fails with ENFILE if the kernel holds supervisor.MaxAliasCount aliases.
func (table *aliasTable) addAlias(added alias) (client.Inode, error) {
	table.mu.Lock()
	defer table.mu.Unlock()
	index, err := allocateIndex(&table.freeIndexes, table.shared.AddAliasSlot)
	if err != nil {
		return 0, err
	}
	table.last++
	added.lookupCount, added.slotIndex = 1, index
	table.aliases[table.last] = &added
	table.byName[added.name] = table.last
	if added.fileType == syscall.S_IFDIR {
		table.byDirectory[added.inode] = append(table.byDirectory[added.inode], table.last)
	}
	slot := &table.shared.GetAliasSlots()[index]
	slot.Inode.Store(uint64(added.inode))
	slot.FileType.Store(added.fileType)
	slot.NodeID.Store(uint64(table.last))
	return table.last, nil
}

// reuseAlias adds a kernel reference to the alias of inode at name. It returns 0 if there is none.
func (table *aliasTable) reuseAlias(inode client.Inode, name client.Name) client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	identity := table.byName[name]
	if alias := table.aliases[identity]; alias != nil && alias.inode == inode && !alias.isSingleUse {
		alias.lookupCount++
		return identity
	}
	delete(table.byName, name)
	return 0
}

// findReusedInode returns the inode of the alias that all lookups of name return, or 0.
func (table *aliasTable) findReusedInode(name client.Name) client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	if alias := table.aliases[table.byName[name]]; alias != nil && !alias.isSingleUse {
		return alias.inode
	}
	return 0
}

func (table *aliasTable) listAliases(directory client.Inode) []client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	return slices.Clone(table.byDirectory[directory])
}

// getName returns the position of an alias in the kernel, or the zero name if that is unknown.
func (table *aliasTable) getName(identity client.Inode) client.Name {
	table.mu.Lock()
	defer table.mu.Unlock()
	if alias := table.aliases[identity]; alias != nil {
		return alias.name
	}
	return client.Name{}
}

// takeBarrier returns an alias, and clears its barrierSequence.
func (table *aliasTable) takeBarrier(identity client.Inode) (taken alias) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if known := table.aliases[identity]; known != nil {
		taken, known.barrierSequence = *known, 0
	}
	return taken
}

func (table *aliasTable) isEmpty() bool {
	table.mu.Lock()
	defer table.mu.Unlock()
	return len(table.aliases) == 0
}

// retireAlias keeps later lookups from returning identity. It ignores an unknown one.
func (table *aliasTable) retireAlias(identity client.Inode) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.aliases[identity] != nil {
		table.unlistAliasLocked(identity)
	}
}

// unlistName records that name no longer resolves to an alias.
func (table *aliasTable) unlistName(name client.Name) {
	table.mu.Lock()
	defer table.mu.Unlock()
	delete(table.byName, name)
}

// findAlias returns the last alias that a lookup of name has returned, or 0.
func (table *aliasTable) findAlias(name client.Name) client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	return table.byName[name]
}

// moveAlias follows a rename by this mount. It ignores an unknown identity.
func (table *aliasTable) moveAlias(identity client.Inode, name client.Name) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if alias := table.aliases[identity]; alias != nil {
		table.unlistAliasLocked(identity)
		alias.name, alias.barrierSequence, table.byName[name] = name, 0, identity
	}
}

func (table *aliasTable) unlistAliasLocked(identity client.Inode) {
	if name := table.aliases[identity].name; table.byName[name] == identity {
		delete(table.byName, name)
	}
}

func (table *aliasTable) forgetAlias(identity client.Inode, lookupCount uint64) {
	table.mu.Lock()
	defer table.mu.Unlock()
	alias := table.aliases[identity]
	if alias == nil {
		return
	}
	if alias.lookupCount -= min(lookupCount, alias.lookupCount); alias.lookupCount == 0 {
		table.unlistAliasLocked(identity)
		delete(table.aliases, identity)
		if others := slices.DeleteFunc(table.byDirectory[alias.inode], func(listed client.Inode) bool { return listed == identity }); len(others) > 0 {
			table.byDirectory[alias.inode] = others
		} else {
			delete(table.byDirectory, alias.inode)
		}
		table.shared.GetAliasSlots()[alias.slotIndex].NodeID.Store(0)
		table.freeIndexes = append(table.freeIndexes, alias.slotIndex)
	}
}
