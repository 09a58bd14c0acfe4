package mount

import (
	"math/rand/v2"
	"sync"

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
	// name is set if lookups of it keep returning this alias.
	name client.Name
}

// aliasTable holds the aliases that the kernel has not forgotten, and mirrors them in the supervisor's table.
type aliasTable struct {
	shared *supervisor.HandleTable

	mu sync.Mutex
	// last starts at random, so that aliases differ from those of previous daemons.
	last        client.Inode
	aliases     map[client.Inode]*alias
	byName      map[client.Name]client.Inode
	freeIndexes []int
}

// newAliasTable adopts the aliases of previous daemons. They are not handed out again, so their first FORGET is their last.
func newAliasTable(shared *supervisor.HandleTable) *aliasTable {
	table := &aliasTable{
		shared:  shared,
		last:    aliasBit | client.Inode(rand.Uint64()>>2),
		aliases: make(map[client.Inode]*alias),
		byName:  make(map[client.Name]client.Inode),
	}
	slots := shared.GetAliasSlots()
	for index := range slots {
		if identity := client.Inode(slots[index].NodeID.Load()); identity != 0 {
			table.aliases[identity] = &alias{inode: client.Inode(slots[index].Inode.Load()), lookupCount: 1, slotIndex: index}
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

// addAlias returns a new identity with one kernel reference. If name is set, reuseAlias finds it.
// It fails with ENFILE if the kernel holds supervisor.MaxAliasCount aliases.
func (table *aliasTable) addAlias(inode client.Inode, name client.Name) (client.Inode, error) {
	table.mu.Lock()
	defer table.mu.Unlock()
	index, err := allocateIndex(&table.freeIndexes, table.shared.AddAliasSlot)
	if err != nil {
		return 0, err
	}
	table.last++
	table.aliases[table.last] = &alias{inode: inode, lookupCount: 1, slotIndex: index, name: name}
	if name != (client.Name{}) {
		table.byName[name] = table.last
	}
	slot := &table.shared.GetAliasSlots()[index]
	slot.Inode.Store(uint64(inode))
	slot.NodeID.Store(uint64(table.last))
	return table.last, nil
}

// reuseAlias adds a kernel reference to the alias of inode at name. It returns 0 if there is none.
func (table *aliasTable) reuseAlias(inode client.Inode, name client.Name) client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	identity := table.byName[name]
	if alias := table.aliases[identity]; alias != nil && alias.inode == inode {
		alias.lookupCount++
		return identity
	}
	delete(table.byName, name)
	return 0
}

// findAlias returns the alias that lookups of name return, or 0.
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
		alias.name, table.byName[name] = name, identity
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
		table.shared.GetAliasSlots()[alias.slotIndex].NodeID.Store(0)
		table.freeIndexes = append(table.freeIndexes, alias.slotIndex)
	}
}
