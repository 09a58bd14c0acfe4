package chunkserver

import "github.com/cockroachdb/pebble/v2"

// GetIndexMetrics returns Pebble's metrics of the chunk index. It fails while the store is closed.
func (server *Server) GetIndexMetrics() (*pebble.Metrics, error) {
	return useReplica(server, func(replica *replica) (*pebble.Metrics, error) { return replica.store.GetIndexMetrics(), nil })
}
