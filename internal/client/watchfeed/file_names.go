package watchfeed

import (
	"slices"
	"syscall"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

// fileNames holds the names of a directory's regular files. A shard knows only the inode of a file that is saved.
type fileNames struct {
	byName  map[string]volume.InodeID
	byInode map[volume.InodeID][]string
}

func newFileNames() fileNames {
	return fileNames{map[string]volume.InodeID{}, map[volume.InodeID][]string{}}
}

// setName makes name refer to file, or to no regular file if that is 0.
func (files fileNames) setName(name string, file volume.InodeID) {
	if previous, isPresent := files.byName[name]; isPresent {
		delete(files.byName, name)
		if files.byInode[previous] = slices.DeleteFunc(files.byInode[previous], func(other string) bool { return other == name }); len(files.byInode[previous]) == 0 {
			delete(files.byInode, previous)
		}
	}
	if file != 0 {
		files.byName[name], files.byInode[file] = file, append(files.byInode[file], name)
	}
}

// getFile returns the inode of change if that is a regular file, and otherwise 0.
func getFile(change *metapb.DirectoryChange) volume.InodeID {
	if change.Type != syscall.S_IFREG {
		return 0
	}
	return volume.InodeID(change.Inode)
}

func addsName(change *metapb.DirectoryChange) bool {
	return change.Kind == metapb.ChangeKind_CHANGE_KIND_CREATED || change.Kind == metapb.ChangeKind_CHANGE_KIND_MOVED_IN ||
		change.Kind == metapb.ChangeKind_CHANGE_KIND_RENAMED
}

func (files fileNames) applyChange(change *metapb.DirectoryChange) {
	if len(change.OldName) > 0 {
		files.setName(string(change.OldName), 0)
	}
	if addsName(change) {
		files.setName(string(change.Name), getFile(change))
	} else if len(change.Name) > 0 {
		files.setName(string(change.Name), 0)
	}
}

// undoChange gives the names of change the files that they had before it, whatever they have now.
func (files fileNames) undoChange(change *metapb.DirectoryChange) {
	if len(change.OldName) > 0 {
		files.setName(string(change.OldName), getFile(change))
	}
	if addsName(change) {
		files.setName(string(change.Name), volume.InodeID(change.ReplacedFile))
	} else if len(change.Name) > 0 {
		files.setName(string(change.Name), getFile(change))
	}
}
