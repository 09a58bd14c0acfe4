package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/kivane/kivo/internal/volume"
)

// maxRecallKeyCount bounds the size of one invalidation message.
const maxRecallKeyCount = 4096

// Cause is the log entry on whose behalf keys are recalled.
type Cause struct {
	// Index is 0 if no entry waits for the recall.
	Index uint64
	// Session and Sequence identify the entry's operation, if it has one.
	Session  volume.SessionID
	Sequence uint64
	// RenamedKeys are the names that the operation changes together, if there are several.
	RenamedKeys []volume.Key
}

// Exemption selects the recalls that a request does not wait for. The zero Exemption selects none.
//
// A request is exempt from its own mount's recalls. The mount has dropped the keys before it sees the
// response, and its kernel may be unable to drop them until the request is answered. But a response
// about one name of another mount's rename must not arrive while the kernel still serves the other.
type Exemption struct {
	Session volume.SessionID
	// Names are the names whose state the response reveals.
	Names []volume.Key
}

func (exemption Exemption) covers(recall *Recall) bool {
	isOtherName := func(key volume.Key) bool { return !slices.Contains(exemption.Names, key) }
	return recall.GetSession() == exemption.Session && (len(exemption.Names) == 0 || !slices.ContainsFunc(recall.renamedKeys, isOtherName))
}

// Recall is an invalidation that one client has not acknowledged yet.
type Recall struct {
	ID   uint64
	Keys []volume.Key
	// OwnSequence is set if the client's own operation caused the recall.
	OwnSequence uint64
	StartTime   time.Time

	holder *Holder
	// session is that of holder. Every pass over the held answers reads it.
	session        volume.SessionID
	blockedIndexes []uint64
	// renamedKeys are those of Keys that another session's rename has changed.
	renamedKeys []volume.Key
}

// GetSession returns the session whose acknowledgement is outstanding.
func (recall *Recall) GetSession() volume.SessionID { return recall.session }

// Recall invalidates keys at all their holders. The entry of cause is blocked
// until these recalls, and earlier ones of the same keys, have finished.
func (table *Subleases) Recall(keys []volume.Key, cause Cause, now time.Time) {
	const typicalHolderCount = 8
	holders := make([]*Holder, 0, typicalHolderCount)
	for _, key := range keys {
		for _, recall := range table.recallsByKey.Get(key) {
			table.block(cause, recall)
		}
		for _, id := range table.keys.getHolders(key) {
			holder := table.holders[id]
			if holder.pendingKeys = append(holder.pendingKeys, key); len(holder.pendingKeys) == 1 {
				holders = append(holders, holder)
			}
		}
	}
	for _, holder := range holders {
		for batch := range slices.Chunk(holder.pendingKeys, maxRecallKeyCount) {
			table.startRecall(holder, batch, cause, now)
		}
		holder.pendingKeys = nil
	}
}

// RecallAll invalidates every sublease on behalf of cause.
func (table *Subleases) RecallAll(cause Cause, now time.Time) {
	table.Recall(sortKeys(slices.AppendSeq(slices.Collect(table.keys.byKey.Keys()), table.recallsByKey.Keys())), cause, now)
}

// FindRecalledKeys returns the keys with an outstanding recall that satisfy isMatch.
func (table *Subleases) FindRecalledKeys(isMatch func(volume.Key) bool) []volume.Key {
	return sortKeys(slices.DeleteFunc(slices.Collect(table.recallsByKey.Keys()), func(key volume.Key) bool { return !isMatch(key) }))
}

// Acknowledge finishes the recall of holder with this ID, if it is outstanding, and returns it or nil.
// The ID of a Pin ends that pin, and leaves an ordinary sublease.
func (table *Subleases) Acknowledge(holder *Holder, id uint64) *Recall {
	table.unpin(holder, holder.pinIndexes[id])
	recall := holder.recalls[id]
	if recall != nil {
		table.finishRecall(recall)
		holder.dropFinishedRecalls()
	}
	return recall
}

func (holder *Holder) dropFinishedRecalls() {
	for len(holder.recallOrder) > 0 && holder.recalls[holder.recallOrder[0].ID] == nil {
		holder.recallOrder[0], holder.recallOrder = nil, holder.recallOrder[1:]
	}
	if len(holder.recallOrder) == 0 {
		holder.setRecallTime(time.Time{})
	} else {
		holder.setRecallTime(holder.recallOrder[0].StartTime)
	}
}

// watchHolder must accompany each new recall and each disconnection of holder.
func (table *Subleases) watchHolder(holder *Holder) {
	if !holder.isWatched {
		holder.isWatched, table.watched = true, append(table.watched, holder)
	}
}

// Expire drops the subleases of the holders whose lease has run out while they
// have an outstanding acknowledgement or are disconnected. It returns the recalls that timed out.
func (table *Subleases) Expire(now time.Time) []*Recall {
	var expired []*Holder
	table.watched = slices.DeleteFunc(table.watched, func(holder *Holder) bool {
		holder.isWatched = len(holder.recalls) > 0 || holder.isDisconnected && table.holders[holder.id] == holder
		if holder.isWatched && holder.isExpired(now) {
			expired = append(expired, holder)
		}
		return !holder.isWatched
	})
	var timedOut []*Recall
	for _, holder := range sortHolders(expired) {
		if recalls := slices.Collect(maps.Values(holder.recalls)); table.resetIfExpired(holder, now) {
			timedOut = append(timedOut, recalls...)
		}
	}
	return timedOut
}

// GetBlockedIndexes returns the entries that wait for a recall, in ascending order.
func (table *Subleases) GetBlockedIndexes() []uint64 {
	return listIndexes(table.recallsByIndex)
}

// IsIndexBlocked reports whether the entry at index waits for a recall.
func (table *Subleases) IsIndexBlocked(index uint64) bool {
	return len(table.recallsByIndex[index]) > 0
}

// IsBlocking reports whether requirement waits for a recall that exemption does not cover.
func (table *Subleases) IsBlocking(requirement Requirement, exemption Exemption) bool {
	isAwaited := func(recall *Recall) bool { return !exemption.covers(recall) }
	if !requirement.IsCumulative {
		return slices.ContainsFunc(table.recallsByIndex[requirement.Index], isAwaited)
	}
	for index, recalls := range table.recallsByIndex {
		if index <= requirement.Index && slices.ContainsFunc(recalls, isAwaited) {
			return true
		}
	}
	return false
}

// GetRecalls returns the outstanding recalls.
func (table *Subleases) GetRecalls() []*Recall {
	var recalls []*Recall
	for _, holder := range table.watched {
		recalls = slices.AppendSeq(recalls, maps.Values(holder.recalls))
	}
	return recalls
}

// startRecall takes ownership of keys.
func (table *Subleases) startRecall(holder *Holder, keys []volume.Key, cause Cause, now time.Time) {
	if table.resetIfExpired(holder, now) {
		return
	}
	recall := &Recall{ID: holder.client.NextID(), Keys: keys[:0], StartTime: now, holder: holder, session: holder.session}
	if recall.session == cause.Session {
		recall.OwnSequence = cause.Sequence
	}
	for _, key := range keys {
		if index := table.keys.byKey.Get(key); holder.getGrant(index) != 0 {
			table.remove(holder, index)
			appendToList(&table.recallsByKey, key, recall)
			recall.Keys = append(recall.Keys, key)
		}
	}
	holder.recalls[recall.ID] = recall
	table.watchHolder(holder)
	if holder.recallOrder = append(holder.recallOrder, recall); len(holder.recallOrder) == 1 {
		holder.setRecallTime(now)
	}
	table.block(cause, recall)
	holder.client.Invalidate(recall)
}

func (table *Subleases) block(cause Cause, recall *Recall) {
	if cause.Index == 0 || slices.Contains(table.recallsByIndex[cause.Index], recall) {
		return
	}
	recall.blockedIndexes = append(recall.blockedIndexes, cause.Index)
	table.recallsByIndex[cause.Index] = append(table.recallsByIndex[cause.Index], recall)
	for _, key := range cause.RenamedKeys {
		if cause.Session != recall.GetSession() && slices.Contains(recall.Keys, key) {
			recall.renamedKeys = append(recall.renamedKeys, key)
		}
	}
}

func (table *Subleases) finishRecall(recall *Recall) {
	delete(recall.holder.recalls, recall.ID)
	for _, key := range recall.Keys {
		removeFromList(&table.recallsByKey, key, recall)
	}
	for _, index := range recall.blockedIndexes {
		removeFromIndex(table.recallsByIndex, index, recall)
	}
	table.finishedIndexes = append(table.finishedIndexes, recall.blockedIndexes...)
}

// TakeFinishedIndexes returns the entries for which a recall has finished since the last call, in any order and with repeats.
// The result is valid until the next recall finishes.
func (table *Subleases) TakeFinishedIndexes() (indexes []uint64) {
	indexes, table.finishedIndexes = table.finishedIndexes, table.finishedIndexes[:0]
	return indexes
}

func removeFromIndex[K, V comparable](index map[K][]V, key K, value V) {
	if index[key] = slices.DeleteFunc(index[key], func(other V) bool { return other == value }); len(index[key]) == 0 {
		delete(index, key)
	}
}

// listIndexes returns the keys of byIndex in ascending order, or nil.
func listIndexes[Value any](byIndex map[uint64]Value) []uint64 {
	if len(byIndex) == 0 {
		return nil
	}
	indexes := make([]uint64, 0, len(byIndex))
	for index := range byIndex {
		indexes = append(indexes, index)
	}
	slices.Sort(indexes)
	return indexes
}
