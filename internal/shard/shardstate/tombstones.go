package shardstate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// tombstonePrefix is the key of the tombstoneTable. With a directory and a name, it is that of the index of the name's removal.
	// With an inode alone, it is that of the index of its deletion.
	tombstonePrefix = kv.ShardBase + 15
	// TombstoneRenewalCount is the length of a period of tombstones, in renewals of region leases while all regions are active: 30 s.
	TombstoneRenewalCount = 360
	// MaxTombstoneCount is the number of tombstones that ends a period early.
	MaxTombstoneCount = 64 << 10
	// maxTombstoneDeletionCount bounds the tombstones that one entry deletes.
	maxTombstoneDeletionCount = 1024
)

// tombstoneTable keeps an accepted create from restoring a name that was added and removed after the acceptance.
//
// No region adds the name before the accepting replica has applied the create, or has expired. So removals are recorded only
// for a period after each expiry. When that ends, the creates that were accepted before the expiry are refused.
type tombstoneTable struct {
	// ExpiryIndex is the last expiry, and MinAcceptanceIndex the last whose period has ended.
	ExpiryIndex, MinAcceptanceIndex uint64
	// RemainingRenewalCount is 0 between periods.
	RemainingRenewalCount uint64
	// Count is at least the number of stored tombstones.
	Count uint64
}

func loadTombstoneTable(store kv.Reader) (table tombstoneTable, err error) {
	if value, isFound := store.Get([]byte{tombstonePrefix}); isFound {
		if _, err = binary.Decode(value, binary.BigEndian, &table); err != nil {
			err = fmt.Errorf("%w: decode the table of tombstones %x: %w", kv.ErrStorage, value, err)
		}
	}
	return table, err
}

func (table *tombstoneTable) save(store kv.Writer) {
	value, _ := binary.Append(nil, binary.BigEndian, table) // It fails only for a type without a fixed size.
	store.Set([]byte{tombstonePrefix}, value)
}

func (table *tombstoneTable) endPeriod() {
	table.MinAcceptanceIndex, table.RemainingRenewalCount = table.ExpiryIndex, 0
}

func encodeNameKey(prefix byte, name volume.Key) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefix}, uint64(name.Inode)), name.Name...)
}

// mayUndoRemoval reports whether operation is an accepted create whose name may have been removed since its acceptance.
func (apply *application) mayUndoRemoval(operation *metapb.Operation) bool {
	table, create := &apply.tombstones, operation.GetNamespace().GetWrite().GetCreate()
	switch {
	case operation.AcceptanceIndex == 0 || create == nil:
		return false
	case operation.AcceptanceIndex < table.MinAcceptanceIndex:
		return true
	case table.RemainingRenewalCount == 0:
		return false
	}
	value, isFound := apply.store.Get(encodeNameKey(tombstonePrefix, getCreatedName(create)))
	return isFound && binary.BigEndian.Uint64(value) > operation.AcceptanceIndex
}

// hasTombstone reports whether key, which is a name or an inode, has been removed in this period, after the lease of token was granted.
func (apply *application) hasTombstone(key volume.Key, token uint64) bool {
	value, isFound := kv.Get(apply.store, encodeNameKey(tombstonePrefix, key))
	return isFound && volume.GetFirstWriteToken(binary.BigEndian.Uint64(value)) > token
}

// isNameUnremoved reports whether write restores a create that an expiry has overtaken, and the tombstones show that its name has not been removed.
func (apply *application) isNameUnremoved(write *metapb.Write) bool {
	table, token := &apply.tombstones, write.GetFence().GetToken()
	return write.GetCreate().GetIsRestoration() && table.RemainingRenewalCount > 0 && volume.GetFirstWriteToken(table.MinAcceptanceIndex) <= token &&
		token < volume.GetFirstWriteToken(table.ExpiryIndex) && !apply.hasTombstone(getCreatedName(write.Create), token)
}

// isMarkOfCollectedFile reports whether write is the mark of a create that has committed after all, and whose file has been deleted in this period.
func (apply *application) isMarkOfCollectedFile(write *metapb.Write) bool {
	return write.GetLostCreate() != nil && apply.hasTombstone(volume.InodeKey(volume.InodeID(write.Inode)), 0)
}

// addInodeTombstone follows the deletion of inode, whose name may have been removed before the period began.
func (apply *application) addInodeTombstone(inode volume.InodeID) {
	if table := &apply.tombstones; table.RemainingRenewalCount > 0 {
		apply.store.Set(encodeNameKey(tombstonePrefix, volume.InodeKey(inode)), binary.BigEndian.AppendUint64(nil, apply.index))
		table.Count++
		table.save(apply.store)
	}
}

// updateTombstones runs once the namespace is in its new state.
func (apply *application) updateTombstones() {
	table, previous := &apply.tombstones, apply.tombstones
	isRenewal := apply.entry.GetRenew() != nil
	switch {
	case apply.entry.GetExpire() != nil && apply.Disposition == Applied && apply.Version.HasAcceptedCreates():
		table.ExpiryIndex, table.RemainingRenewalCount = apply.index, TombstoneRenewalCount
	case table.RemainingRenewalCount == 0:
		if isRenewal && table.Count > 0 {
			apply.deleteTombstones()
		}
	case table.Count >= MaxTombstoneCount:
		table.endPeriod()
	case isRenewal && apply.Regions.GetActive() != volume.AllRegions: // The clients of that region may still restore their creates.
	case isRenewal && table.RemainingRenewalCount == 1:
		table.endPeriod()
	case isRenewal:
		table.RemainingRenewalCount--
	case apply.entry.GetRelinquish() == nil: // The changes of a Relinquish are those of leases.
		apply.addTombstones()
	}
	if *table != previous {
		table.save(apply.store)
	}
}

func (apply *application) addTombstones() {
	for _, change := range apply.Changes {
		if change.Key.Kind != volume.KindName {
			continue
		}
		if entry, _ := namespace.Lookup(apply.store, change.Key.Inode, change.Key.Name); entry.GetInode() == 0 {
			apply.store.Set(encodeNameKey(tombstonePrefix, change.Key), binary.BigEndian.AppendUint64(nil, apply.index))
			apply.tombstones.Count++
		}
	}
}

func (apply *application) deleteTombstones() {
	var keys [][]byte
	apply.store.Scan([]byte{tombstonePrefix, 0}, []byte{tombstonePrefix + 1}, func(key, _ []byte) bool {
		keys = append(keys, slices.Clone(key))
		return len(keys) < maxTombstoneDeletionCount
	})
	for _, key := range keys {
		apply.store.Delete(key)
	}
	if apply.tombstones.Count -= uint64(len(keys)); len(keys) < maxTombstoneDeletionCount {
		apply.tombstones.Count = 0
	}
}
