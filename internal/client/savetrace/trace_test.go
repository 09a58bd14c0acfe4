package savetrace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// collectSave returns the milliseconds of each phase that has any, and the labels of the only class.
func collectSave(t *testing.T, trace *Trace) (phases map[string]int, kind, bound string) {
	t.Helper()
	registry := prometheus.NewPedanticRegistry()
	NewMetrics(registry, "east").Observe(trace, time.Now())
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families, 2)
	require.Len(t, families[1].GetMetric(), 1)
	require.InDelta(t, 1, families[1].GetMetric()[0].GetCounter().GetValue(), 0)
	phases = map[string]int{}
	for _, metric := range families[0].GetMetric() {
		labels := metric.GetLabel()
		kind, bound = labels[0].GetValue(), labels[1].GetValue()
		if milliseconds := int(metric.GetCounter().GetValue()*1000 + 0.5); milliseconds != 0 {
			phases[labels[2].GetValue()] = milliseconds
		}
	}
	return phases, kind, bound
}

func runAfter(milliseconds int, record func()) {
	time.Sleep(time.Duration(milliseconds) * time.Millisecond)
	record()
}

func TestPhasesSumToTheDurationOfTheSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := Start(time.Now(), false)
		runAfter(2, trace.RecordOpen)
		trace.RecordLookups(time.Millisecond)
		trace.RecordWrite(maxSmallFileSize)
		runAfter(3, trace.RecordSync)
		runAfter(4, trace.RecordSubmission)
		runAfter(48, func() {
			trace.RecordAnswer(&metapb.Response{QueueMicroseconds: 6000, CommitMicroseconds: 30_000, ReleaseMicroseconds: 7000})
		})
		runAfter(8, trace.RecordUploadEnd)
		time.Sleep(14 * time.Millisecond)
		phases, kind, bound := collectSave(t, trace)
		require.Equal(t, map[string]int{
			"lookup": 1, "create": 2, "write": 3, "submit": 4, "transit": 5, "queue": 6, "commit": 30, "release": 7, "upload": 8, "finish": 14,
		}, phases)
		require.Equal(t, "private", kind)
		require.Equal(t, "80", bound)
	})
}

func TestWorkBeforeTheSyncIsNotCountedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := Start(time.Now(), false)
		trace.RecordSubmission()
		runAfter(1, trace.RecordOpen)
		runAfter(4000, trace.RecordUploadEnd)
		trace.RecordSync()
		runAfter(10, func() {
			trace.RecordAnswer(&metapb.Response{QueueMicroseconds: 3e6, CommitMicroseconds: 1e6, ReleaseMicroseconds: 4000, IsNameShared: true})
		})
		phases, kind, bound := collectSave(t, trace)
		require.Equal(t, map[string]int{"create": 1, "write": 4000, "commit": 6, "release": 4}, phases)
		require.Equal(t, "shared", kind)
		require.Equal(t, "+Inf", bound)

		trace.RecordWrite(maxSmallFileSize + 1)
		_, kind, _ = collectSave(t, trace)
		require.Equal(t, "large", kind)
	})
}
