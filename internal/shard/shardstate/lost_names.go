package shardstate

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// This file has the rules of cluster version 4 for lost creates, which its logs still need; see namespace.NamesLostCreate.

const (
	// lostNamePrefix, a directory and a name are the key of the index at which that name was recorded as lost.
	lostNamePrefix = kv.ShardBase + 14
	// MaxLostNameCount bounds the lost names of one shard. A further one replaces the oldest.
	MaxLostNameCount = 16 << 10
)

// lostNameTable holds the absent names whose accepted creates were lost, with the indexes of their marks.
// Each stands for the empty, marked file that its create would have left, and ends when an entry adds the name.
type lostNameTable map[volume.Key]uint64

func loadLostNames(store kv.Reader) lostNameTable {
	names := lostNameTable{}
	store.Scan([]byte{lostNamePrefix}, []byte{lostNamePrefix + 1}, func(key, value []byte) bool {
		names[volume.NameKey(volume.InodeID(binary.BigEndian.Uint64(key[1:])), string(key[9:]))] = binary.BigEndian.Uint64(value)
		return true
	})
	return names
}

func getCreatedName(create *metapb.Create) volume.Key {
	return volume.NameKey(volume.InodeID(create.Directory), string(create.Name))
}

// hasName accepts a nil create.
func (names lostNameTable) hasName(create *metapb.Create) bool {
	return len(names) > 0 && create != nil && names[getCreatedName(create)] != 0
}

func (names lostNameTable) removeName(store kv.Writer, name volume.Key) {
	delete(names, name)
	store.Delete(encodeNameKey(lostNamePrefix, name))
}

// updateLostName applies Write.lost_create if write has found that name absent.
func (apply *application) updateLostName(write *metapb.Write, result *metapb.NamespaceResult) {
	if write.GetLostCreate() == nil || result.GetErrno() != uint32(syscall.ENOENT) || !namespace.NamesLostCreate(apply.Version, write) {
		return
	}
	names, name := apply.lostNames, getCreatedName(write.LostCreate)
	if !write.MarksLostWrites {
		names.removeName(apply.store, name)
		return
	}
	if names[name] == 0 && len(names) == MaxLostNameCount {
		names.removeName(apply.store, slices.MinFunc(slices.Collect(maps.Keys(names)), func(left, right volume.Key) int {
			return cmp.Or(cmp.Compare(names[left], names[right]), volume.CompareKeys(left, right))
		}))
	}
	names[name] = apply.index
	apply.store.Set(encodeNameKey(lostNamePrefix, name), binary.BigEndian.AppendUint64(nil, apply.index))
}

// removeLegacyLostNames deletes the table at the first entry of a later version.
func (apply *application) removeLegacyLostNames() {
	if len(apply.lostNames) == 0 || apply.Version.RestoresLostCreates() {
		return
	}
	for _, name := range slices.SortedFunc(maps.Keys(apply.lostNames), volume.CompareKeys) {
		apply.lostNames.removeName(apply.store, name)
	}
}

// removeAddedLostNames runs once the namespace is in its new state.
func (apply *application) removeAddedLostNames() {
	if len(apply.lostNames) == 0 {
		return
	}
	for _, change := range apply.Changes {
		if apply.lostNames[change.Key] == 0 {
			continue
		}
		if entry, _ := namespace.Lookup(apply.store, change.Key.Inode, change.Key.Name); entry.GetInode() != 0 {
			apply.lostNames.removeName(apply.store, change.Key)
		}
	}
}

// getSessionKey returns the key of the tombstone of session. No name has a slash.
func getSessionKey(session volume.SessionID) volume.Key {
	return volume.NameKey(volume.InodeID(session), "/")
}

// getNameHistory returns the history of the name that write restores.
//
// The absence of a tombstone is proof if no removal can have preceded the period. That holds if the period began before the acceptance,
// or at the first expiry after it while the session of the create was not fenced. Until that expiry the create has either held its
// name against all others, or has applied, and no file of an unfenced session is collected while its client has unfinished changes of it.
func (apply *application) getNameHistory(write *metapb.Write) namespace.NameHistory {
	if !write.GetCreate().GetIsRestoration() {
		return namespace.NameHistoryUnknown
	}
	table, session := &apply.tombstones, volume.SessionID(write.Create.LostSession)
	followsAcceptance := func(index uint64) bool { return volume.GetFirstWriteToken(index) > write.Fence.GetToken() }
	wasUnfenced := session != 0 && (!apply.IsFenced(session) || apply.getTombstoneIndex(getSessionKey(session)) > table.StartIndex)
	switch {
	case followsAcceptance(apply.getTombstoneIndex(getCreatedName(write.Create))):
		return namespace.NameRemoved
	case table.RemainingRenewalCount > 0 && (!followsAcceptance(table.StartIndex) || wasUnfenced && !followsAcceptance(table.MinAcceptanceIndex)):
		return namespace.NameUnremoved
	}
	return namespace.NameHistoryUnknown
}

// isMarkOfCollectedFile reports whether write is the mark of a create that has committed after all, and whose file has been deleted in this period.
func (apply *application) isMarkOfCollectedFile(write *metapb.Write) bool {
	return write.GetLostCreate() != nil && apply.getTombstoneIndex(volume.InodeKey(volume.InodeID(write.Inode))) != 0
}

// addRestorationTombstone records a fence or the deletion of an inode, whose name may have been removed before the period began.
func (apply *application) addRestorationTombstone(key volume.Key) {
	if apply.Version.RestoresLostCreates() {
		apply.addTombstone(key)
	}
}
