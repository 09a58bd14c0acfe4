package mount

import (
	"maps"
	"slices"
	"sync"

	"github.com/kivane/kivo/client"
)

// fileIndex groups files by an inode, so that a call visits only the files that it affects. The zero value is empty.
type fileIndex struct {
	// mu is a leaf lock.
	mu     sync.Mutex
	groups map[client.Inode]map[*openFile]struct{}
}

func (index *fileIndex) addFile(key client.Inode, file *openFile) {
	index.mu.Lock()
	defer index.mu.Unlock()
	index.addFileLocked(key, file)
}

func (index *fileIndex) addFileLocked(key client.Inode, file *openFile) {
	if index.groups == nil {
		index.groups = make(map[client.Inode]map[*openFile]struct{})
	}
	if index.groups[key] == nil {
		index.groups[key] = make(map[*openFile]struct{})
	}
	index.groups[key][file] = struct{}{}
}

func (index *fileIndex) removeFile(key client.Inode, file *openFile) {
	index.mu.Lock()
	defer index.mu.Unlock()
	index.removeFileLocked(key, file)
}

func (index *fileIndex) removeFileLocked(key client.Inode, file *openFile) {
	if delete(index.groups[key], file); len(index.groups[key]) == 0 {
		delete(index.groups, key)
	}
}

// moveFile is atomic, so a listFiles of both keys finds file.
func (index *fileIndex) moveFile(oldKey, newKey client.Inode, file *openFile) {
	index.mu.Lock()
	defer index.mu.Unlock()
	index.removeFileLocked(oldKey, file)
	index.addFileLocked(newKey, file)
}

// listFiles returns the files of each of keys, in no order.
func (index *fileIndex) listFiles(keys ...client.Inode) (files []*openFile) {
	index.mu.Lock()
	defer index.mu.Unlock()
	for position, key := range keys {
		if !slices.Contains(keys[:position], key) {
			files = slices.AppendSeq(files, maps.Keys(index.groups[key]))
		}
	}
	return files
}

func (index *fileIndex) listAllFiles() (files []*openFile) {
	index.mu.Lock()
	defer index.mu.Unlock()
	for _, group := range index.groups {
		files = slices.AppendSeq(files, maps.Keys(group))
	}
	return files
}
