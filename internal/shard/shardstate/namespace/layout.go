package namespace

import (
	"encoding/binary"
	"fmt"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// The first byte of a key names its table. Numbers in keys are big-endian uint64.
const (
	tableUsage              = kv.NamespaceBase + iota // → Usage
	tableInodes                                       // inode → InodeRecord
	tableEntries                                      // directory, name → DirectoryEntry without its name
	tableExtents                                      // inode, layer, end offset → Extent
	tableXattrs                                       // inode, name → value
	tableKeyLocks                                     // inode, kind, name → KeyLock
	tableIntents                                      // session, number → TransactionRecord of an intent or a commit
	tableRefusals                                     // session, number → empty
	tableUndo                                         // inode, sequence → UndoRecord
	tableChunks                                       // session, counter → number of references
	tableSweepLowWatermarks                           // session → lowest counter of a chunk that may get its first reference
	tableRollbacks                                    // session, sequence of a Write → empty
	tableQueues                                       // queue, log index, identity of the item → QueueItem
	tableErasures                                     // inode → number of its items in QUEUE_ERASED_RANGES; from version 2 on
	tableWaiters                                      // session, sequence → Waiter; from version 3 on
	tableWaitQueues                                   // inode, kind, mode, size of name, name, position → empty; from version 3 on
)

func makeKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 64), table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func makeInodeKey(inode volume.InodeID) []byte { return makeKey(tableInodes, uint64(inode)) }

func makeEntryKey(directory volume.InodeID, name string) []byte {
	return append(makeKey(tableEntries, uint64(directory)), name...)
}

func makeXattrKey(inode volume.InodeID, name []byte) []byte {
	return append(makeKey(tableXattrs, uint64(inode)), name...)
}

func makeLockKey(key volume.Key) []byte {
	return append(append(makeKey(tableKeyLocks, uint64(key.Inode)), byte(key.Kind)), key.Name...)
}

func makeTransactionKey(table byte, id *metapb.TransactionID) []byte {
	return makeKey(table, id.GetSession(), id.GetNumber())
}

// panicCorrupt stops the replica, because the stored state breaks an invariant.
func panicCorrupt(format string, arguments ...any) {
	panic(fmt.Errorf("%w: namespace: %s", kv.ErrStorage, fmt.Sprintf(format, arguments...)))
}

func loadNumber(store kv.Reader, key []byte) (number uint64, isFound bool) {
	value, isFound := kv.Get(store, key)
	if !isFound {
		return 0, false
	}
	return decodeNumber(key, value), true
}

func decodeNumber(key, value []byte) uint64 {
	number, size := binary.Uvarint(value)
	if size <= 0 {
		panicCorrupt("key %x holds the malformed number %x", string(key), value)
	}
	return number
}

func saveNumber(store kv.Writer, key []byte, number uint64) {
	kv.Set(store, key, binary.AppendUvarint(nil, number))
}

// deletePrefix deletes the keys that start with prefix. The caller bounds their number.
func deletePrefix(store kv.Writer, prefix []byte) {
	var keys [][]byte
	store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		keys = append(keys, append([]byte(nil), key...))
		return true
	})
	for _, key := range keys {
		kv.Delete(store, key)
	}
}
