package mount

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// observer is the client's view of the kernel's caches.
type observer struct {
	*kernelCache
	*fileSystem
}

// mappedWrites records when the client last buffered a dirty page.
type mappedWrites struct {
	mu       sync.Mutex
	lastTime time.Time
}

func (writes *mappedWrites) record() {
	writes.mu.Lock()
	defer writes.mu.Unlock()
	writes.lastTime = time.Now()
}

// WriteBackMappings implements [client.MappingObserver].
func (fileSystem *fileSystem) WriteBackMappings() time.Time {
	var drops sync.WaitGroup
	for _, lease := range fileSystem.cache.mappings.listMappingLeases() {
		if cache := fileSystem.cache; !lease.pin.IsValid() || !cache.kernel.HasCleanPages(cache.getNodeID(lease.identity)) {
			drops.Go(func() { cache.mappings.writeBackPages(lease) })
		}
	}
	drops.Wait()
	fileSystem.mappedWrites.mu.Lock()
	defer fileSystem.mappedWrites.mu.Unlock()
	return fileSystem.mappedWrites.lastTime
}

func (cache *mappingCache) listMappingLeases() []*mappingLease {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return slices.Collect(maps.Values(cache.leases))
}
