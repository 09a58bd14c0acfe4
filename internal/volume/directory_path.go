package volume

import (
	"encoding/binary"
	"slices"
)

const (
	// MaxDirectoryPathSize bounds a DirectoryPath, in bytes. A component takes pathHeaderSize and its name.
	MaxDirectoryPathSize = 1024
	// pathHeaderSize is the size of a component's parent and of the length of its name.
	pathHeaderSize = 9
)

// DirectoryPath encodes the name of a directory in its parent, followed by those of its ancestors. It is empty for the root.
type DirectoryPath string

// AppendPathComponent appends name to the bytes of a DirectoryPath.
func AppendPathComponent(path []byte, name Key) []byte {
	return append(append(binary.BigEndian.AppendUint64(path, uint64(name.Inode)), byte(len(name.Name))), name.Name...)
}

// iterateComponents yields the names in path, the deepest first. It ignores an incomplete last one.
func (path DirectoryPath) iterateComponents(yield func(Key) bool) {
	for len(path) >= pathHeaderSize {
		end := pathHeaderSize + int(path[pathHeaderSize-1])
		if end > len(path) || !yield(NameKey(InodeID(binary.BigEndian.Uint64([]byte(path[:pathHeaderSize]))), string(path[pathHeaderSize:end]))) {
			return
		}
		path = path[end:]
	}
}

// ListComponents returns the names in path, the deepest first.
func (path DirectoryPath) ListComponents() []Key { return slices.Collect(path.iterateComponents) }

// HasComponent reports whether path has name in any directory.
func (path DirectoryPath) HasComponent(name string) bool {
	for component := range path.iterateComponents {
		if component.Name == name {
			return true
		}
	}
	return false
}
