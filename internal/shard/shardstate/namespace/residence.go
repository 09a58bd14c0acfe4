package namespace

import (
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// GetResidentPrefixes returns the key prefixes of the tables that hold only work in progress.
func GetResidentPrefixes() [][]byte {
	return [][]byte{
		makeKey(tableKeyLocks), makeKey(tableIntents), makeKey(tableRefusals), makeKey(tableUndo), makeKey(tableRollbacks),
		makeKey(tableQueues, uint64(metapb.Queue_QUEUE_INTENTS)),
		makeKey(tableQueues, uint64(metapb.Queue_QUEUE_OUTCOMES)),
		makeKey(tableQueues, uint64(metapb.Queue_QUEUE_UPLOADS)),
	}
}

// GetEntriesPrefix returns the key prefix of the entries of directory.
func GetEntriesPrefix(directory volume.InodeID) []byte { return makeEntryKey(directory, "") }

// FilterEntries lets cache learn which names a directory lacks, which every create asks.
func FilterEntries(cache *kv.Cache) { cache.FilterTable(tableEntries, len(GetEntriesPrefix(0))) }
