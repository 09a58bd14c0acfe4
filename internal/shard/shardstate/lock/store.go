package lock

import (
	"encoding/binary"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/posix/lockrange"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// Key layout. Integers are big-endian, and a table ID is an inode and a kind.
const (
	// tablePrefix, table ID: a LockTable.
	tablePrefix = kv.LockBase + iota
	// sessionPrefix, session, table ID: the live session holds or waits in the table.
	sessionPrefix
	// abandonedPrefix, slot: the session and table ID of an abandoned holder. Unused since cluster version 5, like abandonedCountKey.
	abandonedPrefix
	// versionKey: the version of the last change.
	versionKey
	// abandonedCountKey: the number of holders ever abandoned.
	abandonedCountKey
	// delegationPrefix, directory: a LockDelegation.
	delegationPrefix
	// enrollmentPrefix, session: a LockEnrollment.
	enrollmentPrefix
	// lastGrantPrefix, table ID, mode: the version at the last logged grant in that mode. The file's delegation counts as exclusive.
	lastGrantPrefix
	// delegationEndsPrefix, hash of a directory: a DelegationEnds.
	delegationEndsPrefix
	// proofPrefix, session: an UnclaimedLockProof.
	proofPrefix
	// proofSlotPrefix, slot: the session of a proof.
	proofSlotPrefix
	// proofCountKey: the number of proofs ever stored.
	proofCountKey
	// blockerPrefix, table ID: the table has a ReadOnlyBlocker.
	blockerPrefix
)

// maxAbandonedCount bounds the abandoned holders of a shard before cluster version 5. Since then, one lasts as long as its inode.
const maxAbandonedCount = 1 << 16

func appendTableID(key []byte, id tableID) []byte {
	return append(binary.BigEndian.AppendUint64(key, uint64(id.inode)), byte(id.kind))
}

func encodeTableKey(id tableID) []byte { return appendTableID([]byte{tablePrefix}, id) }

func decodeTableID(encoded []byte) tableID {
	return tableID{volume.InodeID(binary.BigEndian.Uint64(encoded)), metapb.LockKind(encoded[8])}
}

func encodeNumberKey(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, number)
}

func encodeSessionKey(session volume.SessionID, id tableID) []byte {
	return appendTableID(encodeNumberKey(sessionPrefix, uint64(session)), id)
}

// readNumber returns 0 if key is absent.
func readNumber(store kv.Reader, key []byte) uint64 {
	if value, isFound := store.Get(key); isFound {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func writeNumber(store kv.Writer, key []byte, number uint64) {
	store.Set(key, binary.BigEndian.AppendUint64(nil, number))
}

// GetVersion returns the version of the shard's lock tables.
func GetVersion(store kv.Reader) uint64 { return readNumber(store, []byte{versionKey}) }

func incrementCounter(store kv.Writer, key byte) uint64 {
	count := readNumber(store, []byte{key}) + 1
	writeNumber(store, []byte{key}, count)
	return count
}

// HasWaiters reports whether any session awaits a lock of this kind on inode.
func HasWaiters(store kv.Reader, inode volume.InodeID, kind metapb.LockKind) bool {
	return len(loadTable(store, tableID{inode, kind}).waiters) > 0
}

func loadTable(store kv.Reader, id tableID) *table {
	stored := &metapb.LockTable{}
	kv.GetMessage(store, encodeTableKey(id), stored)
	loaded := &table{id: id, waiters: stored.GetWaiters(), marker: stored.GetMarker(), indexedSessions: make(map[volume.SessionID]bool)}
	for _, message := range stored.GetHolders() {
		session := volume.SessionID(message.GetSession())
		loaded.holders = append(loaded.holders, &holder{
			session: session, clientID: message.GetClientId(),
			ranges: lockrange.DecodeAll(message.GetRanges()), isAbandoned: message.GetIsAbandoned(), abandonUnixNanoseconds: message.GetAbandonUnixNanoseconds(),
			isReadOnly: message.GetIsReadOnly(), isOverdue: message.GetIsOverdue(),
		})
		if !message.GetIsAbandoned() {
			loaded.indexedSessions[session] = true
		}
	}
	loaded.hadReadOnlyBlocker = len(loaded.listReadOnlyBlockers()) > 0
	return loaded
}

// saveTable stores table and its index keys, and returns the version of the change.
func saveTable(store kv.Writer, table *table) (version uint64) {
	isWaiting := make(map[volume.SessionID]bool)
	for _, waiter := range table.waiters {
		isWaiting[volume.SessionID(waiter.GetSession())] = true
	}
	stored := &metapb.LockTable{Waiters: table.waiters}
	departed := table.indexedSessions
	for _, holder := range table.holders {
		if len(holder.ranges) == 0 && !isWaiting[holder.session] {
			continue
		}
		stored.Holders = append(stored.Holders, &metapb.LockHolder{
			Session: uint64(holder.session), ClientId: holder.clientID,
			Ranges: lockrange.EncodeAll(holder.ranges), IsAbandoned: holder.isAbandoned, AbandonUnixNanoseconds: holder.abandonUnixNanoseconds,
			IsReadOnly: holder.isReadOnly, IsOverdue: holder.isOverdue,
		})
		if !holder.isAbandoned {
			if !departed[holder.session] {
				store.Set(encodeSessionKey(holder.session, table.id), nil)
			}
			delete(departed, holder.session)
		}
	}
	for session := range departed {
		store.Delete(encodeSessionKey(session, table.id))
	}

	if hasBlocker := len(table.listReadOnlyBlockers()) > 0; hasBlocker && !table.hadReadOnlyBlocker {
		store.Set(appendTableID([]byte{blockerPrefix}, table.id), nil)
	} else if !hasBlocker && table.hadReadOnlyBlocker {
		store.Delete(appendTableID([]byte{blockerPrefix}, table.id))
	}

	if len(stored.Holders) == 0 {
		stored.Marker = table.marker
	}
	if key := encodeTableKey(table.id); len(stored.Holders) == 0 && stored.Marker == nil {
		store.Delete(key)
	} else {
		kv.SetMessage(store, key, stored)
	}
	version = incrementCounter(store, versionKey)
	for _, mode := range table.grantedModes {
		writeNumber(store, encodeLastGrantKey(table.id, mode), version)
	}
	return version
}

func listSessionTables(store kv.Reader, session volume.SessionID) []tableID {
	var ids []tableID
	start := encodeNumberKey(sessionPrefix, uint64(session))
	store.Scan(start, encodeNumberKey(sessionPrefix, uint64(session)+1), func(key, _ []byte) bool {
		ids = append(ids, decodeTableID(key[len(start):]))
		return true
	})
	return ids
}

// trackAbandoned records an abandoned holder in a ring, and deletes the one whose slot it takes.
func trackAbandoned(store kv.Writer, id tableID, session volume.SessionID) {
	key := encodeNumberKey(abandonedPrefix, incrementCounter(store, abandonedCountKey)%maxAbandonedCount)
	if value, isFound := store.Get(key); isFound {
		oldestSession := volume.SessionID(binary.BigEndian.Uint64(value))
		oldest := loadTable(store, decodeTableID(value[8:]))
		oldest.holders = slices.DeleteFunc(oldest.holders, func(holder *holder) bool { return holder.session == oldestSession })
		saveTable(store, oldest)
	}
	store.Set(key, appendTableID(binary.BigEndian.AppendUint64(nil, uint64(session)), id))
}
