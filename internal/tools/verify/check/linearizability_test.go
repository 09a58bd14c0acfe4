package check

import (
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kivane/kivo/internal/tools/verify/history"
)

// drawHistory returns short histories with overlapping calls, equal times and failures. drawOperation is given a new value.
func drawHistory(t *rapid.T, drawOperation func(start, end float64, value history.Value) *operation) (all operations) {
	for index := range rapid.IntRange(1, 9).Draw(t, "operationCount") {
		start := float64(rapid.IntRange(0, 12).Draw(t, "start"))
		o := drawOperation(start, start+float64(rapid.IntRange(0, 5).Draw(t, "duration")), history.InitialValue+history.Value(index+1))
		if rapid.IntRange(0, 7).Draw(t, "failure") == 7 {
			o.Outcome, o.Result = history.Failed, history.Result{}
		}
		all = append(all, o)
	}
	history.SortOperations(all)
	return all
}

// compareWithSearch requires that a check and an unreduced search agree, on at least 100 histories of each verdict.
func compareWithSearch(t *testing.T, check string, draw func(*rapid.T) operations, search func(operations) porcupine.CheckResult) {
	counts := make(map[porcupine.CheckResult]int)
	for seed := range 5000 {
		all := rapid.Custom(draw).Example(seed)
		expected := search(all)
		counts[expected]++
		require.Equal(t, expected == porcupine.Illegal, evaluateCheck(t, check, nil, all).Verdict == Violated, "%v", all)
	}
	require.Greater(t, min(counts[porcupine.Ok], counts[porcupine.Illegal]), 100)
}

func TestRegisterCheckAgreesWithSearch(t *testing.T) {
	compareWithSearch(t, "attributes", func(t *rapid.T) operations {
		written := []history.Value{history.InitialValue}
		return drawHistory(t, func(start, end float64, value history.Value) *operation {
			if rapid.Bool().Draw(t, "isRead") {
				return newRead(start, end, rapid.SampledFrom(written).Draw(t, "value"))
			}
			written = append(written, value)
			return newWrite(start, end, value)
		})
	}, func(all operations) porcupine.CheckResult {
		return searchModel(history.InitialValue, func(value history.Value, o *operation) (bool, history.Value) {
			if o.Kind == history.Write {
				return true, o.Value
			}
			return !o.IsCompleted() || o.Result.GetValue() == value, value
		}, all, time.Minute)
	})
}

func drawNameHistory(t *rapid.T) operations {
	return drawHistory(t, func(start, end float64, _ history.Value) *operation {
		o := newOperation(rapid.SampledFrom([]history.Kind{history.Create, history.Remove, history.List}).Draw(t, "kind"), start, end,
			withType(rapid.SampledFrom(nameStates[1:]).Draw(t, "type")))
		o.Result.Errno, _ = predictName(rapid.SampledFrom(nameStates[:]).Draw(t, "state"), o)
		return o
	})
}

func TestNameCheckAgreesWithSearch(t *testing.T) {
	compareWithSearch(t, "names", drawNameHistory, func(all operations) porcupine.CheckResult { return searchNameOrder(absent, all, time.Minute) })
}

func TestNoWindowOfALinearizableHistoryIsIllegal(t *testing.T) {
	for seed := range 2000 {
		all := rapid.Custom(drawNameHistory).Example(seed)
		if searchNameOrder(absent, all, time.Minute) != porcupine.Ok {
			continue
		}
		for last := range all {
			for first := range last + 1 {
				require.False(t, newNameWindow(all, first, last).isIllegal(), "operations %d to %d of %v", first, last, all)
			}
		}
	}
}

func TestRegisterCheckDecidesManyConcurrentWrites(t *testing.T) {
	const writeCount = 10_000
	all := operations{newRead(3, 4, 10), newRead(5, 6, 11)}
	for index := range writeCount {
		all = append(all, newWrite(1, 2, history.Value(10+index)))
	}
	finding := evaluateCheck(t, "replace", nil, all)
	require.Equal(t, Violated, finding.Verdict)
	require.Len(t, finding.Violations[0].Operations, 4)
}

func TestNameCounterExampleOfALongHistoryIsSmall(t *testing.T) {
	const roundCount, staleIndex = 1000, 700
	var all operations
	for index := range roundCount {
		start, errno := float64(8*index), errnoNotFound
		if index == staleIndex {
			errno = ""
		}
		all = append(all, newCreate(start, start+1), newOperation(history.List, start+2, start+3),
			newOperation(history.Remove, start+4, start+5), newOperation(history.List, start+6, start+7, withErrno(errno)))
	}
	finding := evaluateCheck(t, "names", nil, all)
	require.Len(t, finding.Violations, 1)
	require.Equal(t, all[4*staleIndex+2:4*staleIndex+4], finding.Violations[0].Operations)
}
