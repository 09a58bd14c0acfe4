package mount

import (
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
	for _, dropped := range fileSystem.cache.dropWritablePages(fileSystem.files.getAll()) {
		<-dropped
	}
	fileSystem.mappedWrites.mutex.Lock()
	defer fileSystem.mappedWrites.mutex.Unlock()
	return fileSystem.mappedWrites.lastTime
}

// dropWritablePages starts to drop the pages of each of files that can be mapped shared and writable. It returns the drops in progress.
func (cache *kernelCache) dropWritablePages(files []*openFile) (drops []<-chan struct{}) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, file := range files {
		if file.node == nil || !file.isReadable() || !file.isWritable() {
			continue
		}
		if file.node.pages.hasPages {
			cache.startDropLocked(file.inode, file.node)
		}
		if dropped := file.node.pages.dropped; dropped != nil {
			drops = append(drops, dropped)
		}
	}
	return drops
}
