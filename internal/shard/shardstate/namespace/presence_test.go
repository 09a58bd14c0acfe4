package namespace

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/storage/kv"
)

func TestPresenceFilterAgreesWithStore(t *testing.T) {
	random, store, filter := rand.New(rand.NewPCG(1, 0)), kv.NewMemory(), NewPresenceFilter()
	for step := range 20_000 {
		// The numbers lie around the edges of blocks, and wrap around 0.
		number := []uint64{math.MaxUint64, presenceBlockSize, 2 * presenceBlockSize}[random.IntN(3)] + random.Uint64N(400) - 200
		key := [][]byte{makeKey(tableInodes, number), makeKey(tableChunks, random.Uint64N(3), number)}[random.IntN(2)]
		_, isPresent := store.Get(key)
		switch {
		case step%1000 == 0:
			filter = NewPresenceFilter()
		case random.IntN(5) == 0:
			store.Set(key, nil)
			filter.add(key)
		default:
			require.Equal(t, isPresent, filter.mayContain(store, key), "key %x", key)
		}
	}
}
