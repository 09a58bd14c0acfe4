package lease

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/volume"
)

func TestKeyMapAgreesWithMap(t *testing.T) {
	random, keys, model := rand.New(rand.NewPCG(1, 0)), KeyMap[int]{}, map[volume.Key]int{}
	for step := 1; step < 20_000; step++ {
		inode := volume.InodeID(random.IntN(40))
		key := []volume.Key{
			volume.InodeKey(inode), volume.ListingKey(inode), volume.SubtreeKey(inode), volume.NameKey(inode, ""),
			volume.NameKey(inode, strconv.Itoa(random.IntN(5))),
		}[random.IntN(5)]
		require.Equal(t, model[key], keys.Get(key))
		switch choice := random.IntN(100); {
		case choice == 0:
			keys.DeleteFunc(func(value *int) bool { return *value%3 == 0 })
			maps.DeleteFunc(model, func(_ volume.Key, value int) bool { return value%3 == 0 })
			require.ElementsMatch(t, slices.Collect(maps.Keys(model)), slices.Collect(keys.Keys()))
		case choice < 40:
			keys.Delete(key)
			delete(model, key)
		default:
			*keys.FindOrAdd(key), model[key] = step, step
		}
		require.Equal(t, len(model), keys.Len())
	}
}
