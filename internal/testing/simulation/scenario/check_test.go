package main

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// generateHistory returns overlapping operations that took effect in order, of which one may have a wrong result.
func generateHistory(random *rand.Rand) (history []*operation) {
	var state nameState
	for index := range 12 {
		effectTime := time.Duration(10 * index)
		current := &operation{
			kind: pickRandom(random, kindRead, kindRead, kindList, kindWrite, kindCreate, kindRemove, kindRename, kindExchange),
			name: random.IntN(2), value: uint32(index + 1), start: effectTime - pickDuration(random, 0, 30), end: effectTime + pickDuration(random, 0, 30),
		}
		if current.targetName = 1 - current.name; current.isRead() {
			current.value = state[current.name]
		}
		next, isPossible := state.apply(current)
		if current.isRefused = !isPossible; random.IntN(6) == 0 {
			current.end, current.isRefused, next = never, false, pickRandom(random, state, next)
		}
		state, history = next, append(history, current)
	}
	if damaged := pickRandom(random, history...); damaged.isRead() {
		damaged.value = random.Uint32N(uint32(len(history)))
	} else if damaged.end != never && damaged.kind != kindWrite {
		damaged.isRefused = !damaged.isRefused
	}
	return history
}

// Porcupine gives the same verdicts, but needs minutes for the histories of some seeds.
func TestLinearizabilitySearchAgreesWithPorcupine(t *testing.T) {
	const historyCount = 3000
	model := porcupine.Model{
		Init: func() any { return nameState{} },
		Step: func(state, input, _ any) (bool, any) {
			next, isPossible := state.(nameState).apply(input.(*operation))
			return isPossible, next
		},
	}
	linearizableCount := 0
	for seed := range uint64(historyCount) {
		history := generateHistory(rand.New(rand.NewPCG(seed, 0)))
		var operations []porcupine.Operation
		for _, current := range history {
			if current.end != never || !current.isRead() {
				operations = append(operations, porcupine.Operation{Input: current, Call: int64(current.start), Return: int64(current.end)})
			}
		}
		isLinearizable := porcupine.CheckOperations(model, operations)
		require.Equal(t, isLinearizable, checkNames(history) == nil, "seed %d: %v", seed, history)
		if isLinearizable {
			linearizableCount++
		}
	}
	require.InDelta(t, historyCount/2, linearizableCount, historyCount/3, "both verdicts must be common")
}

func TestHalfOfARenameIsNotLinearizable(t *testing.T) {
	history := []*operation{
		{kind: kindWrite, name: 0, value: 1, start: 1, end: 2},
		{kind: kindRename, name: 0, targetName: 1, start: 3, end: 10},
		{kind: kindRead, name: 0, start: 4, end: 5},
		{kind: kindRead, name: 1, start: 6, end: 7},
	}
	require.Same(t, history[3], findImpossibleOperation(history))
	history[3].start = history[2].end
	require.Nil(t, findImpossibleOperation(history))
}

func TestFailedChangePrecedesLaterCallsOrNeverApplies(t *testing.T) {
	history := []*operation{
		{kind: kindWrite, value: 1, start: 1, end: never, failureTime: 2},
		{kind: kindWrite, value: 2, start: 3, end: 4},
		{kind: kindRead, value: 1, start: 5, end: 6},
	}
	require.Same(t, history[2], findImpossibleOperation(history))
	history[0].failureTime = 3
	require.Nil(t, findImpossibleOperation(history), "the writes overlap")
	history[0].failureTime, history[2].value = 2, 2
	require.Nil(t, findImpossibleOperation(history))
	for _, value := range []uint32{0, 1} {
		require.Nil(t, findImpossibleOperation([]*operation{history[0], {kind: kindRead, value: value, start: 3, end: 4}}), "value %d", value)
	}
}

func TestEarlierBufferedWriteMustNotWin(t *testing.T) {
	history := []*operation{
		{kind: kindWrite, value: 1, start: 1, bufferStart: 1, bufferEnd: 2, end: 10},
		{kind: kindWrite, value: 2, start: 3, bufferStart: 3, bufferEnd: 4, end: 5},
		{kind: kindRead, value: 2, start: 11, end: 12},
	}
	require.NoError(t, checkBufferedWrites(history))
	history[2].value = 1
	require.ErrorContains(t, checkBufferedWrites(history), "has undone")
}

func TestLogCheck(t *testing.T) {
	first, second, unknown := record{Value: 1}, record{Value: 2}, record{Value: 3}
	for name, testCase := range map[string]struct {
		early, late   []record
		expectedError string
	}{
		"complete":             {[]record{first}, []record{first, second}, ""},
		"unknown outcome":      {[]record{first}, []record{first, second, unknown}, ""},
		"locked in order":      {[]record{{1, 1}}, []record{{1, 1}, {2, 2}}, ""},
		"lost append":          {[]record{first}, []record{first}, "misses the effect"},
		"stale read":           {nil, []record{first, second}, "misses the effect"},
		"read from the future": {[]record{first, second}, []record{first, second}, "misses the effect"},
		"duplicate":            {[]record{first}, []record{first, second, second}, "only once"},
		"foreign record":       {[]record{first}, []record{first, second, {Value: 4}}, "not appended"},
		"replaced record":      {[]record{unknown}, []record{first, second}, "no prefix"},
		"two lock holders":     {[]record{{1, 1}}, []record{{1, 1}, {2, 2}, {3, 2}}, "two holders"},
	} {
		err := checkLog([]*operation{
			{kind: kindAppend, value: 1, start: 1, end: 2},
			{kind: kindAppend, value: 3, start: 1, end: never},
			{kind: kindRead, records: testCase.early, start: 3, end: 4},
			{kind: kindAppend, value: 2, start: 5, end: 6},
			{kind: kindRead, records: testCase.late, start: 7, end: 8},
		})
		if testCase.expectedError == "" {
			assert.NoError(t, err, name)
		} else {
			assert.ErrorContains(t, err, testCase.expectedError, name)
		}
	}
}
