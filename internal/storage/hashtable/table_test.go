package hashtable

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableAgreesWithMap(t *testing.T) {
	hashFunctions := map[string]func(key int) uint32{
		"uniform":               func(key int) uint32 { return uint32(key) * 2654435761 },
		"colliding at the end":  func(key int) uint32 { return -uint32(key % 5) },
		"colliding at the zero": func(int) uint32 { return 0 },
	}
	type item struct{ key, version int }
	for name, hashKey := range hashFunctions {
		t.Run(name, func(t *testing.T) {
			random, table, model := rand.New(rand.NewPCG(1, 0)), Table[item]{}, map[int]item{}
			for step := range 20_000 {
				key := random.IntN(2000)
				found, isFound := table.Find(hashKey(key), func(other item) bool { return other.key == key })
				expected, isExpected := model[key]
				require.Equal(t, isExpected, isFound)
				require.Equal(t, expected, found)
				switch next := (item{key, step}); {
				case !isFound:
					table.Insert(hashKey(key), next)
					model[key] = next
				case random.IntN(2) == 0:
					table.Replace(hashKey(key), found, next)
					model[key] = next
				default:
					table.Remove(hashKey(key), found)
					delete(model, key)
				}
			}
			require.Equal(t, len(model), table.Len())
			require.ElementsMatch(t, slices.Collect(maps.Values(model)), slices.Collect(table.All()))
			require.Greater(t, len(table.slots), maxIdleSlotCount)
			for key, value := range model {
				table.Remove(hashKey(key), value)
			}
			require.Empty(t, slices.Collect(table.All()))
			require.Len(t, table.slots, maxIdleSlotCount)
		})
	}
}
