package lease

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"github.com/kivane/kivo/internal/storage/hashtable"
	"github.com/kivane/kivo/internal/volume"
)

// The seeds keep clients from choosing keys that collide. No result depends on them.
var (
	nameSeed  = maphash.MakeSeed()
	inodeSeed = maphash.String(nameSeed, "inode")
)

// KeyMap is a map from volume.Key that suits the tables which every request consults, mostly for absent keys.
// Its order of iteration depends only on the calls that were made. The zero KeyMap is empty.
type KeyMap[Value any] struct {
	entries []keyMapEntry[Value]
	indexes hashtable.Table[uint32]
}

type keyMapEntry[Value any] struct {
	key   volume.Key
	hash  uint32
	value Value
}

func hashKey(key volume.Key) uint32 {
	hash := uint64(key.Inode) ^ inodeSeed
	if key.Name != "" {
		hash ^= maphash.String(nameSeed, key.Name)
	}
	const oddMultiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(hash, oddMultiplier)
	return uint32(((high ^ low) + uint64(key.Kind)) * oddMultiplier >> 32)
}

func (keys *KeyMap[Value]) findIndex(key volume.Key, hash uint32) (index uint32, isFound bool) {
	return keys.indexes.Find(hash, func(index uint32) bool { return keys.entries[index].key == key })
}

// Len returns the number of keys.
func (keys *KeyMap[Value]) Len() int { return len(keys.entries) }

// Find returns the value of key, or nil. The pointer is valid until a key is added or deleted.
func (keys *KeyMap[Value]) Find(key volume.Key) *Value {
	if len(keys.entries) > 0 {
		if index, isFound := keys.findIndex(key, hashKey(key)); isFound {
			return &keys.entries[index].value
		}
	}
	return nil
}

// Get returns the value of key, or the zero Value.
func (keys *KeyMap[Value]) Get(key volume.Key) (value Value) {
	if found := keys.Find(key); found != nil {
		return *found
	}
	return value
}

// FindOrAdd is Find, except that it adds an absent key with the zero Value.
func (keys *KeyMap[Value]) FindOrAdd(key volume.Key) *Value {
	hash := hashKey(key)
	index, isFound := keys.findIndex(key, hash)
	if !isFound {
		index, keys.entries = uint32(len(keys.entries)), append(keys.entries, keyMapEntry[Value]{key: key, hash: hash})
		keys.indexes.Insert(hash, index)
	}
	return &keys.entries[index].value
}

// Delete removes key, if it is present.
func (keys *KeyMap[Value]) Delete(key volume.Key) {
	if index, isFound := keys.findIndex(key, hashKey(key)); isFound {
		keys.deleteEntry(index)
	}
}

// DeleteFunc removes the keys whose values satisfy isObsolete, which may also change a value.
func (keys *KeyMap[Value]) DeleteFunc(isObsolete func(*Value) bool) {
	for index := len(keys.entries) - 1; index >= 0; index-- {
		if isObsolete(&keys.entries[index].value) {
			keys.deleteEntry(uint32(index))
		}
	}
}

// deleteEntry moves the last entry to index.
func (keys *KeyMap[Value]) deleteEntry(index uint32) {
	lastIndex := uint32(len(keys.entries) - 1)
	keys.indexes.Remove(keys.entries[index].hash, index)
	if index != lastIndex {
		keys.entries[index] = keys.entries[lastIndex]
		keys.indexes.Replace(keys.entries[index].hash, lastIndex, index)
	}
	keys.entries[lastIndex], keys.entries = keyMapEntry[Value]{}, keys.entries[:lastIndex]
}

// Keys iterates over the keys. The map must not change meanwhile.
func (keys *KeyMap[Value]) Keys() iter.Seq[volume.Key] {
	return func(yield func(volume.Key) bool) {
		for index := range keys.entries {
			if !yield(keys.entries[index].key) {
				return
			}
		}
	}
}

func appendToList[Item any](lists *KeyMap[[]Item], key volume.Key, item Item) {
	list := lists.FindOrAdd(key)
	*list = append(*list, item)
}

// removeFromList deletes key with the last item of its list.
func removeFromList[Item comparable](lists *KeyMap[[]Item], key volume.Key, item Item) {
	if list := lists.Find(key); list != nil {
		if *list = slices.DeleteFunc(*list, func(other Item) bool { return other == item }); len(*list) == 0 {
			lists.Delete(key)
		}
	}
}
