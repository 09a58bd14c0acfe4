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
