package namespace

import (
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

var residentQueues = []metapb.Queue{metapb.Queue_QUEUE_INTENTS, metapb.Queue_QUEUE_OUTCOMES, metapb.Queue_QUEUE_UPLOADS}

// IsQueueResident reports whether GetResidentPrefixes covers queue.
func IsQueueResident(queue metapb.Queue) bool { return slices.Contains(residentQueues, queue) }

// GetResidentPrefixes returns the key prefixes of the tables that hold only work in progress, or rows of live sessions.
func GetResidentPrefixes() [][]byte {
	prefixes := [][]byte{
		makeKey(tableKeyLocks), makeKey(tableIntents), makeKey(tableRefusals), makeKey(tableUndo), makeKey(tableRollbacks),
		makeKey(tableWaiters), makeKey(tableWaitQueues), makeKey(tableSweepLowWatermarks),
	}
	for _, queue := range residentQueues {
		prefixes = append(prefixes, makeKey(tableQueues, uint64(queue)))
	}
	return prefixes
}

// GetEntriesPrefix returns the key prefix of the entries of directory.
func GetEntriesPrefix(directory volume.InodeID) []byte { return makeEntryKey(directory, "") }

// FilterEntries lets cache learn which names a directory lacks, which every create asks.
func FilterEntries(cache *kv.Cache) { cache.FilterTable(tableEntries, len(GetEntriesPrefix(0))) }
