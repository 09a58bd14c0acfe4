package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

const (
	// ClientTerm is the longest client lease. With its margin, a client that never
	// answers a recall delays a writer by less than volume.LeaseTerm.
	ClientTerm = volume.LeaseTerm - 2*volume.LeaseMargin
	// MaxHolderKeyCount bounds the subleases of one client in one shard.
	MaxHolderKeyCount = 32 << 10
	// MaxSubleaseCount bounds the subleases of all clients in one shard.
	MaxSubleaseCount = 512 << 10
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
	// epoch changes whenever the subleases are dropped without the client's acknowledgement.
	epoch uint64
	// expiry is no earlier than the end of any lease that the client was given.
	expiry  time.Time
	keys    map[volume.Key]GrantID
	recalls map[uint64]*Recall
	// isDisconnected means that no acknowledgement or renewal can arrive any more.
	isDisconnected bool
}

// GetEpoch returns the epoch of the holder's current subleases.
func (holder *Holder) GetEpoch() uint64 { return holder.epoch }

// GrantID distinguishes a sublease from an earlier, recalled one of the same key. 0 is no sublease.
type GrantID uint64

// GetGrant returns the holder's current sublease of key.
func (holder *Holder) GetGrant(key volume.Key) GrantID { return holder.keys[key] }

// sublease is the holders of one key, and the directory that the key was found under.
type sublease struct {
	scope   volume.InodeID
	holders map[*Holder]struct{}
}

// Subleases is the table of what one replica has leased to its clients. It is
// not replicated: it ends with the replica's generation.
type Subleases struct {
	holders   map[*Holder]struct{}
	byKey     map[volume.Key]sublease
	byScope   map[volume.InodeID]map[volume.Key]struct{}
	count     int
	lastGrant GrantID
	// recallsByKey and recallsByIndex contain the outstanding recalls.
	recallsByKey   map[volume.Key][]*Recall
	recallsByIndex map[uint64][]*Recall
}

// NewSubleases returns an empty table.
func NewSubleases() *Subleases {
	return &Subleases{
		holders:        map[*Holder]struct{}{},
		byKey:          map[volume.Key]sublease{},
		byScope:        map[volume.InodeID]map[volume.Key]struct{}{},
		recallsByKey:   map[volume.Key][]*Recall{},
		recallsByIndex: map[uint64][]*Recall{},
	}
}

// Count returns the number of subleases.
func (table *Subleases) Count() int { return table.count }

// IsLeased reports whether any client has a sublease of key.
func (table *Subleases) IsLeased(key volume.Key) bool { return table.byKey[key].holders != nil }

// Connect adds a holder with no subleases.
func (table *Subleases) Connect(client Client) *Holder {
	holder := &Holder{client: client, epoch: client.NextID(), keys: map[volume.Key]GrantID{}, recalls: map[uint64]*Recall{}}
	table.holders[holder] = struct{}{}
	return holder
}

// Disconnect ends the renewals of holder. Its subleases stay until its lease runs
// out, because its kernel may still serve them, unless the client has returned them.
func (table *Subleases) Disconnect(holder *Holder, isReturned bool) {
	holder.isDisconnected = true
	if isReturned {
		holder.expiry = time.Time{}
		table.reset(holder)
	}
}

// Renew extends the lease of holder to at most limit, and returns when it ends.
// The term of a client that owes an acknowledgement counts from that recall.
func (table *Subleases) Renew(holder *Holder, limit, now time.Time) time.Time {
	start := now
	for _, recall := range holder.recalls {
		if recall.StartTime.Before(start) {
			start = recall.StartTime
		}
	}
	if end := start.Add(ClientTerm); end.Before(limit) {
		limit = end
	}
	if limit.After(holder.expiry) {
		holder.expiry = limit
	}
	return limit
}

// Grant subleases key to holder, or returns 0. scope is the
// key's directory, or the parent of its inode.
func (table *Subleases) Grant(holder *Holder, key volume.Key, scope volume.InodeID, now time.Time) GrantID {
	if holder.isDisconnected || len(holder.recalls) >= maxHolderRecallCount {
		return 0
	}
	if grant := holder.keys[key]; grant != 0 {
		return grant
	}
	if len(holder.keys) >= MaxHolderKeyCount {
		table.evict(holder, now)
	} else if table.count >= MaxSubleaseCount {
		table.evict(slices.MaxFunc(slices.Collect(maps.Keys(table.holders)),
			func(left, right *Holder) int { return len(left.keys) - len(right.keys) }), now)
	}
	entry, isFound := table.byKey[key]
	if !isFound {
		entry = sublease{scope: scope, holders: map[*Holder]struct{}{}}
		table.byKey[key] = entry
		if table.byScope[scope] == nil {
			table.byScope[scope] = map[volume.Key]struct{}{}
		}
		table.byScope[scope][key] = struct{}{}
	}
	entry.holders[holder] = struct{}{}
	table.count++
	table.lastGrant++
	holder.keys[key] = table.lastGrant
	return table.lastGrant
}

// IsQuiescent reports whether the lease of every client has run out.
func (table *Subleases) IsQuiescent(now time.Time) bool {
	for holder := range table.holders {
		if len(holder.keys)+len(holder.recalls) > 0 && !holder.isExpired(now) {
			return false
		}
	}
	return true
}

// Reset drops all subleases. The region lease that bounded them must have ended.
func (table *Subleases) Reset() {
	for holder := range table.holders {
		table.reset(holder)
	}
}

// FindKeys returns the subleased keys that satisfy isMatch, in the scopes that satisfy isScopeMatch.
func (table *Subleases) FindKeys(isScopeMatch func(volume.InodeID) bool, isMatch func(volume.Key) bool) []volume.Key {
	var keys []volume.Key
	for scope := range table.byScope {
		if isScopeMatch(scope) {
			keys = append(keys, table.FindKeysInScope(scope, isMatch)...)
		}
	}
	return keys
}

// FindKeysInScope returns the subleased keys of scope that satisfy isMatch.
func (table *Subleases) FindKeysInScope(scope volume.InodeID, isMatch func(volume.Key) bool) []volume.Key {
	var keys []volume.Key
	for key := range table.byScope[scope] {
		if isMatch(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// evict recalls the older half of a sample, so that a long listing keeps the subleases that it is about to use.
func (table *Subleases) evict(holder *Holder, now time.Time) {
	keys := make([]volume.Key, 0, 2*evictionBatchSize)
	grants := make([]GrantID, 0, cap(keys))
	for key, grant := range holder.keys {
		if keys, grants = append(keys, key), append(grants, grant); len(keys) == cap(keys) {
			break
		}
	}
	slices.Sort(grants)
	lastEvicted := grants[min(len(grants), evictionBatchSize)-1]
	keys = slices.DeleteFunc(keys, func(key volume.Key) bool { return holder.keys[key] > lastEvicted })
	table.startRecall(holder, keys, Cause{}, now)
}

func (table *Subleases) remove(holder *Holder, key volume.Key) {
	entry := table.byKey[key]
	delete(entry.holders, holder)
	delete(holder.keys, key)
	table.count--
	if len(entry.holders) > 0 {
		return
	}
	delete(table.byKey, key)
	delete(table.byScope[entry.scope], key)
	if len(table.byScope[entry.scope]) == 0 {
		delete(table.byScope, entry.scope)
	}
}

// reset drops everything that holder has. The client must be unable to use any of it.
func (table *Subleases) reset(holder *Holder) {
	for key := range holder.keys {
		table.remove(holder, key)
	}
	for _, recall := range holder.recalls {
		table.finishRecall(recall)
	}
	holder.epoch = holder.client.NextID()
	if holder.isDisconnected {
		delete(table.holders, holder)
	}
}
