package shard

import "github.com/kivane/kivo/internal/pb/metapb"

// Work estimates the time to apply an entry. Its unit is one extent of a Write, which costs one scan of the store.
const (
	// baseWork is that of an entry without extents, and of each operation of a batch.
	baseWork = 4
	// keysPerWork is the number of leases that cost as much to grant or relinquish as one extent.
	keysPerWork = 4
)

func getEntryWork(entry *metapb.LogEntry) int {
	return getOperationWork(entry.GetOperation().GetNamespace()) + len(entry.UploadConfirmations) +
		getKeysWork(entry.GetAcquire().GetKeys()) + getKeysWork(entry.GetAcquire().GetPinnedKeys()) + getKeysWork(entry.GetRelinquish().GetKeys())
}

// getOperationWork returns baseWork for nil.
func getOperationWork(operation *metapb.NamespaceOperation) int {
	work := baseWork + len(operation.GetWrite().GetExtents()) + len(operation.GetWrite().GetAppends())
	for _, nested := range operation.GetBatch().GetOperations() {
		work += getOperationWork(nested)
	}
	return work
}

func getKeysWork(keys []*metapb.Key) int { return len(keys) / keysPerWork }
