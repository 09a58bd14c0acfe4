package chunkstore

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenSegmentCount bounds the descriptors that stay open between reads.
const maxOpenSegmentCount = 256

// openSegments shares descriptors among reads through the page cache, for which an open and a close cost three times as much as the read.
// The compactor closes them every second, so a file that was removed or replaced neither keeps its space nor hides the damage for longer.
type openSegments struct {
	mu    sync.Mutex
	files map[segmentID]*sharedFile
}

// sharedFile is closed with its last reference.
type sharedFile struct {
	vfs.File
	referenceCount atomic.Int32
}

func (file *sharedFile) release() {
	if file.referenceCount.Add(-1) == 0 {
		_ = file.Close() // It was only read.
	}
}

// acquireSegment returns a file that the caller must release.
func (store *Store) acquireSegment(id segmentID) (*sharedFile, error) {
	if file := store.openSegments.acquire(id); file != nil {
		return file, nil
	}
	opened, err := store.config.FS.Open(store.getSegmentPath(id))
	if err != nil {
		return nil, err
	}
	file := &sharedFile{File: opened}
	file.referenceCount.Store(1)
	store.openSegments.offer(id, file)
	return file, nil
}

func (open *openSegments) acquire(id segmentID) *sharedFile {
	open.mu.Lock()
	defer open.mu.Unlock()
	file := open.files[id]
	if file != nil {
		file.referenceCount.Add(1)
	}
	return file
}

// offer adds a reference to file unless the table is full or has another.
func (open *openSegments) offer(id segmentID, file *sharedFile) {
	open.mu.Lock()
	defer open.mu.Unlock()
	if open.files[id] != nil || len(open.files) >= maxOpenSegmentCount {
		return
	}
	if open.files == nil {
		open.files = map[segmentID]*sharedFile{}
	}
	file.referenceCount.Add(1)
	open.files[id] = file
}

// releaseAll closes each file once its current reads have ended.
func (open *openSegments) releaseAll() {
	open.mu.Lock()
	files := open.files
	open.files = nil
	open.mu.Unlock()
	for _, file := range files {
		file.release()
	}
}
