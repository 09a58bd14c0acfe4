package lease

import (
	"iter"
	"maps"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// MaxRetentionCount is the number of leases per shard at which a region retains no more.
const MaxRetentionCount = 4096

// GetRetainableKeys iterates over the keys whose retention covers the entries of the directory that chain starts with, narrowest first.
func GetRetainableKeys(chain []volume.InodeID) iter.Seq[volume.Key] {
	return func(yield func(volume.Key) bool) {
		if len(chain) == 0 || !yield(volume.ListingKey(chain[0])) {
			return
		}
		for _, root := range chain {
			if !yield(volume.SubtreeKey(root)) {
				return
			}
		}
	}
}

// Retain leases the key of retention to its region, so that writes do not revoke the lease. It does nothing
// if the region retains that key or is at a limit. The mark is part of the lease's row, so Revoke ends both.
func (table *Table) Retain(store kv.Writer, retention *metapb.Retention) {
	key, region := retention.GetKey(), volume.Region(retention.Region)
	if !table.IsRetained(key, region) && table.CanRetain(region) {
		table.retentions[region][key] = retention
		table.save(store, key, table.Get(key).With(region))
	}
}

// CanRetain reports whether region is below the limits of its leases.
func (table *Table) CanRetain(region volume.Region) bool {
	return len(table.retentions[region]) < MaxRetentionCount && table.counts[region] < MaxRegionLeaseCount
}

// IsRetained reports whether region retains exactly key.
func (table *Table) IsRetained(key volume.Key, region volume.Region) bool {
	return table.retentions[region][key] != nil
}

// FindRetention returns the first retention by region of GetRetainableKeys(chain), or nil. The caller must not modify it.
func (table *Table) FindRetention(chain []volume.InodeID, region volume.Region) *metapb.Retention {
	if len(table.retentions[region]) == 0 {
		return nil
	}
	for key := range GetRetainableKeys(chain) {
		if retention := table.retentions[region][key]; retention != nil {
			return retention
		}
	}
	return nil
}

// GetRetainers returns the regions that retain exactly key.
func (table *Table) GetRetainers(key volume.Key) (regions volume.RegionSet) {
	for region := range volume.Region(volume.RegionCount) {
		if table.IsRetained(key, region) {
			regions = regions.With(region)
		}
	}
	return regions
}

// ListRetainedKeys returns the keys that region retains, in the order of volume.CompareKeys.
func (table *Table) ListRetainedKeys(region volume.Region) []volume.Key {
	return slices.SortedFunc(maps.Keys(table.retentions[region]), volume.CompareKeys)
}

// appendRetentions completes the row of key. It adds nothing for a lease that no region retains.
func (table *Table) appendRetentions(row []byte, key volume.Key) []byte {
	retainers := table.GetRetainers(key)
	if retainers == 0 {
		return row
	}
	list := &metapb.RetentionList{}
	for region := range retainers.All() {
		list.Retentions = append(list.Retentions, table.retentions[region][key])
	}
	// Encoding fails only for a message that holds invalid unknown fields.
	encoded, _ := list.MarshalVT()
	return append(row, encoded...)
}

func (table *Table) loadRetentions(rowKey, encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	list := &metapb.RetentionList{}
	kv.Decode(rowKey, encoded, list)
	for _, retention := range list.Retentions {
		table.retentions[retention.Region][retention.GetKey()] = retention
	}
}
