package disk

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerPrefix starts the names of the empty files with which Pebble selects its manifest and its format.
const markerPrefix = "marker."

// OrderMarkers returns fileSystem with a sync of the directory before each marker is created or removed.
//
// Pebble creates a manifest, creates its marker and removes the old marker, with one sync of the directory at the end.
// POSIX lets a power loss keep any subset of these changes, and a marker without its manifest makes the database unreadable.
func OrderMarkers(fileSystem vfs.FS) vfs.FS { return orderedMarkerFS{fileSystem} }

type orderedMarkerFS struct{ vfs.FS }

func (fs orderedMarkerFS) Unwrap() vfs.FS { return fs.FS }

func (fs orderedMarkerFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.syncBeforeMarker(name); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

func (fs orderedMarkerFS) Remove(name string) error {
	if err := fs.syncBeforeMarker(name); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs orderedMarkerFS) syncBeforeMarker(name string) error {
	if !strings.HasPrefix(fs.PathBase(name), markerPrefix) {
		return nil
	}
	return SyncDirectory(fs.FS, fs.PathDir(name))
}
