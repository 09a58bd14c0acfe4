package lease_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/shard/shardstate/lease"
	"github.com/kivane/kivo/internal/storage/kv"
	"github.com/kivane/kivo/internal/volume"
)

func TestTableMatchesModelAndItsStore(t *testing.T) {
	keys := []volume.Key{
		volume.InodeKey(1), volume.ListingKey(1), volume.SubtreeKey(1), volume.NameKey(1, "a"), volume.NameKey(1, "a\x00\xff"),
		volume.InodeKey(volume.NewInodeID(volume.MaxShardCount-1, 1<<32-1, 1)),
	}
	random, store := rand.New(rand.NewPCG(1, 0)), kv.NewMemory()
	live, model := lease.LoadTable(store), map[volume.Key]volume.RegionSet{}
	for range 2000 {
		key := keys[random.IntN(len(keys))]
		if region, regions := volume.Region(random.IntN(volume.RegionCount)), volume.RegionSet(random.IntN(8)); random.IntN(2) == 0 {
			live.Grant(store, key, region)
			model[key] = model[key].With(region)
		} else {
			require.Equal(t, model[key]&regions, live.Revoke(store, key, regions))
			model[key] &^= regions
		}
		for _, table := range []*lease.Table{live, lease.LoadTable(store)} {
			require.Equal(t, model[key], table.Get(key))
			for region := range volume.AllRegions.All() {
				expected := slices.DeleteFunc(slices.Clone(keys), func(key volume.Key) bool { return !model[key].Has(region) })
				require.ElementsMatch(t, expected, slices.Collect(table.GetKeys(region)))
				require.Equal(t, len(expected), table.Count(region))
			}
		}
	}
}

func TestTableBoundsEachRegionSeparately(t *testing.T) {
	store := kv.NewMemory()
	table := lease.LoadTable(store)
	for inode := range volume.InodeID(lease.MaxRegionLeaseCount + 1) {
		table.Grant(store, volume.InodeKey(inode), 0)
	}
	require.Equal(t, lease.MaxRegionLeaseCount, table.Count(0))
	refused := volume.InodeKey(lease.MaxRegionLeaseCount)
	table.Grant(store, refused, 1)
	require.Equal(t, volume.RegionSet(0).With(1), table.Get(refused))
}
