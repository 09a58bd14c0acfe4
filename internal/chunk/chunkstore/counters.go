package chunkstore

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kivane/kivo/internal/chunk"
	"github.com/kivane/kivo/internal/volume"
)

// maxCounterBoundCount is the number of sessions at which counterBounds starts over.
const maxCounterBoundCount = 1 << 16

// counterBounds holds, for recent sessions, a counter that no chunk in the index exceeds.
// A session's chunks arrive nearly in order, so most new ones are known to be absent without a lookup.
type counterBounds map[volume.SessionID]uint64

// raise must be called for every chunk that gets an entry.
func (bounds counterBounds) raise(id chunk.ID) {
	if bound, isKnown := bounds[id.Session]; isKnown && id.Counter > bound {
		bounds[id.Session] = id.Counter
	}
}

// mayContain reports false only if index has no entry for id.
func (bounds counterBounds) mayContain(index pebble.Reader, id chunk.ID) (bool, error) {
	bound, isKnown := bounds[id.Session]
	if !isKnown {
		iterator, err := index.NewIter(&pebble.IterOptions{
			LowerBound: makeKey(prefixChunk, uint64(id.Session)), UpperBound: makeKey(prefixChunk, uint64(id.Session), math.MaxUint64, math.MaxUint64),
		})
		if err != nil {
			return false, err
		}
		if iterator.Last() {
			bound = decodeInteger(iterator.Key()[1:], 1)
		}
		if err := iterator.Close(); err != nil {
			return false, err
		}
		if len(bounds) >= maxCounterBoundCount {
			clear(bounds)
		}
		bounds[id.Session] = bound
	}
	return id.Counter <= bound, nil
}
