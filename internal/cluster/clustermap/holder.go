package clustermap

import (
	"sync/atomic"

	"github.com/kivane/kivo/internal/pb/clusterpb"
)

// Holder publishes the newest known map. It is safe for concurrent use.
type Holder struct {
	current atomic.Pointer[publication]
}

type publication struct {
	clusterMap *clusterpb.ClusterMap
	superseded chan struct{}
}

// NewHolder returns a holder of initial.
func NewHolder(initial *clusterpb.ClusterMap) *Holder {
	holder := &Holder{}
	holder.current.Store(&publication{initial, make(chan struct{})})
	return holder
}

// Get returns the current map, which must not be modified.
func (holder *Holder) Get() *clusterpb.ClusterMap { return holder.current.Load().clusterMap }

// Watch returns the current map and a channel that is closed when a newer one replaces it.
func (holder *Holder) Watch() (*clusterpb.ClusterMap, <-chan struct{}) {
	current := holder.current.Load()
	return current.clusterMap, current.superseded
}

// Update publishes clusterMap if its version is higher than the current one,
// and reports whether it did. A map from the network must pass Validate first.
func (holder *Holder) Update(clusterMap *clusterpb.ClusterMap) bool {
	for {
		current := holder.current.Load()
		if clusterMap.GetVersion() <= current.clusterMap.Version {
			return false
		}
		if holder.current.CompareAndSwap(current, &publication{clusterMap, make(chan struct{})}) {
			close(current.superseded)
			return true
		}
	}
}

// Reset publishes clusterMap whatever its version. It is for an observer that has held the map of a discarded history, and never for a node.
func (holder *Holder) Reset(clusterMap *clusterpb.ClusterMap) {
	close(holder.current.Swap(&publication{clusterMap, make(chan struct{})}).superseded)
}
