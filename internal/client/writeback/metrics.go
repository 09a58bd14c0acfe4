package writeback

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kivane/kivo/internal/client/savetrace"
)

type metrics struct {
	commits, repeats, losses, stalls, writtenBytes, acceptedCreates prometheus.Counter

	saves *savetrace.Metrics
}

func newMetrics(registerer prometheus.Registerer, region string) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		commits:      newCounter("kivo_client_commits_total", "Write operations submitted."),
		repeats:      newCounter("kivo_client_repeated_commits_total", "Write operations submitted again because their upload was too slow and was rolled back."),
		losses:       newCounter("kivo_client_lost_writes_total", "Times that buffered changes of a file were discarded, which fails its fsync and close."),
		stalls:       newCounter("kivo_client_write_stalls_total", "Writes that waited for space in the write buffer."),
		writtenBytes: newCounter("kivo_client_written_bytes_total", "Bytes accepted by the write buffer."),

		acceptedCreates: newCounter("kivo_client_accepted_creates_total", "Creates that returned before all regions had confirmed them."),
		saves:           savetrace.NewMetrics(registerer, region),
	}
}

// RecordLookups adds the time that the file's path took to resolve to the metrics of its first save.
func (descriptor *Descriptor) RecordLookups(duration time.Duration) {
	descriptor.file.updateTrace(func(trace *savetrace.Trace) { trace.RecordLookups(duration) })
}

func (file *File) updateTrace(record func(*savetrace.Trace)) {
	file.mu.Lock()
	defer file.mu.Unlock()
	record(file.trace)
}

func (file *File) endTrace(isSaved bool) {
	file.mu.Lock()
	defer file.mu.Unlock()
	if file.trace != nil && isSaved {
		file.table.metrics.saves.Observe(file.trace, time.Now())
	}
	file.trace = nil
}
