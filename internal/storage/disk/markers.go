package disk

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerPrefix starts the names of the empty files with which Pebble selects its manifest and its format.
const markerPrefix = "marker."

// OpenDatabase is pebble.Open, but fails with os.ErrNotExist if the database has lost its manifest marker. Pebble would
// create an empty database there and delete the tables. It writes the format marker last, so no crash leaves only that one.
func OpenDatabase(directory string, options *pebble.Options) (*pebble.DB, error) {
	names, err := options.FS.List(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	hasMarker := func(kind string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, markerPrefix+kind+".") })
	}
	if hasMarker("format-version") && !hasMarker("manifest") {
		return nil, fmt.Errorf("%smanifest.* in %s: %w", markerPrefix, directory, os.ErrNotExist)
	}
	return pebble.Open(directory, options)
}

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
