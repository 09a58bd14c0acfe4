package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listDueTimes returns the arrivals of one pool of a client, counted from the start of the warm-up.
func listDueTimes(config *Config, isSpoolPool bool) (dueTimes []time.Duration) {
	start := time.Unix(1_000_000, 0)
	client := &loadClient{config: config, name: "client", window: window{start, start.Add(config.Warmup + config.Duration)}}
	drawArrival := client.newArrivalSource(start, isSpoolPool)
	for next := drawArrival(); next != nil; next = drawArrival() {
		dueTimes = append(dueTimes, next.due.Sub(start))
	}
	return dueTimes
}

func TestSurgeMultipliesTheRateDuringItsPeriod(t *testing.T) {
	config := newTestConfig(t, "save")
	config.Rate, config.ClientCount, config.Warmup, config.Duration = 1000, 1, 10*time.Second, 30*time.Second
	config.Surge = Surge{Start: 10 * time.Second, Duration: 10 * time.Second, Factor: 4}
	require.NoError(t, config.Validate())
	counts := make([]int, 4)
	for _, due := range listDueTimes(config, false) {
		counts[due/(10*time.Second)]++
	}
	require.InEpsilonSlice(t, []int{10_000, 10_000, 40_000, 10_000}, counts, 0.05)
	require.InDelta(t, 2000, config.getMeanRate(), 0)

	config.Surge.Start, config.Surge.Factor = 21*time.Second, 0.5
	require.ErrorContains(t, config.Validate(), "expected a period within the duration")
	require.ErrorContains(t, config.Validate(), "surge factor is 0.5")
}

func TestSeparateSpoolWorkersChangeNoArrival(t *testing.T) {
	config := newTestConfig(t, "publisher")
	config.Duration = 10 * time.Minute
	expected := listDueTimes(config, false)
	config.SpoolConcurrency = 4
	spoolDueTimes := listDueTimes(config, true)
	require.InEpsilon(t, 0.045*float64(len(expected)), len(spoolDueTimes), 0.1)
	require.Equal(t, expected, slices.Sorted(slices.Values(append(listDueTimes(config, false), spoolDueTimes...))))

	config.Duration = 500 * time.Millisecond
	require.NoError(t, runBenchmark(t, config).Err())
}

func TestTimelineSeparatesFailuresAndCountsCompletionsWhenTheyEnd(t *testing.T) {
	config := newTestConfig(t, "save")
	config.Duration = 3 * time.Second
	result := newResult(config)
	result.addBatch(config, "east", batch{Samples: []sample{
		{Operation: fsyncOperation, Latency: 2 * time.Second}, {Operation: failedOperation, Due: time.Second, Latency: time.Second},
	}})
	require.NoError(t, result.summarize())
	type row struct {
		operation             string
		count, completedCount int64
	}
	var rows []row
	for _, series := range result.Timeline {
		rows = append(rows, row{series.Operation, series.Count, series.CompletedCount})
	}
	require.Equal(t, []row{{allOperations, 1, 0}, {string(failedOperation), 1, 0}, {allOperations, 0, 1}}, rows)
	require.Len(t, result.Totals, 1)
}
