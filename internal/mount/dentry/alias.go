package dentry

import (
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kivane/kivo/client"
	"github.com/kivane/kivo/internal/mount/supervisor"
)

// aliasBit, which no inode number has, marks an additional node ID of an inode; see the mount's chooseIdentity.
// The kernel gets no timeouts for an alias or the names in it, so no invalidation has to reach it.
const aliasBit client.Inode = 1 << 63

// IsAlias reports whether identity is an additional node ID instead of an inode number.
func IsAlias(identity client.Inode) bool { return identity&aliasBit != 0 }

// Alias describes an additional node of an inode.
type Alias struct {
	Inode       client.Inode
	lookupCount uint64
	slotIndex   int
	Name        client.Name
	// IsSingleUse is set if only one lookup returns the alias. Otherwise all lookups of name do.
	IsSingleUse bool
	FileType    uint32
	// LookupTime is the start of the lookup if its call is unknown, until a request shows that it was no rename.
	LookupTime time.Time
}

// AliasTable holds the aliases that the kernel has not forgotten, and mirrors them in the supervisor's table.
type AliasTable struct {
	shared *supervisor.HandleTable

	mu sync.Mutex
	// last starts at random, so that aliases differ from those of previous daemons.
	last    client.Inode
	aliases map[client.Inode]*Alias
	byName  map[client.Name]client.Inode
	// byDirectory lists the aliases of each directory that this daemon has added.
	byDirectory map[client.Inode][]client.Inode
	freeIndexes []int
}

// NewAliasTable adopts the aliases of previous daemons. They are not handed out again, so their first FORGET is their last.
func NewAliasTable(shared *supervisor.HandleTable) *AliasTable {
	table := &AliasTable{
		shared:  shared,
		last:    aliasBit | client.Inode(rand.Uint64()>>2),
		aliases: make(map[client.Inode]*Alias),
		byName:  make(map[client.Name]client.Inode),

		byDirectory: make(map[client.Inode][]client.Inode),
	}
	slots := shared.GetAliasSlots()
	for index := range slots {
		if identity := client.Inode(slots[index].NodeID.Load()); identity != 0 {
			table.aliases[identity] = &Alias{Inode: client.Inode(slots[index].Inode.Load()), FileType: slots[index].FileType.Load(), lookupCount: 1, slotIndex: index}
		} else {
			table.freeIndexes = append(table.freeIndexes, index)
		}
	}
	return table
}

// GetInode returns the inode behind an identity that the kernel holds.
func (table *AliasTable) GetInode(identity client.Inode) client.Inode {
	if !IsAlias(identity) {
		return identity
	}
	table.mu.Lock()
	defer table.mu.Unlock()
	if alias := table.aliases[identity]; alias != nil {
		return alias.Inode
	}
	return 0
}

// AddAlias returns a new identity with one kernel reference.
// It fails with ENFILE if the kernel holds supervisor.MaxAliasCount aliases.
func (table *AliasTable) AddAlias(added Alias) (client.Inode, error) {
	table.mu.Lock()
	defer table.mu.Unlock()
	index, err := supervisor.AllocateIndex(&table.freeIndexes, table.shared.AddAliasSlot)
	if err != nil {
		return 0, err
	}
	table.last++
	added.lookupCount, added.slotIndex = 1, index
	table.aliases[table.last] = &added
	table.byName[added.Name] = table.last
	if added.FileType == syscall.S_IFDIR {
		table.byDirectory[added.Inode] = append(table.byDirectory[added.Inode], table.last)
	}
	slot := &table.shared.GetAliasSlots()[index]
	slot.Inode.Store(uint64(added.Inode))
	slot.FileType.Store(added.FileType)
	slot.NodeID.Store(uint64(table.last))
	return table.last, nil
}

// ReuseAlias adds a kernel reference to the alias of inode at name. It returns 0 if there is none.
func (table *AliasTable) ReuseAlias(inode client.Inode, name client.Name) client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	identity := table.byName[name]
	if alias := table.aliases[identity]; alias != nil && alias.Inode == inode && !alias.IsSingleUse {
		alias.lookupCount++
		return identity
	}
	delete(table.byName, name)
	return 0
}

// FindReusedInode returns the inode of the alias that all lookups of name return, or 0.
func (table *AliasTable) FindReusedInode(name client.Name) client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	if alias := table.aliases[table.byName[name]]; alias != nil && !alias.IsSingleUse {
		return alias.Inode
	}
	return 0
}

func (table *AliasTable) ListAliases(directory client.Inode) []client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	return slices.Clone(table.byDirectory[directory])
}

// GetName returns the position of an alias in the kernel, or the zero name if that is unknown.
func (table *AliasTable) GetName(identity client.Inode) client.Name {
	table.mu.Lock()
	defer table.mu.Unlock()
	if alias := table.aliases[identity]; alias != nil {
		return alias.Name
	}
	return client.Name{}
}

// TakeLookupTime returns an alias, and clears its LookupTime.
func (table *AliasTable) TakeLookupTime(identity client.Inode) (taken Alias) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if known := table.aliases[identity]; known != nil {
		taken, known.LookupTime = *known, time.Time{}
	}
	return taken
}

func (table *AliasTable) IsEmpty() bool {
	table.mu.Lock()
	defer table.mu.Unlock()
	return len(table.aliases) == 0
}

// RetireAlias keeps later lookups from returning identity. It ignores an unknown one.
func (table *AliasTable) RetireAlias(identity client.Inode) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if table.aliases[identity] != nil {
		table.unlistAliasLocked(identity)
	}
}

// UnlistName records that name no longer resolves to an alias.
func (table *AliasTable) UnlistName(name client.Name) {
	table.mu.Lock()
	defer table.mu.Unlock()
	delete(table.byName, name)
}

// FindAlias returns the last alias that a lookup of name has returned, or 0.
func (table *AliasTable) FindAlias(name client.Name) client.Inode {
	table.mu.Lock()
	defer table.mu.Unlock()
	return table.byName[name]
}

// MoveAlias follows a rename by this mount. It ignores an unknown identity.
func (table *AliasTable) MoveAlias(identity client.Inode, name client.Name) {
	table.mu.Lock()
	defer table.mu.Unlock()
	if alias := table.aliases[identity]; alias != nil {
		table.unlistAliasLocked(identity)
		alias.Name, alias.LookupTime, table.byName[name] = name, time.Time{}, identity
	}
}

func (table *AliasTable) unlistAliasLocked(identity client.Inode) {
	if name := table.aliases[identity].Name; table.byName[name] == identity {
		delete(table.byName, name)
	}
}

func (table *AliasTable) ForgetAlias(identity client.Inode, lookupCount uint64) {
	table.mu.Lock()
	defer table.mu.Unlock()
	alias := table.aliases[identity]
	if alias == nil {
		return
	}
	if alias.lookupCount -= min(lookupCount, alias.lookupCount); alias.lookupCount == 0 {
		table.unlistAliasLocked(identity)
		delete(table.aliases, identity)
		if others := slices.DeleteFunc(table.byDirectory[alias.Inode], func(listed client.Inode) bool { return listed == identity }); len(others) > 0 {
			table.byDirectory[alias.Inode] = others
		} else {
			delete(table.byDirectory, alias.Inode)
		}
		table.shared.GetAliasSlots()[alias.slotIndex].NodeID.Store(0)
		table.freeIndexes = append(table.freeIndexes, alias.slotIndex)
	}
}
