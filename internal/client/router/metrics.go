package router

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sessionsOpened prometheus.Counter
	requests       prometheus.Counter
	resends        prometheus.Counter
	moves          prometheus.Counter
	remoteShards   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		sessionsOpened: factory.NewCounter(prometheus.CounterOpts{
			Name: "kivo_client_sessions_opened_total", Help: "Sessions that this client has opened.",
		}),
		requests: factory.NewCounter(prometheus.CounterOpts{
			Name: "kivo_client_metadata_requests_total", Help: "Reads and operations sent to shard replicas, without resends.",
		}),
		resends: factory.NewCounter(prometheus.CounterOpts{
			Name: "kivo_client_metadata_resends_total", Help: "Requests sent again after a refusal or a change of replica.",
		}),
		moves: factory.NewCounter(prometheus.CounterOpts{
			Name: "kivo_client_shard_moves_total", Help: "Times that a shard changed to another node's replica.",
		}),
		remoteShards: factory.NewGauge(prometheus.GaugeOpts{
			Name: "kivo_client_remote_shards", Help: "Shards that this client reaches through another region's replica.",
		}),
	}
}
