package server

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
)

// storeGauge is one value of a Pebble database.
type storeGauge struct {
	description *prometheus.Desc
	getValue    func(*pebble.Metrics) float64
}

func newStoreGauge(name, help string, getValue func(*pebble.Metrics) float64) storeGauge {
	return storeGauge{prometheus.NewDesc(name, help, []string{"store"}, nil), getValue}
}

var storeGauges = []storeGauge{
	newStoreGauge("kivo_store_memtable_bytes", "Memory of a database's memtables, including those kept for iterators or reuse.",
		func(metrics *pebble.Metrics) float64 {
			return float64(metrics.MemTable.Size + metrics.MemTable.ZombieSize)
		}),
	newStoreGauge("kivo_store_block_cache_bytes", "Memory of the blocks in a database's cache.",
		func(metrics *pebble.Metrics) float64 { return float64(metrics.BlockCache.Size) }),
	newStoreGauge("kivo_store_disk_bytes", "Disk space of a database.",
		func(metrics *pebble.Metrics) float64 { return float64(metrics.DiskSpaceUsage()) }),
	newStoreGauge("kivo_store_compaction_debt_bytes", "Estimated bytes that a database has yet to compact.",
		func(metrics *pebble.Metrics) float64 { return float64(metrics.Compact.EstimatedDebt) }),
}

// storeCollector exports storeGauges for the node's three Pebble databases.
type storeCollector struct {
	node *Node
	// mu is held during a collection, so that the databases stay open.
	mu struct {
		sync.Mutex
		isStopped bool
	}
}

func (node *Node) startStoreMetrics() error {
	collector := &storeCollector{node: node}
	node.OnStop(func() error {
		collector.mu.Lock()
		defer collector.mu.Unlock()
		collector.mu.isStopped = true
		return nil
	})
	return node.Metrics.Register(collector)
}

func (*storeCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range storeGauges {
		descriptions <- gauge.description
	}
}

func (collector *storeCollector) Collect(samples chan<- prometheus.Metric) {
	for store, metrics := range collector.getMetricsByStore() {
		for _, gauge := range storeGauges {
			samples <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, gauge.getValue(metrics), store)
		}
	}
}

func (collector *storeCollector) getMetricsByStore() map[string]*pebble.Metrics {
	collector.mu.Lock()
	defer collector.mu.Unlock()
	if collector.mu.isStopped {
		return nil
	}
	log, state := collector.node.raftHost.GetStoreMetrics()
	metricsByStore := map[string]*pebble.Metrics{"log": log, "state": state}
	if index, err := collector.node.chunks.GetIndexMetrics(); err == nil {
		metricsByStore["chunk_index"] = index
	}
	return metricsByStore
}
