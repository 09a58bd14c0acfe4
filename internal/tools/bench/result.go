package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	resultVersion = 1
	// maxLatency is recorded for anything slower.
	maxLatency       = time.Hour
	maxFailureSample = 10
	// wholeRun is the Series.Second of the totals.
	wholeRun = -1
	// allOperations is the Series.Operation of the rows of the timeline that cover every successful operation.
	allOperations = "all"
	// failedOperation replaces the name of an operation that has failed. Only the timeline has it, and allOperations leaves it out.
	failedOperation operation = "failed"
)

// Series holds the latencies of one operation from one region.
type Series struct {
	Operation string `json:"operation"`
	Region    string `json:"region"`
	// Second is the second of the measurement in which the operations were due, or -1 for all of it.
	Second    int   `json:"second"`
	Count     int64 `json:"count"`
	ByteCount int64 `json:"bytes"`
	// CompletedCount is set for allOperations. It counts those that ended in Second, whenever they were due.
	CompletedCount int64 `json:"completed_count,omitempty"`
	// FloorMilliseconds is 0 for operations that need no other region.
	FloorMilliseconds float64 `json:"floor_ms"`
	P50Milliseconds   float64 `json:"p50_ms"`
	P99Milliseconds   float64 `json:"p99_ms"`
	P999Milliseconds  float64 `json:"p999_ms"`
	MaxMilliseconds   float64 `json:"max_ms"`
	// Histogram is in microseconds, in HdrHistogram's compressed V2 encoding.
	Histogram string `json:"histogram"`

	latencies *hdrhistogram.Histogram
}

func (s *Series) addSample(measured sample) {
	s.Count++
	s.ByteCount += measured.ByteCount
	_ = s.latencies.RecordValue(min(measured.Latency, maxLatency).Microseconds()) // The value is in range.
}

type seriesKey struct {
	operation, region string
	second            int
}

// Result is the outcome of a run on one host, or the merged outcome of several.
type Result struct {
	Version         int     `json:"version"`
	Workload        string  `json:"workload"`
	RunID           string  `json:"run_id"`
	DurationSeconds float64 `json:"duration_seconds"`
	OfferedRate     float64 `json:"offered_requests_per_second"`
	ClientCount     int     `json:"client_count"`
	// CompletedCount, MutationCount and WrittenByteCount cover operations that ended during the measurement.
	CompletedCount   int64 `json:"completed_count"`
	MutationCount    int64 `json:"durable_mutation_count"`
	WrittenByteCount int64 `json:"written_bytes"`
	// NodeCounters holds the growth of the nodes' metrics during the measurement.
	NodeCounters Counters `json:"node_counters,omitempty"`
	// MountCounters and MaxMountCounters cover the whole life of the mounts that the run started. The saves of MountCounters exclude the warm-up.
	MountCounters    Counters `json:"mount_counters,omitempty"`
	MaxMountCounters Counters `json:"max_mount_counters,omitempty"`
	DepartureCount   int      `json:"departure_count"`
	KillCount        int      `json:"kill_count"`
	AuditedCount     int      `json:"audited_count"`
	// MissedCount requests were due but never started, because the clients were overloaded.
	MissedCount       int       `json:"missed_count"`
	ErrorCount        int       `json:"error_count"`
	RegionErrorCounts Counters  `json:"error_count_by_region,omitempty"`
	WrongAnswerCount  int       `json:"wrong_answer_count"`
	Failures          []string  `json:"first_failures,omitempty"`
	Totals            []*Series `json:"operations"`
	// Timeline holds the workload's main operation, spoolOperations, allOperations and failedOperation per second.
	Timeline []*Series `json:"timeline"`

	series map[seriesKey]*Series
}

func newEmptyResult() *Result {
	return &Result{
		Version: resultVersion, series: make(map[seriesKey]*Series),
		NodeCounters: Counters{}, MountCounters: Counters{}, MaxMountCounters: Counters{}, RegionErrorCounts: Counters{},
	}
}

func newResult(config *Config) *Result {
	result, regionCount := newEmptyResult(), len(config.groupTargets())
	result.Workload, result.RunID, result.DurationSeconds = config.Workload, config.RunID, config.Duration.Seconds()
	result.OfferedRate, result.ClientCount = config.getMeanRate()*float64(regionCount), config.ClientCount*regionCount
	return result
}

func (r *Result) addDeparture(isKilled bool) {
	if r.DepartureCount++; isKilled {
		r.KillCount++
	}
}

func (r *Result) getSeries(key seriesKey) *Series {
	series := r.series[key]
	if series == nil {
		significantDigits := 2
		if key.second == wholeRun {
			significantDigits = 3
		}
		series = &Series{
			Operation: key.operation, Region: key.region, Second: key.second,
			latencies: hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits),
		}
		r.series[key] = series
	}
	return series
}

func (r *Result) addBatch(config *Config, region string, received batch) {
	r.MissedCount += received.MissedCount
	for _, failed := range received.Failures {
		r.addFailure(region, failed)
	}
	for _, measured := range received.Samples {
		minimum, isMutation := floors[measured.Operation]
		due, isFailed := measured.Due-config.Warmup, measured.Operation == failedOperation
		if end := due + measured.Latency; end >= 0 && end < config.Duration && !isFailed {
			r.CompletedCount++
			r.getSeries(seriesKey{allOperations, region, int(end / time.Second)}).CompletedCount++
			if isMutation {
				r.MutationCount++
				r.WrittenByteCount += measured.ByteCount
			}
		}
		if due < 0 || due >= config.Duration {
			continue
		}
		name := string(measured.Operation)
		second := int(due / time.Second)
		if isFailed {
			r.getSeries(seriesKey{name, region, second}).addSample(measured)
			continue
		}
		r.getSeries(seriesKey{allOperations, region, second}).addSample(measured)
		keys := []seriesKey{{name, region, wholeRun}}
		if measured.Operation == workloads[config.Workload].headline || slices.Contains(spoolOperations, measured.Operation) {
			keys = append(keys, seriesKey{name, region, second})
		}
		if minimum.isCreate && measured.ByteCount <= smallFileSize {
			keys = append(keys, seriesKey{name + smallFileSuffix, region, wholeRun})
		}
		for _, key := range keys {
			series := r.getSeries(key)
			if series.addSample(measured); series.Count == 1 {
				series.FloorMilliseconds = minimum.compute(config, region).Seconds() * 1000
			}
		}
	}
}

func (r *Result) addFailure(region string, failed failure) {
	if failed.IsWrongAnswer {
		r.WrongAnswerCount++
		r.Failures = slices.Insert(r.Failures, 0, failed.Message)
	} else {
		r.ErrorCount++
		r.RegionErrorCounts[region]++
		r.Failures = append(r.Failures, failed.Message)
	}
	r.Failures = r.Failures[:min(len(r.Failures), maxFailureSample)]
}

// summarize fills Totals and Timeline.
func (r *Result) summarize() error {
	r.Totals, r.Timeline = nil, nil
	for _, series := range slices.SortedFunc(maps.Values(r.series), func(a, b *Series) int {
		return cmp.Or(cmp.Compare(a.Second, b.Second), cmp.Compare(a.Operation, b.Operation), cmp.Compare(a.Region, b.Region))
	}) {
		getMilliseconds := func(percentile float64) float64 {
			return float64(series.latencies.ValueAtPercentile(percentile)) / 1000
		}
		series.P50Milliseconds, series.P99Milliseconds = getMilliseconds(50), getMilliseconds(99)
		series.P999Milliseconds, series.MaxMilliseconds = getMilliseconds(99.9), getMilliseconds(100)
		encoded, err := series.latencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return err
		}
		if series.Histogram = string(encoded); series.Second == wholeRun {
			r.Totals = append(r.Totals, series)
		} else {
			r.Timeline = append(r.Timeline, series)
		}
	}
	return nil
}

// MergeFiles merges the JSON results of the hosts of one run.
func MergeFiles(paths []string) (*Result, error) {
	merged := newEmptyResult()
	for index, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var part Result
		if err = json.Unmarshal(content, &part); index == 0 {
			merged.Workload, merged.RunID, merged.DurationSeconds = part.Workload, part.RunID, part.DurationSeconds
		}
		if err == nil {
			err = merged.merge(&part)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return merged, merged.summarize()
}

func (r *Result) merge(part *Result) error {
	if part.Version != resultVersion {
		return fmt.Errorf("result version is %d, expected %d", part.Version, resultVersion)
	}
	if part.Workload != r.Workload || part.RunID != r.RunID || part.DurationSeconds != r.DurationSeconds {
		return fmt.Errorf("the result is of run %s (%s, %v s), expected run %s (%s, %v s)",
			part.RunID, part.Workload, part.DurationSeconds, r.RunID, r.Workload, r.DurationSeconds)
	}
	r.OfferedRate += part.OfferedRate
	r.ClientCount += part.ClientCount
	r.CompletedCount += part.CompletedCount
	r.MutationCount += part.MutationCount
	r.WrittenByteCount += part.WrittenByteCount
	r.DepartureCount += part.DepartureCount
	r.KillCount += part.KillCount
	r.AuditedCount += part.AuditedCount
	r.MissedCount += part.MissedCount
	r.ErrorCount += part.ErrorCount
	r.WrongAnswerCount += part.WrongAnswerCount
	r.Failures = append(r.Failures, part.Failures...)[:min(len(r.Failures)+len(part.Failures), maxFailureSample)]
	r.RegionErrorCounts.add(part.RegionErrorCounts)
	r.NodeCounters.add(part.NodeCounters)
	r.MountCounters.add(part.MountCounters)
	r.MaxMountCounters.keepMaximum(part.MaxMountCounters)
	for _, addition := range slices.Concat(part.Totals, part.Timeline) {
		if addition == nil {
			return errors.New("a series is null")
		}
		latencies, err := hdrhistogram.Decode([]byte(addition.Histogram))
		if err != nil {
			return fmt.Errorf("histogram of %s in %s: %w", addition.Operation, addition.Region, err)
		}
		series := r.getSeries(seriesKey{addition.Operation, addition.Region, addition.Second})
		series.latencies.Merge(latencies)
		series.Count += addition.Count
		series.CompletedCount += addition.CompletedCount
		series.ByteCount += addition.ByteCount
		series.FloorMilliseconds = addition.FloorMilliseconds
	}
	return nil
}

// Err returns an error unless every request was started and answered correctly.
func (r *Result) Err() error {
	switch {
	case r.WrongAnswerCount > 0:
		return fmt.Errorf("%d wrong answers void the result", r.WrongAnswerCount)
	case r.ErrorCount > 0 || r.MissedCount > 0:
		return fmt.Errorf("%d operations failed, which the percentiles leave out, and %d requests never started, which count with their wait so far", r.ErrorCount, r.MissedCount)
	case len(r.Totals) == 0:
		return errors.New("no operation was due during the measurement")
	}
	return nil
}
