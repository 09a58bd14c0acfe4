package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kivane/kivo/internal/storage/disk"
)

const (
	// The format version is in the name of an empty file, which a crash cannot tear.
	formatPrefix      = "format-"
	formatFileName    = formatPrefix + "1"
	lockFileName      = "LOCK"
	indexName         = "index"
	obsoleteIndexName = "index.obsolete"
	segmentsName      = "segments"
	segmentSuffix     = ".segment"
)

// prepareDirectory locks directory, checks its format and creates what is missing.
func prepareDirectory(fileSystem vfs.FS, directory string) (io.Closer, error) {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, err
	}
	if err := checkFormat(names); err != nil {
		return nil, err
	}
	directoryLock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockFileName))
	if err != nil {
		return nil, err
	}
	if err := createLayout(fileSystem, directory); err != nil {
		return nil, errors.Join(err, directoryLock.Close())
	}
	return directoryLock, nil
}

func checkFormat(names []string) error {
	var unknownErr error
	for _, name := range names {
		switch version, isFormat := strings.CutPrefix(name, formatPrefix); {
		case name == formatFileName:
			return nil
		case isFormat:
			return fmt.Errorf("format version is %q, and this build supports only 1", version)
		case name != lockFileName:
			unknownErr = fmt.Errorf("directory contains %q but no %s, so it is not a chunk store", name, formatFileName)
		}
	}
	return unknownErr
}

func createLayout(fileSystem vfs.FS, directory string) error {
	formatFile, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, formatFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(formatFile.Close(), disk.SyncDirectory(fileSystem, directory)); err != nil {
		return err
	}
	return errors.Join(
		fileSystem.RemoveAll(fileSystem.PathJoin(directory, obsoleteIndexName)),
		fileSystem.MkdirAll(fileSystem.PathJoin(directory, segmentsName), 0o700),
		disk.SyncDirectory(fileSystem, directory),
		disk.SyncDirectory(fileSystem, fileSystem.PathDir(directory)),
	)
}

// removeIndex renames the index first, so that a crash cannot leave a part of it.
func removeIndex(fileSystem vfs.FS, directory string) error {
	obsoletePath := fileSystem.PathJoin(directory, obsoleteIndexName)
	if err := fileSystem.Rename(fileSystem.PathJoin(directory, indexName), obsoletePath); err != nil {
		return err
	}
	if err := disk.SyncDirectory(fileSystem, directory); err != nil {
		return err
	}
	return fileSystem.RemoveAll(obsoletePath)
}

func (store *Store) getSegmentsPath() string {
	return store.config.FS.PathJoin(store.config.Directory, segmentsName)
}

func (store *Store) getSegmentPath(id segmentID) string {
	return store.config.FS.PathJoin(store.getSegmentsPath(), fmt.Sprintf("%012d%s", id, segmentSuffix))
}

// listSegmentFiles returns the size of each segment file.
func (store *Store) listSegmentFiles() (map[segmentID]int64, error) {
	names, err := store.config.FS.List(store.getSegmentsPath())
	if err != nil {
		return nil, err
	}
	sizes := make(map[segmentID]int64, len(names))
	for _, name := range names {
		id, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64)
		if err != nil || !strings.HasSuffix(name, segmentSuffix) {
			store.config.Logger.Warn("ignoring a file that is not a segment", "directory", store.getSegmentsPath(), "name", name)
			continue
		}
		info, err := store.config.FS.Stat(store.getSegmentPath(segmentID(id)))
		if isDamage(err) {
			store.config.Logger.Error("a segment is unreadable, and counts as empty", "segment", id, "error", err)
			sizes[segmentID(id)] = 0
			continue
		} else if err != nil {
			return nil, err
		}
		sizes[segmentID(id)] = info.Size()
	}
	return sizes, nil
}

// removeSegmentFile leaves a file with a damaged inode to fsck, so that it does not block the removal of the others.
func (store *Store) removeSegmentFile(id segmentID) error {
	if err := store.config.FS.Remove(store.getSegmentPath(id)); err != nil && !isDamage(err) {
		return err
	}
	return disk.SyncDirectory(store.config.FS, store.getSegmentsPath())
}

// Exists reports whether directory is known to hold a store.
func Exists(fileSystem vfs.FS, directory string) bool {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, formatFileName))
	return err == nil
}
