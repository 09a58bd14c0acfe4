package kv

import (
	"bytes"
	"hash/maphash"
)

const (
	// recordOverhead estimates the bytes of a cached record besides its value, and decodedOverhead those that decoding adds.
	recordOverhead, decodedOverhead = 176, 384
	// inlineKeySize fills the record's 128 bytes. Only keys that contain a long name exceed it.
	inlineKeySize = 34
)

// hashSeed keeps clients from choosing names that collide.
var hashSeed = maphash.MakeSeed()

// content is the value of a key: encoded, decoded, or both. Neither is ever modified. Both are nil if the key is absent.
type content struct {
	value   []byte
	message Message
}

func (stored *content) isPresent() bool { return stored.value != nil || stored.message != nil }

// encode returns the value, or nil if key is absent.
func (stored *content) encode(key []byte) []byte {
	if stored.value == nil && stored.message != nil {
		stored.value = encodeMessage(key, stored.message)
	}
	return stored.value
}

// record is the current state of one key.
type record struct {
	guard messageGuard
	// key refers to inlineKey if it fits. It is never modified.
	key       []byte
	inlineKey [inlineKeySize]byte
	// mayBeStored is false if the base lacks the key once the flush in progress has finished.
	mayBeStored                           bool
	isDirty, isFlushing, isPinned, isUsed bool
	// These say whether the record is in Cache.ordered, Cache.unordered and Cache.decoded. The second may hold unpinned ones.
	isOrdered, isUnordered, isListedAsDecoded bool
	// isDropped is set once the record has left Cache.records.
	isDropped bool
	hash      uint32
	content
	// resident is the range that keeps the record in memory, or nil.
	resident *residentRange
	// size estimates the record's memory. queuedSize is its share of evictableSize, and 0 unless it is in evictionQueue.
	size, queuedSize int32
}

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

func (cache *Cache) findRecord(key []byte, hash uint32) *record {
	found, _ := cache.records[getTable(key)].Find(hash, func(other *record) bool { return bytes.Equal(other.key, key) })
	return found
}

// addRecord returns a new record of an absent key. It copies key.
func (cache *Cache) addRecord(key []byte, hash uint32) *record {
	added := &record{hash: hash}
	added.key = append(added.inlineKey[:0], key...)
	added.setContent(content{})
	cache.records[getTable(key)].Insert(hash, added)
	return added
}

func (current *record) setContent(next content) {
	size := recordOverhead + len(next.value)
	if next.message != nil {
		size += decodedOverhead + next.message.SizeVT()
	}
	if len(current.key) > inlineKeySize {
		size += len(current.key)
	}
	current.content, current.size = next, int32(size)
	current.guard.watch(next.message)
}

// getValue returns the encoded value, or nil if the key is absent.
func (current *record) getValue() []byte {
	current.guard.check(current.key, current.message)
	return current.encode(current.key)
}
