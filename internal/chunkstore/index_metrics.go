package chunkstore

import "github.com/cockroachdb/pebble/v2"

// GetIndexMetrics returns Pebble's metrics of the index.
func (store *Store) GetIndexMetrics() *pebble.Metrics { return store.index.Metrics() }
