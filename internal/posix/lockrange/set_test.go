package lockrange

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// modelSize is the number of cells in the model. The last one represents all remaining bytes.
const modelSize = 12

type model [modelSize]Mode

func drawRange(random *rand.Rand) (target Range, first, last int) {
	first = random.IntN(modelSize)
	last = first + random.IntN(modelSize-first)
	target = Range{Start: uint64(first), End: uint64(last), Mode: Mode(random.IntN(3))}
	if last == modelSize-1 {
		target.End = MaxOffset
	}
	return target, first, last
}

func (cells *model) toSet() Set {
	set := Set{}
	for index, mode := range cells {
		end := uint64(index)
		if index == modelSize-1 {
			end = MaxOffset
		}
		if index > 0 && mode != None && cells[index-1] == mode {
			set[len(set)-1].End = end
		} else if mode != None {
			set = append(set, Range{Start: uint64(index), End: end, Mode: mode})
		}
	}
	return set
}

func TestSetMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var cells model
	set := Set{}
	for range 20000 {
		target, first, last := drawRange(random)
		touched := cells[first : last+1]
		require.Equal(t, slices.Min(touched) >= target.Mode, set.Covers(target))
		require.Equal(t, slices.Max(touched) > target.Mode, set.Exceeds(target))
		conflict, isFound := set.FindConflict(target)
		require.Equal(t, slices.Max(touched)+target.Mode > Exclusive, isFound)
		require.Equal(t, isFound, conflict.ConflictsWith(target))

		previousSet, previousCells := slices.Clone(set), cells
		operation := random.IntN(3)
		[]func(Range){set.Assign, set.Raise, set.Lower}[operation](target)
		for index, old := range touched {
			touched[index] = []Mode{target.Mode, max(old, target.Mode), min(old, target.Mode)}[operation]
		}
		require.Equal(t, cells.toSet(), set)

		for _, excess := range previousSet.ListExcess(set) {
			previousSet.Lower(excess)
		}
		for index := range previousCells {
			previousCells[index] = min(previousCells[index], cells[index])
		}
		require.Equal(t, previousCells.toSet(), previousSet)
	}
}
