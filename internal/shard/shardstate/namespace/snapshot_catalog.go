package namespace

import (
	"cmp"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
)

// The tables of snapshots, from cluster version 4 on. journal/snapshots.md has the design, and model/snapshot_*.pml its rules.
//
// A shard has an epoch, and snapshot S ends epoch S. A row's birth is the epoch in which it was written, and its death
// that in which it was replaced or deleted. Snapshot S reads the version with birth <= S < death, unless it has a patch.
const (
	tableCatalog       = kv.SnapshotBase + iota // → SnapshotCatalog
	tableHistory                                // key of a row, 0, death → RowVersion
	tablePatches                                // snapshot, key of a row → RowVersion
	tableRetained                               // death, key of a history row or a chunk → RetainedItem
	tableRetainedSizes                          // death → sum of the sizes in tableRetained
)

// Catalog is a shard's list of snapshots, in memory. It belongs to one store. A nil Catalog has no snapshots.
type Catalog struct{ stored metapb.SnapshotCatalog }

// LoadCatalog reads the catalog of store.
func LoadCatalog(store kv.Reader) *Catalog {
	catalog := &Catalog{}
	kv.GetMessage(store, makeKey(tableCatalog), &catalog.stored)
	return catalog
}

func (catalog *Catalog) save(store kv.Writer) {
	kv.SetMessage(store, makeKey(tableCatalog), &catalog.stored)
}

// IsFrozen reports whether the shard awaits the seal of a snapshot. It then applies no NamespaceCommand.
func (catalog *Catalog) IsFrozen() bool {
	return catalog != nil && catalog.stored.FreezeRenewalCount > 0
}

func (catalog *Catalog) hasSnapshots() bool {
	return catalog != nil && len(catalog.stored.Snapshots) > 0
}

// getEpoch returns the epoch that rows and chunks store. Without a kept snapshot that is 0, which takes
// no space: every later snapshot has a number of at least the true epoch, so none can tell the two apart.
func (catalog *Catalog) getEpoch() uint64 {
	if !catalog.hasSnapshots() {
		return 0
	}
	return catalog.stored.Epoch
}

// listSnapshotsFrom returns the kept snapshots whose number is at least epoch.
func (catalog *Catalog) listSnapshotsFrom(epoch uint64) []*metapb.KeptSnapshot {
	if catalog == nil {
		return nil
	}
	index, _ := slices.BinarySearchFunc(catalog.stored.Snapshots, epoch, func(kept *metapb.KeptSnapshot, epoch uint64) int {
		return cmp.Compare(kept.Id.Number, epoch)
	})
	return catalog.stored.Snapshots[index:]
}

// isCovered reports whether a kept snapshot lies in [birth, death).
func (catalog *Catalog) isCovered(birth, death uint64) bool {
	later := catalog.listSnapshotsFrom(birth)
	return len(later) > 0 && later[0].Id.Number < death
}

// findSnapshot returns nil unless the shard keeps the snapshot.
func (catalog *Catalog) findSnapshot(id *metapb.SnapshotID) *metapb.KeptSnapshot {
	if later := catalog.listSnapshotsFrom(id.GetNumber()); len(later) > 0 && later[0].Id.IsEqual(id) {
		return later[0]
	}
	return nil
}

// getOldestUploadIndex returns the log index of the oldest Write that can be rolled back.
func getOldestUploadIndex(store kv.Reader) (index uint64, isFound bool) {
	usage := GetUsage(store)
	if usage.QueueLengths[metapb.Queue_QUEUE_UPLOADS] == 0 {
		return 0, false
	}
	return ListQueue(store, metapb.Queue_QUEUE_UPLOADS, 0, usage.Index+1, 1)[0].Index, true
}

// describeSnapshots returns the status of the snapshot with id, or of all kept ones if id is nil.
func (catalog *Catalog) describeSnapshots(store kv.Reader, id *metapb.SnapshotID) (statuses []*metapb.SnapshotStatus) {
	uploadIndex, hasUploads := getOldestUploadIndex(store)
	for index, kept := range catalog.stored.Snapshots {
		if id != nil && !kept.Id.IsEqual(id) {
			continue
		}
		status := &metapb.SnapshotStatus{Snapshot: kept, HasPendingWrites: hasUploads && uploadIndex < kept.SealIndex}
		end := makeKey(tableRetainedSizes + 1)
		if later := catalog.stored.Snapshots[index+1:]; len(later) > 0 {
			end = makeKey(tableRetainedSizes, later[0].Id.Number+1)
		}
		status.RetainedSize = sumNumbers(store, makeKey(tableRetainedSizes, kept.Id.Number+1), end)
		statuses = append(statuses, status)
	}
	return statuses
}

// GetRetainedSize returns the bytes of the rows and chunks that the shard stores only for snapshots.
func GetRetainedSize(store kv.Reader) uint64 {
	return sumNumbers(store, makeKey(tableRetainedSizes), makeKey(tableRetainedSizes+1))
}

func sumNumbers(store kv.Reader, start, end []byte) (sum uint64) {
	store.Scan(start, end, func(key, value []byte) bool {
		sum += decodeNumber(key, value)
		return true
	})
	return sum
}
