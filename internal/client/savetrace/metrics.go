package savetrace

import (
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// classBoundsMilliseconds are the upper bounds of the classes of duration. One more class has no bound.
var classBoundsMilliseconds = [...]int64{10, 20, 35, 40, 45, 50, 60, 70, 80, 90, 100, 120, 150, 200, 300, 500, 1000, 3000}

// class sums the saves of one kind and range of durations.
type class struct {
	saveCount      uint64
	phaseDurations [phaseCount]time.Duration
}

// Metrics is a prometheus.Collector. It exports only the classes that have a save.
type Metrics struct {
	saveCountDescription, phaseDescription *prometheus.Desc

	mu      sync.Mutex
	classes [kindCount][len(classBoundsMilliseconds) + 1]class
}

// NewMetrics returns the metrics of a client in region. It registers them unless registerer is nil.
func NewMetrics(registerer prometheus.Registerer, region string) *Metrics {
	labels := prometheus.Labels{"region": region}
	metrics := &Metrics{
		saveCountDescription: prometheus.NewDesc("kivo_client_saves_total",
			"First saves of new files that took at most max_ms, and longer than the next lower max_ms.", []string{"kind", "max_ms"}, labels),
		phaseDescription: prometheus.NewDesc("kivo_client_save_phase_seconds_total",
			"Time that the saves of kivo_client_saves_total spent in each phase.", []string{"kind", "max_ms", "phase"}, labels),
	}
	if registerer != nil {
		registerer.MustRegister(metrics)
	}
	return metrics
}

// Observe counts the save of trace, which has succeeded at endTime.
func (metrics *Metrics) Observe(trace *Trace, endTime time.Time) {
	durations := trace.splitPhases(endTime)
	var total time.Duration
	for _, duration := range durations {
		total += duration
	}
	index, _ := slices.BinarySearch(classBoundsMilliseconds[:], (total + time.Millisecond - 1).Milliseconds())
	metrics.mu.Lock()
	defer metrics.mu.Unlock()
	counted := &metrics.classes[trace.getKind()][index]
	counted.saveCount++
	for phase, duration := range durations {
		counted.phaseDurations[phase] += duration
	}
}

// Describe implements prometheus.Collector.
func (metrics *Metrics) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- metrics.saveCountDescription
	descriptions <- metrics.phaseDescription
}

// Collect implements prometheus.Collector.
func (metrics *Metrics) Collect(collected chan<- prometheus.Metric) {
	metrics.mu.Lock()
	classes := metrics.classes
	metrics.mu.Unlock()
	for kind, kindName := range kindNames {
		for index, counted := range classes[kind] {
			if counted.saveCount == 0 {
				continue
			}
			bound := "+Inf"
			if index < len(classBoundsMilliseconds) {
				bound = strconv.FormatInt(classBoundsMilliseconds[index], 10)
			}
			collected <- prometheus.MustNewConstMetric(metrics.saveCountDescription, prometheus.CounterValue, float64(counted.saveCount), kindName, bound)
			for phase, duration := range counted.phaseDurations {
				collected <- prometheus.MustNewConstMetric(metrics.phaseDescription, prometheus.CounterValue, duration.Seconds(), kindName, bound, phaseNames[phase])
			}
		}
	}
}
