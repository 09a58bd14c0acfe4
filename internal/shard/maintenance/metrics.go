package maintenance

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kivane/kivo/internal/pb/metapb"
)

type metrics struct {
	items, failures, recoveries *prometheus.CounterVec
	inodes, bytes, queueLengths *prometheus.GaugeVec
	rewrittenBytes              prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newGauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
	}
	return &metrics{
		items:          newCounter("kivo_maintenance_items_total", "Queue items that maintenance has processed.", "task"),
		failures:       newCounter("kivo_maintenance_failures_total", "Batches of queue items that failed and are retried.", "task"),
		recoveries:     newCounter("kivo_maintenance_recoveries_total", "Abandoned transactions and uploads that were decided.", "outcome"),
		rewrittenBytes: newCounter("kivo_maintenance_rewritten_bytes_total", "Live bytes copied out of mostly dead chunks.").WithLabelValues(),
		inodes:         newGauge("kivo_namespace_inodes", "Inodes in the local replica of a shard.", "shard"),
		bytes:          newGauge("kivo_namespace_file_bytes", "Bytes of file data that the local replica of a shard refers to.", "shard"),
		queueLengths:   newGauge("kivo_namespace_queue_items", "Items in a shard's queues of background work.", "shard", "queue"),
	}
}

func (m *metrics) observeUsage(shard string, usage *metapb.Usage) {
	m.inodes.WithLabelValues(shard).Set(float64(usage.InodeCount))
	m.bytes.WithLabelValues(shard).Set(float64(usage.ByteCount))
	for queue, length := range usage.QueueLengths {
		name := strings.ToLower(strings.TrimPrefix(metapb.Queue(queue).String(), "QUEUE_"))
		m.queueLengths.WithLabelValues(shard, name).Set(float64(length))
	}
}

func (m *metrics) forgetShard(shard string) {
	if m.inodes.DeleteLabelValues(shard) {
		m.bytes.DeleteLabelValues(shard)
		m.queueLengths.DeletePartialMatch(prometheus.Labels{"shard": shard})
	}
}
