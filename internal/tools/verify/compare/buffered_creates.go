package compare

import (
	"fmt"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"
)

// bufferedCreate is a successful create that promise 7 does not yet make visible to other mounts.
type bufferedCreate struct {
	step
	inode inode
	// directory is its parent on the creator's mount. Unlike the file's fsync, that of the directory leaves the writes buffered.
	directory *os.File
}

// recordCreate follows the open s, which has created the file target.
func (e *execution) recordCreate(s step, target inode) *mismatch {
	if s.flags&(unix.O_EXCL|unix.O_DSYNC) != 0 || s.flags&unix.O_ACCMODE == unix.O_RDONLY {
		return nil
	}
	directory, err := os.Open(e.mounted.getPath(s.mount, path.Dir(s.path)))
	if err != nil {
		return &mismatch{s, fmt.Sprintf("open the directory of the new file: %v", err)}
	}
	e.mounted.creates = append(e.mounted.creates, bufferedCreate{s, target, directory})
	return nil
}

// recordSavedCreates follows the successful step s on target.
func (t *tree) recordSavedCreates(s step, target inode) {
	isSaving := s.kind.isAnyOf(callFsync, callRename, callLink) || s.kind == callFlock && s.flags != unix.LOCK_UN
	t.removeCreates(func(create bufferedCreate) bool {
		return create.mount == s.mount && create.inode == target && (isSaving || s.kind == callClose && s.descriptor == create.descriptor)
	})
}

func (t *tree) removeCreates(isSaved func(bufferedCreate) bool) {
	t.creates = slices.DeleteFunc(t.creates, func(create bufferedCreate) bool {
		if !isSaved(create) {
			return false
		}
		_ = create.directory.Close() // It has no changes.
		return true
	})
}

// saveForeignCreates saves the creates of other mounts that a lookup or listing of s could miss.
// An rmdir follows them by itself, and so does a create of the same name that no permission check can refuse.
func (e *execution) saveForeignCreates(s step, target inode) (found *mismatch) {
	isCreate := s.kind == callOpen && s.flags&unix.O_CREAT != 0 && s.user == 0
	e.mounted.removeCreates(func(create bufferedCreate) bool {
		isOrdered := isCreate && target == create.inode || s.kind == callRmdir && target != 0 && target != create.inode
		if s.path == "" || s.mount == create.mount || isOrdered {
			return false
		}
		e.addTrace(create.step, "fsync of the directory of fd%d", create.descriptor)
		if err := create.directory.Sync(); err != nil {
			found = &mismatch{s, fmt.Sprintf("the fsync of a directory failed: %v", err)}
		}
		return true
	})
	return found
}
