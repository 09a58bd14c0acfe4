// Package lease tracks who may cache each key of a shard, and when a change
// of a key is safe to acknowledge. It has no I/O, clock or goroutines of its own.
package lease

import (
	"encoding/binary"
	"iter"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

const (
	// TargetRegionLeaseCount is the number of keys per shard above which a region relinquishes some.
	TargetRegionLeaseCount = 32 << 10
	// MaxRegionLeaseCount is the number of keys per shard at which a region is granted no more. Both exclude pinned keys.
	MaxRegionLeaseCount = 2 * TargetRegionLeaseCount

	tablePrefix     = kv.LeaseBase
	tableNameOffset = 1 + 8 + 1
)

// Table is the replicated set of read leases that regions hold in one shard.
//
// A lease outlives its region's generation, unless it is retained. An expired region serves
// nothing, and by the time it has joined again it has applied every change that it missed.
type Table struct {
	holders KeyMap[volume.RegionSet]
	// subtrees repeats the few subtree leases, which every request looks up for each ancestor.
	subtrees KeyMap[volume.RegionSet]
	counts   [volume.RegionCount]int
	// iterationCount counts the calls of GetKeys. It is not replicated.
	iterationCount uint64
	// retentions holds the leases of each region that are retained.
	retentions [volume.RegionCount]map[volume.Key]*metapb.Retention
}

// LoadTable reads all leases from store.
func LoadTable(store kv.Reader) *Table {
	table := &Table{}
	for region := range table.retentions {
		table.retentions[region] = map[volume.Key]*metapb.Retention{}
	}
	store.Scan([]byte{tablePrefix}, []byte{tablePrefix + 1}, func(key, value []byte) bool {
		table.update(volume.Key{
			Inode: volume.InodeID(binary.BigEndian.Uint64(key[1:])),
			Kind:  volume.KeyKind(key[tableNameOffset-1]),
			Name:  string(key[tableNameOffset:]),
		}, volume.RegionSet(value[0]))
		table.loadRetentions(key, value[1:])
		return true
	})
	return table
}

// Get returns the regions that lease exactly key.
func (table *Table) Get(key volume.Key) volume.RegionSet {
	if key.Kind == volume.KindSubtree {
		return table.subtrees.Get(key)
	}
	return table.holders.Get(key)
}

// Count returns the number of keys that region leases.
func (table *Table) Count(region volume.Region) int { return table.counts[region] }

// Grant leases key to region, unless the region is at its limit.
func (table *Table) Grant(store kv.Writer, key volume.Key, region volume.Region) {
	table.GrantWithLimit(store, key, region, MaxRegionLeaseCount)
}

// GrantWithLimit leases key to region, unless the region has limit leases or more.
func (table *Table) GrantWithLimit(store kv.Writer, key volume.Key, region volume.Region, limit int) {
	if holders := table.holders.Get(key); !holders.Has(region) && table.counts[region] < limit {
		table.save(store, key, holders.With(region))
	}
}

// Revoke ends the leases that regions have on key, and returns the regions that had one.
// For a name or an inode, the entry must list key among its changes: KeySearch relies on that recall.
func (table *Table) Revoke(store kv.Writer, key volume.Key, regions volume.RegionSet) volume.RegionSet {
	holders := table.Get(key)
	if holders&regions != 0 {
		for region := range regions.All() {
			delete(table.retentions[region], key)
		}
		table.save(store, key, holders&^regions)
	}
	return holders & regions
}

// GetKeys iterates over the keys that region leases and may evict. Retained leases are not among them.
// Each call starts at another key, so that a sample of the first ones is not always the same.
func (table *Table) GetKeys(region volume.Region) iter.Seq[volume.Key] {
	return func(yield func(volume.Key) bool) {
		const stride = 2654435761
		table.iterationCount++
		entries := table.holders.entries
		for offset := range uint64(len(entries)) {
			entry := &entries[(table.iterationCount*stride+offset)%uint64(len(entries))]
			if entry.value.Has(region) && !table.IsRetained(entry.key, region) && !yield(entry.key) {
				return
			}
		}
	}
}

func (table *Table) save(store kv.Writer, key volume.Key, holders volume.RegionSet) {
	table.update(key, holders)
	encoded := append(make([]byte, 0, tableNameOffset+volume.MaxNameSize), tablePrefix)
	encoded = append(append(binary.BigEndian.AppendUint64(encoded, uint64(key.Inode)), byte(key.Kind)), key.Name...)
	if holders == 0 {
		kv.Delete(store, encoded)
	} else {
		kv.Set(store, encoded, table.appendRetentions([]byte{byte(holders)}, key))
	}
}

func (table *Table) update(key volume.Key, holders volume.RegionSet) {
	for region := range table.holders.Get(key).All() {
		table.counts[region]--
	}
	for region := range holders.All() {
		table.counts[region]++
	}
	setHolders(&table.holders, key, holders)
	if key.Kind == volume.KindSubtree {
		setHolders(&table.subtrees, key, holders)
	}
}

func setHolders(index *KeyMap[volume.RegionSet], key volume.Key, holders volume.RegionSet) {
	if holders == 0 {
		index.Delete(key)
	} else {
		*index.FindOrAdd(key) = holders
	}
}
