package lease

import (
	"maps"
	"slices"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

// MaxRetentionCount is the number of subtrees per shard at which a region retains no more.
const MaxRetentionCount = 4096

// Retain leases the subtree of retention.Root to retention.Region, so that writes do not revoke the lease. It does nothing
// if the region retains that subtree or is at a limit. The mark is part of the lease's row, so Revoke ends both.
func (table *Table) Retain(store kv.Writer, retention *metapb.Retention) {
	root, region := volume.InodeID(retention.Root), volume.Region(retention.Region)
	if table.GetRetention(root, region) == nil && table.CanRetain(region) {
		table.retentions[region][root] = retention
		table.save(store, volume.SubtreeKey(root), table.subtrees[root].With(region))
	}
}

// CanRetain reports whether region is below the limits of its leases.
func (table *Table) CanRetain(region volume.Region) bool {
	return len(table.retentions[region]) < MaxRetentionCount && table.counts[region] < MaxRegionLeaseCount
}

// GetRetention returns the retention of exactly the subtree of root by region, or nil. The caller must not modify it.
func (table *Table) GetRetention(root volume.InodeID, region volume.Region) *metapb.Retention {
	return table.retentions[region][root]
}

// FindRetention returns the narrowest retention by region of a subtree on chain, or nil.
func (table *Table) FindRetention(chain []volume.InodeID, region volume.Region) *metapb.Retention {
	for _, root := range chain {
		if retention := table.retentions[region][root]; retention != nil {
			return retention
		}
	}
	return nil
}

// GetRetainers returns the regions that retain exactly the subtree of root.
func (table *Table) GetRetainers(root volume.InodeID) (regions volume.RegionSet) {
	for region, retentions := range table.retentions {
		if retentions[root] != nil {
			regions = regions.With(volume.Region(region))
		}
	}
	return regions
}

// ListRetainedRoots returns the roots of the subtrees that region retains, in ascending order.
func (table *Table) ListRetainedRoots(region volume.Region) []volume.InodeID {
	return slices.Sorted(maps.Keys(table.retentions[region]))
}

// appendRetentions completes the row of key. It adds nothing for a lease that no region retains.
func (table *Table) appendRetentions(row []byte, key volume.Key) []byte {
	if key.Kind != volume.KindSubtree {
		return row
	}
	list := &metapb.RetentionList{}
	for region := range table.GetRetainers(key.Inode).All() {
		list.Retentions = append(list.Retentions, table.retentions[region][key.Inode])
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
		table.retentions[retention.Region][volume.InodeID(retention.Root)] = retention
	}
}
