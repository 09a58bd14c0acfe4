package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// ClientTerm is the longest client lease. With its margin, a client that never
	// answers a recall delays a writer by less than volume.LeaseTerm.
	ClientTerm = volume.LeaseTerm - 2*volume.LeaseMargin
	// MaxHolderKeyCount bounds the subleases of one client in one shard. These limits exclude pinned subleases.
	MaxHolderKeyCount = 32 << 10
	// MaxSubleaseCount bounds the subleases of all clients in one shard, and MaxKeyCount their distinct keys.
	MaxSubleaseCount = 4 << 20
	MaxKeyCount      = 128 << 10
	// maxHolderRecallCount is the number of unacknowledged recalls at which a client is granted nothing.
	maxHolderRecallCount = 4096
	evictionBatchSize    = 256
)

// Client is the connection through which a Holder is reached.
type Client interface {
	GetSession() volume.SessionID
	// NextID returns a number that increases over the life of the connection.
	NextID() uint64
	// Invalidate sends recall to the client, after everything sent before. It must not block.
	Invalidate(recall *Recall)
}

// Holder is one client's subleases in one shard.
type Holder struct {
	client Client
	id     holderID
	// session is that of client, whose method would read two more objects.
	session volume.SessionID
	term
	// grants contains no pointers, so the collector skips the millions that many clients of one tree hold.
	grants map[slotIndex]GrantID
	// pins holds the pinned subleases, which are not in grants. pinIndexes finds them by Pin.ID.
	// Both are nil until the first pin, so that a search of them reads no further memory.
	pins       map[slotIndex]Pin
	pinIndexes map[uint64]slotIndex
	recalls    map[uint64]*Recall
	// recallOrder lists the recalls from the oldest outstanding one on.
	recallOrder []*Recall
	// pendingKeys collects the keys of the current call of Subleases.Recall, and is otherwise nil.
	pendingKeys []volume.Key
	// isDisconnected means that no acknowledgement or renewal can arrive any more.
	isDisconnected bool
	// isWatched means that the holder is in Subleases.watched.
	isWatched bool
}

// NewHolder returns a holder with no subleases, which can be renewed at once. Connect adds it to a table.
func NewHolder(client Client) *Holder {
	return &Holder{client: client, session: client.GetSession(), term: term{epoch: client.NextID()}, grants: map[slotIndex]GrantID{}, recalls: map[uint64]*Recall{}}
}

func (holder *Holder) getGrant(index slotIndex) GrantID {
	if grant := holder.grants[index]; grant != 0 {
		return grant
	}
	return holder.pins[index].grant
}

// GrantID distinguishes a sublease from an earlier, recalled one of the same key. 0 is no sublease.
type GrantID uint64

// holderID names a Holder. It is not reused while the holder exists.
type holderID uint32

// Subleases is the table of what one replica has leased to its clients. It is
// not replicated: it ends with the replica's generation.
type Subleases struct {
	holders    map[holderID]*Holder
	lastHolder holderID
	// watched contains the holders that Expire can affect, so that a tick costs nothing for an idle client.
	watched   []*Holder
	keys      keyTable
	count     int
	lastGrant GrantID
	// pinCount is the part of count that is pinned, and pinnedKeyCount the number of their distinct keys.
	pinCount, pinnedKeyCount int
	// newPinnedKeys holds the pinned keys that TakeNewPinnedKeys has not returned.
	newPinnedKeys map[slotIndex]struct{}
	// recallsByKey and recallsByIndex contain the outstanding recalls.
	recallsByKey   KeyMap[[]*Recall]
	recallsByIndex map[uint64][]*Recall
	// finishedIndexes is the next result of TakeFinishedIndexes.
	finishedIndexes []uint64
}

// NewSubleases returns an empty table.
func NewSubleases() *Subleases {
	return &Subleases{
		holders:        map[holderID]*Holder{},
		keys:           newKeyTable(),
		newPinnedKeys:  map[slotIndex]struct{}{},
		recallsByIndex: map[uint64][]*Recall{},
	}
}

// Count returns the number of subleases.
func (table *Subleases) Count() int { return table.count }

// IsLeased reports whether any client has a sublease of key.
func (table *Subleases) IsLeased(key volume.Key) bool { return table.keys.byKey.Get(key) != 0 }

// GetGrant returns the current sublease of key that holder has.
func (table *Subleases) GetGrant(holder *Holder, key volume.Key) GrantID {
	if index := table.keys.byKey.Get(key); index != 0 {
		return holder.getGrant(index)
	}
	return 0
}

// SetReleasedValue remembers a value of key that its holders may use, if it has any. Whatever
// changes the key or ends the region's hold on it recalls all of them, and the value is then forgotten.
func (table *Subleases) SetReleasedValue(key volume.Key, value uint64) {
	if index := table.keys.byKey.Get(key); index != 0 {
		table.keys.slots[index].releasedValue = value
	}
}

// GetReleasedValue returns the value that SetReleasedValue remembered, or 0, and the scope of key.
func (table *Subleases) GetReleasedValue(key volume.Key) (value uint64, scope volume.InodeID) {
	entry := &table.keys.slots[table.keys.byKey.Get(key)]
	return entry.releasedValue, entry.list.scope
}

// Connect adds a new holder.
func (table *Subleases) Connect(holder *Holder) {
	for table.lastHolder++; table.holders[table.lastHolder] != nil; {
		table.lastHolder++
	}
	holder.id, table.holders[table.lastHolder] = table.lastHolder, holder
}

// Disconnect ends the renewals of holder. Its subleases stay until its lease runs
// out, because its kernel may still serve them, unless the client has returned them.
func (table *Subleases) Disconnect(holder *Holder, isReturned bool) {
	holder.isDisconnected = true
	table.watchHolder(holder)
	if isReturned {
		table.reset(holder)
	}
}

// Grant subleases key to holder, or returns 0. scope is the
// key's directory, or the parent of its inode.
func (table *Subleases) Grant(holder *Holder, key volume.Key, scope volume.InodeID, now time.Time) GrantID {
	if holder.isDisconnected || len(holder.recalls) >= maxHolderRecallCount {
		return 0
	}
	if grant := table.GetGrant(holder, key); grant != 0 {
		return grant
	}
	if len(holder.grants) >= MaxHolderKeyCount {
		table.evict(holder, now)
	} else if table.count-table.pinCount >= MaxSubleaseCount || table.keys.byKey.Len()-table.pinnedKeyCount >= MaxKeyCount {
		isEvictable := func(id holderID, index slotIndex) bool { return table.holders[id].grants[index] != 0 }
		table.evict(table.holders[table.keys.sampleHolder(isEvictable)], now)
	}
	return table.add(holder, key, scope)
}

func (table *Subleases) add(holder *Holder, key volume.Key, scope volume.InodeID) GrantID {
	table.count++
	table.lastGrant++
	holder.grants[table.keys.addHolder(key, scope, holder.id)] = table.lastGrant
	return table.lastGrant
}

// IsQuiescent reports whether the lease of every client has run out. Renewals must have stopped.
func (table *Subleases) IsQuiescent(now time.Time) bool {
	for _, holder := range table.holders {
		if len(holder.grants)+len(holder.pins)+len(holder.recalls) > 0 && !holder.isExpired(now) {
			return false
		}
	}
	return true
}

// Reset drops all subleases. The region lease that bounded them must have ended.
func (table *Subleases) Reset() {
	for _, holder := range sortHolders(slices.Collect(maps.Values(table.holders))) {
		table.reset(holder)
	}
}

// evict recalls the older half of a sample, so that a long listing keeps the subleases that it is about to use.
// Keys that other clients hold too go last: they are likely to be used again, and evicting them frees no key.
func (table *Subleases) evict(holder *Holder, now time.Time) {
	var exclusive, shared []slotIndex
	for index := range holder.grants {
		if len(table.keys.slots[index].holders) == 1 {
			exclusive = append(exclusive, index)
		} else {
			shared = append(shared, index)
		}
		if len(exclusive) == 2*evictionBatchSize || len(shared) == 8*evictionBatchSize {
			break
		}
	}
	sample := exclusive
	if len(exclusive) < evictionBatchSize/8 {
		sample = slices.Concat(exclusive, shared[:min(len(shared), 2*evictionBatchSize)])
	}
	slices.SortFunc(sample, func(left, right slotIndex) int { return cmp.Compare(holder.grants[left], holder.grants[right]) })
	keys := make([]volume.Key, (len(sample)+1)/2)
	for position := range keys {
		keys[position] = table.keys.slots[sample[position]].key
	}
	table.startRecall(holder, keys, Cause{}, now)
}

func (table *Subleases) remove(holder *Holder, index slotIndex) {
	table.unpin(holder, index)
	delete(holder.grants, index)
	table.keys.removeHolder(index, holder.id)
	table.count--
}

// reset drops everything that holder has. The client must be unable to use any of it.
func (table *Subleases) reset(holder *Holder) {
	holder.startEpoch(holder.client)
	table.dropPastEpoch(holder)
}

// resetIfExpired is reset if the lease of holder has run out, and reports whether it has.
func (table *Subleases) resetIfExpired(holder *Holder, now time.Time) bool {
	isExpired := holder.startEpochIfExpired(holder.client, now)
	if isExpired {
		table.dropPastEpoch(holder)
	}
	return isExpired
}

func (table *Subleases) dropPastEpoch(holder *Holder) {
	for index := range holder.pins {
		table.remove(holder, index)
	}
	for index := range holder.grants {
		table.remove(holder, index)
	}
	holder.recallOrder = nil
	for _, recall := range holder.recalls {
		table.finishRecall(recall)
	}
	if holder.isDisconnected {
		delete(table.holders, holder.id)
	}
}
