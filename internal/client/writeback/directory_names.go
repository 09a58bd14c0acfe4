package writeback

import (
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kivane/kivo/internal/volume"
)

// maxDirectoryNameCount bounds the directories whose name is remembered.
const maxDirectoryNameCount = 1 << 17

// directoryNames holds the name under which the client has last found each directory. An inode does not store its name, and the path
// of a lost create is needed after its directory has been removed. Its mutex is a leaf.
type directoryNames struct {
	// moveCount counts the changes from one name to another.
	moveCount atomic.Uint64

	mu sync.RWMutex
	// roots are the directories at which paths end.
	roots map[volume.InodeID]bool
	names *simplelru.LRU[volume.InodeID, volume.Key]
}

func newDirectoryNames() *directoryNames {
	names, _ := simplelru.NewLRU[volume.InodeID, volume.Key](maxDirectoryNameCount, nil) // It fails only for a size below 1.
	return &directoryNames{roots: map[volume.InodeID]bool{}, names: names}
}

// getName returns the zero key for a root, and if the name of directory is unknown.
func (directories *directoryNames) getName(directory volume.InodeID) volume.Key {
	directories.mu.RLock()
	defer directories.mu.RUnlock()
	if directories.roots[directory] {
		return volume.Key{}
	}
	name, _ := directories.names.Peek(directory)
	return name
}

// setName reports false if directory had that name.
func (directories *directoryNames) setName(directory volume.InodeID, name volume.Key) (isChanged bool) {
	if directories.getName(directory) == name {
		return false
	}
	directories.mu.Lock()
	defer directories.mu.Unlock()
	if directories.roots[directory] {
		return false
	}
	if directories.names.Contains(directory) {
		directories.moveCount.Add(1)
	}
	directories.names.Add(directory, name)
	return true
}

// getPath fails if a name is unknown, or if the path exceeds volume.MaxDirectoryPathSize.
func (directories *directoryNames) getPath(directory volume.InodeID) (_ volume.DirectoryPath, isKnown bool) {
	directories.mu.Lock()
	defer directories.mu.Unlock()
	path := make([]byte, 0, volume.MaxDirectoryPathSize)
	for !directories.roots[directory] {
		name, isKnown := directories.names.Get(directory)
		if path = volume.AppendPathComponent(path, name); !isKnown || len(path) > volume.MaxDirectoryPathSize {
			return "", false
		}
		directory = name.Inode
	}
	return volume.DirectoryPath(path), true
}

// updatePath keeps the path of record if the current one is unknown.
func (directories *directoryNames) updatePath(record *CreateRecord) {
	if path, isKnown := directories.getPath(record.Name.Inode); isKnown {
		record.Path = path
	}
}

// addPath records the names of record, which is from a client that has died.
func (directories *directoryNames) addPath(record CreateRecord) {
	directory := record.Name.Inode
	for _, name := range record.Path.ListComponents() {
		directories.setName(directory, name)
		directory = name.Inode
	}
}

// AddRoot declares that no program of the client reaches directory through its parent.
func (table *Table) AddRoot(directory volume.InodeID) {
	directories := table.directories
	directories.mu.Lock()
	defer directories.mu.Unlock()
	directories.roots[directory] = true
}

// NoteDirectory records that the client has found directory under name.
func (table *Table) NoteDirectory(directory volume.InodeID, name volume.Key) {
	if table.directories.setName(directory, name) {
		for _, lost := range table.lostCreates.listByPathElements(pathElement{directory: directory}) {
			table.lostCreates.update(lost.Inode, func(lost *LostCreate) { table.directories.updatePath(&lost.CreateRecord) })
		}
	}
}

// ListHiddenCreates returns the hidden creates whose placeholder can be an entry of directory.
func (table *Table) ListHiddenCreates(directory volume.InodeID) []*LostCreate {
	if table.lostCreates.IsEmpty() {
		return nil
	}
	// A directory that has replaced one in the path of a create has its name.
	if name := table.directories.getName(directory); name.Name != "" {
		return table.lostCreates.listByPathElements(pathElement{name: name.Name}, pathElement{directory: directory})
	}
	return table.lostCreates.ListHidden()
}
