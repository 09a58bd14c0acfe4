package fairqueue

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFlowsGetEqualWork(t *testing.T) {
	// Each letter is an item, and equal letters form a flow.
	workByFlow := map[rune]int{'a': 1, 'b': 1, 'H': 3}
	for pushed, expected := range map[string]string{
		"aaa":      "aaa",
		"aaaabb":   "ababaa",
		"HHaaaaaa": "aaHaaaHa",
		"HHHa":     "aHHH",
	} {
		queue, flows := New[rune](Load{Count: 100, Size: 100}, 1), map[rune]*Flow[rune]{'a': {}, 'b': {}, 'H': {}}
		for _, letter := range pushed {
			require.True(t, queue.Push(flows[letter], letter, 1, workByFlow[letter]))
		}
		var popped strings.Builder
		for letter, isFound := queue.Pop(); isFound; letter, isFound = queue.Pop() {
			popped.WriteRune(letter)
		}
		require.Equal(t, expected, popped.String())
		require.Zero(t, queue.load)
	}
}

func TestFullQueueRefusesOnlyTheFlowsThatFillIt(t *testing.T) {
	for name, test := range map[string]struct{ size, expectedLargeCount, expectedSmallCount int }{
		"count": {1, 100, reservedLoad.Count},
		"size":  {reservedLoad.Size, 16, 1},
	} {
		t.Run(name, func(t *testing.T) {
			queue := New[int](Load{Count: 100, Size: 16 * reservedLoad.Size}, 1)
			fillFlow := func() (count int) {
				for flow := (&Flow[int]{}); queue.Push(flow, count, test.size, 1); {
					count++
				}
				return count
			}
			require.Equal(t, test.expectedLargeCount, fillFlow())
			require.Equal(t, test.expectedSmallCount, fillFlow())
		})
	}
}
