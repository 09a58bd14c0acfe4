package chunkserver

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	writeSeconds                           prometheus.Histogram
	writtenBytes, readBytes, repairedBytes prometheus.Counter
	skippedForwards, refusedUploads        prometheus.Counter
	deletedChunks, scrubPasses             prometheus.Counter
}

func newMetrics(server *Server) *metrics {
	factory := promauto.With(server.config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	if server.config.Registerer != nil {
		server.config.Registerer.MustRegister(newStatusCollector(server))
	}
	return &metrics{
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "kivo_chunk_write_seconds", Help: "Time to write and sync an uploaded chunk.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
		}),
		writtenBytes:    newCounter("kivo_chunk_written_bytes_total", "Bytes of uploaded chunks that were stored."),
		readBytes:       newCounter("kivo_chunk_read_bytes_total", "Bytes of chunk data served."),
		repairedBytes:   newCounter("kivo_chunk_repaired_bytes_total", "Bytes of chunks fetched by repair."),
		skippedForwards: newCounter("kivo_chunk_skipped_forwards_total", "Copies left to repair because their node had fallen behind."),
		refusedUploads:  newCounter("kivo_chunk_refused_uploads_total", "Unconfirmed uploads that this node decided to roll back."),
		deletedChunks:   newCounter("kivo_chunk_deletions_total", "Deletions applied to the store."),
		scrubPasses:     newCounter("kivo_chunk_scrub_passes_total", "Finished scrubs of the whole store."),
	}
}

type statusMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(Status) float64
}

// statusCollector computes the status once per scrape.
type statusCollector struct {
	server  *Server
	metrics []statusMetric
}

func newStatusCollector(server *Server) statusCollector {
	newGauge := func(name, help string, getValue func(Status) float64) statusMetric {
		return statusMetric{prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, getValue}
	}
	return statusCollector{server: server, metrics: []statusMetric{
		newGauge("kivo_chunk_count", "Chunks in the store.", func(status Status) float64 { return float64(status.ChunkCount) }),
		newGauge("kivo_chunk_damaged", "Chunks that wait for an intact copy.", func(status Status) float64 { return float64(status.DamagedCount) }),
		newGauge("kivo_chunk_disk_bytes", "Size of the segments and the index.", func(status Status) float64 { return float64(status.DiskBytes) }),
		newGauge("kivo_chunk_live_bytes", "Size of the live records.", func(status Status) float64 { return float64(status.LiveBytes) }),
		newGauge("kivo_chunk_free_bytes", "Bytes that uploads may still write.", func(status Status) float64 { return float64(status.FreeBytes) }),
		newGauge("kivo_chunk_repair_backlog_bytes", "Estimated bytes that repair has yet to copy.",
			func(status Status) float64 { return float64(status.BacklogBytes) }),
		newGauge("kivo_chunk_refilling_groups", "Placement groups that may lack chunks that this region acknowledged.",
			func(status Status) float64 { return float64(status.RefillingGroupCount) }),
		newGauge("kivo_chunk_lagging_groups", "Other placement groups that have not been current for 5 s.",
			func(status Status) float64 { return float64(status.LaggingGroupCount) }),
		newGauge("kivo_chunk_weight", "Share of new chunks that the node asks for, of 32.", func(status Status) float64 { return float64(status.Weight) }),
		newGauge("kivo_chunk_queue_delay_seconds", "Delay of forwards that the node's own link or disk causes.",
			func(status Status) float64 { return status.QueueDelay.Seconds() }),
		{
			prometheus.NewDesc("kivo_chunk_compacted_bytes_total", "Bytes copied by segment compaction.", nil, nil),
			prometheus.CounterValue, func(status Status) float64 { return float64(status.CompactedBytes) },
		},
	}}
}

func (collector statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range collector.metrics {
		descriptions <- metric.description
	}
}

func (collector statusCollector) Collect(samples chan<- prometheus.Metric) {
	status, err := collector.server.GetRecentStatus()
	if err != nil {
		return
	}
	for _, metric := range collector.metrics {
		samples <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.getValue(status))
	}
}

// GetIndexMetrics returns Pebble's metrics of the chunk index. It fails while the store is closed.
func (server *Server) GetIndexMetrics() (*pebble.Metrics, error) {
	return useReplica(server, func(replica *replica) (*pebble.Metrics, error) { return replica.store.GetIndexMetrics(), nil })
}
