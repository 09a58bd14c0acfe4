package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kivane/kivo/internal/volume"
)

type meshMetrics struct {
	sentMessages, sentBytes, relayedMessages, droppedMessages prometheus.Counter
}

func newMeshMetrics(mesh *Mesh, registerer prometheus.Registerer) *meshMetrics {
	factory := promauto.With(registerer)
	for index, name := range mesh.pool.endpoint.Cluster.Regions {
		region, labels := volume.Region(index), prometheus.Labels{"peer_region": name}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kivo_mesh_round_trip_seconds", Help: "Lowest recent round-trip time to a node of a region; 0 if no direct link works.", ConstLabels: labels,
		}, func() float64 { return mesh.RegionRoundTrip(region).Seconds() })
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kivo_mesh_links_down", Help: "Nodes of a region to which the direct link is down.", ConstLabels: labels,
		}, func() float64 { return float64(mesh.countDownLinks(region)) })
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &meshMetrics{
		sentMessages:    newCounter("kivo_mesh_sent_messages_total", "Messages sent to other nodes."),
		sentBytes:       newCounter("kivo_mesh_sent_bytes_total", "Payload bytes sent to other nodes."),
		relayedMessages: newCounter("kivo_mesh_relayed_messages_total", "Messages forwarded between two other nodes."),
		droppedMessages: newCounter("kivo_mesh_dropped_messages_total", "Messages dropped for a full queue, a closed link or late arrival."),
	}
}

func (mesh *Mesh) countDownLinks(region volume.Region) int {
	count := 0
	for _, peer := range *mesh.peers.Load() {
		if peer.region == region && !peer.isDirect.Load() {
			count++
		}
	}
	return count
}
