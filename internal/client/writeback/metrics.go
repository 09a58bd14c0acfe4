package writeback

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	commits, repeats, losses, stalls, writtenBytes, acceptedCreates prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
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
	}
}
