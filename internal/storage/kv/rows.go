package kv

import "slices"

// keyBlockSize is the bytes that Rows allocates at once for keys.
const keyBlockSize = 2 << 10

// RowOwner keeps the content of some keys in its own memory, and reads them from the store only before its first write.
type RowOwner interface {
	// WriteRows adds its changes since the last call to rows, each key at most once.
	WriteRows(rows *Rows)
}

// Rows are writes that bypass the records of a Cache.
type Rows struct {
	pairs []pair
	// freeBlock is the empty remainder of the current block of keys.
	freeBlock []byte
}

// Set copies key and keeps value, which must not be nil or be modified afterwards.
func (rows *Rows) Set(key, value []byte) { rows.add(key, content{value: value}) }

// Put copies key and keeps message, no part of which may be modified afterwards.
func (rows *Rows) Put(key []byte, message Message) { rows.add(key, content{message: message}) }

// Delete copies key.
func (rows *Rows) Delete(key []byte) { rows.add(key, content{}) }

func (rows *Rows) add(key []byte, next content) {
	if cap(rows.freeBlock) < len(key) {
		rows.freeBlock = make([]byte, 0, keyBlockSize)
	}
	rows.freeBlock = append(rows.freeBlock, key...)
	rows.pairs, rows.freeBlock = append(rows.pairs, pair{key: slices.Clip(rows.freeBlock), content: next}), rows.freeBlock[len(key):]
}

// Defer calls owner when the next flush starts, or at once if store is no Cache. It suits keys that change often and are soon deleted.
// A Cache never sees these writes, so nothing may read the keys through it afterwards.
func Defer(store Writer, owner RowOwner) {
	if cache, isCache := store.(*Cache); isCache {
		cache.rowOwners = append(cache.rowOwners, owner)
		return
	}
	var rows Rows
	owner.WriteRows(&rows)
	writePairs(store, rows.pairs)
}

func (cache *Cache) takeDeferredRows() (rows Rows) {
	rows.pairs = make([]pair, 0, cache.lastRowCount+cache.lastRowCount/4)
	for _, owner := range cache.rowOwners {
		owner.WriteRows(&rows)
	}
	clear(cache.rowOwners)
	cache.rowOwners, cache.lastRowCount = cache.rowOwners[:0], len(rows.pairs)
	return rows
}
