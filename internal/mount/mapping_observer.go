package mount

import (
	"maps"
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
	for inode, node := range fileSystem.cache.getMappedNodes() {
		drops.Go(func() {
			fileSystem.cache.dropRange(inode, node, wholeFile)
			node.pages.mapping.waitForWriteBacks()
		})
	}
	drops.Wait()
	fileSystem.mappedWrites.mutex.Lock()
	defer fileSystem.mappedWrites.mutex.Unlock()
	return fileSystem.mappedWrites.lastTime
}

// getMappedNodes returns the nodes that may have dirty pages.
func (cache *kernelCache) getMappedNodes() map[client.Inode]*node {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return maps.Clone(cache.mappedNodes)
}
