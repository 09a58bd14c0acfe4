package namespace

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
)

const (
	// epochField is the number of the field epoch in InodeRecord, DirectoryEntry and Extent.
	epochField = 40
	// historySuffixSize is the size of what makeHistoryKey appends to the key of a row.
	historySuffixSize = 1 + 8
	// numberedPrefixSize is the size of makeKey with one number.
	numberedPrefixSize = 1 + 8
)

// isVersionedKey reports whether key is that of a row which snapshots read.
func isVersionedKey(key []byte) bool { return tableInodes <= key[0] && key[0] <= tableXattrs }

// makeHistoryKey keeps the order of rows, because their keys have a fixed size or end in a name, which has no 0 byte.
func makeHistoryKey(key []byte, death uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(makeKey(tableHistory), key...), 0), death)
}

func splitHistoryKey(historyKey []byte) (key []byte, death uint64) {
	return historyKey[1 : len(historyKey)-historySuffixSize], binary.BigEndian.Uint64(historyKey[len(historyKey)-8:])
}

func makeRetainedKey(death uint64, key []byte) []byte {
	return append(makeKey(tableRetained, death), key...)
}

func splitRetainedKey(retainedKey []byte) (death uint64, key []byte) {
	return getKeyNumber(retainedKey, 0), retainedKey[numberedPrefixSize:]
}

// getRowBirth returns the epoch that a live row stores. An extended attribute stores none.
func getRowBirth(key, value []byte) uint64 {
	for key[0] != tableXattrs && len(value) > 0 {
		field, _, size := protowire.ConsumeField(value)
		if size < 0 {
			panicCorrupt("key %x holds a malformed row: %v", string(key), protowire.ParseError(size))
		}
		if field == epochField {
			birth, _ := protowire.ConsumeVarint(value[protowire.SizeTag(field):])
			return birth
		}
		value = value[size:]
	}
	return 0
}

// preserveRow must precede each write that replaces or deletes an inode, entry or extent, and each write of an extended attribute.
// It moves the stored row to the history if a kept snapshot reads it.
func (m *mutation) preserveRow(key []byte) {
	if !m.Snapshots.hasSnapshots() {
		return
	}
	value, isFound := kv.Get(m.store, key)
	birth, death := getRowBirth(key, value), m.Snapshots.getEpoch()
	if key[0] == tableXattrs {
		// The history stands in for the epoch that the row lacks, so it also records that the attribute was absent.
		birth = findLastDeath(m.store, key)
	} else if !isFound {
		return
	}
	if m.Snapshots.isCovered(birth, death) {
		kv.SetMessage(m.store, makeHistoryKey(key, death), &metapb.RowVersion{Birth: birth, Value: value, IsAbsent: !isFound})
		m.addRetainedItem(death, key, &metapb.RetainedItem{Birth: birth, Size: uint64(len(key) + len(value))})
	}
}

// deleteRow deletes an inode, an extent or an extended attribute.
func (m *mutation) deleteRow(key []byte) {
	m.preserveRow(key)
	kv.Delete(m.store, key)
}

// preserveInode is preserveRow for the save of record, whose epoch it then renews.
func (m *mutation) preserveInode(record *inodeRecord) {
	epoch := m.Snapshots.getEpoch()
	if m.Snapshots.isCovered(record.Epoch, epoch) {
		m.preserveRow(makeInodeKey(record.id()))
	}
	record.Epoch = epoch
}

// findLastDeath returns the latest death in the history of key, or 0.
func findLastDeath(store kv.Reader, key []byte) (death uint64) {
	store.Scan(makeHistoryKey(key, 0), makeHistoryKey(key, ^uint64(0)), func(historyKey, _ []byte) bool {
		_, death = splitHistoryKey(historyKey)
		return true
	})
	return death
}

func (m *mutation) addRetainedItem(death uint64, key []byte, item *metapb.RetainedItem) {
	kv.SetMessage(m.store, makeRetainedKey(death, key), item)
	m.changeRetainedSize(death, int64(item.Size))
}

func (m *mutation) changeRetainedSize(death uint64, delta int64) {
	key := makeKey(tableRetainedSizes, death)
	size, isFound := loadNumber(m.store, key)
	if !isFound && delta < 0 {
		panicCorrupt("epoch %d has a retained item, but no size", death)
	}
	if size += uint64(delta); size == 0 {
		kv.Delete(m.store, key)
	} else {
		saveNumber(m.store, key, size)
	}
}

// visitRetainedChunks calls visit for the items of tableRetained from cursor on, until it returns false.
// chunk is nil unless the item is a chunk that a kept snapshot needs.
func visitRetainedChunks(store kv.Reader, cursor []byte, visit func(retainedKey []byte, chunk *metapb.ChunkReference) bool) {
	catalog := LoadCatalog(store)
	store.Scan(cursor, makeKey(tableRetained+1), func(retainedKey, value []byte) bool {
		item := &metapb.RetainedItem{}
		kv.Decode(retainedKey, value, item)
		if death, _ := splitRetainedKey(retainedKey); !catalog.isCovered(item.Birth, death) {
			item.Chunk = nil
		}
		return visit(retainedKey, item.Chunk)
	})
}
