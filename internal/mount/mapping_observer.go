package mount

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kivane/kivo/client"
)

// observer is the client's view of the kernel's caches.
type observer struct {
	*kernelCache
	client.MappingObserver
}

// mappedWrites records when the client last buffered a dirty page.
type mappedWrites struct {
	mutex    sync.Mutex
	lastTime time.Time
}

func (writes *mappedWrites) record() {
	writes.mutex.Lock()
	defer writes.mutex.Unlock()
	writes.lastTime = time.Now()
}

// WriteBackMappings implements [client.MappingObserver]. The kernel writes a dirty page before it drops it.
func (fileSystem *fileSystem) WriteBackMappings() time.Time {
	var drops sync.WaitGroup
	for _, lease := range fileSystem.cache.listMappingLeases() {
		drops.Go(func() { fileSystem.cache.writeBackPages(lease) })
	}
	drops.Wait()
	fileSystem.mappedWrites.mutex.Lock()
	defer fileSystem.mappedWrites.mutex.Unlock()
	return fileSystem.mappedWrites.lastTime
}

func (cache *kernelCache) listMappingLeases() []*mappingLease {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return slices.Collect(maps.Values(cache.mappingLeases))
}
