package raftgroup

import "github.com/cockroachdb/pebble/v2"

// GetStoreMetrics returns Pebble's metrics of both databases. It must not overlap or follow Close.
func (host *Host) GetStoreMetrics() (log, state *pebble.Metrics) {
	return host.store.log.Metrics(), host.store.state.Metrics()
}
