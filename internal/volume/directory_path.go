package volume

import "encoding/binary"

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

// ListComponents returns the names in path, the deepest first. It ignores an incomplete last one.
func (path DirectoryPath) ListComponents() (names []Key) {
	for len(path) >= pathHeaderSize {
		end := pathHeaderSize + int(path[pathHeaderSize-1])
		if end > len(path) {
			break
		}
		names = append(names, NameKey(InodeID(binary.BigEndian.Uint64([]byte(path[:pathHeaderSize]))), string(path[pathHeaderSize:end])))
		path = path[end:]
	}
	return names
}
